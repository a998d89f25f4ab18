#pragma once

#include "common/core/alarm.hpp"
#include "common/core/capacity.hpp"
#include "common/wire/traffic_counters.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Indexed by Verdict.
using VerdictCounts = std::array<std::uint64_t, kEnumeratorCount<Verdict>>;

struct SubstationStatus {
  Timestamp time;
  AlarmSet alarms;
  /// In the substation's own area.
  Epoch epoch{};
  bool is_witness = false;
  /// See Endpoint::find_duplicate_peer().
  std::optional<NodeId> duplicate_node;
  LogStatus log;
  TrafficCounters traffic;
  OverflowCounts overflows{};
  VerdictCounts verdict_counts{};
};

}  // namespace wabp
