#include "planner/revision/element_matching.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "core/errors.hpp"
#include "grid/name_folding.hpp"

namespace wabp {
namespace {

using NameIndices = std::map<std::string, std::uint32_t>;

template <class Element>
NameIndices index_names(const std::vector<Element>& elements) {
  NameIndices indices;
  for (const Element& element : elements) {
    indices.emplace(element.name, indices.size());
  }
  return indices;
}

/// Returns `name` with each renamed substation's name replaced.
std::string follow_substation_renames(std::string name, const Renames& substation_renames) {
  for (const auto& [old_name, new_name] : substation_renames) {
    boost::replace_all(name, old_name, new_name);
  }
  return name;
}

class ElementMatcher {
 public:
  ElementMatcher(const Plan& previous, const Renames& renames) : renames_(renames), unused_renames_(renames) {
    for (const GridSubstation& substation : previous.grid.substations) {
      if (const auto rename = renames.find(substation.name); rename != renames.end()) {
        substation_renames_.insert(*rename);
      }
    }
  }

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
    for (const auto& [name, old_index] : old_indices) {
      claim_name(old_index, name);
    }
    std::map<std::string, std::string> unclaimed_names;
    for (const auto& [name, index] : indices) {
      unclaimed_names.emplace(fold_name(name), name);
    }
    for (const auto& [name, old_index] : old_indices) {
      const bool follows_substations = !std::is_same_v<Element, GridSubstation>;
      const auto new_name = unclaimed_names.find(
          fold_name(follows_substations ? follow_substation_renames(name, substation_renames_) : name));
      if (new_name != unclaimed_names.end() && claim_name(old_index, new_name->second)) {
        rename_identity(old_index, new_name->second);
      }
    }
    return matches;
  }

  void check_renames_used() const {
    if (!unused_renames_.empty()) {
      const auto& [old_name, new_name] = *unused_renames_.begin();
      throw InputError(fmt::format(
          R"(--rename "{0}" "{1}": expected a substation, bus, line or transformer "{0}" in the plan, and one "{1}" )"
          "of the same kind in the grid that no other --rename names",
          old_name, new_name));
    }
  }

 private:
  const Renames& renames_;
  Renames unused_renames_;
  Renames substation_renames_;
};

/// Renames the identity whose `member` is `id`, and moves it to the end, where it takes precedence.
template <class Identity, class Id>
Identity& rename_identity(std::vector<Identity>& identities, Id Identity::*member, Id id, const std::string& name) {
  const auto identity = std::ranges::find(identities, id, member);
  std::rotate(identity, identity + 1, identities.end());
  identities.back().name = name;
  return identities.back();
}

/// The permanent buses of a branch, and its name without a circuit number.
using CircuitGroup = std::pair<std::set<BusId>, std::string>;

/// Returns the branches of each group.
std::map<CircuitGroup, std::vector<BranchIndex>> group_circuits(const Plan& plan) {
  std::map<CircuitGroup, std::vector<BranchIndex>> groups;
  std::map<std::string, std::set<BusId>> named_ends;
  for (const Branch& branch : plan.grid.branches) {
    for (const BusIndex bus : branch.buses) {
      named_ends[branch.name].insert(plan.permanent_ids.buses[bus]);
    }
  }
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    const std::string& name = plan.grid.branches[branch].name;
    const std::size_t separator = name.find_last_not_of("0123456789");
    const auto first = separator == std::string::npos || name[separator] != '-'
                           ? named_ends.end()
                           : named_ends.find(name.substr(0, separator));
    const bool is_numbered = first != named_ends.end() && first->second == named_ends[name];
    groups[{named_ends[name], is_numbered ? first->first : name}].push_back(branch);
  }
  return groups;
}

/// Calls `visit` with the branches in `previous` and in `plan` of each group whose size has changed.
void for_each_resized_group(const Plan& previous, const Plan& plan, const auto& visit) {
  const auto groups = group_circuits(plan);
  for (const auto& [key, old_branches] : group_circuits(previous)) {
    if (const auto group = groups.find(key); group != groups.end() && group->second.size() != old_branches.size()) {
      visit(old_branches, group->second);
    }
  }
}

}  // namespace

ElementMatching match_elements(const Plan& previous, const GridModel& grid, const Renames& renames) {
  ElementMatching matching{previous.registry};
  IdRegistry& registry = matching.registry;
  const PermanentIds& ids = previous.permanent_ids;
  ElementMatcher matcher(previous, renames);
  matching.substations =
      matcher.match_names(previous.grid.substations, grid.substations, [&](std::size_t index, const std::string& name) {
        rename_identity(registry.substations, &SubstationIdentity::id, ids.nodes[index], name).node_name.clear();
      });
  matcher.match_names(previous.grid.buses, grid.buses, [&](std::size_t index, const std::string& name) {
    rename_identity(registry.buses, &BusIdentity::id, ids.buses[index], name);
  });
  matching.branches =
      matcher.match_names(previous.grid.branches, grid.branches, [&](std::size_t index, const std::string& name) {
        rename_identity(registry.branches, &BranchIdentity::zone, ids.zones[index], name).is_declared =
            renames.contains(previous.grid.branches[index].name);
      });
  matcher.check_renames_used();
  return matching;
}

Renames trace_renumbered_circuits(const Plan& previous, const Plan& plan) {
  Renames renames;
  for_each_resized_group(previous, plan, [&](const auto& old_branches, const auto& branches) {
    for (const BranchIndex old_index : old_branches) {
      const Branch& old_branch = previous.grid.branches[old_index];
      const auto find_equals = [&](const Plan& owner, std::vector<BranchIndex> indices) {
        std::erase_if(indices,
                      [&](BranchIndex index) { return !has_same_impedance(owner.grid.branches[index], old_branch); });
        return indices;
      };
      const std::vector<BranchIndex> matches = find_equals(plan, branches);
      if (matches.size() == 1 && find_equals(previous, old_branches).size() == 1) {
        renames[old_branch.name] = plan.grid.branches[matches[0]].name;
      }
    }
  });
  return renames;
}

std::vector<ZoneId> find_renumbered_circuits(const Plan& previous, const Plan& plan, const Renames& renames) {
  const auto zones = index_permanent_zones(plan);
  std::vector<ZoneId> renumbered;
  for_each_resized_group(previous, plan, [&](const auto& old_branches, const auto& /*branches*/) {
    for (const BranchIndex branch : old_branches) {
      if (zones.contains(previous.permanent_ids.zones[branch]) &&
          !renames.contains(previous.grid.branches[branch].name)) {
        renumbered.push_back(ZoneId{branch});
      }
    }
  });
  return renumbered;
}

std::string describe_renumbered_circuit(const std::string& name, std::string_view attachment) {
  return fmt::format(
      R"("{0}" has {1}, and a parallel circuit was added or removed, so that name may now be another circuit's. )"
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
