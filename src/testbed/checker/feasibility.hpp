#pragma once

#include "testbed/checker/run_analysis.hpp"

namespace wabp {

/// How long after a restart, a clock correction or an instrument's repair a node may still be unable to protect.
inline constexpr Duration kRecoveryTime = 1s;

/// Returns whether the zone's substations and all their neighbors were down from inception until clearance.
bool is_unmeasured(const RunAnalysis& analysis, const Demand& demand);

/// Returns whether `predicate` holds for each substation of the demand's zone, and for each neighbor whose breaker
/// toward them was closed at some time of the demand.
bool are_all_observers(const RunAnalysis& analysis, const Demand& demand, const std::function<bool(NodeId)>& predicate);

/// False if the record has no breaker movements.
bool is_open_throughout(const GridRecord& grid, TerminalId breaker, TimeSpan span);

/// Returns whether two nodes exchange messages under `conditions`.
bool is_usable(const InjectedConditions& conditions);

/// Decides whether the injected network and failures allowed a demand to be met on time.
class FeasibilityChecker {
 public:
  explicit FeasibilityChecker(const RunAnalysis& analysis);

  /// Returns the injected condition that did not allow `demand` on time, or an empty string.
  std::string find_miss_cause(const Demand& demand) const;

  /// Returns the required substations of `demand` that were dead, cut off from a master or unable to measure.
  std::vector<NodeId> find_silent_substations(const Demand& demand) const;

  /// Returns whether the substation of the stuck breaker of `demand` kept its timer and measured the breaker's current.
  bool can_detect_breaker_failure(const Demand& demand) const;
  /// Returns why `master` could not hold authority for `demand`, or an empty string.
  std::string find_master_failure(NodeId master, const Demand& demand) const;

  std::vector<NodeId> get_witnesses(const AreaConfig& area, Timestamp time) const;

 private:
  std::string find_node_failure(NodeId node, const AreaConfig& area, TimeSpan span) const;
  /// Pauses count in `span`; kills and clock errors count in `recovery_span`.
  std::string find_failure_in_spans(NodeId node, const AreaConfig& area, TimeSpan span, TimeSpan recovery_span) const;
  /// Every CT of a bus section supervises the others. A line or transformer needs no VT.
  std::string find_instrument_failure(const ZoneConfig& zone, NodeId substation, TimeSpan span) const;
  std::string find_master_infeasibility(NodeId master, const Demand& demand, TimeSpan span) const;
  /// Returns whether both masters ran and were connected, and neither had heard a majority of the witnesses for long
  /// enough that one held a peer grant throughout `span`.
  bool is_peer_grant_expected(const AreaConfig& area, TimeSpan span) const;
  /// Returns whether the holder failed so that no exclusive handover to `successor` could meet the deadline.
  bool is_handover_too_slow(NodeId successor, const Demand& demand, TimeSpan span) const;
  /// Returns whether `master` was down, paused or cut from a majority of the witnesses just after `time`.
  bool has_failed_at(NodeId master, const AreaConfig& area, Timestamp time) const;
  /// Returns the round trip at `time` from `holder` to a majority of the nearest possible witnesses, without jitter, or
  /// Duration::max(). A holder that is cut off cannot tell for that long, so no successor may start earlier.
  Duration compute_handover_limit(NodeId holder, const AreaConfig& area, Timestamp time) const;
  /// Returns whether the frames of every required substation of `zone` reach `master` without its peer.
  bool receives_all_frames(NodeId master, const ZoneConfig& zone, TimeSpan span) const;
  std::string find_command_path_failure(const Demand& demand) const;
  /// Returns the least delay of a usable path, direct or through `relay`; Duration::max() if there is none.
  Duration compute_route_delay(NodeId source, NodeId relay, NodeId destination, const AreaConfig& area,
                               TimeSpan span) const;
  /// Returns the one-way delay within which `master` reaches a majority of the witnesses, or Duration::max().
  Duration compute_majority_delay(NodeId master, const AreaConfig& area, TimeSpan span) const;

  const RunAnalysis& analysis_;
  /// By TerminalId.
  std::vector<std::optional<ZoneId>> bus_zones_;
  /// The witness sets of each area, by the time of their first grant.
  std::map<AreaId, std::map<Timestamp, const WitnessSet*>> witness_sets_;
};

}  // namespace wabp
