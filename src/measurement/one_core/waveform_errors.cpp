#include "measurement/one_core/waveform_errors.hpp"

#include "core/phasor_math.hpp"
#include "measurement/one_core/load_estimator.hpp"
#include "measurement/one_core/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// In each tick: a time constant of 65 ms.
constexpr double kOffsetDecayRatio = 0.985;
constexpr int kNoiseSampleCount = 500;

}  // namespace

void WaveformErrorTracker::update_sample(BusSample& sample) {
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
      double& bound_pu = sample.offset_bounds_pu[index][phase];
      bound_pu = std::max(kOffsetDecayRatio * bound_pu, get_magnitude(sample.currents[index][phase]));
    }
  }
  // A tick current rests on the slope of a few samples, so its noise depends on the merging unit.
  if (sample.mismatch_pu < get_mismatch_pickup(sample) &&
      get_min_magnitude(sample.voltage) > LoadEstimator::kMinVoltagePu) {
    sample_count_ = std::min(sample_count_ + 1, kNoiseSampleCount);
    noise_norm_ += (sum_norms(compute_tick_mismatch(sample)) / 3 - noise_norm_) / sample_count_;
    sample.tick_noise_gain =
        std::max(kTickNoiseGain, kCtNoiseDeviationCount * std::sqrt(noise_norm_) / get_mismatch_noise(sample));
  }
}

}  // namespace wabp
