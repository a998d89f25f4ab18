#pragma once

#include <algorithm>

#include "common/core/measurement.hpp"

namespace wabp {

inline double get_max_value(const PhaseSamples& values) {
  return std::max({std::abs(values[0]), std::abs(values[1]), std::abs(values[2])});
}

inline std::size_t find_largest_phase(const PhaseSamples& values) {
  return std::ranges::max_element(values, {}, [](double value) { return std::abs(value); }) - values.begin();
}

/// Finds the ticks at which an increment rises to twice what earlier events have left. A CT is still linear at such a
/// tick: its flux has only begun to rise, and saturation can only lower a reading.
class OnsetDetector {
 public:
  /// Takes the magnitude of every tick's increment, and returns whether it is an onset.
  bool detect_onset(Tick tick, double magnitude_pu, double threshold_pu) {
    const bool is_onset = magnitude_pu > std::max(threshold_pu, 2 * level_pu_);
    if (is_onset) {
      last_onset_ = tick;
    }
    // An event reaches its peak within the rise time. A later, gradual rise must still become an onset.
    level_pu_ = std::max(kLevelRetention * level_pu_,
                         tick < last_onset_ + kRiseTime ? magnitude_pu : std::min(level_pu_, magnitude_pu));
    return is_onset;
  }

 private:
  static constexpr std::chrono::milliseconds kRiseTime = 20ms;
  /// In each tick.
  static constexpr double kLevelRetention = 0.97;

  double level_pu_ = 0;
  Tick last_onset_;
};

}  // namespace wabp
