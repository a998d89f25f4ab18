#include "protection/measurement/one_core/ct_evidence_tracker.hpp"

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_record.hpp"
#include "protection/measurement/one_core/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// A differential current that begins with a closure has no healthy checkpoint after this time.
constexpr Duration kUntestedHoldTime = 4 * kCheckpointInterval;
constexpr double kMinTestCurrentPu = 0.05;
/// If two reversed currents differ by more, twice their difference exceeds the accuracy limit of the bus sum.
constexpr double kPairToleranceRatio = 2 * kCtAccuracyRatio;

bool has_fault(const BusSample& sample, const LoadEstimator& loads) {
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    if (get_max_magnitude(sample.currents[index]) > loads.get_saturation_current(index)) {
      return true;
    }
  }
  return get_min_magnitude(sample.voltage) < LoadEstimator::kMinVoltagePu;
}

std::size_t find_largest_phase(const ThreePhase& phasors) {
  return std::ranges::max_element(phasors, {}, [](Phasor phasor) { return std::norm(phasor); }) - phasors.begin();
}

bool has_changed(Phasor current, Phasor before) {
  return get_magnitude(current - before) > kReversalToleranceRatio * get_magnitude(current) + kNoiseCurrentPu;
}

/// Returns whether `current` may be the part of `before` that is still in the phasor filter.
bool may_have_ended(Phasor current, Phasor before, double tolerance_pu) {
  const double share = project_phasor(current, before) / std::max(std::norm(before), kNoiseCurrentPu * kNoiseCurrentPu);
  return std::norm(current - std::clamp(share, 0.0, 1.0) * before) < tolerance_pu * tolerance_pu;
}

/// Counts the sources of which a phase reads no current in an undervoltage.
std::size_t count_idle_sources(const SampleHistory& history, TerminalSet sources) {
  const BusSample& sample = history.get_sample(0);
  sources &= history.get_conducting_terminals();
  std::size_t max_count = 0;
  for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
    std::size_t count = 0;
    const bool has_undervoltage = get_magnitude(sample.voltage[phase]) < LoadEstimator::kMinVoltagePu;
    for (std::size_t index = 0; has_undervoltage && index < sample.currents.size(); ++index) {
      count += static_cast<std::size_t>(sources[index] && reads_zero(sample, index, phase));
    }
    max_count = std::max(max_count, count);
  }
  return max_count;
}

/// Returns whether the phasor filter still holds a current that has ended.
bool has_ending_phase(const SampleHistory& history, std::size_t index) {
  const BusSample& sample = history.get_sample(0);
  for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
    if (has_current_ended(history, index, phase) &&
        !is_noise_current((sample.currents[index][phase] - sample.tick_currents[index][phase]) / kTickNoiseGain)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool has_current_ended(const SampleHistory& history, std::size_t index, std::size_t phase) {
  return std::ranges::all_of(std::array<std::size_t, 2>{0, 1}, [&](std::size_t age) {
    const Phasor current = history.get_sample(age).tick_currents[index][phase];
    return current != Phasor{} && is_noise_current(current / kTickNoiseGain);
  });
}

std::uint8_t CtEvidenceTracker::get_evidence(const SampleHistory& history, std::size_t index) const {
  const bool may_be_opening = has_ending_phase(history, index);
  return (switched_terminals_[index] || has_idle_sources_ || may_be_opening ? kExternalFaultBit : 0U) |
         (switched_breakers_[index] ? kBreakerSwitchedBit : 0U) |
         (untested_cts_[index] || may_be_opening ? 0U : kCtSteadyBit);
}

void CtEvidenceTracker::on_sample(const SampleHistory& history, const LoadEstimator& loads) {
  has_idle_sources_ = count_idle_sources(history, sources_) > 1;
  track_closures(history, loads);
}

void CtEvidenceTracker::track_closures(const SampleHistory& history, const LoadEstimator& loads) {
  const BusSample& sample = history.get_sample(0);
  const BusSample& previous = history.get_sample(1);
  const TerminalSet closures = sample.closed_breakers & ~previous.closed_breakers;
  if (closures.any() && previous.tick != Tick{}) {
    last_switching_tick_ = sample.tick;
    switched_terminals_.set();
    switched_breakers_ |= closures;
    untested_cts_ |= closures;
    for (std::size_t index = 0; index < sample.currents.size(); ++index) {
      untested_cts_[index] = untested_cts_[index] || get_min_magnitude(previous.currents[index]) < kMinTestCurrentPu;
    }
  } else if (switched_terminals_.none()) {
    return;
  }
  if (sample.tick < last_switching_tick_ + kFilterSettlingTime) {
    if (has_fault(sample, loads)) {
      last_switching_tick_ = sample.tick;
    }
  } else if (sample.tick < last_switching_tick_ + kUntestedHoldTime) {
    for (std::size_t index = 0; index < sample.currents.size(); ++index) {
      untested_cts_[index] = untested_cts_[index] && !is_tested_by_load(history, loads, index);
    }
    switched_terminals_ = untested_cts_;
  } else {
    switched_terminals_ = switched_breakers_ = untested_cts_ = {};
  }
}

bool CtEvidenceTracker::is_tested_by_load(const SampleHistory& history, const LoadEstimator& loads,
                                          std::size_t index) const {
  const BusSample& sample = history.get_sample(0);
  return get_min_magnitude(sample.currents[index]) > kMinTestCurrentPu && !has_fault(sample, loads) &&
         !exceeds_ct_accuracy(sample) && !may_mask_reversal(history, index);
}

bool CtEvidenceTracker::may_mask_reversal(const SampleHistory& history, std::size_t index) const {
  const BusSample& sample = history.get_sample(0);
  const BusSample& earlier = history.get_sample(SampleHistory::kMaxAge);
  const ThreePhase& current = sample.currents[index];
  const ThreePhase change = subtract_phasors(current, earlier.currents[index]);
  // A fault current that is still cancelling an opposite load is not yet the largest current.
  const std::size_t fault_phase = find_largest_phase(change);
  const double change_pu = get_magnitude(change[fault_phase]);
  // Noise can still hide a mismatch that will exceed the CTs' accuracy at the end of the phasor filter's ramp.
  if (has_changed(current[fault_phase], earlier.currents[index][fault_phase]) &&
      get_magnitude(sample.mismatch[fault_phase] - earlier.mismatch[fault_phase]) + kNoiseCurrentPu >
          std::min(kReversalToleranceRatio * change_pu, kNoiseCurrentPu + kPairToleranceRatio * change_pu)) {
    return true;
  }
  // During that ramp, the other phases' changes are too small to operate the differential.
  const bool is_ramping = has_changed(current[fault_phase], history.get_sample(1).currents[index][fault_phase]);
  for (std::size_t phase = 0; phase < current.size(); ++phase) {
    const bool may_operate = is_ramping ? phase == fault_phase || phase == find_largest_phase(current)
                                        : get_magnitude(current[phase]) > kMinTestCurrentPu;
    if (may_operate && may_second_ct_cancel(history, index, phase)) {
      return true;
    }
  }
  return false;
}

/// A second CT cancels a reversal if it is open, or if it is reversed and the two currents sum to zero. Two such
/// readings are exempt because whole classes of faults at the end of a branch give them: a feeder's load that falls
/// to zero, and the opposite current of a parallel circuit.
bool CtEvidenceTracker::may_second_ct_cancel(const SampleHistory& history, std::size_t index, std::size_t phase) const {
  const BusSample& sample = history.get_sample(0);
  const BusSample& earlier = history.get_sample(SampleHistory::kMaxAge);
  const Phasor current = sample.currents[index][phase];
  const bool is_changing = has_changed(current, earlier.currents[index][phase]);
  const double tolerance_pu =
      2 * kNoiseCurrentPu + (is_changing ? kReversalToleranceRatio : kPairToleranceRatio) * get_magnitude(current);
  for (std::size_t other = 0; other < sample.currents.size(); ++other) {
    const Phasor reading = sample.currents[other][phase];
    const Phasor before = is_changing ? earlier.currents[other][phase] : 0;
    const Phasor sum_before = is_changing ? before + earlier.currents[index][phase] : 0;
    if (other != index && history.get_conducting_terminals()[other] &&
        ((!passive_feeders_[other] && may_have_ended(reading, before, 2 * kNoiseCurrentPu)) ||
         (!parallel_circuits_[index][other] && may_have_ended(reading + current, sum_before, tolerance_pu)))) {
      return true;
    }
  }
  return false;
}

}  // namespace wabp
