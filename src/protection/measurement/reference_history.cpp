#include "protection/measurement/reference_history.hpp"

#include <algorithm>

#include "common/core/protection_settings.hpp"

namespace wabp {
namespace {

/// 0.01 Hz, in radians a tick.
constexpr double kSteadySlipTolerance = 6.3e-5;
constexpr double kMinTrackingVoltagePu = 0.5;
constexpr double kMaxOpenCurrentPu = 0.05;
/// The phasor of a current that reverses passes through 0 in fewer ticks.
constexpr int kInterruptionTickCount = 4;
/// Between two references. It is half the default pickup.
constexpr double kMinFaultChangePu = 0.1;

}  // namespace

ReferenceHistory::ReferenceHistory(std::size_t sample_count, std::size_t terminal_count)
    : samples_(sample_count, BusSample{.tick = Tick{-1s}, .currents = std::vector<ThreePhase>(terminal_count)}),
      currentless_counts_(terminal_count) {}

void ReferenceHistory::add_sample(const BusSample& sample) {
  const Tick newest_tick = samples_.front().tick;
  if (get_checkpoint_tick(sample.tick) <= newest_tick) {
    return;
  }
  if (sample.tick - newest_tick > kCheckpointInterval * std::ssize(samples_)) {
    std::fill(samples_.begin(), samples_.end(), sample);
    return;
  }
  track_frequency(sample);
  std::rotate(samples_.begin(), samples_.end() - 1, samples_.end());
  samples_.front() = sample;
  discard_interrupted_currents();
}

void ReferenceHistory::discard_interrupted_currents() {
  const BusSample& newest = samples_.front();
  for (std::size_t index = get_checkpoint_count({}); index < samples_.size(); ++index) {
    for (std::size_t position = 0; position < newest.currents.size(); ++position) {
      if (!newest.closed_breakers[position] && get_max_magnitude(newest.currents[position]) < kMaxOpenCurrentPu) {
        samples_[index].currents[position] = samples_[index - 1].currents[position];
      }
    }
  }
}

void ReferenceHistory::discard_cleared_currents(const BusSample& sample, std::size_t position) {
  for (std::size_t phase = 0; phase < sample.voltage.size(); ++phase) {
    int& count = currentless_counts_[position][phase];
    const bool is_currentless = std::norm(sample.currents[position][phase]) < kMaxOpenCurrentPu * kMaxOpenCurrentPu;
    count = is_currentless ? std::min(count + 1, kInterruptionTickCount + 1) : 0;
    if (count != kInterruptionTickCount) {
      continue;
    }
    const Phasor oldest_current = get_oldest(sample.tick).get_current(position)[phase];
    bool has_changed = false;
    for (std::size_t index = samples_.size(); index-- > 0;) {
      const Phasor current = make_reference(samples_[index], sample.tick).get_current(position)[phase];
      has_changed |= get_magnitude(current - oldest_current) > kMinFaultChangePu;
      if (has_changed) {
        samples_[index].currents[position][phase] = {};
      }
    }
  }
}

void ReferenceHistory::replace_currents(const BusSample& sample, TerminalSet terminals) {
  for (BusSample& reference : samples_) {
    for (std::size_t position = 0; position < sample.currents.size(); ++position) {
      reference.currents[position] = terminals[position] ? sample.currents[position] : reference.currents[position];
    }
  }
}

void ReferenceHistory::track_frequency(const BusSample& sample) {
  const BusSample& previous = samples_.front();
  if (std::min(get_max_magnitude(sample.voltage), get_max_magnitude(previous.voltage)) < kMinTrackingVoltagePu) {
    return;
  }
  const double angle = std::arg(compute_complex_power(sample.voltage, previous.voltage));
  recent_slips_ = {angle / to_milliseconds(sample.tick - previous.tick), recent_slips_[0], recent_slips_[1]};
  const auto [lowest, highest] = std::minmax_element(recent_slips_.begin(), recent_slips_.end());
  if (*highest - *lowest < kSteadySlipTolerance) {
    slip_ = (*highest + *lowest) / 2;
  }
}

Reference ReferenceHistory::make_reference(const BusSample& sample, Tick tick) const {
  // The tangent half-angle form has unit magnitude and needs no trigonometric call.
  const double half_angle = slip_ * static_cast<double>((tick - sample.tick).count()) / 2;
  const double tangent = half_angle * (1 + half_angle * half_angle / 3);
  return {sample, Phasor{1 - tangent * tangent, 2 * tangent} / (1 + tangent * tangent)};
}

}  // namespace wabp
