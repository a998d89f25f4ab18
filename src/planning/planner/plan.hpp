#pragma once

#include <array>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/core/config.hpp"
#include "planning/grid/communication_graph.hpp"
#include "planning/grid/grid_model.hpp"
#include "planning/planner/permanent_ids.hpp"

namespace wabp {

struct PlanConstraints {
  std::size_t min_area_size = 60;
  std::size_t max_area_size = 120;
  double min_master_distance_km = 50;
  double max_path_delay_ms = 9;
  double max_link_load_percent = 50;
  /// Every substation reaches a master after any one link or shared-risk group is cut.
  bool requires_redundant_paths = true;
  /// No single cut separates a majority of an area's witnesses from its masters.
  bool requires_witness_diversity = true;
};
BOOST_DESCRIBE_STRUCT(PlanConstraints, (),
                      (min_area_size, max_area_size, min_master_distance_km, max_path_delay_ms, max_link_load_percent,
                       requires_redundant_paths, requires_witness_diversity))

/// A scenario's `delay_ms`.
struct DelayRange {
  double min_ms = 0;
  double max_ms = 0;
};
BOOST_DESCRIBE_STRUCT(DelayRange, (), (min_ms, max_ms))

struct PlanNode {
  NodeId id{};
  /// Unique, and safe as a file name. Masters are "area<N>-primary" and "area<N>-standby".
  std::string name;
  bool is_master = false;
  AreaId area{};
  /// The substation that the node is, or that houses the master.
  SubstationIndex substation = 0;
  /// A master has a site of its own, joined to its substation by two LAN links, so every path has a link to cut.
  SiteIndex site = 0;
};

/// An end of a branch with a breaker of its own, one orientation of a listed breaker, or else a feeder.
struct PlanTerminal {
  /// `config.bus` is the index into GridModel::buses of the main bus of the NodeGroup of `node`.
  TerminalConfig config;
  NodeId substation{};
  /// Set for an end of a branch with a breaker of its own.
  std::optional<BranchIndex> branch;
  /// The index of `node` in Branch::buses or Switch::buses.
  std::uint32_t end_index = 0;
  /// Set for a breaker of GridModel::switches.
  std::optional<SwitchIndex> switch_index;
  /// The bus behind the CT, or the feeder's.
  BusIndex node = 0;
  /// The line or transformer into which the current is positive. A feeder has one only at a junction.
  std::optional<BranchEndIndex> element;
};

CurrentTransformer get_current_transformer(const GridModel& grid, const PlanTerminal& terminal);

/// `nodes`, `areas`, `terminals` and `zones` are indexed by their identifiers.
struct Plan {
  GridModel grid;
  CommunicationGraph communication;
  PlanConstraints constraints;
  /// If set, PathModel maps the link delays onto this range.
  std::optional<DelayRange> delay_range;
  /// The trip delay of each line, transformer and bus zone without one of its own; nullopt if the user never gave one.
  /// Change it with set_default_trip_delay.
  std::optional<Duration> default_trip_delay;
  /// Enables the dead-station stage, which clears the faults of a station without DC supply about 100 ms sooner than
  /// remote distance relays. It is off by default, because a station that is only cut off looks the same until its own
  /// relays have acted. Set it above their slowest clearing time, with set_dead_station_delay; see
  /// journal/dead-station-stage.md.
  std::optional<Duration> dead_station_delay;
  /// The substations, then the primary and the standby of each area.
  std::vector<PlanNode> nodes;
  std::vector<AreaConfig> areas;
  /// The ends of each branch that have their own breakers, the feeders, then the listed breakers. An opposite terminal
  /// follows its breaker's first.
  std::vector<PlanTerminal> terminals;
  /// One for each branch, then one for each bus, then a breaker-failure zone for each terminal, then any dead-station
  /// zones.
  std::vector<ZoneConfig> zones;
  /// The zones whose override gave `trip_delay_ms` in `settings`, and in `alternate_settings`. Such a delay stays when
  /// the default changes, even if the two are equal.
  std::set<ZoneId> zones_with_own_delay;
  std::set<ZoneId> zones_with_own_alternate_delay;
  /// For each bus, the zone that contains it. The bus's own zone is empty unless it is that one.
  std::vector<ZoneId> bus_zones;
  /// For each substation, the zones that can trip and have a terminal or a breaker in it, in ascending order.
  std::vector<std::vector<ZoneId>> substation_zones;
  /// For each substation, its buses and its terminals in ascending order, which is the order of its SubstationConfig.
  std::vector<std::vector<BusId>> substation_buses;
  std::vector<std::vector<TerminalId>> substation_terminals;
  /// For each area, the substations and tie substations that joined it after its nodes' files were last all rewritten.
  /// They have no vote, and only the nodes that need them list them; see docs/changes.md.
  std::vector<std::vector<NodeId>> late_substations;
  IdRegistry registry;
  PermanentIds permanent_ids;
};

inline const PlanNode& get_node(const Plan& plan, NodeId node) { return plan.nodes[to_underlying(node)]; }

inline const AreaConfig& get_area(const Plan& plan, AreaId area) { return plan.areas[to_underlying(area)]; }

/// Returns the number by which users know `area`.
inline std::uint16_t get_area_number(const Plan& plan, AreaId area) {
  return to_underlying(plan.permanent_ids.get_id(area));
}

inline const PlanTerminal& get_terminal(const Plan& plan, TerminalId terminal) {
  return plan.terminals[to_underlying(terminal)];
}

/// The zone's terminals are in the order of their ends in Branch::buses, and its name is the branch's.
inline const ZoneConfig& get_branch_zone(const Plan& plan, BranchIndex branch) { return plan.zones[branch]; }

inline const ZoneConfig& get_bus_zone(const Plan& plan, BusIndex bus) {
  return plan.zones[plan.grid.branches.size() + bus];
}

inline const ZoneConfig& get_covering_zone(const Plan& plan, BusIndex bus) {
  return plan.zones[to_underlying(plan.bus_zones[bus])];
}

/// Returns whether `bus` lies inside the zone of a line or transformer.
inline bool is_junction(const Plan& plan, BusIndex bus) { return get_covering_zone(plan, bus).kind != ZoneKind::bus; }

/// Returns the BusConfig::main_busbar of a bus of Plan::substation_buses.
inline std::optional<BusId> find_main_busbar(const Plan& plan, BusIndex bus) {
  return is_junction(plan, bus) || plan.bus_zones[bus] == get_bus_zone(plan, bus).id
             ? std::nullopt
             : std::optional(static_cast<BusId>(to_underlying(plan.bus_zones[bus]) - plan.grid.branches.size()));
}

/// Returns the zone of the terminal's line or transformer or, if it faces none, of its bus.
inline const ZoneConfig& get_front_zone(const Plan& plan, const PlanTerminal& terminal) {
  return terminal.element ? get_branch_zone(plan, terminal.element->branch) : get_covering_zone(plan, terminal.node);
}

/// Returns false for a bus without terminals, and for the failure of the breaker of an isolated bus's feeder.
inline bool can_trip(const ZoneConfig& zone) { return !zone.breakers.empty(); }

inline const ZoneConfig& get_breaker_failure_zone(const Plan& plan, TerminalId terminal) {
  return plan.zones[plan.grid.branches.size() + plan.grid.buses.size() + to_underlying(terminal)];
}

std::optional<NodeId> find_node(const Plan& plan, std::string_view name);

/// Returns the substations that send frames to the masters of `area`: its own, then its tie substations.
std::vector<NodeId> get_served_substations(const AreaConfig& area);

std::vector<SiteIndex> get_sites(const Plan& plan, std::span<const NodeId> nodes);

/// Returns whether `branch` has ends in more than one area.
bool is_tie_line(const Plan& plan, BranchIndex branch);

/// Returns the other lines between the same substations as the line `branch`.
std::vector<BranchIndex> find_parallel_lines(const Plan& plan, BranchIndex branch);

/// Returns whether `branch` is the only line that leaves one of its substations.
bool is_radial_line(const Plan& plan, BranchIndex branch);

}  // namespace wabp
