#include "planning/planner/handover_timing.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <numeric>

#include "planning/grid/router.hpp"
#include "protocol/authority/timing.hpp"

namespace wabp {
namespace {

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

HandoverTiming::HandoverTiming(const AreaConfig& area, std::vector<double> holder_delays_ms,
                               std::vector<double> standby_delays_ms)
    : area_(&area), holder_delays_ms_(std::move(holder_delays_ms)), standby_delays_ms_(std::move(standby_delays_ms)) {
  const double total_lag_ms = std::reduce(standby_delays_ms_.begin(), standby_delays_ms_.end()) -
                              std::reduce(holder_delays_ms_.begin(), holder_delays_ms_.end());
  const double extra_delay_ms = total_lag_ms / static_cast<double>(holder_delays_ms_.size());
  const double slack_ms = extra_delay_ms - to_milliseconds(kSiteDelaySpread);
  standby_connectivity_.max_delay =
      from_milliseconds(std::min(std::ranges::max(standby_delays_ms_), to_milliseconds(kMaxWitnessDelay)));
  failure_timeout_ms_ = to_milliseconds(area.authority.failure_timeout) + std::max(0.0, slack_ms);
}

double HandoverTiming::compute_grant_time_ms(double crash_ms, std::size_t witness, double receiver_delay_ms,
                                             double queue_ms) const {
  const AuthoritySettings& settings = area_->authority;
  // On average, the holder's last bid precedes the crash by half an interval.
  const double last_bid_ms = crash_ms - to_milliseconds(settings.bid_interval) / 2 + holder_delays_ms_[witness];
  const double timeout_ms = last_bid_ms + failure_timeout_ms_;
  // The standby's bid that announces the staged decision has the grant sent straight to its targets. A witness does not
  // wait for that bid if the standby is too far away.
  const double request_ms = std::min(standby_delays_ms_[witness], to_milliseconds(kMaxWitnessDelay));
  double sent_ms = std::max(timeout_ms, request_ms);
  if (sent_ms > timeout_ms + queue_ms &&
      !is_detour_timely(*area_, from_milliseconds(request_ms), standby_connectivity_)) {
    sent_ms = timeout_ms + queue_ms;
  }
  // As in BidArbiter::compute_grant_end().
  const double arrival_ms = last_bid_ms + holder_delays_ms_[witness];
  const double latest_end_ms = to_milliseconds(area_->timing.command_deadline - get_release_allowance(settings));
  const double expiry_ms = std::min(arrival_ms + to_milliseconds(settings.grant_margin),
                                    std::max(arrival_ms + to_milliseconds(settings.failure_timeout), latest_end_ms));
  return std::max(sent_ms + receiver_delay_ms, expiry_ms + 2 * to_milliseconds(settings.clock_error_bound));
}

double HandoverTiming::predict_latency_ms(std::span<const std::size_t> ends,
                                          std::span<const WitnessDelays> witnesses) const {
  const double crash_ms = get_max_delay_ms(holder_delays_ms_, ends) - get_max_delay_ms(standby_delays_ms_, ends);
  if (!std::isfinite(crash_ms)) {
    return kUnreachableMs;
  }
  const double authority_ms = compute_majority_time_ms(witnesses, [&](const WitnessDelays& witness) {
    return compute_grant_time_ms(crash_ms, witness.index, standby_delays_ms_[witness.index], 0);
  });
  double latency_ms = 0;
  for (const std::size_t end : ends) {
    const std::size_t batch_index = (holder_delays_ms_.size() - 1 - end) / kBroadcastBatchSize;
    const double queue_ms = to_milliseconds(kBroadcastBatchInterval) * static_cast<double>(batch_index);
    const double release_ms = compute_majority_time_ms(witnesses, [&](const WitnessDelays& witness) {
      return compute_grant_time_ms(crash_ms, witness.index, witness.delays_ms[end], queue_ms);
    });
    // The breaker trips on the release of the staged decision or on the new holder's command, whichever is first.
    const double path_ms = standby_delays_ms_[end];
    latency_ms = std::max({latency_ms, path_ms, std::min(release_ms, authority_ms + path_ms)});
  }
  return latency_ms;
}

}  // namespace wabp
