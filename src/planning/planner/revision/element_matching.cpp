#include "planning/planner/revision/element_matching.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <set>

#include "common/core/errors.hpp"
#include "planning/grid/name_folding.hpp"

namespace wabp {
namespace {

std::vector<SubstationIndex> get_end_substations(const GridModel& /*grid*/, const GridSubstation& /*substation*/) {
  return {};
}
std::vector<SubstationIndex> get_end_substations(const GridModel& /*grid*/, const Bus& bus) { return {bus.substation}; }
std::vector<SubstationIndex> get_end_substations(const GridModel& grid, const Branch& branch) {
  return get_branch_substations(grid, branch);
}
std::vector<SubstationIndex> get_end_substations(const GridModel& grid, const Switch& device) {
  return {grid.buses[device.buses[0]].substation};
}

/// Returns `name` with each key of `new_names` replaced, the longest at each position.
std::string replace_substation_names(std::string_view name, const Renames& new_names) {
  std::string result;
  while (!name.empty()) {
    const auto entry = std::find_if(new_names.rbegin(), new_names.rend(), [&](const auto& candidate) {
      return !candidate.first.empty() && name.starts_with(candidate.first);
    });
    result += entry == new_names.rend() ? name.substr(0, 1) : entry->second;
    name.remove_prefix(entry == new_names.rend() ? 1 : entry->first.size());
  }
  return result;
}

const std::string& apply_rename(const Renames& renames, const std::string& name) {
  return renames.contains(name) ? renames.at(name) : name;
}

/// Returns the name of `element` with the new names of its own substations.
std::string follow_substation_renames(const GridModel& grid, const Renames& renames, const auto& element) {
  Renames new_names;
  for (const SubstationIndex substation : get_end_substations(grid, element)) {
    const std::string& name = grid.substations[substation].name;
    new_names[name] = apply_rename(renames, name);
  }
  return replace_substation_names(element.name, new_names);
}

class ElementMatcher {
 public:
  ElementMatcher(const Plan& previous, const GridModel& grid, const Renames& renames)
      : grid_(grid), old_grid_(previous.grid), renames_(renames), unused_renames_(renames) {}

  /// Returns the index in `elements` of each of `old_elements`. Calls `rename_identity` with the index and the new name
  /// of each that is renamed.
  template <class Element>
  std::vector<std::optional<std::uint32_t>> match_names(const std::vector<Element>& old_elements,
                                                        const std::vector<Element>& elements,
                                                        const auto& rename_identity) {
    const NameIndices old_indices = index_names(old_elements);
    NameIndices indices = index_names(elements);
    std::vector<std::optional<std::uint32_t>> matches(old_elements.size());
    const auto claim_name = [&](std::uint32_t old_index, const std::string& name) {
      const auto entry = matches[old_index] ? NameIndices::node_type{} : indices.extract(name);
      matches[old_index] = entry ? entry.mapped() : matches[old_index];
      return !entry.empty();
    };
    for (const auto& [old_name, new_name] : renames_) {
      if (old_indices.contains(old_name) && claim_name(old_indices.at(old_name), new_name)) {
        rename_identity(old_indices.at(old_name), new_name);
        unused_renames_.erase(old_name);
      }
    }
    std::multimap<std::string, std::string> names_by_folded_name;
    for (const auto& [name, index] : indices) {
      names_by_folded_name.emplace(fold_name(name), name);
    }
    const auto claim_folded_name = [&](std::uint32_t old_index, const std::string& name, bool is_derived) {
      for (auto [entry, end] = names_by_folded_name.equal_range(fold_name(name)); entry != end; ++entry) {
        // When two substations exchange their names and their plant does not, a derived name is the other's plant.
        const bool is_elsewhere = is_derived && indices.contains(entry->second) &&
                                  old_indices.contains(entry->second) &&
                                  !have_same_substations(old_elements[old_index], elements[indices.at(entry->second)]);
        if (!is_elsewhere && claim_name(old_index, entry->second)) {
          rename_identity(old_index, entry->second);
        }
      }
    };
    for (const auto& [name, old_index] : old_indices) {
      if (const std::string new_name = follow_substation_renames(old_grid_, renames_, old_elements[old_index]);
          new_name != name) {
        claim_folded_name(old_index, new_name, true);
      }
    }
    for (const auto& [name, old_index] : old_indices) {
      claim_name(old_index, name);
    }
    for (const auto& [name, old_index] : old_indices) {
      claim_folded_name(old_index, name, false);
    }
    return matches;
  }

  void check_renames_used() const {
    if (!unused_renames_.empty()) {
      const auto& [old_name, new_name] = *unused_renames_.begin();
      throw InputError(fmt::format(
          R"(--rename "{0}" "{1}": expected a substation, bus, line, transformer or switch "{0}" in the plan, and one "{1}" )"
          "of the same kind in the grid that no other --rename names",
          old_name, new_name));
    }
  }

 private:
  /// Returns whether two elements have their ends in the same substations, whose names may have changed.
  bool have_same_substations(const auto& old_element, const auto& element) const {
    std::set<std::string> expected_names;
    for (const SubstationIndex substation : get_end_substations(old_grid_, old_element)) {
      expected_names.insert(fold_name(apply_rename(renames_, old_grid_.substations[substation].name)));
    }
    return std::ranges::all_of(get_end_substations(grid_, element), [&](SubstationIndex substation) {
      return expected_names.contains(fold_name(grid_.substations[substation].name));
    });
  }

  const GridModel& grid_;
  const GridModel& old_grid_;
  const Renames& renames_;
  Renames unused_renames_;
};

/// Renames the identity whose `member` is `id`, and moves it to the end, where it takes precedence.
template <class Identity, class Id>
Identity& rename_identity(std::vector<Identity>& identities, Id Identity::*member, Id id, const std::string& name) {
  const auto identity = std::ranges::find(identities, id, member);
  std::rotate(identity, identity + 1, identities.end());
  identities.back().name = name;
  return identities.back();
}

/// Any other entry of that name is a removed switch's, or is renamed too.
void rename_switch(std::vector<SwitchIdentity>& switches, std::uint32_t index, const std::string& name) {
  for (SwitchIdentity& other : switches) {
    if (other.name == name) {
      other.name.clear();
    }
  }
  switches[index].name = name;
}

/// The permanent buses of a branch, and its name without a circuit number.
using CircuitGroup = std::pair<std::set<BusId>, std::string>;

/// Returns the branches of each group. `is_numbered` takes a branch and its name without its final number.
std::map<CircuitGroup, std::vector<BranchIndex>> group_circuits(const Plan& plan, const auto& is_numbered) {
  std::map<CircuitGroup, std::vector<BranchIndex>> groups;
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    std::set<BusId> ends;
    for (const BusIndex bus : plan.grid.branches[branch].buses) {
      ends.insert(plan.permanent_ids.buses[bus]);
    }
    const std::string& name = plan.grid.branches[branch].name;
    const std::size_t separator = name.find_last_not_of("0123456789");
    const std::string base_name = name.substr(0, separator);
    const bool has_number =
        separator != std::string::npos && name[separator] == '-' && is_numbered(plan.grid.branches[branch], base_name);
    groups[{ends, has_number ? base_name : name}].push_back(branch);
  }
  return groups;
}

/// The circuits of one group whose names may have passed from one to another, without the declared ones.
struct UncertainGroup {
  std::vector<BranchIndex> old_branches;
  std::vector<BranchIndex> branches;
  bool is_resized = false;
  bool has_omitted_circuit = false;
};

std::vector<UncertainGroup> find_uncertain_groups(const Plan& previous, const Plan& plan, const Renames& renames) {
  // A number that the user wrote is part of the name.
  const auto has_derived_name = [&](const Branch& branch, const std::string& /*base_name*/) {
    return branch.has_restored_name == true || plan.grid.numbered_names.contains(branch.name);
  };
  const NameIndices old_indices = index_names(previous.grid.branches);
  const NameIndices indices = index_names(plan.grid.branches);
  const auto had_derived_name = [&](const Branch& branch, const std::string& base_name) {
    return (branch.has_restored_name == true || old_indices.contains(base_name)) &&
           (!indices.contains(branch.name) || has_derived_name(plan.grid.branches[indices.at(branch.name)], base_name));
  };
  const auto groups = group_circuits(plan, has_derived_name);
  std::map<ZoneId, const std::vector<BranchIndex>*> groups_by_id;
  for (const auto& [key, branches] : groups) {
    for (const BranchIndex branch : branches) {
      groups_by_id[plan.permanent_ids.zones[branch]] = &branches;
    }
  }
  std::vector<UncertainGroup> uncertain_groups;
  for (const auto& [key, old_branches] : group_circuits(previous, had_derived_name)) {
    // A renamed group has another key.
    const auto* id_holders = groups_by_id[previous.permanent_ids.zones[old_branches[0]]];
    const auto* branches = groups.contains(key) ? &groups.at(key) : id_holders;
    if (branches == nullptr) {
      continue;
    }
    UncertainGroup group{old_branches, *branches, branches->size() != old_branches.size()};
    bool is_numbered = id_holders == nullptr;
    for (const BranchIndex branch : group.branches) {
      is_numbered |= plan.grid.numbered_names.contains(plan.grid.branches[branch].name);
      group.has_omitted_circuit |= plan.grid.branches_with_omitted_circuit.contains(branch);
    }
    if (group.is_resized || group.has_omitted_circuit || is_numbered) {
      for (const auto& rename : renames) {
        std::erase_if(group.old_branches,
                      [&](BranchIndex index) { return previous.grid.branches[index].name == rename.first; });
        std::erase_if(group.branches,
                      [&](BranchIndex index) { return plan.grid.branches[index].name == rename.second; });
      }
      uncertain_groups.push_back(std::move(group));
    }
  }
  return uncertain_groups;
}

}  // namespace

ElementMatching match_elements(const Plan& previous, const GridModel& grid, const Renames& renames) {
  ElementMatching matching{previous.registry};
  IdRegistry& registry = matching.registry;
  const PermanentIds& ids = previous.permanent_ids;
  ElementMatcher matcher(previous, grid, renames);
  matching.substations =
      matcher.match_names(previous.grid.substations, grid.substations, [&](std::size_t index, const std::string& name) {
        rename_identity(registry.substations, &SubstationIdentity::id, ids.nodes[index], name).node_name.clear();
      });
  matching.buses =
      matcher.match_names(previous.grid.buses, grid.buses, [&](std::size_t index, const std::string& name) {
        rename_identity(registry.buses, &BusIdentity::id, ids.buses[index], name);
      });
  matching.branches =
      matcher.match_names(previous.grid.branches, grid.branches, [&](std::size_t index, const std::string& name) {
        rename_identity(registry.branches, &BranchIdentity::zone, ids.zones[index], name).is_declared =
            renames.contains(previous.grid.branches[index].name);
      });
  matcher.match_names(previous.grid.switches, grid.switches, [&](std::size_t index, const std::string& name) {
    if (ids.breakers.contains(index)) {
      rename_switch(*registry.breakers, ids.breakers.at(index), name);
    } else {
      rename_switch(*registry.disconnectors, ids.disconnectors.at(index), name);
    }
  });
  matcher.check_renames_used();
  return matching;
}

std::set<std::string> list_source_bus_names(const GridModel& previous, const Renames& renames) {
  const auto get_new_name = [&](const Bus& bus) {
    return renames.contains(bus.name) ? renames.at(bus.name) : follow_substation_renames(previous, renames, bus);
  };
  std::set<std::string> new_names;
  std::ranges::transform(previous.buses, std::inserter(new_names, new_names.end()), get_new_name);
  std::set<std::string> names;
  for (const Source& source : previous.sources) {
    const Bus& bus = previous.buses[source.bus];
    names.insert(get_new_name(bus));
    // A bus need not follow the rename of its substation.
    if (!renames.contains(bus.name) && !new_names.contains(bus.name)) {
      names.insert(bus.name);
    }
  }
  return names;
}

bool has_same_plant_data(const Branch& first, const Branch& second) {
  const auto get_data = [](const Branch& branch) {
    return std::tie(branch.sections, branch.ends, branch.rating_mva, branch.ratio, branch.phase_shift_degrees,
                    branch.from_winding, branch.to_winding, branch.clock_number, branch.has_stabilizing_winding,
                    branch.third_winding);
  };
  return get_data(first) == get_data(second);
}

CircuitMatches trace_renumbered_circuits(const Plan& previous, const Plan& plan, const Renames& renames) {
  CircuitMatches matches;
  for (UncertainGroup& group : find_uncertain_groups(previous, plan, renames)) {
    // Pairs the selected circuits in the order of their rows, if both plans have equally many and they are now alike.
    const auto match_circuits = [&](const auto& is_selected) {
      std::vector<BranchIndex> old_branches = group.old_branches;
      std::vector<BranchIndex> branches = group.branches;
      std::erase_if(old_branches, [&](BranchIndex index) { return !is_selected(previous.grid.branches[index]); });
      std::erase_if(branches, [&](BranchIndex index) { return !is_selected(plan.grid.branches[index]); });
      const bool are_alike = std::ranges::all_of(branches, [&](BranchIndex index) {
        return has_same_plant_data(plan.grid.branches[index], plan.grid.branches[branches[0]]);
      });
      for (std::size_t rank = 0; are_alike && branches.size() == old_branches.size() && rank < branches.size();
           ++rank) {
        matches[old_branches[rank]] = branches[rank];
        std::erase(group.old_branches, old_branches[rank]);
        std::erase(group.branches, branches[rank]);
      }
    };
    for (const auto is_equal : {has_same_plant_data, has_same_impedance}) {
      for (const BranchIndex old_index : std::vector(group.old_branches)) {
        match_circuits([&](const Branch& branch) { return is_equal(branch, previous.grid.branches[old_index]); });
      }
    }
    // The rest were edited.
    if (!group.is_resized && !group.has_omitted_circuit) {
      match_circuits([](const Branch& /*branch*/) { return true; });
    }
  }
  return matches;
}

std::vector<ZoneId> find_renumbered_circuits(const Plan& previous, const Plan& plan, const Renames& renames) {
  const auto zones = index_permanent_zones(plan);
  const CircuitMatches matches = trace_renumbered_circuits(previous, plan, renames);
  std::vector<ZoneId> renumbered;
  for (const UncertainGroup& group : find_uncertain_groups(previous, plan, renames)) {
    // An identical circuit may have taken the place of one that is now out of service.
    const bool may_be_exchanged = group.has_omitted_circuit && group.branches.size() >= group.old_branches.size();
    for (const BranchIndex branch : group.old_branches) {
      if (zones.contains(previous.permanent_ids.zones[branch]) && (may_be_exchanged || !matches.contains(branch))) {
        renumbered.push_back(ZoneId{branch});
      }
    }
  }
  return renumbered;
}

std::string describe_renumbered_circuit(const std::string& name, std::string_view attachment) {
  return fmt::format(R"("{0}" has {1}, and its parallel circuits have no names of their own, so that name )"
                     R"(may now be another circuit's. )"
                     R"(Pass --rename OLD NEW for the circuit that had it or has it, even as --rename "{0}" "{0}")",
                     name, attachment);
}

std::map<ZoneId, const ZoneConfig*> index_permanent_zones(const Plan& plan) {
  std::map<ZoneId, const ZoneConfig*> zones;
  for (const ZoneConfig& zone : plan.zones) {
    zones[plan.permanent_ids.get_id(zone.id)] = &zone;
  }
  return zones;
}

}  // namespace wabp
