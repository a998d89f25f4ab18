#include "protection/measurement/one_core/ct_supervisor.hpp"

#include "common/core/phasor_math.hpp"
#include "protection/measurement/one_core/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// Local relays clear a bus fault within this time, even with a stuck breaker.
constexpr Duration kMaxBusFaultDuration = 550ms;
constexpr std::size_t kMinVerifiedTickCount = 3;
constexpr double kMinFaultStepPu = 0.02;
constexpr double kMinFailureStepPu = 0.25;
constexpr double kMinSaturatedCurrentPu = 0.9;
/// A fault current verifies only the CTs of its own phases.
constexpr double kMinFaultPhaseShare = 0.5;
constexpr double kMinRetainedRatio = 0.7;
/// Less than the error of an open or reversed CT.
constexpr double kLoadToleranceRatio = 0.5;
/// A smaller current can really reverse with no measurable change of the voltage.
constexpr double kMinReversalPu = 0.1;
/// A real change of current moves the voltage by more than this.
constexpr double kVoltageChangeNoisePu = 0.0006;
constexpr double kMinSourceImpedancePu = 0.001;

/// Returns whether a fault current out of the bus rose in the last balanced ticks and in the present one.
bool has_rising_outflow(const SampleHistory& history, std::size_t index) {
  const ThreePhase drop =
      subtract_phasors(history.get_sample(kMinVerifiedTickCount + 1).voltage, history.get_sample(1).voltage);
  for (std::size_t age = 0; age <= kMinVerifiedTickCount; ++age) {
    const ThreePhase step =
        subtract_phasors(history.get_sample(age).currents[index], history.get_sample(age + 1).currents[index]);
    if (compute_complex_power(drop, step).imag() <= kMinFaultStepPu * get_max_magnitude(drop)) {
      return false;
    }
  }
  return sum_norms(history.get_sample(1).voltage) <
         sum_norms(history.get_sample(kMinVerifiedTickCount + 1).voltage) + kVoltageErrorPu;
}

/// Extrapolates each current to the end of the phasor filter's ramp.
bool has_two_high_currents(const SampleHistory& history) {
  PhaseSet high_phases;
  for (std::size_t index = 0; index < history.get_sample(0).currents.size(); ++index) {
    for (std::size_t phase = 0; phase < high_phases.size(); ++phase) {
      const Phasor current = history.get_sample(0).currents[index][phase];
      const Phasor step = current - history.get_sample(1).currents[index][phase];
      if (std::max(std::norm(current), std::norm(current + to_milliseconds(kFilterSettlingTime) * step)) >
          kMinSaturatedCurrentPu * kMinSaturatedCurrentPu) {
        if (high_phases[phase]) {
          return true;
        }
        high_phases.set(phase);
      }
    }
  }
  return false;
}

/// Returns whether the terminal reads no current in any unbalanced phase.
bool has_open_phase(const BusSample& sample, std::size_t index) {
  PhaseSet phases = find_unbalanced_phases(sample);
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] = phases[phase] && reads_zero(sample, index, phase);
  }
  return phases.any();
}

bool keeps_voltage_trend(const SampleHistory& history, std::size_t phase, std::size_t tick_count) {
  const Phasor step_change = history.get_sample(0).voltage[phase] -
                             2.0 * history.get_sample(tick_count).voltage[phase] +
                             history.get_sample(2 * tick_count).voltage[phase];
  return get_magnitude(step_change) < kVoltageChangeNoisePu + kMinSourceImpedancePu * kMinFailureStepPu;
}

/// Returns whether two currents have just ended or reversed, although a healthy voltage keeps its trend. Unlike the
/// phasors, the tick currents show this within a cycle of an earlier change too.
bool has_failure_under_load(const SampleHistory& history) {
  constexpr std::size_t kTickCount = 3;
  const BusSample& sample = history.get_sample(0);
  const BusSample& earlier = history.get_sample(kTickCount);
  for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
    const TerminalSet failed_cts = find_matching_terminals(sample, 1U << phase, [&](std::size_t index, std::size_t) {
      const Phasor before = earlier.tick_currents[index][phase];
      return std::norm(before) > kMinReversalPu * kMinReversalPu &&
             (is_noise_current((sample.tick_currents[index][phase] + before) / kTickNoiseGain) ||
              has_current_ended(history, index, phase));
    });
    if (failed_cts.count() > 1 && get_magnitude(sample.voltage[phase]) > kCollapsedVoltagePu &&
        keeps_voltage_trend(history, phase, kTickCount)) {
      return true;
    }
  }
  return false;
}

}  // namespace

CtSupervisor::CtSupervisor(const std::vector<TerminalSet>& parallel_circuits, TerminalSet feeders, TerminalSet sources)
    : evidence_(parallel_circuits, feeders, sources),
      loads_(parallel_circuits.size()),
      fault_currents_(parallel_circuits.size()),
      last_zero_ticks_(parallel_circuits.size()) {}

void CtSupervisor::on_sample(const SampleHistory& history, bool has_failed_vt) {
  const BusSample& sample = history.get_sample(0);
  conducting_terminals_ = history.get_conducting_terminals();
  if (has_two_high_currents(history)) {
    saturation_until_ = sample.tick + kFilterSettlingTime;
  }
  evidence_.on_sample(history, loads_);
  const bool has_mismatch = exceeds_ct_accuracy(sample);
  track_fault_currents(history, has_mismatch && sample.tick >= last_mismatch_tick_ + kFilterSettlingTime);
  if (has_mismatch) {
    on_mismatch(sample);
  }
  if (!has_failed_vt) {
    detect_simultaneous_failures(sample, history.get_sample(SampleHistory::kMaxAge));
  }
  if (has_failure_in_through_fault(history, 1, has_failed_vt) ||
      has_failure_in_through_fault(history, 2, has_failed_vt) || (!has_failed_vt && has_failure_under_load(history))) {
    on_mismatch(sample);
  }
  if (sample.tick < last_mismatch_tick_ + kFilterSettlingTime ||
      get_min_magnitude(sample.voltage) < LoadEstimator::kMinVoltagePu) {
    return;
  }
  if (unverified_cts_.any()) {
    verify_cts(sample);
  }
  has_failed_pair_ = (paired_cts_ & unverified_cts_).any() && sample.tick >= last_mismatch_tick_ + kMaxBusFaultDuration;
  loads_.on_sample(sample, unverified_cts_);
}

/// A CT that keeps reading a verified fault current may be saturated, but is neither open nor reversed.
void CtSupervisor::track_fault_currents(const SampleHistory& history, bool is_onset) {
  const BusSample& sample = history.get_sample(0);
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    auto& [reference, peak] = fault_currents_[index];
    if (is_onset) {
      reference = history.get_sample(kMinVerifiedTickCount + 1).currents[index];
      peak = subtract_phasors(history.get_sample(1).currents[index], reference);
      fault_terminals_[index] =
          !unverified_cts_[index] && has_rising_outflow(history, index) &&
          get_magnitude(project_on_mismatch(peak, sample)) > kMinFaultPhaseShare * get_max_magnitude(peak);
    }
    if (fault_terminals_[index] && !conducting_terminals_[index]) {
      unverified_cts_.reset(index);
    } else if (fault_terminals_[index] && sample.closed_breakers[index]) {
      const ThreePhase change = subtract_phasors(sample.currents[index], reference);
      fault_terminals_[index] = compute_complex_power(change, peak).real() > kMinRetainedRatio * sum_norms(peak);
      peak = sum_norms(change) > sum_norms(peak) ? change : peak;
    }
  }
}

CtStatus CtSupervisor::get_status(const BusSample& sample, std::size_t index) const {
  const bool has_read_zero = sample.tick <= last_zero_ticks_[index] + kFilterSettlingTime;
  // For a cycle after the breaker opens, the other ends' filters hold the current that an open CT did not read.
  if (has_read_zero && !sample.closed_breakers[index]) {
    return CtStatus::unknown;
  }
  if (!conducting_terminals_[index] || !(unverified_cts_ | interrupted_cts_)[index]) {
    return CtStatus::verified;
  }
  const ThreePhase& current = sample.currents[index];
  const bool is_steady = sample.tick >= last_mismatch_tick_ + kFilterSettlingTime
                             ? !has_read_zero
                             : fault_terminals_[index] && get_max_magnitude(current) > sample.mismatch_pu &&
                                   !has_open_phase(sample, index);
  return is_steady ? CtStatus::steady : CtStatus::unknown;
}

CtAssessment CtSupervisor::assess_ct(const SampleHistory& history, std::size_t index) const {
  return {get_status(history.get_sample(0), index), evidence_.get_evidence(history, index)};
}

void CtSupervisor::on_mismatch(const BusSample& sample) {
  if (sample.tick >= last_mismatch_tick_ + kFilterSettlingTime) {
    closed_breakers_at_onset_ = has_identified_failure_ ? closed_breakers_at_onset_ : sample.closed_breakers;
  }
  has_failure_evidence_ =
      (has_failure_evidence_ && unverified_cts_.any()) || sample.mismatch_pu > get_mismatch_pickup(sample);
  last_mismatch_tick_ = sample.tick;
  unverified_cts_ = ~TerminalSet{} >> (kMaxZoneTerminals - sample.currents.size());
}

/// Two CTs in series that fail at the same instant never unbalance the bus.
void CtSupervisor::detect_simultaneous_failures(const BusSample& sample, const BusSample& earlier) {
  // The loss of a load raises the voltage. So does a fault of another phase.
  const bool has_undervoltage = get_min_magnitude(sample.voltage) < LoadEstimator::kMinVoltagePu;
  TerminalSet zero_readings;
  for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
    TerminalSet open_cts;
    TerminalSet reversed_cts;
    for (std::size_t index = 0; index < sample.currents.size(); ++index) {
      const Phasor current = sample.currents[index][phase];
      const Phasor before = earlier.currents[index][phase];
      if (reads_zero(sample, index, phase)) {
        zero_readings.set(index);
        last_zero_ticks_[index] = sample.closed_breakers[index] ? sample.tick : last_zero_ticks_[index];
        open_cts[index] = !is_noise_current(before / 2.0) &&
                          !is_noise_current(loads_.get_load_current(sample, index, phase) / 2.0) &&
                          (has_undervoltage || get_magnitude(sample.voltage[phase]) <
                                                   get_magnitude(earlier.voltage[phase]) + kVoltageChangeNoisePu);
      } else if (std::norm(current + before) < std::norm(before)) {
        const double change_pu = get_magnitude(current - before);
        reversed_cts[index] = change_pu > kMinReversalPu &&
                              get_magnitude(current + before) < kNoiseCurrentPu + kReversalToleranceRatio * change_pu &&
                              get_magnitude(sample.voltage[phase] - earlier.voltage[phase]) <
                                  kVoltageChangeNoisePu + kMinSourceImpedancePu * change_pu;
      }
    }
    if (open_cts.count() > 1 && sample.closed_breakers == earlier.closed_breakers) {
      interrupted_cts_ |= open_cts;
    }
    if (reversed_cts.any() && (open_cts | reversed_cts).count() > 1) {
      on_mismatch(sample);
      has_failure_evidence_ = true;
    }
  }
  interrupted_cts_ &= zero_readings;
}

/// Returns whether two fault currents change their slopes although the voltage keeps its trend. A collapsed voltage or
/// a failed VT has no trend, and a ripple changes a slope by under half of the current. In those cases the currents
/// must begin to fall.
bool CtSupervisor::has_failure_in_through_fault(const SampleHistory& history, std::size_t tick_count,
                                                bool has_failed_vt) const {
  const BusSample& sample = history.get_sample(0);
  const BusSample& previous = history.get_sample(tick_count);
  const BusSample& oldest = history.get_sample(2 * tick_count);
  for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
    const bool has_voltage = get_magnitude(sample.voltage[phase]) > kCollapsedVoltagePu;
    // Behind a failed VT only saturation is tested for, and a straight ramp excludes it.
    if (has_failed_vt && !has_voltage && !sample.is_from_waveforms) {
      continue;
    }
    std::size_t count = 0;
    for (std::size_t index = 0; index < sample.currents.size(); ++index) {
      const Phasor current = previous.currents[index][phase];
      const Phasor step_change = sample.currents[index][phase] - 2.0 * current + oldest.currents[index][phase];
      count += static_cast<std::size_t>(
          std::norm(step_change) > kMinFailureStepPu * kMinFailureStepPu && sample.closed_breakers[index] &&
          ((has_voltage && 4 * std::norm(step_change) > std::norm(current)) ||
           project_phasor(step_change, current - loads_.get_load_current(previous, index, phase)) <
               -std::norm(step_change) / 4));
    }
    if (count > 1 && ((has_failed_vt && !has_voltage) || keeps_voltage_trend(history, phase, tick_count))) {
      return true;
    }
  }
  return false;
}

void CtSupervisor::verify_cts(const BusSample& sample) {
  const bool has_breaker_opened = (closed_breakers_at_onset_ & ~sample.closed_breakers).any();
  // An outage changes the loads, so that a reversed CT may read its earlier one.
  if (has_identified_failure_ && has_breaker_opened) {
    return;
  }
  TerminalSet deviating_cts;
  bool has_open_ct = false;
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    bool reads_load = true;
    for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
      const Phasor load = loads_.get_load_current(sample, index, phase);
      reads_load &= get_magnitude(sample.currents[index][phase] - load) <
                    kNoiseCurrentPu + kLoadToleranceRatio * get_magnitude(load);
    }
    deviating_cts[index] = unverified_cts_[index] && !reads_load;
    has_open_ct |= deviating_cts[index] && last_zero_ticks_[index] == sample.tick;
  }
  // An open CT can hide a fault that has reversed another current, whose reversed CT then reads its load.
  unverified_cts_ = has_open_ct ? unverified_cts_ : deviating_cts;
  paired_cts_ &= unverified_cts_;
  const bool is_fault_cleared = has_breaker_opened || sample.tick >= last_mismatch_tick_ + kMaxBusFaultDuration;
  has_identified_failure_ &= unverified_cts_.any();
  if (is_fault_cleared && !has_identified_failure_) {
    const TerminalSet pairs = find_cancelling_pairs(sample);
    // An open breaker hides the signature of a pair, but does not repair it.
    paired_cts_ |= has_failure_evidence_ && fault_terminals_.none() ? pairs : TerminalSet{};
    unverified_cts_ = pairs | paired_cts_;
  }
}

/// Returns the unverified CTs that read no current or a reversed one, where another does too and the errors can cancel.
TerminalSet CtSupervisor::find_cancelling_pairs(const BusSample& sample) const {
  TerminalSet pairs;
  for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
    TerminalSet suspects = unverified_cts_ & conducting_terminals_;
    for (std::size_t first = 0; first < sample.currents.size(); ++first) {
      const Phasor current = sample.currents[first][phase];
      const Phasor load = loads_.get_load_current(sample, first, phase);
      suspects[first] =
          suspects[first] && (is_noise_current(current) || std::norm(current + load) < std::norm(current - load));
      if (suspects[first] && is_noise_current(current)) {
        // An outage can reverse a load, so a reversed CT is also known by the open one's load that it cancels.
        const TerminalSet partners = find_matching_terminals(sample, 1U << phase, [&](std::size_t second, std::size_t) {
          return get_magnitude(2.0 * sample.currents[second][phase] - load) + kNoiseCurrentPu <
                 kLoadToleranceRatio * get_magnitude(load);
        });
        pairs |= partners.any() ? (partners & unverified_cts_).set(first) : TerminalSet{};
      }
      for (std::size_t second = 0; suspects[first] && second < first; ++second) {
        const Phasor other = sample.currents[second][phase];
        if (suspects[second] && (is_noise_current(current) || is_noise_current(other) ||
                                 get_magnitude(current + other) < get_mismatch_pickup(sample))) {
          pairs.set(first).set(second);
        }
      }
    }
  }
  return pairs;
}

}  // namespace wabp
