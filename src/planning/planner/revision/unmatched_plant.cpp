#include "planning/planner/revision/unmatched_plant.hpp"

#include <algorithm>

namespace wabp {
namespace {

class UnmatchedPlantSearch {
 public:
  UnmatchedPlantSearch(const PlantIndex& previous, const PlantIndex& revised, PlantSuccessors& successors)
      : previous_(previous), revised_(revised), successors_(successors) {
    index_added_plant();
    for (const auto& [id, branch] : previous.branches) {
      if (!revised.zones.contains(id)) {
        removed_branch_ends_.insert(branch.substations.begin(), branch.substations.end());
      }
    }
    for (const auto& [substation, names] : revised.substation_buses) {
      for (const std::string& name : names) {
        bus_substations_[name] = substation;
      }
    }
  }

  /// Updates `unmatched_plant`, and adds the pairs of its elements to the successors.
  void add_pairs(std::vector<UnmatchedPlant>& unmatched_plant) {
    std::erase_if(unmatched_plant, [&](const UnmatchedPlant& plant) {
      return plant.zone_kind ? revised_.zones.contains(ZoneId{plant.id})
                             : revised_.breakers.contains(TerminalId{plant.id});
    });
    add_removed_plant(unmatched_plant);
    for (const UnmatchedPlant& plant : unmatched_plant) {
      for (const NodeId substation : find_region(plant)) {
        for (const std::uint32_t id : added_ids_[{substation, get_category(plant.zone_kind)}]) {
          if (plant.zone_kind) {
            successors_.zone_pairs.emplace(ZoneId{plant.id}, ZoneId{id});
          } else {
            successors_.breaker_pairs.emplace(TerminalId{plant.id}, TerminalId{id});
          }
        }
      }
    }
  }

 private:
  /// A zone's kind, with one value for lines and transformers, or nullopt for a breaker.
  using Category = std::optional<ZoneKind>;

  static Category get_category(std::optional<ZoneKind> kind) {
    return kind == ZoneKind::transformer ? ZoneKind::line : kind;
  }

  template <class Id>
  static bool has_successor(const SuccessorPairs<Id>& pairs, Id old_id) {
    const auto pair = pairs.lower_bound({old_id, Id{}});
    return pair != pairs.end() && pair->first == old_id;
  }

  void add_removed_plant(std::vector<UnmatchedPlant>& unmatched_plant) const {
    for (const auto& [id, zone] : previous_.zones) {
      // The bus zone that remains of a branch's node does not continue the branch itself.
      if (zone.kind != ZoneKind::breaker_failure && !revised_.zones.contains(id) &&
          !has_successor(is_branch_kind(zone.kind) ? successors_.branch_pairs : successors_.zone_pairs, id)) {
        unmatched_plant.push_back({to_underlying(id), zone.kind, zone.area, list_substations(zone.substations)});
      }
    }
    for (const auto& [id, breaker] : previous_.breakers) {
      if (revised_.breakers.contains(id) || has_successor(successors_.identified_pairs, id)) {
        continue;
      }
      const std::vector<NodeId> substations = list_substations({breaker.substation});
      unmatched_plant.push_back({.id = to_underlying(id), .substations = substations});
      for (const auto& [zone, front_zone] : breaker.front_zones) {
        unmatched_plant.push_back(
            {to_underlying(zone), ZoneKind::breaker_failure, previous_.zones.at(zone).area, substations});
      }
    }
  }

  /// Omits what is certainly other plant: a known device with its failure zones, and a branch with a predecessor.
  void index_added_plant() {
    std::set<TerminalId> known_breakers;
    for (const auto& [old_id, id] : successors_.device_pairs) {
      known_breakers.insert(id);
    }
    for (const auto& [id, breaker] : revised_.breakers) {
      if (!previous_.breakers.contains(id) && !known_breakers.contains(id)) {
        added_ids_[{breaker.substation, std::nullopt}].push_back(to_underlying(id));
        for (const auto& [zone, front_zone] : breaker.front_zones) {
          added_ids_[{breaker.substation, ZoneKind::breaker_failure}].push_back(to_underlying(zone));
        }
      }
    }
    std::set<ZoneId> known_branches;
    for (const auto& [old_id, id] : successors_.branch_pairs) {
      known_branches.insert(id);
    }
    for (const auto& [id, zone] : revised_.zones) {
      if (previous_.zones.contains(id) || known_branches.contains(id) || zone.kind == ZoneKind::breaker_failure) {
        continue;
      }
      for (const NodeId substation : zone.substations) {
        added_ids_[{substation, get_category(zone.kind)}].push_back(to_underlying(id));
      }
    }
  }

  /// Returns `substations`, those that now have one of their buses, and the former neighbors of a removed one.
  std::vector<NodeId> list_substations(const std::set<NodeId>& substations) const {
    std::set<NodeId> result = substations;
    for (const NodeId substation : substations) {
      for (const std::string& name : previous_.substation_buses.at(substation)) {
        if (const auto owner = bus_substations_.find(name);
            owner != bus_substations_.end() && !previous_.substation_buses.contains(owner->second)) {
          result.insert(owner->second);
        }
      }
      if (revised_.substation_buses.contains(substation)) {
        continue;
      }
      for (const auto& [id, branch] : previous_.branches) {
        if (branch.substations.contains(substation)) {
          result.insert(branch.substations.begin(), branch.substations.end());
        }
      }
    }
    return {result.begin(), result.end()};
  }

  /// A branch may have been cut into sections, and a removed substation may have a new name. So their regions extend
  /// along the added branches, up to the ends of the removed ones.
  std::vector<NodeId> find_region(const UnmatchedPlant& plant) {
    std::vector<NodeId> region = plant.substations;
    const auto is_present = [&](NodeId substation) { return revised_.substation_buses.contains(substation); };
    if (get_category(plant.zone_kind) != ZoneKind::line && std::ranges::all_of(region, is_present)) {
      return region;
    }
    for (std::size_t index = 0; index < region.size(); ++index) {
      for (const std::uint32_t branch : added_ids_[{region[index], ZoneKind::line}]) {
        for (const NodeId end : revised_.branches.at(ZoneId{branch}).substations) {
          if (!removed_branch_ends_.contains(end) && std::ranges::count(region, end) == 0) {
            region.push_back(end);
          }
        }
      }
    }
    return region;
  }

  const PlantIndex& previous_;
  const PlantIndex& revised_;
  PlantSuccessors& successors_;
  std::map<std::pair<NodeId, Category>, std::vector<std::uint32_t>> added_ids_;
  std::set<NodeId> removed_branch_ends_;
  /// By the name of a bus in the revised plan.
  std::map<std::string, NodeId> bus_substations_;
};

}  // namespace

void pair_unmatched_plant(const PlantIndex& previous, const PlantIndex& revised, PlantSuccessors& successors,
                          IdRegistry& registry) {
  std::vector<UnmatchedPlant> unmatched_plant = registry.unmatched_plant.value_or(std::vector<UnmatchedPlant>());
  UnmatchedPlantSearch(previous, revised, successors).add_pairs(unmatched_plant);
  registry.unmatched_plant = unmatched_plant.empty() ? std::nullopt : std::optional(std::move(unmatched_plant));
}

}  // namespace wabp
