#pragma once

#include <map>
#include <set>

#include "planning/planner/plan.hpp"

namespace wabp {

/// The plant of one plan, by permanent ids.
struct PlantIndex {
  struct BranchPlant {
    std::string name;
    std::set<NodeId> substations;
    std::vector<BusId> buses;
  };

  struct ZonePlant {
    ZoneKind kind = ZoneKind::line;
    AreaId area{};
    std::set<NodeId> substations;
  };

  struct BreakerPlant {
    NodeId substation{};
    /// Its index in IdRegistry::breakers if it is listed.
    std::optional<std::uint32_t> listed_index;
    bool is_feeder = false;
    BusId bus{};
    /// The lines and transformers that it bounds.
    std::set<ZoneId> branches;
    /// The failure zone of each of its directions, with the zone in front of that.
    std::map<ZoneId, ZoneId> front_zones;
  };

  explicit PlantIndex(const Plan& plan);

  /// Those that can trip.
  std::map<ZoneId, ZonePlant> zones;
  /// The names of each substation's buses.
  std::map<NodeId, std::vector<std::string>> substation_buses;
  std::map<ZoneId, BranchPlant> branches;
  std::map<ZoneId, std::set<TerminalId>> bus_breakers;
  std::map<BusId, ZoneId> covering_zones;
  std::map<TerminalId, BreakerPlant> breakers;

 private:
  void add_zone(const PermanentIds& ids, const ZoneConfig& zone);
};

/// Pairs of a permanent id in the previous plan and one in the revised plan.
template <class Id>
using SuccessorPairs = std::set<std::pair<Id, Id>>;

/// The plant of a revised plan that continues that of the previous one.
struct PlantSuccessors {
  SuccessorPairs<ZoneId> zone_pairs;
  /// Those of `zone_pairs` between two branches.
  SuccessorPairs<ZoneId> branch_pairs;
  SuccessorPairs<TerminalId> breaker_pairs;
  /// Those of `breaker_pairs` that are certainly one device.
  SuccessorPairs<TerminalId> device_pairs;
  /// `device_pairs`, and those that bound one branch in one substation.
  SuccessorPairs<TerminalId> identified_pairs;
};

}  // namespace wabp
