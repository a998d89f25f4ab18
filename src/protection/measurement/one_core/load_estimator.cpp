#include "protection/measurement/one_core/load_estimator.hpp"

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr int kAveragedSampleCount = 8;
constexpr double kSaturationLoadRatio = 1.25;
constexpr double kMinSaturationCurrentPu = 0.9;

}  // namespace

void LoadEstimator::on_sample(const BusSample& sample, TerminalSet unverified_cts) {
  if (sample.tick != get_checkpoint_tick(sample.tick) || get_min_magnitude(sample.voltage) < kMinVoltagePu) {
    return;
  }
  sample_count_ = std::min(sample_count_ + 1, kAveragedSampleCount);
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    for (std::size_t phase = 0; !unverified_cts[index] && phase < sample.voltage.size(); ++phase) {
      Phasor& admittance = admittances_[index][phase];
      admittance +=
          (sample.currents[index][phase] / sample.voltage[phase] - admittance) / static_cast<double>(sample_count_);
    }
  }
}

Phasor LoadEstimator::get_load_current(const BusSample& sample, std::size_t index, std::size_t phase) const {
  return multiply_phasor(admittances_[index][phase], sample.voltage[phase]);
}

double LoadEstimator::get_saturation_current(std::size_t index) const {
  return std::max(kMinSaturationCurrentPu, kSaturationLoadRatio * get_max_magnitude(admittances_[index]));
}

}  // namespace wabp
