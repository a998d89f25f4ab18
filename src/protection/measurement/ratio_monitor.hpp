#pragma once

#include "protection/measurement/bus_sample.hpp"

namespace wabp {

/// Finds a current sum of a bus section that is far below the pickup, but too large for its load, as from a wrong CT
/// ratio. It only raises an alarm.
class RatioMonitor {
 public:
  /// `sample` must be undisturbed, with a normal voltage.
  void add_sample(const BusSample& sample);
  bool has_ratio_error() const { return was_mismatched_ && is_mismatched_; }

 private:
  /// The mismatches relative to their voltage's angle, so that noise cancels at any frequency.
  ThreePhase mismatch_sums_{};
  std::array<double, 3> tolerance_sums_pu_{};
  int sample_count_ = 0;
  /// The results of the last two periods, of which one fault cannot distort both.
  bool was_mismatched_ = false;
  bool is_mismatched_ = false;
};

}  // namespace wabp
