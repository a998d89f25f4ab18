#pragma once

#include <map>

#include "planning/planner/plan.hpp"

namespace wabp {

/// Maps an element's name in the existing plan to its name in the new grid.
using Renames = std::map<std::string, std::string>;

using NameIndices = std::map<std::string, std::uint32_t>;

template <class Element>
NameIndices index_names(const std::vector<Element>& elements) {
  NameIndices indices;
  for (const Element& element : elements) {
    indices.emplace(element.name, indices.size());
  }
  return indices;
}

/// How the elements of a plan correspond to those of a changed grid.
struct ElementMatching {
  /// The plan's registry, with the new names.
  IdRegistry registry;
  /// For each substation, bus and branch of the plan, its index in the new grid unless it is gone.
  std::vector<std::optional<SubstationIndex>> substations;
  std::vector<std::optional<BusIndex>> buses;
  std::vector<std::optional<BranchIndex>> branches;
};

/// Matches elements by name, in any letter case and Unicode form. A bus or branch whose name contains that of one of
/// its substations follows its rename. Throws InputError for a rename whose old or new name does not exist.
ElementMatching match_elements(const Plan& previous, const GridModel& grid, const Renames& renames);

/// Returns the names that the buses with a source in `previous` may have after `renames`.
std::set<std::string> list_source_bus_names(const GridModel& previous, const Renames& renames);

inline bool has_same_impedance(const Branch& first, const Branch& second) {
  return first.sections[0].impedance_pu == second.sections[0].impedance_pu;
}

/// Compares everything but the names and the buses.
bool has_same_plant_data(const Branch& first, const Branch& second);

/// Circuits without names of their own are numbered in the order of their rows, as "A-B", "A-B-2" and so on, so when
/// one is added, removed or moved a name may pass to another. Returns the zones of `previous` that `plan` has kept
/// although this may have happened, and that are not in `renames`.
std::vector<ZoneId> find_renumbered_circuits(const Plan& previous, const Plan& plan, const Renames& renames);

/// Maps a branch of the previous plan to the same circuit in the new one.
using CircuitMatches = std::map<BranchIndex, BranchIndex>;

/// Returns those of such circuits that their data identify, apart from the ones in `renames`.
CircuitMatches trace_renumbered_circuits(const Plan& previous, const Plan& plan, const Renames& renames);

/// Returns the error message for such a circuit, which has `attachment`.
std::string describe_renumbered_circuit(const std::string& name, std::string_view attachment);

/// Maps each permanent zone id of `plan` to its zone.
std::map<ZoneId, const ZoneConfig*> index_permanent_zones(const Plan& plan);

}  // namespace wabp
