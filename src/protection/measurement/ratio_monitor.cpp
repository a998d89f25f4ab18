#include "protection/measurement/ratio_monitor.hpp"

#include <utility>

namespace wabp {
namespace {

/// About a second of checkpoints.
constexpr int kSamplesPerPeriod = 32;
/// The mean of the noise, the busbar's capacitance and a station service transformer.
constexpr double kSumTolerancePu = 0.02;
/// The error of a class 10P CT.
constexpr double kCtErrorRatio = 0.03;

}  // namespace

void RatioMonitor::add_sample(const BusSample& sample) {
  bool is_mismatched = false;
  for (std::size_t phase = 0; phase < mismatch_sums_.size(); ++phase) {
    mismatch_sums_[phase] +=
        sample.mismatch[phase] * std::conj(sample.voltage[phase]) / std::abs(sample.voltage[phase]);
    tolerance_sums_pu_[phase] += kSumTolerancePu;
    for (const ThreePhase& current : sample.currents) {
      tolerance_sums_pu_[phase] += kCtErrorRatio * std::sqrt(std::norm(current[phase]));
    }
    is_mismatched |= std::abs(mismatch_sums_[phase]) > tolerance_sums_pu_[phase];
  }
  if (++sample_count_ == kSamplesPerPeriod) {
    was_mismatched_ = std::exchange(is_mismatched_, is_mismatched);
    mismatch_sums_ = {};
    tolerance_sums_pu_ = {};
    sample_count_ = 0;
  }
}

}  // namespace wabp
