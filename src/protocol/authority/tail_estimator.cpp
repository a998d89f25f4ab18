#include "protocol/authority/tail_estimator.hpp"

#include <algorithm>
#include <utility>

namespace wabp {
namespace {

constexpr Duration kEpisodeLifetime = 1s;
/// The shortest planned timeouts allow for this much.
constexpr Duration kMinSample = 250us;
/// The episodes of jitter are shorter, so that the timeout follows it before it causes a handover.
constexpr int kEpisodeLengthToPeakRatio = 20;
/// Two periods and an episode's lifetime are under 10 s.
constexpr Duration kPeriodLength = 4s;

}  // namespace

void TailEstimator::add_sample(Duration value, Timestamp now) {
  if (value < kMinSample) {
    return;
  }
  for (Episode& episode : episodes_) {
    if (std::chrono::abs(now - episode.peak_at) > kEpisodeLifetime) {
      episode = {};
    }
  }
  Episode& latest = *std::ranges::max_element(episodes_, {}, &Episode::peak_at);
  if (now < latest.peak_at + std::min(kEpisodeLengthToPeakRatio * latest.peak, kEpisodeLength)) {
    // An episode that a small sample has opened must not end amid a spike, which would then count twice.
    latest = value > latest.peak ? Episode{value, now} : latest;
  } else if (Episode& smallest = *std::ranges::min_element(episodes_, {}, &Episode::peak); value > smallest.peak) {
    smallest = {value, now};
  }
  period_.tail = std::max(period_.tail, std::ranges::min(episodes_, {}, &Episode::peak).peak);
  period_.peak = std::max(period_.peak, value);
}

void TailEstimator::expire_tail(Timestamp now) {
  if (std::chrono::abs(now - period_start_) >= kPeriodLength) {
    period_start_ = now;
    previous_period_ = std::exchange(period_, {});
  }
}

}  // namespace wabp
