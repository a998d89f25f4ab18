#include "protection/measurement/two_cores/two_core_supervisor.hpp"

#include "common/core/phasor_math.hpp"
#include "common/core/prefetch.hpp"
#include "common/core/reporting_threshold.hpp"
#include "protection/measurement/bus_sum_monitor.hpp"

namespace wabp {
namespace {

/// A mismatch has ended once the bus section has been balanced for this long.
constexpr std::chrono::milliseconds kMismatchResetTime = 10ms;
/// From the closed status to the onset of the last pole.
constexpr std::chrono::milliseconds kMaxPoleScatter = 15ms;
/// A shorter gap in a CT's readings suspends the whole bus section, which keeps its references and its verdict.
constexpr int kMaxGapTickCount = (kMaxReferenceAge + kCheckpointInterval).count();
constexpr double kBlockedPeakRatio = 0.75;
constexpr double kErrorMargin = 1.25;
/// Half of the default pickup.
constexpr double kNegligibleOffsetLossPu = 0.1;

/// A saturated transformer still has its leakage reactance.
double compute_max_inrush(const TerminalConfig& terminal) {
  const double reactance_pu = std::abs(terminal.impedance.value_or(BranchImpedance{}).reactance_pu);
  return terminal.kind == TerminalKind::transformer ? kMaxVoltagePu / std::max(reactance_pu, 1e-6) : 0;
}

void add_distortion_evidence(const CtMonitor& ct, const TerminalMonitor& monitor, bool is_bus_faulted,
                             CoreEvidence& evidence) {
  const CoreMonitor& preferred = ct.get_preferred_core();
  const CoreMonitor& other = ct.get_other_core();
  const bool is_within_rating = monitor.has_zone_ends() && ct.find_matching_phases().all() &&
                                preferred.has_stayed_within_rating() && other.has_stayed_within_rating();
  PhaseSet distorted_phases;
  for (std::size_t phase = 0; phase < distorted_phases.size(); ++phase) {
    // Without the bus sum, a DC offset can suppress most of a current and leave the remainder undistorted.
    const auto is_unreliable = [&](const CoreMonitor& core) {
      return core.is_heavily_distorted(phase) || (is_bus_faulted && core.has_collapsed(phase));
    };
    distorted_phases[phase] = is_unreliable(preferred) || is_unreliable(other);
    const double bound_pu = std::min(std::max(preferred.get_through_bound(phase, is_within_rating),
                                              other.get_through_bound(phase, is_within_rating)),
                                     kUnboundedCurrentPu);
    if (bound_pu == 0) {
      continue;
    }
    const PhaseSet affected_phases = monitor.encode_phases(1U << phase);
    const CompactCurrent bound = CompactCurrent::encode(std::llround(bound_pu * kCurrentUnitsPerPu));
    for (std::size_t index = 0; index < affected_phases.size(); ++index) {
      std::uint8_t& code = evidence.through_bounds[index].code;
      code = affected_phases[index] ? std::max(code, bound.code) : code;
    }
  }
  evidence.distorted_phases = monitor.encode_phases(distorted_phases) | (is_within_rating ? kWithinRatingBit : 0U);
}

void add_offset_evidence(const CtMonitor& ct, const TerminalMonitor& monitor, CoreEvidence& evidence) {
  evidence.distorted_phases |= ct.get_core(0).has_recent_dc() || ct.get_core(1).has_recent_dc() ? kRecentDcBit : 0U;
  for (std::size_t phase = 0; phase < PhaseSet{}.size(); ++phase) {
    if (std::max(ct.get_core(0).get_offset_loss(phase), ct.get_core(1).get_offset_loss(phase)) >
        kNegligibleOffsetLossPu) {
      evidence.distorted_phases |= monitor.encode_phases(1U << phase) << PhaseSet{}.size();
      evidence.bits |= ct.get_preferred_core().was_recently_idle(phase) ? to_underlying(CoreFlag::pole_closing) : 0U;
    }
  }
}

/// A far end with one core may need the voltages, to clear its CT in a heavy fault or to show one that its CT hides.
bool is_fault_voltage_due(Tick tick, const TerminalRecord& record, bool has_overcurrent) {
  return is_towards_element(record.direction) &&
         (has_overcurrent || record.has_flag(TerminalFlag::undervoltage) || is_voltage_report_tick(tick));
}

}  // namespace

TwoCoreSupervisor::TwoCoreSupervisor(std::span<const TerminalConfig> terminals, const SubstationConfig& config,
                                     bool is_junction)
    : swing_filter_(config.frequency_hz),
      differentials_{BusDifferential(find_bus_settings(terminals, config), 0),
                     BusDifferential(find_bus_settings(terminals, config), 1)},
      is_junction_(is_junction) {
  for (const TerminalConfig& terminal : terminals) {
    const CurrentThresholds thresholds_pu = derive_thresholds_pu(terminal, get_base_kv(config, terminal));
    swing_filter_.add_terminal(thresholds_pu.pickup);
    cts_.emplace_back(thresholds_pu);
    terminals_.push_back({.max_inrush_pu = compute_max_inrush(terminal)});
  }
  connected_cts_ = cts_;
}

void TwoCoreSupervisor::prefetch_state() const {
  prefetch_items(cts_);
  prefetch_items(terminals_);
}

bool TwoCoreSupervisor::add_measurements(Tick tick, const BusMeasurement& bus, double superimposed_pu,
                                         bool has_failed_vt, std::span<const TerminalMeasurement* const> measurements) {
  swing_filter_.add_measurements(tick, bus, measurements);
  voltage_.add_sample(tick, swing_filter_.is_active() ? swing_filter_.filter_bus(bus) : bus, superimposed_pu,
                      has_failed_vt || swing_filter_.has_vt_step(), swing_filter_.is_active());
  return add_currents(bus, measurements);
}

/// Returns false if the bus section must be suspended.
bool TwoCoreSupervisor::update_cts(std::span<const TerminalMeasurement* const> measurements) {
  bool is_usable = true;
  is_metered_ = !is_junction_;
  for (std::size_t position = 0; position < cts_.size(); ++position) {
    Terminal& terminal = terminals_[position];
    terminal.last_open_tick = measurements[position]->is_breaker_closed ? terminal.last_open_tick : voltage_.get_tick();
    const TerminalState state{terminal.has_overcurrent,
                              voltage_.get_tick() < terminal.last_open_tick + kMaxPoleScatter};
    const bool has_core = swing_filter_.is_active()
                              ? cts_[position].add_measurement(
                                    swing_filter_.filter_terminal(position, *measurements[position]), voltage_, state)
                              : cts_[position].add_measurement(*measurements[position], voltage_, state);
    // A fault that begins in the gap has no reference, and is reported for the suspended section.
    const int counted_ticks = voltage_.find_low_phases().none() ? 1 : 0;
    terminal.unusable_tick_count =
        has_core ? 0 : std::min(terminal.unusable_tick_count + counted_ticks, kMaxGapTickCount);
    unmeasured_terminals_[position] = terminal.unusable_tick_count == kMaxGapTickCount;
    is_usable &= has_core || unmeasured_terminals_[position];
    is_metered_ &= has_core && measurements[position]->is_metered;
  }
  // Only the sum bounds the error of a CT that has lost both cores.
  return is_usable && (unmeasured_terminals_.none() || verdict_.state != BusState::ct_failed);
}

bool TwoCoreSupervisor::add_currents(const BusMeasurement& bus,
                                     std::span<const TerminalMeasurement* const> measurements) {
  if (!update_cts(measurements)) {
    return false;
  }
  verdict_.state = is_metered_ ? verdict_.state : BusState::balanced;
  std::optional<std::size_t> balanced_core;
  if (is_metered_) {
    auto& [first, second] = differentials_;
    for (std::size_t phase = 0; phase < last_unexplained_ticks_.size(); ++phase) {
      if (!skew_.explained_phases[phase]) {
        last_unexplained_ticks_[phase] = voltage_.get_tick();
      }
    }
    const bool is_skewed_onset = skew_.skewed_onset == voltage_.get_tick();
    for (std::size_t position = 0; position < cts_.size(); ++position) {
      current_check_.add_reading(position, cts_[position].get_preferred_core().get_reading(),
                                 measurements[position]->is_breaker_closed, foreign_terminals_[position]);
    }
    update_connected_differentials(is_skewed_onset);
    first.add_sample(cts_, voltage_, is_skewed_onset);
    second.add_sample(cts_, voltage_, is_skewed_onset);
    if (first.is_balanced() != second.is_balanced()) {
      balanced_core = first.is_balanced() ? 0 : 1;
    }
    supervise_single_cores();
    update_verdict(current_check_.finish_tick(bus));
  }
  select_cores(balanced_core);
  for (std::size_t position = 0; position < cts_.size(); ++position) {
    TerminalMeasurement& reading = terminals_[position].reading;
    static_cast<CoreMeasurement&>(reading) = cts_[position].get_preferred_core().get_reading();
    reading.is_breaker_closed = measurements[position]->is_breaker_closed;
    reading.has_position = measurements[position]->has_position;
    reading.is_metered = measurements[position]->is_metered;
    reading.second_core.reset();
    if (cts_[position].has_disagreement()) {
      reading.second_core = cts_[position].get_other_core().get_reading();
    }
  }
  return true;
}

/// Must precede the update of `differentials_`, whose state is equal while no breaker is unproven.
void TwoCoreSupervisor::update_connected_differentials(bool is_skewed_onset) {
  const TerminalSet unproven = current_check_.get_unproven_breakers();
  if (unproven.none()) {
    connected_differentials_.reset();
    return;
  }
  if (!connected_differentials_) {
    connected_differentials_ = differentials_;
  }
  std::size_t connected_count = 0;
  for (std::size_t position = 0; position < cts_.size(); ++position) {
    if (!unproven[position]) {
      connected_cts_[connected_count++] = cts_[position];
    }
  }
  for (BusDifferential& set : *connected_differentials_) {
    set.add_sample(std::span(connected_cts_).first(connected_count), voltage_, is_skewed_onset);
  }
}

void TwoCoreSupervisor::select_cores(std::optional<std::size_t> balanced_core) {
  const bool has_one_disagreement = std::ranges::count_if(cts_, &CtMonitor::has_disagreement) == 1;
  const bool is_resistive =
      balanced_core && voltage_.is_resistive(differentials_[1 - *balanced_core].get_fault_current());
  const bool is_conclusive = balanced_core && has_one_disagreement && !is_resistive && are_cores_settled();
  bool has_ambiguous_ct = false;
  for (CtMonitor& ct : cts_) {
    // If several CTs disagree, the other set's mismatch may be the error of another CT.
    const bool is_attributable =
        balanced_core && ct.has_disagreement() &&
        (has_one_disagreement || differentials_[*balanced_core].is_unbalanced_by_other_core(ct));
    const bool is_ambiguous =
        is_attributable && is_resistive &&
        ct.may_hide_infeed(*balanced_core, differentials_[1 - *balanced_core].has_been_balanced());
    ct.select_core(is_attributable ? balanced_core : std::nullopt, is_conclusive, is_ambiguous);
    has_ambiguous_ct |= is_ambiguous;
  }
  if (!has_ambiguous_ct) {
    ambiguous_since_ = Tick::max();
  } else if (differentials_[1 - *balanced_core].exceeds_documented_pickup()) {
    ambiguous_since_ = std::min(ambiguous_since_, voltage_.get_tick());
  }
}

bool TwoCoreSupervisor::are_cores_settled() const {
  return std::ranges::all_of(
      cts_, [](const CtMonitor& ct) { return ct.get_core(0).is_settled() && ct.get_core(1).is_settled(); });
}

/// A mismatch that preceded a tripped fault, and remains on the dead and isolated bus section, is not that fault's.
bool TwoCoreSupervisor::has_disagreement_outlasted_fault() const {
  return last_faulted_tick_ >= verdict_.onset && last_agreement_tick_ + kMaxReferenceAge < verdict_.onset &&
         voltage_.is_dead() && are_breakers_open();
}

bool TwoCoreSupervisor::are_breakers_open() const {
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    if (!foreign_terminals_[position] && terminals_[position].last_open_tick != voltage_.get_tick()) {
      return false;
    }
  }
  return true;
}

bool TwoCoreSupervisor::carries_current() const {
  for (std::size_t position = 0; position < cts_.size(); ++position) {
    if (!foreign_terminals_[position] && cts_[position].get_preferred_core().carries_current()) {
      return true;
    }
  }
  return false;
}

/// A failed core can balance its set in a bus fault, which must then be reported although it cannot trip.
bool TwoCoreSupervisor::may_core_hide_fault() const {
  if (has_disagreement_outlasted_fault()) {
    return false;
  }
  const Tick settled_tick = voltage_.get_tick() - kErrorHoldTime;
  if (ambiguous_since_ < settled_tick) {
    // A fault that grows slowly leaves the voltage undisturbed. It is reported once, for as long as a sudden one.
    return voltage_.is_disturbed() || ambiguous_since_ > settled_tick - kMaxReferenceAge;
  }
  return voltage_.is_disturbed() && std::ranges::any_of(differentials_, [](const BusDifferential& set) {
           return !set.is_balanced() && !set.has_measured_through_current();
         });
}

/// A CT that has lost both cores balances the bus section again while it carries no current, so the suspicion lasts.
void TwoCoreSupervisor::supervise_single_cores() {
  const bool is_mismatch_unexplained = !voltage_.is_disturbed() && verdict_.state != BusState::balanced &&
                                       !may_be_faulted_ &&
                                       std::ranges::none_of(differentials_, &BusDifferential::is_balanced);
  for (std::size_t position = 0; position < cts_.size(); ++position) {
    const CtMonitor& ct = cts_[position];
    bool& is_suspect = terminals_[position].is_ct_suspect;
    if (!ct.has_single_core() || (is_suspect && differentials_[0].find_verified_phases().all() &&
                                  differentials_[0].would_reveal_failure(ct.get_preferred_core()))) {
      is_suspect = false;
    } else {
      is_suspect |= is_mismatch_unexplained;
    }
  }
}

void TwoCoreSupervisor::update_verdict(PhaseSet fault_current_phases) {
  const Tick tick = voltage_.get_tick();
  last_faulted_tick_ = verdict_.state == BusState::faulted ? tick : last_faulted_tick_;
  last_agreement_tick_ =
      std::ranges::all_of(differentials_, &BusDifferential::is_balanced) ? tick : last_agreement_tick_;
  if (!may_core_hide_fault() && std::ranges::any_of(differentials_, &BusDifferential::is_balanced)) {
    last_balanced_tick_ = tick;
    // A dead bus takes no load, so its fault lasts while a breaker feeds it, even with less than the tolerance.
    if (verdict_.state == BusState::faulted && voltage_.is_dead()
            ? !carries_current()
            : tick >= last_unbalanced_tick_ + kMismatchResetTime) {
      verdict_.state = BusState::balanced;
    }
    return;
  }
  // A pole that has parted conducts a DC offset until its first zero, unseen by the phasors. Its end shows in them for
  // a cycle, and belongs to the earlier fault. A longer mismatch is a flashover.
  if (verdict_.state == BusState::balanced && tick < last_faulted_tick_ + kMaxOffsetDuration &&
      tick <= last_balanced_tick_ + kFilterSettlingTime && are_breakers_open()) {
    return;
  }
  last_unbalanced_tick_ = tick;
  if (verdict_.state == BusState::balanced) {
    verdict_ = {BusState::unbalanced, tick};
    may_be_faulted_ = false;
  }
  // A wrong polarity or ratio looks like a fault that began with the measurements, or with the closing of its breaker.
  // Plant that the plan lacks becomes such a standing mismatch sooner, so that a later fault has its own window.
  const Duration max_duration = current_check_.may_be_switched_plant() ? kMaxReferenceAge : kMaxFaultDuration;
  if (tick > verdict_.onset + max_duration && !voltage_.is_disturbed()) {
    verdict_.state = BusState::ct_failed;
    may_be_faulted_ = false;
  }
  if (verdict_.state != BusState::unbalanced) {
    return;
  }
  may_be_faulted_ |= voltage_.is_disturbed();
  if (connected_differentials_) {
    for (const BusDifferential& set : *connected_differentials_) {
      fault_current_phases &= set.get_operating_phases();
    }
  }
  const auto& [first, second] = differentials_;
  // Each set may hold a failed core, and saturation by the through current then unbalances the right mixture too.
  const bool may_both_sets_be_wrong = (first.may_be_external() || second.may_be_external()) &&
                                      std::ranges::count_if(cts_, &CtMonitor::has_disagreement) > 1;
  if (may_be_faulted_ && !may_both_sets_be_wrong && std::ranges::none_of(terminals_, &Terminal::is_ct_suspect) &&
      (fault_current_phases & first.get_operating_phases() & second.get_operating_phases() &
       ~first.find_balanceable_phases(cts_) & ~skew_.explained_phases)
          .any()) {
    verdict_.state = BusState::faulted;
  } else if (!may_be_faulted_ && tick > verdict_.onset + kErrorHoldTime) {
    verdict_.state = BusState::ct_failed;
  }
}

std::optional<std::size_t> TwoCoreSupervisor::find_failed_core(std::size_t position) const {
  return terminals_[position].reading.is_metered ? cts_[position].find_failed_core() : std::nullopt;
}

std::optional<std::size_t> TwoCoreSupervisor::find_rejected_core(std::size_t position) const {
  return terminals_[position].reading.is_metered ? cts_[position].find_rejected_core() : std::nullopt;
}

/// Each sign of linearity can mislead: equal cores saturate alike, the errors of two CTs can cancel in the bus sum, and
/// an open core is undistorted. Two of the three must hold.
PhaseSet TwoCoreSupervisor::find_linear_phases(const CtMonitor& ct) const {
  const PhaseSet matching = ct.find_matching_phases();
  PhaseSet undistorted = ct.find_undistorted_phases();
  if (!is_metered_ || verdict_.state == BusState::faulted) {
    for (std::size_t phase = 0; phase < undistorted.size(); ++phase) {
      // A bay's CT may be idle, or its phasor may still be rising through the opposite load.
      const CoreMonitor& core = ct.get_preferred_core();
      undistorted[phase] =
          undistorted[phase] && !(core.may_be_blocked(phase) && (!is_junction_ || core.has_lost_reading(phase)));
    }
    return matching & undistorted;
  }
  const PhaseSet balanced = differentials_[0].find_verified_phases() | differentials_[1].find_verified_phases() |
                            find_recovered_phases(voltage_.get_tick(), last_unexplained_ticks_);
  // A mismatch that came with a fault proves that some CT is wrong.
  return (balanced & (matching | undistorted)) | (may_be_faulted_ ? PhaseSet{} : matching & undistorted);
}

/// Returns the largest error that the tests of the cores and of the bus sum leave unnoticed.
double TwoCoreSupervisor::bound_ct_error(const CtMonitor& ct) const {
  if (!is_metered_ || verdict_.state == BusState::faulted) {
    return ct.get_tolerated_difference();
  }
  // A mismatch without a fault is the error of a CT that has lost both cores.
  const bool has_lost_ct = verdict_.state != BusState::balanced && !may_be_faulted_;
  const PhaseSet phases = has_lost_ct
                              ? PhaseSet{}.set()
                              : find_linear_phases(ct) & ~(ct.find_matching_phases() & ct.find_undistorted_phases());
  return ct.get_tolerated_difference() +
         kErrorMargin * std::min(differentials_[0].get_mismatch(phases), differentials_[1].get_mismatch(phases));
}

/// Returns the error that the failure of a CT's only remaining core may have caused; at a junction, of both cores.
double TwoCoreSupervisor::bound_single_core_error(const CtMonitor& ct, const ThreePhase& reference_current) const {
  if (!ct.has_single_core() && !is_junction_) {
    return 0;
  }
  if (is_metered_) {
    const auto get_mismatch = [](const BusDifferential& set) { return set.get_mismatch(PhaseSet{}.set()); };
    return verdict_.state == BusState::balanced
               ? 0
               : kErrorMargin * std::min(get_mismatch(differentials_[0]), get_mismatch(differentials_[1]));
  }
  const ThreePhase change = subtract_phasors(ct.get_preferred_core().get_reading().current, reference_current);
  return voltage_.is_disturbed() ? 0 : kErrorMargin * get_max_magnitude(change);
}

/// A core that has saturated may stay blocked by a DC offset, but only against a current that is smaller than the
/// offset.
double TwoCoreSupervisor::bound_blocked_current(const CtMonitor& ct, const Terminal& terminal) const {
  double bound_pu = 0;
  for (std::size_t phase = 0; phase < terminal.last_saturated_ticks.size(); ++phase) {
    const Tick saturated_at = terminal.last_saturated_ticks[phase];
    if (saturated_at > terminal.last_open_tick && voltage_.get_tick() < saturated_at + kMaxOffsetDuration &&
        ct.get_preferred_core().has_collapsed(phase)) {
      bound_pu = std::max({bound_pu, ct.get_core(0).get_recent_peak(phase), ct.get_core(1).get_recent_peak(phase)});
    }
  }
  return kBlockedPeakRatio * bound_pu;
}

void TwoCoreSupervisor::update_record(std::size_t position, TerminalInput& input, TerminalMonitor& monitor,
                                      TerminalRecord& record) {
  const CtMonitor& ct = cts_[position];
  Terminal& terminal = terminals_[position];
  const CoreMonitor& preferred = ct.get_preferred_core();
  const CoreMonitor& other = ct.get_other_core();
  const PhaseSet nonlinear_phases = ~find_linear_phases(ct);
  for (std::size_t phase = 0; phase < nonlinear_phases.size(); ++phase) {
    if (nonlinear_phases[phase] || (preferred.may_have_offset() && preferred.is_distorted(phase))) {
      terminal.last_saturated_ticks[phase] = voltage_.get_tick();
    }
  }
  const bool omits_inrush = terminal.max_inrush_pu > 0 && (preferred.has_forward_onset() || other.has_forward_onset());
  const double inrush_pu = kInrushToSecondHarmonicRatio *
                           std::max(preferred.get_reading().second_harmonic_pu, other.get_reading().second_harmonic_pu);
  input.error_pu = std::max(preferred.get_max_step(), other.get_max_step()) + bound_ct_error(ct) +
                   bound_single_core_error(ct, input.reference_current) + bound_blocked_current(ct, terminal) +
                   (omits_inrush ? 0 : std::min(inrush_pu, terminal.max_inrush_pu));
  input.other_current = ct.has_disagreement() ? &other.get_reading().current : nullptr;
  monitor.update_record(input, record);

  terminal.has_overcurrent = PhaseSet(record.currents.overcurrent_phases).any();
  CoreEvidence& evidence = *record.cores;
  const auto get_bit = [](CoreFlag flag, bool value) { return value ? to_underlying(flag) : 0U; };
  evidence.bits =
      monitor.encode_phases(nonlinear_phases) |
      get_bit(CoreFlag::external,
              preferred.may_be_external() || other.may_be_external() || verdict_.state == BusState::faulted) |
      get_bit(CoreFlag::omits_inrush, omits_inrush) |
      get_bit(CoreFlag::recently_closed,
              terminal.reading.is_breaker_closed && voltage_.get_tick() < terminal.last_open_tick + kMaxReferenceAge);
  add_distortion_evidence(ct, monitor, verdict_.state == BusState::faulted, evidence);
  add_offset_evidence(ct, monitor, evidence);
  if (monitor.is_idle_voltage_due(voltage_.get_tick(), record) ||
      is_fault_voltage_due(voltage_.get_tick(), record, terminal.has_overcurrent)) {
    monitor.add_voltages(input.bus, 0, record);
  }
}

}  // namespace wabp
