#include "protection/measurement/one_core/mismatch_classifier.hpp"

#include "common/core/phasor_math.hpp"
#include "protection/measurement/one_core/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// A mismatch has ended once the bus has been balanced for this long.
constexpr Duration kResetTime = 10ms;
/// After a longer gap in the samples, the onset is unknown.
constexpr Duration kMaxBaselineAge = 4ms;
/// A fault has changed the voltage by kMinVoltageChangePu within this time.
constexpr Duration kMaxVoltageDelay = 4ms;
constexpr double kMinVoltageChangePu = 0.001;
constexpr double kEnergizedVoltagePu = 0.8;
/// Longer than the phasor filter, so that no single transition passes for a steady state.
constexpr int kSteadySampleCount = 22;

}  // namespace

MismatchClassifier::MismatchClassifier(std::size_t terminal_count)
    : baseline_{.currents = std::vector<ThreePhase>(terminal_count)}, energized_sample_(baseline_) {}

void MismatchClassifier::on_sample(const SampleHistory& history, bool has_failed_vt) {
  const BusSample& sample = history.get_sample(0);
  if (sample.mismatch_pu <= get_mismatch_pickup(sample) &&
      (state_ == BusState::balanced || !exceeds_ct_accuracy(sample))) {
    on_balanced_sample(sample);
    return;
  }
  last_unbalanced_tick_ = sample.tick;
  if (state_ == BusState::balanced) {
    state_ = BusState::unbalanced;
    onset_tick_ = sample.tick;
    baseline_ = history.get_sample(1);
  }
  if (state_ == BusState::unbalanced) {
    identify_failed_cts(sample, has_failed_vt);
    ct_failure_count_ = suspect_cts_.any() ? ct_failure_count_ + 1 : 0;
    state_ = ct_failure_count_ >= kSteadySampleCount ? BusState::ct_failed : BusState::unbalanced;
  }
}

void MismatchClassifier::on_balanced_sample(const BusSample& sample) {
  ct_failure_count_ = 0;
  if (sample.tick >= last_unbalanced_tick_ + kResetTime) {
    state_ = BusState::balanced;
    distrusted_cts_.reset();
    if (sample.tick == get_checkpoint_tick(sample.tick) && get_min_magnitude(sample.voltage) > kEnergizedVoltagePu) {
      energized_sample_ = sample;
    }
  }
}

/// Finds the CTs whose failure explains the mismatch exactly, without saturation.
void MismatchClassifier::identify_failed_cts(const BusSample& sample, bool has_failed_vt) {
  const BusSample& load_sample =
      get_max_magnitude(baseline_.voltage) < kCollapsedVoltagePu ? energized_sample_ : baseline_;
  suspect_cts_ = find_unloaded_cts(sample, load_sample) | find_open_cts(sample) | find_reversed_cts(sample);
  if (!has_failed_vt && onset_tick_ - baseline_.tick <= kMaxBaselineAge && !is_dead(baseline_) &&
      sample.tick - baseline_.tick >= kMaxVoltageDelay &&
      get_max_magnitude(subtract_phasors(sample.voltage, baseline_.voltage)) < kMinVoltageChangePu) {
    suspect_cts_ |= find_changed_cts(sample, baseline_);
    distrusted_cts_ = suspect_cts_;
  }
}

}  // namespace wabp
