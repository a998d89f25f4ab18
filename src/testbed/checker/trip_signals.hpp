#pragma once

#include <map>

#include "testbed/checker/time_set.hpp"
#include "testbed/record/run_record.hpp"

namespace wabp {

/// A trip signal that the testbed delayed for so long that its breaker seemed to have failed.
struct LateTripSignal {
  TripSignal signal;
  /// From the expiry of the breaker-failure timer until the substation could measure that the breaker had opened.
  TimeSpan apparent_failure;
};

std::vector<LateTripSignal> find_late_trip_signals(const RunRecord& record);

/// Calls `handle_trip(operation, signal)` for each of wabp's trips. Without a recorded signal, the delay is zero.
template <class Handler>
void for_each_trip(const RunRecord& record, Handler handle_trip) {
  std::map<std::pair<TerminalId, Timestamp>, Timestamp> send_times;
  for (const TripSignal& signal : record.trip_signals) {
    send_times[{signal.breaker, signal.received_at}] = signal.sent_at;
  }
  for (const BreakerOperation& operation : record.grid.breaker_operations) {
    if (operation.origin == TripOrigin::wabp) {
      const auto entry = send_times.find({operation.breaker, operation.tripped_at});
      const Timestamp sent_at = entry != send_times.end() ? entry->second : operation.tripped_at;
      handle_trip(operation, TripSignal{operation.breaker, sent_at, operation.tripped_at});
    }
  }
}

}  // namespace wabp
