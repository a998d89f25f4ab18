#include "measurement/ct_evidence_tracker.hpp"

#include "core/phasor_math.hpp"
#include "core/terminal_record.hpp"
#include "measurement/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// A differential current that begins with a closure has no healthy checkpoint after this time.
constexpr Duration kUntestedHoldTime = 4 * kCheckpointInterval;
constexpr double kMinTestCurrentPu = 0.05;

bool has_overcurrent_terminal(const BusSample& sample, const LoadEstimator& loads) {
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    if (get_max_magnitude(sample.currents[index]) > loads.get_saturation_current(index)) {
      return true;
    }
  }
  return false;
}

std::size_t find_largest_phase(const ThreePhase& phasors) {
  return std::ranges::max_element(phasors, {}, [](Phasor phasor) { return std::norm(phasor); }) - phasors.begin();
}

/// Returns whether `current` may be the part of `before` that is still in the phasor filter.
bool may_have_ended(Phasor current, Phasor before, double tolerance_pu) {
  const double share = multiply_phasor(current, std::conj(before)).real() /
                       std::max(std::norm(before), kNoiseCurrentPu * kNoiseCurrentPu);
  return std::norm(current - std::clamp(share, 0.0, 1.0) * before) < tolerance_pu * tolerance_pu;
}

}  // namespace

std::uint8_t CtEvidenceTracker::get_evidence(const SampleHistory& history, std::size_t index) const {
  return (switched_terminals_[index] ? kExternalFaultBit : 0U) |
         (switched_breakers_[index] ? kBreakerSwitchedBit : 0U) |
         (may_mask_reversal(history, index) ? 0U : kReversalVisibleBit);
}

void CtEvidenceTracker::on_sample(const SampleHistory& history, const LoadEstimator& loads) {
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
    if (get_min_magnitude(sample.voltage) < LoadEstimator::kMinVoltagePu || has_overcurrent_terminal(sample, loads)) {
      last_switching_tick_ = sample.tick;
    }
  } else if (sample.tick < last_switching_tick_ + kUntestedHoldTime) {
    switched_terminals_ = untested_cts_;
  } else {
    switched_terminals_ = switched_breakers_ = untested_cts_ = {};
  }
}

/// A second CT cancels a reversal if it is open, or if it is reversed and the two currents sum to zero. Two such
/// readings are exempt because whole classes of faults at the end of a branch give them: a feeder's load that falls
/// to zero, and the opposite current of a parallel circuit.
bool CtEvidenceTracker::may_mask_reversal(const SampleHistory& history, std::size_t index) const {
  const BusSample& sample = history.get_sample(0);
  const BusSample& earlier = history.get_sample(SampleHistory::kMaxAge);
  const std::size_t phase = find_largest_phase(sample.currents[index]);
  const Phasor current = sample.currents[index][phase];
  const double change_pu = get_magnitude(current - earlier.currents[index][phase]);
  const bool is_changing = change_pu > kReversalToleranceRatio * get_magnitude(current) + kNoiseCurrentPu;
  // Noise can still hide a mismatch that will exceed the CTs' accuracy at the end of the phasor filter's ramp.
  if (is_changing && get_magnitude(sample.mismatch[phase] - earlier.mismatch[phase]) + kNoiseCurrentPu >
                         kReversalToleranceRatio * change_pu) {
    return true;
  }
  const double tolerance_pu = 2 * kNoiseCurrentPu + kReversalToleranceRatio * get_magnitude(current);
  for (std::size_t other = 0; other < sample.currents.size(); ++other) {
    const Phasor reading = sample.currents[other][phase];
    const Phasor before = is_changing ? earlier.currents[other][phase] : 0;
    const Phasor sum_before = is_changing ? before + earlier.currents[index][phase] : 0;
    if (other != index && (sample.closed_breakers | earlier.closed_breakers)[other] &&
        ((!feeders_[other] && may_have_ended(reading, before, 2 * kNoiseCurrentPu)) ||
         (!parallel_circuits_[index][other] && may_have_ended(reading + current, sum_before, tolerance_pu)))) {
      return true;
    }
  }
  return false;
}

}  // namespace wabp
