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
  Duration get_tail() const { return std::max(tail_, previous_tail_); }

 private:
  struct Episode {
    Duration peak{};
    Timestamp peak_at;
  };

  /// The largest ones of the last second.
  std::array<Episode, 4> episodes_{};
  /// Of the period since `period_start_`, and of the one before it.
  Duration tail_{};
  Duration previous_tail_{};
  Timestamp period_start_;
};

}  // namespace wabp
