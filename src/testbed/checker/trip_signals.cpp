#include "testbed/checker/trip_signals.hpp"

namespace wabp {
namespace {

constexpr Duration kLongestOpeningTime = 50ms;
/// One cycle at 50 Hz.
constexpr Duration kCurrentDecayTime = 20ms;

}  // namespace

std::vector<LateTripSignal> find_late_trip_signals(const RunRecord& record) {
  std::vector<LateTripSignal> late_signals;
  for_each_trip(record, [&](const BreakerOperation& operation, const TripSignal& signal) {
    const Timestamp opened_at =
        std::min(operation.opened_at.value_or(kNever), signal.received_at + kLongestOpeningTime);
    const TimeSpan span{signal.sent_at + MeasurementSettings{}.breaker_failure_timeout, opened_at + kCurrentDecayTime};
    if (span.from < span.until) {
      late_signals.push_back({signal, span});
    }
  });
  return late_signals;
}

}  // namespace wabp
