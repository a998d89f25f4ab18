#pragma once

#include <array>

#include "common/core/time.hpp"

namespace wabp {

/// Estimates the tail of a delay: the largest value that four episodes within one second have all reached. It halves in
/// each minute. Rarer episodes are failures, which call for a fast handover; see journal/adaptive-leases.md.
class TailEstimator {
 public:
  /// Samples within this time after an episode's largest belong to that episode.
  static constexpr Duration kEpisodeLength = 50ms;

  void add_sample(Duration value, Timestamp now);
  /// Call it at least once a second. The decay starts from at most `max_tail`.
  void apply_decay(Timestamp now, Duration max_tail = Duration::max());
  Duration get_tail() const { return tail_; }

 private:
  struct Episode {
    Duration peak{};
    Timestamp peak_at;
  };

  /// The largest ones of the last second.
  std::array<Episode, 4> episodes_{};
  Duration tail_{};
  Timestamp decayed_at_;
};

}  // namespace wabp
