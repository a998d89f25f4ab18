#pragma once

#include <map>

#include "planner/plan.hpp"

namespace wabp {

/// Maps an element's name in the existing plan to its name in the new grid.
using Renames = std::map<std::string, std::string>;

/// How the elements of a plan correspond to those of a changed grid.
struct ElementMatching {
  /// The plan's registry, with the new names.
  IdRegistry registry;
  /// For each substation and each branch of the plan, its index in the new grid unless it is gone.
  std::vector<std::optional<SubstationIndex>> substations;
  std::vector<std::optional<BranchIndex>> branches;
};

/// Matches elements by name, in any letter case and Unicode form. A bus or branch whose name contains that of a renamed
/// substation follows that rename. Throws InputError for a rename whose old or new name does not exist.
ElementMatching match_elements(const Plan& previous, const GridModel& grid, const Renames& renames);

inline bool has_same_impedance(const Branch& first, const Branch& second) {
  return first.sections[0].impedance_pu == second.sections[0].impedance_pu;
}

/// Circuits without names of their own are numbered in the order of their rows, as "A-B", "A-B-2" and so on, so when
/// one is added or removed a name may pass to another. Returns the zones of `previous` that `plan` has kept although
/// this may have happened, and that are not in `renames`.
std::vector<ZoneId> find_renumbered_circuits(const Plan& previous, const Plan& plan, const Renames& renames);

/// Returns the new name of each such circuit that its impedance identifies.
Renames trace_renumbered_circuits(const Plan& previous, const Plan& plan);

/// Returns the error message for such a circuit, which has `attachment`.
std::string describe_renumbered_circuit(const std::string& name, std::string_view attachment);

/// Maps each permanent zone id of `plan` to its zone.
std::map<ZoneId, const ZoneConfig*> index_permanent_zones(const Plan& plan);

}  // namespace wabp
