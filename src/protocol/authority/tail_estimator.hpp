#pragma once

#include <algorithm>
#include <array>

#include "common/core/time.hpp"

namespace wabp {

/// Estimates the tail of a delay: the largest value that four episodes within one second have all reached. It lasts for
/// 4 to 8 s. Rarer episodes are failures, which call for a fast handover; see journal/adaptive-leases.md.
class TailEstimator {
 public:
  /// Samples within at most this time after an episode's largest belong to that episode.
  static constexpr Duration kEpisodeLength = 50ms;

  void add_sample(Duration value, Timestamp now);
  /// Call it at least once a second.
  void expire_tail(Timestamp now);
  Duration get_tail() const { return std::max(period_.tail, previous_period_.tail); }
  /// Returns the largest single sample of the same time.
  Duration get_peak() const { return std::max(period_.peak, previous_period_.peak); }

 private:
  struct Episode {
    Duration peak{};
    Timestamp peak_at;
  };

  struct Period {
    Duration tail{};
    Duration peak{};
  };

  /// The largest ones of the last second.
  std::array<Episode, 4> episodes_{};
  Period period_;
  Period previous_period_;
  Timestamp period_start_;
};

}  // namespace wabp
