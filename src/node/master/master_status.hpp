#pragma once

#include <vector>

#include "common/core/alarm.hpp"
#include "common/core/capacity.hpp"
#include "common/core/core_report.hpp"
#include "common/wire/traffic_counters.hpp"
#include "protection/decision/decision_engine.hpp"
#include "protocol/authority/master_authority.hpp"
#include "protocol/orders/order_state.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// A master's view of one substation.
struct SubstationLinkStatus {
  NodeId substation{};
  bool is_reachable = false;
  bool has_config_mismatch = false;
  /// Small datagrams arrive in both directions, but those of kMaxDatagramSize do not.
  bool has_small_path_mtu = false;
  bool has_second_network = false;
  /// The alarms that the substation last reported, and that of a network that does not deliver its datagrams.
  AlarmSet alarms;
  CoreReport cores;
  /// `cores` has earlier lockouts, because the substation has just started, or only its frames arrive.
  bool has_unknown_lockouts = false;
  /// Of the keys that it runs with; 0 until its first heartbeat.
  std::uint32_t key_ring_digest = 0;
  std::optional<NodeId> duplicate_master;
  std::optional<Duration> path_delay;
  /// The substation holds the same blocks and shadow orders as the master.
  bool has_current_orders = false;
  /// The areas whose commands it executes. Empty until it has answered a message about orders.
  AreaList areas;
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

/// What a master has done with the blocks of its frames.
struct WorkCounters {
  std::uint64_t decoded_block_count = 0;
  std::uint64_t decoded_record_count = 0;
  std::uint64_t evaluated_record_count = 0;
  /// Records that it has not evaluated because it was behind.
  std::uint64_t skipped_record_count = 0;
};

struct MasterStatus {
  Timestamp time;
  AlarmSet alarms;
  /// The alarms of its log that the peer has recently reported.
  AlarmSet peer_log_alarms;
  MasterAuthorityStatus authority;
  /// A node of which two processes run, as this master or a substation hears.
  std::optional<NodeId> duplicate_node;
  LogStatus log;
  TrafficCounters traffic;
  OverflowCounts overflows{};
  DecisionCounters records;
  WorkCounters work;
  OutcomeCounters outcomes;
  /// Until when the master's latest coverage entries hold, although they name an earlier end.
  Tick covered_until;
  /// The end that those entries name. After a backward clock step, earlier entries can name a later one.
  Tick extended_entry_end;
  std::uint32_t key_ring_digest = 0;
  /// The part of `time` for which the clock is distrusted; see ClockMonitor::estimate_error().
  Duration clock_error{};
  std::uint64_t frame_count = 0;
  std::uint64_t refusal_count = 0;
  /// In the order of AreaConfig::substations, then AreaConfig::tie_substations.
  std::vector<SubstationLinkStatus> substations;
  /// In the order of MasterConfig::zones; nullopt for a zone whose measurements are complete.
  std::vector<std::optional<ZoneImpairment>> zones;
  /// In the same order, the verdict of each substation with a breaker of the zone on the holder's dry runs.
  std::vector<StaticVector<std::pair<NodeId, DryRunVerdict>, kMaxTargetSubstations>> breaker_verdicts;
  /// In the same order, the peer's recent ZoneHealthReport on each zone. Without one, the verdict is not healthy.
  std::vector<DryRunVerdict> peer_verdicts;
  /// The master's orders have changed since the oldest of those verdicts may have been reached.
  bool has_recent_order = false;
  /// Alarm::shadow_mode is also raised for a single zone.
  bool is_area_in_shadow_mode = false;
  /// The `block` and `shadow_on` orders in force.
  std::vector<OperatorOrder> active_orders;
  /// As in OrderState.
  std::vector<ZoneOwnership> zone_ownerships;
  std::vector<OperatorOrder> settings;
  /// The latest orders on their settings for which is_postdated() holds.
  std::vector<OperatorOrder> postdated_orders;
  std::vector<OrderProgress> recent_orders;
  /// Each substation's answers to the trip tests of the last kOrderLifetime.
  std::vector<std::pair<NodeId, TripTestResult>> recent_trip_tests;

  /// Returns whether a rollout has ever released or adopted one of the area's zones, even if it was aborted.
  bool has_ownership_order() const { return std::ranges::any_of(settings, sets_ownership, &OperatorOrder::action); }
};

inline OrderState make_order_state(const MasterStatus& status) {
  return {status.zone_ownerships, status.settings, status.postdated_orders, status.recent_orders,
          !status.alarms.contains(Alarm::orders_unknown)};
}

}  // namespace wabp
