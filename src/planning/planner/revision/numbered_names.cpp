#include "planning/planner/revision/numbered_names.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

/// Returns the branches that end at a bus for which `is_selected` holds, by permanent id.
std::map<ZoneId, const Branch*> find_attached_branches(const Plan& plan, const auto& is_selected) {
  std::map<ZoneId, const Branch*> branches;
  for (BranchIndex index = 0; index < plan.grid.branches.size(); ++index) {
    if (std::ranges::any_of(plan.grid.branches[index].buses, is_selected)) {
      branches[plan.permanent_ids.zones[index]] = &plan.grid.branches[index];
    }
  }
  return branches;
}

bool have_same_branches(const std::map<ZoneId, const Branch*>& first, const std::map<ZoneId, const Branch*>& second) {
  return std::ranges::equal(first, second, [](const auto& left, const auto& right) {
    return left.first == right.first && has_same_plant_data(*left.second, *right.second);
  });
}

/// `is_unchanged` takes the indices of the two elements that have one name.
template <class Element>
void check_numbered_elements(std::string_view noun, const std::vector<Element>& old_elements,
                             const std::vector<Element>& elements, const std::set<std::string>& numbered_names,
                             const Renames& renames, const auto& is_unchanged) {
  const NameIndices old_indices = index_names(old_elements);
  NameIndices indices = index_names(elements);
  const auto has_removed_duplicate = [&, all_indices = indices](const std::string& name) {
    return old_indices.contains(name + "-2") && !all_indices.contains(name + "-2") && !renames.contains(name + "-2");
  };
  for (const auto& [old_name, new_name] : renames) {
    indices.erase(old_name);
    indices.erase(new_name);
  }
  for (const auto& [name, index] : indices) {
    if (old_indices.contains(name) && (numbered_names.contains(name) || has_removed_duplicate(name)) &&
        !is_unchanged(old_indices.at(name), index)) {
      throw InputError(fmt::format(
          R"(rows of one name are numbered in their order, and the {0} "{1}" has changed, so that name may now be )"
          R"(another {0}'s. Restore the order of those rows, or pass --rename OLD NEW for it, even as --rename "{1}" )"
          R"("{1}". Distinct names avoid this)",
          noun, name));
    }
  }
}

/// Rows out of service are not numbered, so a circuit that returns without the other one of its name may take that
/// one's ids.
void check_returning_circuits(const Plan& previous, const Plan& plan) {
  const auto old_zones = index_permanent_zones(previous);
  const std::vector<BranchIdentity>& identities = previous.registry.branches;
  for (const BranchIndex index : plan.grid.branches_with_omitted_circuit) {
    const ZoneId id = plan.permanent_ids.zones[index];
    if (!old_zones.contains(id) && std::ranges::count(identities, id, &BranchIdentity::zone) > 0) {
      throw InputError(fmt::format(
          R"("{0}" returns to service while another row of that name does not, so it may be another circuit. Give its )"
          R"(row the name that it had, such as "{0}" or "{0}-2", or first plan with all of these rows in service)",
          plan.grid.branches[index].name));
    }
  }
}

}  // namespace

void check_numbered_names(const Plan& previous, const Plan& plan, const Renames& renames) {
  check_returning_circuits(previous, plan);
  const auto find_substation_branches = [](const Plan& owner, SubstationIndex substation) {
    return find_attached_branches(owner, [&](BusIndex bus) { return owner.grid.buses[bus].substation == substation; });
  };
  const auto find_bus_branches = [](const Plan& owner, BusIndex index) {
    return find_attached_branches(owner, [&](BusIndex bus) { return bus == index; });
  };
  const GridModel& old_grid = previous.grid;
  const GridModel& grid = plan.grid;
  check_numbered_elements(
      "substation", old_grid.substations, grid.substations, grid.numbered_names, renames,
      [&](SubstationIndex old_index, SubstationIndex index) {
        return compute_distance_km(old_grid.substations[old_index].position, grid.substations[index].position) == 0 &&
               have_same_branches(find_substation_branches(previous, old_index), find_substation_branches(plan, index));
      });
  check_numbered_elements(
      "bus", old_grid.buses, grid.buses, grid.numbered_names, renames, [&](BusIndex old_index, BusIndex index) {
        return previous.permanent_ids.buses[old_index] == plan.permanent_ids.buses[index] &&
               old_grid.buses[old_index].base_kv == grid.buses[index].base_kv &&
               old_grid.buses[old_index].feeder_ct == grid.buses[index].feeder_ct &&
               have_same_branches(find_bus_branches(previous, old_index), find_bus_branches(plan, index));
      });
  check_numbered_elements("branch", old_grid.branches, grid.branches, grid.numbered_names, renames,
                          [&](BranchIndex old_index, BranchIndex index) {
                            return previous.permanent_ids.zones[old_index] == plan.permanent_ids.zones[index];
                          });
}

}  // namespace wabp
