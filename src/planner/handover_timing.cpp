#include "planner/handover_timing.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <numeric>

#include "grid/router.hpp"

namespace wabp {
namespace {

/// Witnesses extend the failure timeout by the amount by which the masters' mean delays differ beyond this.
constexpr double kSiteDelaySpreadMs = 3;

template <class GetTime>
double compute_majority_time_ms(std::span<const WitnessDelays> witnesses, GetTime get_time_ms) {
  boost::container::small_vector<double, 5> times_ms(witnesses.size());
  std::transform(witnesses.begin(), witnesses.end(), times_ms.begin(), get_time_ms);
  std::sort(times_ms.begin(), times_ms.end());
  return times_ms[times_ms.size() / 2];
}

}  // namespace

double get_max_delay_ms(const std::vector<double>& delays_ms, std::span<const std::size_t> ends) {
  return delays_ms[std::ranges::max(ends, {}, [&](std::size_t end) { return delays_ms[end]; })];
}

HandoverTiming::HandoverTiming(const AreaConfig& area, std::vector<double> holder_delays_ms, std::vector<double> standby_delays_ms)
    : settings_(area.authority), holder_delays_ms_(std::move(holder_delays_ms)), standby_delays_ms_(std::move(standby_delays_ms)) {
  const double total_lag_ms = std::reduce(standby_delays_ms_.begin(), standby_delays_ms_.end()) -
                              std::reduce(holder_delays_ms_.begin(), holder_delays_ms_.end());
  const double slack_ms = total_lag_ms / static_cast<double>(holder_delays_ms_.size()) - kSiteDelaySpreadMs;
  failure_timeout_ms_ = to_milliseconds(settings_.failure_timeout) + std::max(0.0, slack_ms);
}

double HandoverTiming::compute_grant_time_ms(double crash_ms, std::size_t witness, double receiver_delay_ms) const {
  // On average, the holder's last bid precedes the crash by half an interval.
  const double last_bid_ms = crash_ms - to_milliseconds(settings_.bid_interval) / 2 + holder_delays_ms_[witness];
  // The witness waits for the timeout and for the standby's bid that announces a staged decision.
  const double granted_ms = std::max(last_bid_ms + failure_timeout_ms_, standby_delays_ms_[witness]);
  const double expiry_ms = last_bid_ms + holder_delays_ms_[witness] + to_milliseconds(settings_.grant_margin);
  return std::max(granted_ms + receiver_delay_ms, expiry_ms + to_milliseconds(settings_.clock_error_bound));
}

double HandoverTiming::predict_latency_ms(std::span<const std::size_t> ends, std::span<const WitnessDelays> witnesses) const {
  const double crash_ms = get_max_delay_ms(holder_delays_ms_, ends) - get_max_delay_ms(standby_delays_ms_, ends);
  if (!std::isfinite(crash_ms)) {
    return kUnreachableMs;
  }
  const double authority_ms = compute_majority_time_ms(witnesses, [&](const WitnessDelays& witness) {
    return compute_grant_time_ms(crash_ms, witness.index, standby_delays_ms_[witness.index]);
  });
  double latency_ms = 0;
  for (const std::size_t end : ends) {
    const double release_ms = compute_majority_time_ms(witnesses, [&](const WitnessDelays& witness) {
      return compute_grant_time_ms(crash_ms, witness.index, witness.delays_ms[end]);
    });
    // The breaker trips on the release of the staged decision or on the new holder's command, whichever is first.
    const double path_ms = standby_delays_ms_[end];
    latency_ms = std::max({latency_ms, path_ms, std::min(release_ms, authority_ms + path_ms)});
  }
  return latency_ms;
}

}  // namespace wabp
