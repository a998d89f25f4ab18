#include "planning/planner/revision/lineage.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "common/core/succession.hpp"
#include "planning/planner/revision/unmatched_plant.hpp"
#include "planning/planner/terminal_builder.hpp"

namespace wabp {
namespace {

template <class Id>
bool is_continued(const SuccessorPairs<Id>& pairs, Id old_id, Id id) {
  return old_id == id || pairs.contains({old_id, id});
}

template <class Id>
bool is_any_continued(const SuccessorPairs<Id>& pairs, const std::set<Id>& old_ids, const std::set<Id>& ids) {
  return std::ranges::any_of(old_ids, [&](Id old_id) {
    return std::ranges::any_of(ids, [&](Id id) { return is_continued(pairs, old_id, id); });
  });
}

/// Returns the pairs of a removed and an added element for which `is_match` holds. Omits the elements of
/// `excluded_pairs`.
template <class Id, class Element>
SuccessorPairs<Id> find_pairs(const std::map<Id, Element>& old_elements, const std::map<Id, Element>& elements,
                              const auto& is_match, const SuccessorPairs<Id>& excluded_pairs = {}) {
  const auto list_unique = [](const std::map<Id, Element>& own, const std::map<Id, Element>& other) {
    std::map<Id, const Element*> unique;
    for (const auto& [id, element] : own) {
      if (!other.contains(id)) {
        unique[id] = &element;
      }
    }
    return unique;
  };
  std::map<Id, const Element*> removed = list_unique(old_elements, elements);
  std::map<Id, const Element*> added = list_unique(elements, old_elements);
  for (const auto& [old_id, id] : excluded_pairs) {
    removed.erase(old_id);
    added.erase(id);
  }
  SuccessorPairs<Id> pairs;
  for (const auto& [old_id, old_element] : removed) {
    for (const auto& [id, element] : added) {
      if (is_match(*old_element, *element)) {
        pairs.emplace(old_id, id);
      }
    }
  }
  return pairs;
}

/// Pairs the elements that are the same plant by their names and buses.
class SuccessorSearch : public PlantSuccessors {
 public:
  SuccessorSearch(const PlantIndex& previous, const PlantIndex& revised) : previous_(previous), revised_(revised) {
    match_branches();
    match_breakers();
    match_buses();
    match_failure_zones();
  }

 private:
  using BranchPlant = PlantIndex::BranchPlant;
  using BreakerPlant = PlantIndex::BreakerPlant;

  /// Where the name and the buses point to different branches, as after an undeclared exchange of names, both count.
  void match_branches() {
    const auto is_same_branch = [](const BranchPlant& old_branch, const BranchPlant& branch) {
      return old_branch.buses == branch.buses ||
             (old_branch.name == branch.name && std::ranges::includes(branch.substations, old_branch.substations));
    };
    branch_pairs = find_pairs(previous_.branches, revised_.branches, is_same_branch);
    zone_pairs = branch_pairs;
  }

  void match_breakers() {
    const auto has_same_role = [&](const BreakerPlant& old_breaker, const BreakerPlant& breaker) {
      return old_breaker.substation == breaker.substation &&
             is_any_continued(zone_pairs, old_breaker.branches, breaker.branches);
    };
    const auto is_same_device = [&](const BreakerPlant& old_breaker, const BreakerPlant& breaker) {
      if (old_breaker.listed_index || breaker.listed_index) {
        return old_breaker.listed_index == breaker.listed_index;
      }
      // A feeder bounds a branch only while its bus is a junction.
      return old_breaker.bus == breaker.bus && old_breaker.is_feeder == breaker.is_feeder &&
             (breaker.is_feeder || has_same_role(old_breaker, breaker));
    };
    device_pairs = find_pairs(previous_.breakers, revised_.breakers, is_same_device);
    identified_pairs = find_pairs(previous_.breakers, revised_.breakers, has_same_role, device_pairs);
    identified_pairs.insert(device_pairs.begin(), device_pairs.end());
    // A feeder or coupler may have moved within its substation, and a branch may have taken over another's bay.
    const auto may_be_same_bay = [](const BreakerPlant& old_breaker, const BreakerPlant& breaker) {
      return old_breaker.branches.empty() && breaker.branches.empty()
                 ? old_breaker.substation == breaker.substation
                 : old_breaker.bus == breaker.bus && !old_breaker.listed_index && !breaker.listed_index;
    };
    breaker_pairs = find_pairs(previous_.breakers, revised_.breakers, may_be_same_bay, device_pairs);
    breaker_pairs.insert(identified_pairs.begin(), identified_pairs.end());
  }

  /// A zone continues those that had one of its buses, but a node passes nothing from one branch to another. An added
  /// or removed bus zone also follows its bays.
  void match_buses() {
    for (const auto& [bus, old_zone] : previous_.covering_zones) {
      if (const auto zone = revised_.covering_zones.find(bus);
          zone != revised_.covering_zones.end() && zone->second != old_zone &&
          !(previous_.branches.contains(old_zone) && revised_.branches.contains(zone->second))) {
        zone_pairs.emplace(old_zone, zone->second);
      }
    }
    std::map<ZoneId, std::set<TerminalId>> added_zones = revised_.bus_breakers;
    std::erase_if(added_zones, [&](const auto& zone) { return previous_.zones.contains(zone.first); });
    for (const auto& [old_zone, old_breakers] : previous_.bus_breakers) {
      for (const auto& [zone, breakers] :
           revised_.zones.contains(old_zone) ? std::as_const(added_zones) : revised_.bus_breakers) {
        if (is_any_continued(breaker_pairs, old_breakers, breakers)) {
          zone_pairs.emplace(old_zone, zone);
        }
      }
    }
  }

  /// Each direction continues the same one. One without any counterpart is paired with both, since an order covers
  /// both.
  void match_failure_zones() {
    SuccessorPairs<TerminalId> breakers = breaker_pairs;
    for (const auto& [id, breaker] : previous_.breakers) {
      if (revised_.breakers.contains(id)) {
        breakers.emplace(id, id);
      }
    }
    std::set<ZoneId> matched_old_zones;
    std::set<ZoneId> matched_zones;
    SuccessorPairs<ZoneId> opposite_pairs;
    for (const auto& [old_id, id] : breakers) {
      for (const auto& [old_zone, old_front_zone] : previous_.breakers.at(old_id).front_zones) {
        for (const auto& [zone, front_zone] : revised_.breakers.at(id).front_zones) {
          if (old_zone == zone || is_continued(zone_pairs, old_front_zone, front_zone)) {
            matched_old_zones.insert(old_zone);
            matched_zones.insert(zone);
            zone_pairs.emplace(old_zone, zone);
          } else {
            opposite_pairs.emplace(old_zone, zone);
          }
        }
      }
    }
    std::ranges::copy_if(opposite_pairs, std::inserter(zone_pairs, zone_pairs.end()), [&](const auto& pair) {
      return !matched_old_zones.contains(pair.first) || !matched_zones.contains(pair.second);
    });
    std::erase_if(zone_pairs, [](const auto& pair) { return pair.first == pair.second; });
  }

  const PlantIndex& previous_;
  const PlantIndex& revised_;
};

/// Returns the ids of the zones, or else of the breakers, in IdRegistry::unmatched_plant that `pairs` give a successor.
/// Each gets a new generation, in which an order binds only its return and its later successors.
template <class Id>
std::set<Id> list_continued_unmatched_ids(const SuccessorPairs<Id>& pairs, const IdRegistry& registry) {
  std::set<Id> ids;
  for (const UnmatchedPlant& plant : registry.unmatched_plant.value_or(std::vector<UnmatchedPlant>())) {
    if (const auto pair = pairs.lower_bound({Id{plant.id}, Id{}});
        plant.zone_kind.has_value() == std::is_same_v<Id, ZoneId> && pair != pairs.end() &&
        pair->first == Id{plant.id}) {
      ids.insert(pair->first);
    }
  }
  return ids;
}

void record_breaker_predecessors(const SuccessorPairs<TerminalId>& pairs, const PlantIndex& revised,
                                 IdRegistry& registry) {
  const auto old_entries = registry.breaker_predecessors.value_or(std::vector<BreakerPredecessor>());
  // By the breaker and its predecessor.
  std::map<std::pair<TerminalId, TerminalId>, std::uint32_t> generations;
  const auto add_entry = [&](TerminalId breaker, TerminalId predecessor, std::uint32_t generation) {
    std::uint32_t& last_generation = generations[{breaker, predecessor}];
    last_generation = std::max(last_generation, generation);
  };
  for (const BreakerPredecessor& entry : old_entries) {
    add_entry(entry.breaker, entry.predecessor, entry.generation);
  }
  for (const auto& [old_id, id] : pairs) {
    const std::span inherited(std::ranges::lower_bound(old_entries, old_id, {}, &BreakerPredecessor::breaker),
                              std::ranges::upper_bound(old_entries, old_id, {}, &BreakerPredecessor::breaker));
    add_entry(id, old_id, get_breaker_generation(inherited, old_id));
    for (const BreakerPredecessor& entry : inherited) {
      add_entry(id, entry.predecessor, entry.generation);
    }
  }
  // A new generation separates the later orders on a returned id from those that bind its successors.
  const std::set<TerminalId> unmatched_breakers = list_continued_unmatched_ids(pairs, registry);
  for (const auto& [ids, generation] : std::map(generations)) {
    if (revised.breakers.contains(ids.second) || unmatched_breakers.contains(ids.second)) {
      add_entry(ids.second, ids.second, generation);
    }
  }
  registry.breaker_predecessors.reset();
  for (const auto& [ids, generation] : generations) {
    get_or_create(registry.breaker_predecessors).push_back({ids.first, ids.second, generation});
  }
}

void add_zone_predecessor(ZonePredecessor predecessor, ZoneLineage& lineage) {
  const auto position = std::ranges::lower_bound(lineage.predecessors, predecessor.zone, {}, &ZonePredecessor::zone);
  if (position != lineage.predecessors.end() && position->zone == predecessor.zone) {
    position->generation = std::max(position->generation, predecessor.generation);
  } else if (predecessor.zone != lineage.zone) {
    lineage.predecessors.insert(position, predecessor);
  }
}

void record_zone_predecessors(const SuccessorPairs<ZoneId>& pairs, const PlantIndex& previous,
                              const PlantIndex& revised, IdRegistry& registry) {
  std::map<ZoneId, ZoneLineage> old_lineages;
  for (const ZoneLineage& lineage : registry.zone_lineages.value_or(std::vector<ZoneLineage>())) {
    old_lineages[lineage.zone] = lineage;
  }
  std::map<ZoneId, ZoneLineage> lineages = old_lineages;
  const auto get_lineage = [&](ZoneId zone) -> ZoneLineage& {
    return lineages.try_emplace(zone, ZoneLineage{zone}).first->second;
  };
  // A new generation separates the later orders on a zone from those that bind other zones or were for less plant.
  std::set<ZoneId> renewed_zones = list_continued_unmatched_ids(pairs, registry);
  for (const auto& [old_id, id] : pairs) {
    add_zone_predecessor({old_id, old_lineages[old_id].generation}, get_lineage(id));
    for (const ZonePredecessor& predecessor : old_lineages[old_id].predecessors) {
      add_zone_predecessor(predecessor, get_lineage(id));
    }
    if (previous.zones.contains(id)) {
      renewed_zones.insert(id);
    }
  }
  for (const auto& [id, lineage] : lineages) {
    for (const ZonePredecessor& predecessor : lineage.predecessors) {
      if (revised.zones.contains(predecessor.zone) &&
          predecessor.generation >= old_lineages[predecessor.zone].generation) {
        renewed_zones.insert(predecessor.zone);
      }
    }
  }
  for (const ZoneId zone : renewed_zones) {
    ++get_lineage(zone).generation;
  }
  registry.zone_lineages.reset();
  for (const auto& [id, lineage] : lineages) {
    get_or_create(registry.zone_lineages).push_back(lineage);
  }
}

void mark_unmatched_predecessors(IdRegistry& registry) {
  std::set<std::pair<bool, std::uint32_t>> ids;
  for (const UnmatchedPlant& plant : registry.unmatched_plant.value_or(std::vector<UnmatchedPlant>())) {
    ids.emplace(plant.zone_kind.has_value(), plant.id);
  }
  const auto find_mark = [&](bool is_zone, std::uint32_t id) {
    return ids.contains({is_zone, id}) ? std::optional(true) : std::nullopt;
  };
  if (registry.zone_lineages) {
    for (ZoneLineage& lineage : *registry.zone_lineages) {
      for (ZonePredecessor& predecessor : lineage.predecessors) {
        predecessor.is_unmatched = find_mark(/*is_zone=*/true, to_underlying(predecessor.zone));
      }
    }
  }
  if (registry.breaker_predecessors) {
    for (BreakerPredecessor& entry : *registry.breaker_predecessors) {
      entry.is_unmatched = find_mark(/*is_zone=*/false, to_underlying(entry.predecessor));
    }
  }
}

PlantIndex index_previous_plant(const Plan& previous, const Plan& plan) {
  PlantIndex previous_plant(previous);
  for (const BranchIdentity& branch : plan.registry.branches) {
    // The registry has the names after the revision's renames.
    if (const auto entry = previous_plant.branches.find(branch.zone); entry != previous_plant.branches.end()) {
      entry->second.name = branch.name;
    }
  }
  return previous_plant;
}

}  // namespace

std::set<std::pair<ZoneId, ZoneId>> find_bay_moves(const Plan& previous, const Plan& plan) {
  const PlantIndex previous_plant = index_previous_plant(previous, plan);
  const PlantIndex revised_plant(plan);
  const SuccessorSearch search(previous_plant, revised_plant);
  SuccessorPairs<ZoneId> moves = search.zone_pairs;
  std::erase_if(moves, [&](const auto& pair) {
    if (!previous_plant.bus_breakers.contains(pair.first)) {
      return true;
    }
    const auto is_in_zone = [&](TerminalId old_breaker, ZoneId bus_zone) {
      const auto entry = revised_plant.bus_breakers.find(bus_zone);
      return entry != revised_plant.bus_breakers.end() &&
             is_any_continued(search.breaker_pairs, {old_breaker}, entry->second);
    };
    return std::ranges::none_of(previous_plant.bus_breakers.at(pair.first), [&](TerminalId old_breaker) {
      return is_in_zone(old_breaker, pair.second) &&
             (revised_plant.breakers.contains(old_breaker) || !is_in_zone(old_breaker, pair.first));
    });
  });
  return moves;
}

void record_predecessors(const Plan& previous, Plan& plan) {
  const PlantIndex previous_plant = index_previous_plant(previous, plan);
  const PlantIndex revised_plant(plan);
  SuccessorSearch search(previous_plant, revised_plant);
  pair_unmatched_plant(previous_plant, revised_plant, search, plan.registry);
  record_breaker_predecessors(search.breaker_pairs, revised_plant, plan.registry);
  record_zone_predecessors(search.zone_pairs, previous_plant, revised_plant, plan.registry);
  mark_unmatched_predecessors(plan.registry);
}

}  // namespace wabp
