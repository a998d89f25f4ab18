#pragma once

#include <array>
#include <boost/describe/class.hpp>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/core/config.hpp"
#include "planning/grid/grid_model.hpp"

// Inside a Plan, an id is an index. Node files, logs and orders use permanent ids, which are assigned once and survive
// each revision of the plan. In a new plan the two are equal.

namespace wabp {

struct SubstationIdentity {
  std::string name;
  NodeId id{};
  std::string node_name;
  /// Assigned when the substation first has a dead-station stage.
  std::optional<ZoneId> dead_station_zone;
};
BOOST_DESCRIBE_STRUCT(SubstationIdentity, (), (name, id, node_name, dead_station_zone))

struct AreaIdentity {
  AreaId id{};
  std::array<NodeId, 2> masters{};
};
BOOST_DESCRIBE_STRUCT(AreaIdentity, (), (id, masters))

struct BusIdentity {
  std::string name;
  NodeId substation{};
  BusId id{};
  ZoneId zone{};
  /// See ZoneConfig::plant_tag.
  std::optional<std::uint32_t> plant_tag;
};
BOOST_DESCRIBE_STRUCT(BusIdentity, (), (name, substation, id, zone, plant_tag))

struct BranchIdentity {
  std::string name;
  BranchKind kind = BranchKind::line;
  /// In ascending order.
  std::vector<BusId> buses;
  ZoneId zone{};
  /// See ZoneConfig::plant_tag.
  std::optional<std::uint32_t> plant_tag;
  /// Not stored. The user has declared that `name` is this branch, so another `kind` or other substations are an error.
  bool is_declared = false;
};
BOOST_DESCRIBE_STRUCT(BranchIdentity, (), (name, kind, buses, zone, plant_tag))

struct SwitchIdentity {
  std::string name;
  NodeId substation{};
};
BOOST_DESCRIBE_STRUCT(SwitchIdentity, (), (name, substation))

/// The switchgear on both sides of a terminal. When a breaker or a feeder joins or leaves a junction, all terminals
/// around it get new ids. So a master with an old file finds no records of a zone whose boundary has changed.
struct SwitchgearIdentity {
  /// The terminal's own, as an index into IdRegistry::breakers. A feeder has none.
  std::optional<std::uint32_t> breaker;
  /// In ascending order: the zones on both sides, and the breakers and feeder buses of the junctions among them.
  std::vector<ZoneId> zones;
  std::vector<std::uint32_t> junction_breakers;
  std::vector<BusId> junction_feeders;
  bool is_opposite = false;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the defaulted comparison.
  auto operator<=>(const SwitchgearIdentity&) const = default;
};
BOOST_DESCRIBE_STRUCT(SwitchgearIdentity, (), (breaker, zones, junction_breakers, junction_feeders, is_opposite))

struct TerminalIdentity {
  BusId bus{};
  /// The zone of its line or transformer or, for a feeder, of its bus.
  ZoneId element{};
  TerminalId id{};
  ZoneId breaker_failure_zone{};
  /// Set for a listed breaker, and for a feeder at a junction.
  std::optional<SwitchgearIdentity> switchgear;
};
BOOST_DESCRIBE_STRUCT(TerminalIdentity, (), (bus, element, id, breaker_failure_zone, switchgear))

/// The zones that one revision moved from one area to another; see AreaConfig::revision.
struct ZoneMove {
  std::uint32_t revision = 0;
  AreaId from_area{};
  AreaId to_area{};
  std::vector<ZoneId> zones;
  /// See FormerArea::was_in_initial_shadow_mode.
  std::optional<bool> was_in_initial_shadow_mode;
  /// See ZoneConfig::ownership_id. Absent in the moves of release 0.6.0.
  std::optional<std::uint32_t> ownership_id;
};
BOOST_DESCRIBE_STRUCT(ZoneMove, (), (revision, from_area, to_area, zones, was_in_initial_shadow_mode, ownership_id))

/// A zone that the plan no longer has, and the area that last owned it.
struct RemovedZone {
  ZoneId zone{};
  AreaId area{};
};
BOOST_DESCRIBE_STRUCT(RemovedZone, (), (zone, area))

/// See ZoneConfig::generation and ZoneConfig::predecessors.
struct ZoneLineage {
  ZoneId zone{};
  std::uint32_t generation = 0;
  std::vector<ZonePredecessor> predecessors;
};
BOOST_DESCRIBE_STRUCT(ZoneLineage, (), (zone, generation, predecessors))

/// See ZoneConfig::point_id.
struct ZonePointId {
  ZoneId zone{};
  std::uint32_t point_id = 0;
};
BOOST_DESCRIBE_STRUCT(ZonePointId, (), (zone, point_id))

/// A removed zone or breaker whose successor the planner could not identify. Its plant may remain under another name,
/// or return in a later revision, so each element of its kind that is added in `substations` inherits its orders.
struct UnmatchedPlant {
  /// A ZoneId or, without `zone_kind`, a TerminalId.
  std::uint32_t id = 0;
  std::optional<ZoneKind> zone_kind;
  /// A zone's last owner.
  std::optional<AreaId> area;
  std::vector<NodeId> substations;
};
BOOST_DESCRIBE_STRUCT(UnmatchedPlant, (), (id, zone_kind, area, substations))

/// Every id that a plan has ever assigned. A removed element keeps its entry, so its id goes to no other element. Of
/// two entries that match an element, the later one holds.
struct IdRegistry {
  /// See RuntimeConfig::plan_id.
  std::optional<std::string> plan_id;
  std::vector<SubstationIdentity> substations;
  std::vector<AreaIdentity> areas;
  std::vector<BusIdentity> buses;
  std::vector<BranchIdentity> branches;
  std::vector<TerminalIdentity> terminals;
  /// Oldest first.
  std::optional<std::vector<ZoneMove>> zone_moves;
  std::optional<std::vector<RemovedZone>> removed_zones;
  /// See ZoneConfig::has_gained_breaker.
  std::optional<std::vector<ZoneId>> zones_with_gained_breakers;
  /// The breakers of GridModel::switches. Their indices are permanent.
  std::optional<std::vector<SwitchIdentity>> breakers;
  /// Likewise its disconnectors.
  std::optional<std::vector<SwitchIdentity>> disconnectors;
  /// The old and the new name of each --rename of the latest revision that had any.
  std::optional<std::vector<std::array<std::string, 2>>> last_renames;
  /// In ascending order of ZoneLineage::zone.
  std::optional<std::vector<ZoneLineage>> zone_lineages;
  /// In ascending order of BreakerPredecessor::breaker.
  std::optional<std::vector<BreakerPredecessor>> breaker_predecessors;
  std::optional<std::vector<UnmatchedPlant>> unmatched_plant;
  /// A permutation of zone ids, in ascending order of ZonePointId::zone.
  std::optional<std::vector<ZonePointId>> point_ids;
};
BOOST_DESCRIBE_STRUCT(IdRegistry, (),
                      (plan_id, substations, areas, buses, branches, terminals, zone_moves, removed_zones,
                       zones_with_gained_breakers, breakers, disconnectors, last_renames, zone_lineages,
                       breaker_predecessors, unmatched_plant, point_ids))

inline std::span<const RemovedZone> get_removed_zones(const IdRegistry& registry) {
  return registry.removed_zones ? std::span(*registry.removed_zones) : std::span<const RemovedZone>();
}

/// The permanent id of each of a plan's elements, by its index.
struct PermanentIds {
  std::vector<NodeId> nodes;
  std::vector<AreaId> areas;
  std::vector<BusId> buses;
  std::vector<TerminalId> terminals;
  std::vector<ZoneId> zones;
  /// Each zone's ZoneConfig::plant_tag.
  std::vector<std::optional<std::uint32_t>> plant_tags;
  /// For each switch that is a breaker, its index in IdRegistry::breakers.
  std::map<SwitchIndex, std::uint32_t> breakers;
  /// For each other switch, its index in IdRegistry::disconnectors.
  std::map<SwitchIndex, std::uint32_t> disconnectors;

  NodeId get_id(NodeId index) const { return nodes[to_underlying(index)]; }
  AreaId get_id(AreaId index) const { return areas[to_underlying(index)]; }
  BusId get_id(BusId index) const { return buses[to_underlying(index)]; }
  TerminalId get_id(TerminalId index) const { return terminals[to_underlying(index)]; }
  ZoneId get_id(ZoneId index) const { return zones[to_underlying(index)]; }
};

}  // namespace wabp
