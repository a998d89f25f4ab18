#pragma once

#include <vector>

#include "authority/master_authority.hpp"
#include "core/alarm.hpp"
#include "core/core_report.hpp"
#include "decision/decision_engine.hpp"
#include "replication/log_service.hpp"
#include "wire/traffic_counters.hpp"

namespace wabp {

/// A master's view of one substation.
struct SubstationLinkStatus {
  NodeId substation{};
  bool is_reachable = false;
  bool has_config_mismatch = false;
  /// The alarms that the substation last reported.
  AlarmSet alarms;
  CoreReport cores;
  std::optional<Duration> path_delay;
  /// The substation has applied every block and shadow order that concerns it.
  bool has_current_orders = false;
  /// Its answer to the latest trip test.
  std::optional<TripTestResult> trip_test;
};

/// Upper bounds of the buckets of OutcomeCounters::latency_counts, whose last bucket is unbounded.
inline constexpr std::array<Duration, 8> kLatencyBucketBounds{1ms, 2ms, 4ms, 6ms, 8ms, 10ms, 12ms, 15ms};

struct OutcomeCounters {
  std::uint64_t decision_count = 0;
  /// Indexed by Outcome.
  std::array<std::uint64_t, kEnumeratorCount<Outcome>> outcome_counts{};
  /// From this master's last required frame to the last execution, for each decision that was on time.
  std::array<std::uint64_t, kLatencyBucketBounds.size() + 1> latency_counts{};
  Duration latency_sum{};
};

struct MasterStatus {
  Timestamp time;
  AlarmSet alarms;
  MasterAuthorityStatus authority;
  LogStatus log;
  TrafficCounters traffic;
  DecisionCounters records;
  OutcomeCounters outcomes;
  std::uint64_t frame_count = 0;
  std::uint64_t refusal_count = 0;
  /// In the order of AreaConfig::substations, then AreaConfig::tie_substations.
  std::vector<SubstationLinkStatus> substations;
  /// In the order of MasterConfig::zones; nullopt for a zone whose measurements are complete.
  std::vector<std::optional<ZoneImpairment>> zones;
  /// The `block` and `shadow_on` orders in force.
  std::vector<OperatorOrder> active_orders;
};

}  // namespace wabp
