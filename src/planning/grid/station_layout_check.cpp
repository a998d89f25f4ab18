#include "planning/grid/station_layout_check.hpp"

#include <fmt/format.h>
#include <boost/pending/disjoint_sets.hpp>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

/// Returns whether `branch` stands for a breaker between two buses of one substation.
bool is_bus_coupler(const GridDraft& draft, const Branch& branch) {
  constexpr double kMaxImpedancePu = 0.001;
  constexpr double kMaxLengthKm = 0.5;
  if (branch.kind != BranchKind::line || branch.buses.size() > 2 ||
      get_branch_substations(draft.grid, branch).size() > 1) {
    return false;
  }
  // A substation that was derived from transformers may span real lines of a low impedance.
  const bool is_named = !draft.bus_locations[branch.buses[0]].substation_name.empty();
  const BranchSection& section = branch.sections[0];
  return section.length_km > 0
             ? section.length_km <= kMaxLengthKm
             : std::abs(section.impedance_pu) <= (is_named ? kMaxImpedancePu : std::abs(kBusTieImpedance));
}

struct BusConnections {
  std::size_t coupler_count = 0;
  std::size_t branch_count = 0;
  bool has_source = false;
};

[[noreturn]] void throw_layout_error(const GridDraft& draft, BusIndex bus, std::string_view evidence) {
  throw InputError(fmt::format(
      "{}: substation \"{}\": {}, as in a ring bus or a breaker-and-a-half station. As a line, a coupler would need "
      "a breaker at each end. List this station's breakers in a breakers.csv of plain tables instead",
      draft.origin, draft.grid.substations[draft.grid.buses[bus].substation].name, evidence));
}

}  // namespace

void check_station_layouts(GridDraft& draft) {
  GridModel& grid = draft.grid;
  std::vector<BusConnections> connections(grid.buses.size());
  boost::disjoint_sets_with_storage<> coupled_buses(grid.buses.size());
  std::vector<std::string> coupler_names;
  for (const Branch& branch : grid.branches) {
    const bool is_coupler = is_bus_coupler(draft, branch);
    for (const BusIndex bus : branch.buses) {
      ++(is_coupler ? connections[bus].coupler_count : connections[bus].branch_count);
    }
    if (!is_coupler) {
      continue;
    }
    if (coupled_buses.find_set(branch.buses[0]) == coupled_buses.find_set(branch.buses[1])) {
      throw_layout_error(draft, branch.buses[0], fmt::format("\"{}\" closes a loop of breakers", branch.name));
    }
    coupled_buses.union_set(branch.buses[0], branch.buses[1]);
    coupler_names.push_back(branch.name);
  }
  for (const Source& source : grid.sources) {
    connections[source.bus].has_source = true;
  }
  for (BusIndex index = 0; index < grid.buses.size(); ++index) {
    const Bus& bus = grid.buses[index];
    const auto& [coupler_count, branch_count, has_source] = connections[index];
    const bool has_feeder = has_source || bus.load_pu != 0.0 || bus.shunt_pu != 0.0;
    if (coupler_count > 1 && branch_count + (has_feeder ? 1 : 0) == 1) {
      throw_layout_error(draft, index,
                         fmt::format("bus \"{}\" joins one element to {} breakers", bus.name, coupler_count));
    }
  }
  add_named_assumption(
      grid, coupler_names, grid.branches.size(),
      "branches are bus couplers: each terminal is assumed to stay on its bus, so block both bus zones "
      "before a bay is transferred");
}

}  // namespace wabp
