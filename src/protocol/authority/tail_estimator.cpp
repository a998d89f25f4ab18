#include "protocol/authority/tail_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace wabp {
namespace {

constexpr Duration kEpisodeLifetime = 1s;
constexpr std::chrono::duration<double> kTailHalfLife = 60s;

}  // namespace

void TailEstimator::add_sample(Duration value, Timestamp now) {
  for (Episode& episode : episodes_) {
    if (std::chrono::abs(now - episode.peak_at) > kEpisodeLifetime) {
      episode = {};
    }
  }
  Episode& latest = *std::ranges::max_element(episodes_, {}, &Episode::peak_at);
  if (now < latest.peak_at + kEpisodeLength) {
    // An episode that a small sample has opened must not end amid a spike, which would then count twice.
    latest = value > latest.peak ? Episode{value, now} : latest;
  } else if (Episode& smallest = *std::ranges::min_element(episodes_, {}, &Episode::peak); value > smallest.peak) {
    smallest = {value, now};
  }
  tail_ = std::max(tail_, std::ranges::min(episodes_, {}, &Episode::peak).peak);
}

void TailEstimator::apply_decay(Timestamp now, Duration max_tail) {
  // The limits exclude a step of the clock.
  const Duration elapsed = std::clamp(now - std::exchange(decayed_at_, now), Duration{}, kEpisodeLifetime);
  tail_ = std::chrono::duration_cast<Duration>(std::min(tail_, max_tail) * std::exp2(-elapsed / kTailHalfLife));
}

}  // namespace wabp
