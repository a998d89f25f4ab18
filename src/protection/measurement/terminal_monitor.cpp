#include "protection/measurement/terminal_monitor.hpp"

#include <limits>
#include <numbers>
#include <utility>

#include "common/core/phasor_math.hpp"
#include "common/core/reporting_threshold.hpp"
#include "protection/measurement/record_encoding.hpp"

namespace wabp {
namespace {

constexpr double kCurrentPickupRatio = 0.03;

/// Outlasts a fault and the checkpoints that precede its end.
constexpr std::chrono::milliseconds kVoltageLossHoldTime = 600ms;
constexpr double kOvercurrentRatio = 1.25;
constexpr double kOvercurrentMarginPu = 0.5;
constexpr double kInfeedRatio = 0.25;
/// A change in one tick that adds up to about 0.5 pu over the phasor filter's ramp.
constexpr double kInceptionStepRatio = 0.03;
constexpr double kUndervoltageCurrentLimitPu = 1;
constexpr double kMinLoadVoltagePu = 0.9;
/// Largest relative change of the load estimate in one tick: it doubles in 0.7 s, and a fault hardly moves it.
constexpr double kLoadSlewRatio = 0.001;
/// While the terminal is undisturbed and its voltage normal, as after the outage of a neighboring line.
constexpr double kSteadyLoadSlewRatio = 0.02;
/// The fifth harmonic of a symmetrical magnetizing current falls as the flux rises: to 12% at 1.4 times the knee.
constexpr double kOverexcitationToFifthHarmonicRatio = 1 / 0.1;
/// Inrush with under 7% of second harmonic has a fundamental of at most 0.8 times its DC component.
constexpr double kInrushToDcRatio = 0.9;
/// A load current has up to this share of fifth harmonic, which passes through the transformer.
constexpr double kLoadFifthHarmonicShare = 0.02;
/// The phases of an earthed line are coupled unequally to its neighbor.
constexpr double kInducedCurrentMargin = 1.5;
/// The sum of such shunt currents over a line's ends stays under the reporting threshold.
constexpr double kNegligibleShuntPu = 0.1;
/// An end supplies the shunts of both if the other is open. The rest is a margin.
constexpr double kMaxShuntShares = 2.5;
constexpr double kMinLiveVoltagePu = 0.8;

/// Returns the part of a transformer's magnetizing current that the bound for inrush does not cover. A fault's first
/// cycle leaks less into the fifth harmonic than into the second, so this does not delay its trip.
double bound_overexcitation(const CoreMeasurement& reading) {
  const double fifth_harmonic_pu =
      reading.fifth_harmonic_pu - kLoadFifthHarmonicShare * get_max_magnitude(reading.current);
  return std::max(0.0, kOverexcitationToFifthHarmonicRatio * fifth_harmonic_pu -
                           kInrushToSecondHarmonicRatio * reading.second_harmonic_pu);
}

/// Returns how much of an open breaker's current may be induced in its earthed line, and not come from the bus.
double bound_induced_current(const TerminalMeasurement& measurement, const BusSample& sample) {
  if (measurement.is_breaker_closed) {
    return 0;
  }
  const auto& [a, b, c] = measurement.current;
  // Without the bus sum, only its zero sequence identifies an induced current.
  return kInducedCurrentMargin * (sample.has_unmetered_feeder
                                      ? std::min(get_magnitude(a + b + c) / 3, get_min_magnitude(measurement.current))
                                      : std::min(sample.mismatch_pu, get_max_magnitude(measurement.current)));
}

/// Returns the part of the compensated inrush that its second harmonic does not bound. A core that stays saturated for
/// a whole cycle takes an undistorted current, but one that never changes its sign.
double bound_deep_saturation(const CoreMeasurement& reading, const CurrentCompensator& compensator) {
  const auto [a, b, c] = reading.dc_offset;
  return std::max(0.0, kInrushToDcRatio * get_max_magnitude(compensator.compensate_current({a, b, c}, {})) -
                           compensator.get_current_gain() * kInrushToSecondHarmonicRatio * reading.second_harmonic_pu);
}

/// Returns `masked_voltage`, but `bus_voltage` for an open pole whose current has not left the phasor filter yet.
ThreePhase find_line_voltages(const CoreMeasurement& reading, const ThreePhase& bus_voltage,
                              ThreePhase masked_voltage) {
  for (std::size_t phase = 0; phase < masked_voltage.size(); ++phase) {
    if (get_magnitude(reading.current[phase]) > kNegligibleShuntPu) {
      masked_voltage[phase] = bus_voltage[phase];
    }
  }
  return masked_voltage;
}

bool is_forward_inception(const ThreePhase& current_step, double pickup_pu, const BusConditions& bus) {
  return get_max_magnitude(current_step) > pickup_pu && has_voltage_fallen(bus.sample.voltage, bus.voltage_step) &&
         is_reverse_change(bus.voltage_step, scale_phasors(current_step, -1), kMinReverseVoltageStepPu);
}

/// A short dead time may hold no checkpoint, so those of the cleared fault must let the reclose start a window.
void discard_cleared_fault(double pickup_pu, TerminalRecord& record) {
  for (Checkpoint& checkpoint : record.checkpoints) {
    if (std::ranges::any_of(checkpoint.currents.mantissas, [&](int mantissa) {
          return std::ldexp(std::abs(mantissa), checkpoint.currents.exponent) > pickup_pu * kCurrentUnitsPerPu;
        })) {
      checkpoint.currents = encode_currents<std::int8_t>({}, {.charging_bound_pu = kUnboundedCurrentPu});
      checkpoint.set_condition(CheckpointCondition::inconclusive);
    }
  }
}

std::optional<double> find_line_impedance(const TerminalConfig& terminal) {
  if (terminal.kind != TerminalKind::line || !terminal.impedance) {
    return std::nullopt;
  }
  return std::hypot(terminal.impedance->resistance_pu, terminal.impedance->reactance_pu);
}

/// A transformer feeds no tertiary load or reactor of more than about twice its rating.
double bound_plant_current(const TerminalConfig& terminal) {
  constexpr double kMaxWindingDropPu = 0.25;
  return terminal.kind == TerminalKind::transformer && terminal.impedance
             ? kMaxWindingDropPu / bound_series_impedance(terminal)
             : std::numeric_limits<double>::infinity();
}

}  // namespace

TerminalMonitor::TerminalMonitor(const SubstationConfig& config, const TerminalConfig& terminal)
    : thresholds_pu_(derive_thresholds_pu(terminal, get_base_kv(config, terminal))),
      compensator_(terminal, get_base_kv(config, terminal)),
      min_exponent_(compute_min_exponent(thresholds_pu_.noise)),
      breaker_(config.measurement.breaker_failure_timeout, thresholds_pu_),
      sampler_(config.frequency_hz),
      switching_bound_(find_line_impedance(terminal), bound_plant_current(terminal)),
      impedance_pu_(bound_series_impedance(terminal)),
      is_transformer_(terminal.kind == TerminalKind::transformer),
      has_line_shunt_(!is_transformer_ && compensator_.get_shunt_error_bound(kMaxVoltagePu) *
                                                  static_cast<double>(find_end_terminals(config, terminal.id).size()) >
                                              kNegligibleShuntPu),
      impedance_share_(
          std::min(std::lround(terminal.impedance.value_or(BranchImpedance{}).share * kImpedanceShareUnits),
                   kImpedanceShareUnits - 1)) {
  // A bus section's window needs the checkpoints of one of its terminals.
  const bool has_only_feeders = std::ranges::all_of(config.terminals, [&](const TerminalConfig& other) {
    return other.bus != terminal.bus || other.kind == TerminalKind::feeder;
  });
  for (const ZoneConfig& zone : config.zones) {
    if (std::ranges::count(zone.terminals, terminal.id, &ZoneTerminal::terminal) == 0) {
      continue;
    }
    if (is_branch_kind(zone.kind)) {
      element_zone_ = zone.id;
      has_zone_ends_ = zone.ends.has_value();
      // The terminal's current alone does not give the voltage drop along such a branch.
      impedance_share_ = zone.ends ? 0 : impedance_share_;
      has_measurable_charging_ = !zone.ends && compensator_.get_least_shunt_current() > thresholds_pu_.pickup;
    }
    if (is_branch_kind(zone.kind) || (zone.kind == ZoneKind::bus && has_only_feeders)) {
      checkpoint_capacity_ = std::max(get_checkpoint_count(zone.settings),
                                      get_checkpoint_count(zone.alternate_settings.value_or(zone.settings)));
    }
  }
  conduction_ = {thresholds_pu_.pickup, kCheckpointInterval * static_cast<int>(checkpoint_capacity_ + 1)};
}

bool TerminalMonitor::on_trip(const Window& window, Timestamp time, TripPhases phases,
                              const std::optional<ExternalTrip>& external) {
  const std::optional<Tick> window_start = window.zone == element_zone_ ? std::optional(window.start) : std::nullopt;
  if (external) {
    return breaker_.on_external_trip(window_start, to_tick(time), phases, *external);
  }
  breaker_.on_trip(window_start, time, phases);
  return true;
}

void TerminalMonitor::update_invalid_record(Tick tick, const TerminalMeasurement& measurement, TerminalRecord& record) {
  record.monitor_state.has_failure_timer = breaker_.has_timer();
  if (!measurement.is_valid || !breaker_.has_timer()) {
    return;
  }
  breaker_.on_sample(tick, measurement, {.load_pu = load_pu_.value_or(0)});
  if (const std::optional<Tick> failure_start = breaker_.get_suspected_failure_start()) {
    record.set_flag(TerminalFlag::breaker_failed);
    record.since_age_ms = encode_age(tick, *failure_start);
  }
}

void TerminalMonitor::set_tap(const TapCorrection& tap) {
  compensator_.set_tap_factor(tap.factor);
  tap_error_pu_ = tap.error_pu;
}

bool TerminalMonitor::is_current_disturbed(const ThreePhase& change, double current_pu) const {
  return get_max_magnitude(change) > thresholds_pu_.pickup + kCurrentPickupRatio * current_pu;
}

Direction TerminalMonitor::compute_direction(const ThreePhase& superimposed_current, double current_pu,
                                             const BusConditions& bus) const {
  if (!breaker_.is_closed() && current_pu < thresholds_pu_.pickup) {
    return Direction::open;
  }
  if (!is_current_disturbed(superimposed_current, current_pu)) {
    return bus.is_voltage_disturbed ? Direction::weak_infeed : Direction::none;
  }
  if (bus.has_failed_vt || bus.verdict.state == BusState::ct_failed) {
    return Direction::unpolarized;
  }
  return is_reverse_change(bus.superimposed_voltage, superimposed_current, kMinReverseVoltagePu) ? Direction::reverse
                                                                                                 : Direction::forward;
}

void TerminalMonitor::mark_current_change(Tick tick, TerminalRecord& record) {
  std::uint8_t& offset = record.checkpoints.front().change_offset_ms;
  offset = std::min(offset, static_cast<std::uint8_t>((tick - get_checkpoint_tick(tick)).count()));
}

void TerminalMonitor::advance_checkpoints(std::size_t count, TerminalRecord& record) const {
  auto& checkpoints = record.checkpoints;
  const auto shift = static_cast<std::ptrdiff_t>(std::min(count, checkpoint_capacity_));
  checkpoints.resize(checkpoint_capacity_);
  std::copy_backward(checkpoints.begin(), checkpoints.end() - shift, checkpoints.end());
  std::fill_n(checkpoints.begin(), shift, Checkpoint{});
}

void TerminalMonitor::update_record(const TerminalInput& input, TerminalRecord& record) {
  const TerminalMeasurement& measurement = input.measurement;
  const BusConditions& bus = input.bus;
  const ThreePhase superimposed_current = subtract_phasors(measurement.current, input.reference_current);
  const double current_pu = get_max_magnitude(measurement.current);
  if (breaker_.on_sample(
          bus.sample.tick, measurement,
          {bus.has_failed_vt ? std::nullopt : std::optional(bus.sample.voltage), load_pu_.value_or(0),
           bus.verdict.state != BusState::balanced || bus.is_coupled_zone_unbalanced, input.redundant_reading})) {
    discard_cleared_fault(thresholds_pu_.pickup, record);
  }
  const Direction direction = compute_direction(superimposed_current, current_pu, bus);
  // The superimposed quantities are wrong while an earlier fault is in their reference. One tick's changes are not.
  const ThreePhase current_step =
      subtract_phasors(measurement.current, std::exchange(previous_current_, measurement.current));
  is_reference_reverse_ = direction == Direction::reverse;
  inceptions_.on_step(bus.sample, {bus.voltage_step, current_step}, measurement.second_harmonic_pu,
                      is_disturbed(record.direction) ? direction_since_ : bus.sample.tick);
  const bool is_forward =
      inceptions_.has_forward_inception() || is_forward_inception(current_step, thresholds_pu_.pickup, bus);
  const Direction corrected_direction = direction == Direction::reverse && is_forward ? Direction::forward : direction;
  update_since(bus.sample.tick, corrected_direction, record);
  record.direction = corrected_direction;
  record.set_flag(TerminalFlag::breaker_closed, breaker_.is_closed());
  const PhaseSet overcurrent = detect_overcurrent(bus, measurement, current_pu, is_disturbed(direction));
  const PhaseSet reverse_fault =
      detect_reverse_inception(current_step, bus) |
      (direction == Direction::reverse ? detect_fault_infeed(superimposed_current, bus) : PhaseSet{});
  record.samples.reset();
  record.end = {};
  if (element_zone_) {
    update_end_state(input, is_disturbed(direction), overcurrent.any(), record);
    update_switching_bound(input, current_step);
    sampler_.add_tick(input, compensator_);
    if (measurement.has_samples && has_current_change(record.direction)) {
      record.samples = sampler_.encode_samples();
    }
  }
  update_currents(input, encode_phases(overcurrent) | encode_phases(reverse_fault) << overcurrent.size(), record);
  masking_monitor_.update_record(bus.sample, bus.has_failed_vt, record);
  if (overcurrent.none()) {
    inceptions_.on_normal_current();
  }
  record.voltages = {};
}

void TerminalMonitor::add_voltages(const BusConditions& bus, std::uint8_t ct_evidence, TerminalRecord& record) const {
  if (const std::optional<ThreePhase> voltages = compensator_.divide_by_impedance(bus.sample.voltage)) {
    const PhaseCurrents encoded = encode_currents<std::int16_t>(*voltages, {}, min_exponent_);
    // For a cycle after the breaker closes, the phasor filter holds a bus voltage that was not the branch's.
    const bool is_branch_voltage = breaker_.is_steadily_closed(bus.sample.tick) && !bus.has_failed_vt;
    record.voltages = {encoded.exponent, encoded.mantissas, is_branch_voltage ? impedance_share_ : std::uint8_t{}, 0,
                       ct_evidence};
    record.currents.overcurrent_phases |= kHasVoltagesBit;
    double step_pu = inceptions_.get_step_bound();
    // A waveform's transient can show in the voltage before it does in any current.
    if ((step_pu < 0 && record.is_ct_unreliable()) ||
        (record.direction == Direction::open && !record.is_ct_unverified())) {
      step_pu = std::min(step_pu,
                         -get_max_magnitude(compensator_.divide_by_impedance(bus.voltage_step).value_or(ThreePhase{})));
    }
    const double step = std::floor(std::ldexp(step_pu * kCurrentUnitsPerPu, -record.currents.exponent));
    record.voltages.current_step = static_cast<std::int16_t>(std::clamp<double>(step, -INT16_MAX, INT16_MAX));
  }
}

bool TerminalMonitor::is_idle_voltage_due(Tick tick, const TerminalRecord& record) const {
  return !is_transformer_ && record.has_flag(TerminalFlag::breaker_closed) && tick == get_idle_voltage_tick(tick);
}

/// Unlike an overcurrent, also detects a fault current that is still cancelling an opposite load current.
PhaseSet TerminalMonitor::detect_fault_infeed(const ThreePhase& superimposed_current, const BusConditions& bus) const {
  const double limit_pu = kInfeedRatio * (load_pu_.value_or(0) + 1);
  const bool is_voltage_lower = has_voltage_fallen(bus.sample.voltage, bus.superimposed_voltage);
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] = is_voltage_lower && std::norm(superimposed_current[phase]) > limit_pu * limit_pu;
  }
  return phases;
}

PhaseSet TerminalMonitor::detect_reverse_inception(const ThreePhase& current_step, const BusConditions& bus) {
  const double limit_pu = kInceptionStepRatio * (load_pu_.value_or(0) + 1);
  const bool has_voltage_stepped = get_max_magnitude(bus.voltage_step) > kMinReverseVoltageStepPu;
  const bool is_clearing = has_voltage_stepped && !has_voltage_fallen(bus.sample.voltage, bus.voltage_step);
  const bool is_inception = has_voltage_stepped && !is_clearing &&
                            is_reverse_change(bus.voltage_step, current_step, kMinReverseVoltageStepPu);
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    Tick& until = reverse_inception_until_[phase];
    if (is_inception && std::norm(current_step[phase]) > limit_pu * limit_pu) {
      until = bus.sample.tick + kMaxReferenceAge;
    } else if (is_clearing && bus.lowest_voltage_pu > kMinLoadVoltagePu) {
      until = std::min(until, bus.sample.tick);
    }
    phases[phase] = bus.sample.tick < until;
  }
  return phases;
}

std::uint8_t TerminalMonitor::encode_phases(PhaseSet phases) const {
  // A transformer's compensation spreads one CT's error over all phases.
  return (is_transformer_ && phases.any() ? phases.set() : phases).to_ulong();
}

PhaseSet TerminalMonitor::detect_overcurrent(const BusConditions& bus, const TerminalMeasurement& measurement,
                                             double current_pu, bool is_disturbed) {
  const Tick tick = bus.sample.tick;
  const double load_pu = load_pu_.value_or(current_pu);
  const bool is_fault_current =
      bus.lowest_voltage_pu < kMinLoadVoltagePu && current_pu > 2 * load_pu + kOvercurrentMarginPu;
  if ((measurement.is_breaker_closed || (!is_disturbed && current_pu > thresholds_pu_.detector)) && !is_fault_current) {
    const double max_step_pu =
        (bus.lowest_voltage_pu < kMinLoadVoltagePu || is_disturbed ? kLoadSlewRatio : kSteadyLoadSlewRatio) *
        (load_pu + kOvercurrentMarginPu);
    load_pu_ = std::clamp(current_pu, load_pu - max_step_pu, load_pu + max_step_pu);
  }
  const double load_limit_pu = kOvercurrentRatio * load_pu + kOvercurrentMarginPu;
  // Behind a failed VT the load still flows.
  const double undervoltage_limit_pu =
      std::max(kUndervoltageCurrentLimitPu, bus.has_failed_vt ? kOvercurrentRatio * load_pu : 0);
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    // A phase that has lost its voltage carries no load.
    const bool has_voltage = std::norm(bus.sample.voltage[phase]) > kLostVoltagePu * kLostVoltagePu;
    const double limit_pu = has_voltage ? load_limit_pu : std::min(load_limit_pu, undervoltage_limit_pu);
    if (std::norm(measurement.current[phase]) > limit_pu * limit_pu) {
      overcurrent_until_[phase] = tick + kFilterSettlingTime;
    }
    phases[phase] = tick < overcurrent_until_[phase];
  }
  return phases;
}

void TerminalMonitor::update_since(Tick tick, Direction direction, TerminalRecord& record) {
  // One disturbance picks a terminal up for less than this, so a longer pickup is a new disturbance.
  const auto max_pickup_duration = kCheckpointInterval * static_cast<int>(checkpoint_capacity_ + 1);
  if (!is_disturbed(record.direction) || is_towards_element(direction) != is_towards_element(record.direction) ||
      tick >= direction_since_ + max_pickup_duration) {
    direction_since_ = tick;
  }
  const std::optional<Tick> failure_start = breaker_.get_suspected_failure_start();
  if (failure_start && !breaker_.get_failure_start()) {
    record.set_flag(TerminalFlag::bad_quality);
  }
  const std::optional<Tick> window_start = breaker_.get_window_start();
  record.set_flag(TerminalFlag::breaker_failed, failure_start.has_value());
  record.set_flag(TerminalFlag::tripped, window_start.has_value());
  const ExternalTrip trip = failure_start ? breaker_.get_external_trip().value_or(ExternalTrip{}) : ExternalTrip{};
  record.monitor_state.has_failure_timer = breaker_.has_timer() && !trip.is_shadow;
  record.monitor_state.is_from_trip_input = trip.is_from_input;
  record.since_age_ms = encode_age(tick, failure_start.value_or(window_start.value_or(direction_since_)));
}

/// Sets the conduction and the voltage's change. EndMonitor adds the other fields in a zone with ZoneConfig::ends.
void TerminalMonitor::update_end_state(const TerminalInput& input, bool is_picked_up, bool has_overcurrent,
                                       TerminalRecord& record) {
  const BusConditions& bus = input.bus;
  const bool was_bus_live =
      !bus.has_failed_vt &&
      get_min_magnitude(subtract_phasors(bus.sample.voltage, bus.superimposed_voltage)) > kMinLiveVoltagePu;
  Conduction conduction = conduction_.add_reading(bus.sample.tick, input.measurement,
                                                  has_overcurrent && record.direction == Direction::forward,
                                                  was_bus_live && !has_measurable_charging_);
  double voltage_change_pu = 0;
  if (is_picked_up) {
    const ThreePhase change = subtract_phasors(input.measurement.current, input.reference_current);
    const auto is_shunt_current = [&](const ThreePhase& current, double voltage_pu) {
      return get_max_magnitude(current) < kMaxShuntShares * compensator_.get_shunt_error_bound(voltage_pu);
    };
    if (conduction == Conduction::steady &&
        (record.direction == Direction::weak_infeed || is_shunt_current(input.measurement.current, kMaxVoltagePu) ||
         is_shunt_current(change, get_max_magnitude(bus.superimposed_voltage)))) {
      conduction = Conduction::passive;
    }
    // An end that feeds nothing adds the drop that its current could cause.
    const bool is_passive = conduction < Conduction::resumed && !has_zone_ends_;
    if (has_zone_ends_ || conduction != Conduction::steady) {
      voltage_change_pu = get_aerial_magnitude(bus.superimposed_voltage) +
                          (is_passive ? impedance_pu_ * get_aerial_magnitude(change) : 0);
    }
  }
  record.end.voltage_change = encode_voltage_change(voltage_change_pu);
  if (breaker_.conducts_while_open() && conduction >= Conduction::resumed) {
    conduction = Conduction::resumed_while_open;
  }
  if (conduction == Conduction::idle_and_closed && !input.measurement.has_position) {
    conduction = Conduction::idle_without_position;
  }
  record.set_conduction(record.direction == Direction::open ? Conduction::steady : conduction);
}

void TerminalMonitor::update_switching_bound(const TerminalInput& input, const ThreePhase& current_step) {
  const ThreePhase change = subtract_phasors(input.measurement.current, input.reference_current);
  switching_bound_.update_bound(
      {.tick = input.bus.sample.tick,
       .is_disturbed = is_current_disturbed(change, get_max_magnitude(input.measurement.current)),
       .current_change = change,
       .current_increment = input.measurement.increment,
       .current_step = current_step,
       .voltage_change_pu = get_max_magnitude(input.bus.superimposed_voltage),
       .voltage_step_pu = get_max_magnitude(input.bus.voltage_step),
       .voltage = input.bus.sample.voltage,
       .voltage_samples = input.bus.measurement.samples,
       .impulse_error_pu = input.measurement.impulse_error_pu,
       .is_from_waveforms = input.bus.sample.is_from_waveforms});
}

void TerminalMonitor::update_currents(const TerminalInput& input, std::uint8_t overcurrent_phases,
                                      TerminalRecord& record) {
  const BusConditions& bus = input.bus;
  const BusSample& sample = bus.sample;
  const ThreePhase voltage = input.is_isolated ? ThreePhase{} : breaker_.mask_open_poles(sample.voltage);
  const ThreePhase current = compensator_.compensate_current(input.measurement.current, voltage);
  // The bus VT does not measure the element behind an open pole, and a low reading may be a blown fuse.
  const double voltage_error_pu = std::max(
      kMaxVoltagePu - (breaker_.is_steadily_conducting(sample.tick) && !input.is_isolated ? bus.lowest_voltage_pu : 0),
      0.0);
  // A reversed VT falsifies the compensation by twice its end's share, which the bounds of two equal ends cover
  // together. Its phasor passes through 0 as it reverses, and this end then covers all of it.
  last_voltage_loss_ = bus.lowest_voltage_pu < kLostVoltagePu ? sample.tick : last_voltage_loss_;
  // A pole that recloses onto a trapped charge doubles the charging current in the same way.
  const bool may_be_reclosing = breaker_.is_closed() && !breaker_.is_steadily_conducting(sample.tick);
  const double vt_error_pu = (may_be_reclosing || sample.tick < last_voltage_loss_ + kVoltageLossHoldTime ? 2 : 1) *
                             compensator_.get_voltage_gain() * get_max_magnitude(voltage);
  const double error_pu = input.error_pu + (is_transformer_ ? bound_overexcitation(input.measurement)
                                                            : bound_induced_current(input.measurement, sample));
  CurrentUncertainty uncertainty{compensator_.get_current_gain() * std::max(error_pu, thresholds_pu_.noise) +
                                     std::max(vt_error_pu - compensator_.get_current_gain() * input.margin_pu, 0.0),
                                 compensator_.get_shunt_error_bound(voltage_error_pu), overcurrent_phases};
  // Once an event is no pulse, the interlock covers any on top of it. The impulses of a single core, or of an
  // unbalanced bus section, may be saturation.
  const double impulse_error_pu =
      bus.has_two_cores && bus.verdict.state == BusState::balanced && switching_bound_.is_refutation_final()
          ? 0
          : input.measurement.impulse_error_pu;
  uncertainty.error_bound_pu += compensator_.get_current_gain() * impulse_error_pu + tap_error_pu_ +
                                (is_transformer_ ? bound_deep_saturation(input.measurement, compensator_) : 0);
  // A checkpoint keeps its resolution, because it is only a reference. The switching bound includes the impulses.
  CurrentUncertainty present_uncertainty = uncertainty;
  present_uncertainty.error_bound_pu += std::max(switching_bound_.get_bound() - impulse_error_pu, 0.0) +
                                        (sample.is_extrapolated ? kUnboundedCurrentPu : 0);
  // One unit covers the rounding of a phasor's two parts.
  present_uncertainty.error_bound_pu += static_cast<double>(1U << min_exponent_) / kCurrentUnitsPerPu;
  record.line_voltages.reset();
  if (has_line_shunt_ && !(bus.has_two_cores && bus.is_faulted())) {
    record.line_voltages = encode_line_voltages(find_line_voltages(input.measurement, sample.voltage, voltage));
  }
  record.cores.reset();
  if (bus.has_two_cores) {
    CoreEvidence& cores = record.cores.emplace();
    if (input.other_current != nullptr) {
      cores.other_currents = encode_currents<std::int16_t>(
          compensator_.compensate_current(*input.other_current, voltage), uncertainty, min_exponent_);
    }
    if (bus.is_faulted()) {
      cores.bus_currents = encode_currents<std::int16_t>(input.measurement.current, {}, min_exponent_);
    }
  }
  record.currents = encode_currents<std::int16_t>(current, present_uncertainty, min_exponent_);
  if (sample.tick == get_checkpoint_tick(sample.tick) && record.is_usable() && !record.checkpoints.empty()) {
    record.checkpoints.front() = {static_cast<std::uint8_t>(kCheckpointInterval.count()),
                                  encode_currents<std::int8_t>(current, uncertainty)};
  }
}

}  // namespace wabp
