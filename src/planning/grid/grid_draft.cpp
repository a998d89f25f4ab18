#include "planning/grid/grid_draft.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <numbers>

#include "common/core/errors.hpp"
#include "planning/grid/coordinate_layout.hpp"
#include "planning/grid/node_groups.hpp"
#include "planning/grid/series_capacitor_check.hpp"
#include "planning/grid/source_completion.hpp"
#include "planning/grid/station_layout_check.hpp"
#include "planning/grid/typical_equipment.hpp"
#include "planning/grid/unique_names.hpp"

namespace wabp {
namespace {

constexpr double kDefaultBaseKv = 138;
constexpr double kDefaultLineLengthKm = 30;
constexpr double kMinLengthKm = 0.1;
/// Network equivalents have impedances that no physical line has.
constexpr double kMaxDerivedLengthKm = 300;

void derive_base_voltages(GridModel& grid) {
  boost::disjoint_sets_with_storage<> levels(grid.buses.size());
  for (const Branch& branch : grid.branches) {
    for (const BusIndex bus : branch.buses) {
      if (branch.kind == BranchKind::line) {
        levels.union_set(branch.buses[0], bus);
      }
    }
  }
  for (const Switch& device : grid.switches) {
    levels.union_set(device.buses[0], device.buses[1]);
  }
  std::vector<double> level_kv(grid.buses.size(), kDefaultBaseKv);
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    if (grid.buses[bus].base_kv > 0) {
      level_kv[levels.find_set(bus)] = grid.buses[bus].base_kv;
    }
  }
  std::size_t derived_count = 0;
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    if (grid.buses[bus].base_kv == 0) {
      grid.buses[bus].base_kv = level_kv[levels.find_set(bus)];
      ++derived_count;
    }
  }
  add_assumption(grid, derived_count, grid.buses.size(),
                 "buses have no base voltage: derived from the buses that lines join them to, or assumed as 138 kV");
}

double estimate_length_km(const BranchSection& section, double base_kv, double frequency_hz) {
  constexpr double kWaveSpeedKmS = 292'000;
  const double reactance_pu = std::abs(section.impedance_pu.imag());
  const double typical_ohm = get_typical_line_parameters(base_kv, frequency_hz).impedance_ohm.imag();
  double length_km = reactance_pu * get_base_impedance_ohm(base_kv) / typical_ohm;
  if (section.susceptance_pu > 0) {
    // The electrical length sqrt(X * B) is an upper limit that does not depend on the base voltage.
    const double angle = std::sqrt(reactance_pu * section.susceptance_pu);
    length_km = std::min(length_km, angle * kWaveSpeedKmS / (2 * std::numbers::pi * frequency_hz));
  }
  return std::min(length_km, kMaxDerivedLengthKm);
}

/// Returns the length of section `index` from the coordinates of the branch's ends, if all are known.
std::optional<double> measure_length_km(const GridDraft& draft, const Branch& branch, std::size_t index) {
  Position center;
  for (const BusIndex bus : branch.buses) {
    const std::optional<Position>& position = draft.bus_locations[bus].position;
    if (!position) {
      return std::nullopt;
    }
    center.x_km += position->x_km / static_cast<double>(branch.buses.size());
    center.y_km += position->y_km / static_cast<double>(branch.buses.size());
  }
  const double radius_km = compute_distance_km(center, *draft.bus_locations[branch.buses[index]].position);
  return kRouteFactor * radius_km * (branch.buses.size() == 2 ? 2 : 1);
}

void derive_lengths(GridDraft& draft) {
  GridModel& grid = draft.grid;
  std::size_t derived_count = 0;
  for (Branch& branch : grid.branches) {
    bool is_derived = false;
    for (std::size_t index = 0; index < branch.sections.size(); ++index) {
      BranchSection& section = branch.sections[index];
      if (branch.kind == BranchKind::transformer || section.length_km > 0) {
        continue;
      }
      const double base_kv = grid.buses[branch.buses[0]].base_kv;
      const double estimate_km =
          section.impedance_pu == 0.0 ? kDefaultLineLengthKm : estimate_length_km(section, base_kv, grid.frequency_hz);
      section.length_km = std::max(kMinLengthKm, measure_length_km(draft, branch, index).value_or(estimate_km));
      is_derived = true;
    }
    derived_count += is_derived ? 1 : 0;
  }
  add_assumption(grid, derived_count, grid.branches.size(),
                 "branches are lines with no length: derived from coordinates, else from impedance, else 30 km");
}

void apply_line_types(GridDraft& draft) {
  GridModel& grid = draft.grid;
  std::vector<std::string> names;
  for (const auto& [index, parameters] : draft.line_types) {
    Branch& line = grid.branches[index];
    line.sections[0] =
        make_line_section(parameters, line.sections[0].length_km, grid.buses[line.buses[0]].base_kv, grid.frequency_hz);
    names.push_back(line.name);
  }
  add_named_assumption(grid, names, grid.branches.size(),
                       "branches are lines with a type but no length: impedance and charging follow from the derived "
                       "length; a cable needs its true length, or it can trip");
}

void derive_impedance(const GridModel& grid, const Branch& branch, BranchSection& section) {
  if (branch.kind == BranchKind::transformer) {
    section.impedance_pu = get_typical_transformer_impedance(branch.rating_mva);
    return;
  }
  const double base_kv = grid.buses[branch.buses[0]].base_kv;
  const BranchSection typical = make_line_section(get_typical_line_parameters(base_kv, grid.frequency_hz),
                                                  section.length_km, base_kv, grid.frequency_hz);
  section.impedance_pu = typical.impedance_pu;
  if (section.susceptance_pu == 0) {
    section.susceptance_pu = typical.susceptance_pu;
  }
}

void derive_sequence_data(GridModel& grid) {
  std::size_t impedance_count = 0;
  std::size_t zero_sequence_count = 0;
  for (Branch& branch : grid.branches) {
    impedance_count += branch.sections[0].impedance_pu == 0.0 ? 1 : 0;
    zero_sequence_count += branch.sections[0].zero_sequence_impedance_pu == 0.0 ? 1 : 0;
    for (BranchSection& section : branch.sections) {
      if (section.impedance_pu == 0.0) {
        derive_impedance(grid, branch, section);
      }
      if (section.zero_sequence_impedance_pu == 0.0) {
        const bool has_earth_return = branch.kind == BranchKind::line && section.impedance_pu.imag() > 0;
        section.zero_sequence_impedance_pu = section.impedance_pu * (has_earth_return ? 3.0 : 1.0);
      }
      if (section.zero_sequence_susceptance_pu == 0) {
        section.zero_sequence_susceptance_pu = 0.6 * section.susceptance_pu;
      }
    }
  }
  add_assumption(grid, impedance_count, grid.branches.size(),
                 "branches have no impedance: derived from typical overhead lines and 12% transformers");
  add_assumption(grid, zero_sequence_count, grid.branches.size(),
                 "branches have no zero-sequence data: derived as Z0 = 3 Z1 and B0 = 0.6 B1 (transformers: Z0 = Z1)");
  const auto lacks_charging = [&](const Branch& branch) {
    return has_unknown_charging(branch) && get_branch_substations(grid, branch).size() > 1;
  };
  add_assumption(grid, std::ranges::count_if(grid.branches, lacks_charging), grid.branches.size(),
                 "branches are lines with no charging susceptance (b_us): protection allows for any overhead line of "
                 "their reactance and is less sensitive; a cable needs its value, or it can trip");
}

/// Joins buses with the same substation name, and unnamed buses that share a position, a transformer or a switch.
boost::disjoint_sets_with_storage<> group_buses(const GridDraft& draft) {
  boost::disjoint_sets_with_storage<> groups(draft.grid.buses.size());
  std::map<std::string, BusIndex> bus_by_name;
  std::map<std::pair<double, double>, BusIndex> bus_by_position;
  for (BusIndex bus = 0; bus < draft.bus_locations.size(); ++bus) {
    const auto& [name, position] = draft.bus_locations[bus];
    if (!name.empty()) {
      groups.union_set(bus_by_name.emplace(name, bus).first->second, bus);
    } else if (position) {
      groups.union_set(bus_by_position.emplace(std::pair(position->x_km, position->y_km), bus).first->second, bus);
    }
  }
  const auto is_unnamed = [&](BusIndex bus) { return draft.bus_locations[bus].substation_name.empty(); };
  for (const Branch& branch : draft.grid.branches) {
    if (branch.kind == BranchKind::transformer && std::ranges::all_of(branch.buses, is_unnamed)) {
      for (const BusIndex bus : branch.buses) {
        groups.union_set(branch.buses[0], bus);
      }
    }
  }
  for (const Switch& device : draft.grid.switches) {
    groups.union_set(device.buses[0], device.buses[1]);
  }
  return groups;
}

/// Creates the substations and returns their known positions.
std::vector<std::optional<Position>> create_substations(GridDraft& draft) {
  GridModel& grid = draft.grid;
  auto groups = group_buses(draft);
  std::map<std::size_t, SubstationIndex> substation_by_group;
  std::vector<std::optional<Position>> positions;
  std::size_t unnamed_count = 0;
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    const auto& [name, position] = draft.bus_locations[bus];
    const auto [entry, is_new] = substation_by_group.emplace(groups.find_set(bus), grid.substations.size());
    if (is_new) {
      if (name.empty()) {
        grid.unnamed_substations.push_back(entry->second);
      }
      grid.substations.push_back({name.empty() ? grid.buses[bus].name : name});
      positions.emplace_back();
    }
    grid.buses[bus].substation = entry->second;
    if (!positions[entry->second]) {
      positions[entry->second] = position;
    }
    unnamed_count += name.empty() ? 1 : 0;
  }
  add_assumption(grid, unnamed_count, grid.buses.size(),
                 "buses name no substation: derived by grouping buses that share a transformer or coordinates");
  return positions;
}

template <class Element>
void make_names_unique(std::vector<Element>& elements, UniqueNames& names) {
  for (Element& element : elements) {
    element.name = names.issue_name(element.name);
  }
}

void check_count(const GridDraft& draft, std::size_t count, std::size_t max_count, std::string_view noun) {
  if (count < 2 || count > max_count) {
    throw InputError(fmt::format("{}: the grid has {} {}; expected 2 to {}", draft.origin, count, noun, max_count));
  }
}

}  // namespace

void add_assumption(GridModel& grid, std::size_t count, std::size_t total, std::string_view description) {
  if (count > 0) {
    grid.assumptions.push_back(fmt::format("{} of {} {}.", count, total, description));
  }
}

void add_named_assumption(GridModel& grid, const std::vector<std::string>& names, std::size_t total,
                          std::string_view description) {
  add_assumption(grid, names.size(), total, fmt::format("{} ({})", description, fmt::join(names, ", ")));
}

void add_omission_count(GridModel& grid, std::size_t in_service_count, std::size_t total, std::string_view noun) {
  add_assumption(grid, total - in_service_count, total, fmt::format("{} are out of service and were left out", noun));
}

BranchKind classify_branch(const GridModel& grid, const Branch& branch) {
  // Operators give one voltage level slightly different nominal values, such as 380 and 400 kV.
  constexpr double kLevelTolerance = 1.1;
  const auto [low_kv, high_kv] = std::minmax(grid.buses[branch.buses[0]].base_kv, grid.buses[branch.buses[1]].base_kv);
  const bool joins_levels = low_kv > 0 && high_kv > kLevelTolerance * low_kv;
  return joins_levels || branch.ratio != 1 || get_total_shift_degrees(branch) != 0 ? BranchKind::transformer
                                                                                   : BranchKind::line;
}

GridModel complete_grid(GridDraft draft) {
  GridModel& grid = draft.grid;
  check_count(draft, grid.buses.size(), kMaxBusCount, "buses in service");
  const std::vector<std::optional<Position>> positions = create_substations(draft);
  check_count(draft, grid.substations.size(), kMaxSubstationCount, "substations");
  if (grid.frequency_hz == 0) {
    grid.frequency_hz = 60;
    grid.assumptions.emplace_back("The input has no frequency: assumed as 60 Hz (see --frequency).");
  }
  check_series_capacitors(draft);
  check_station_layouts(draft);
  derive_base_voltages(grid);
  derive_lengths(draft);
  apply_line_types(draft);
  derive_sequence_data(grid);
  add_assumption(grid,
                 std::ranges::count(grid.branches, BranchKind::transformer, &Branch::kind) - draft.vector_group_count,
                 grid.branches.size(), "branches are transformers with no vector group: assumed as YNyn0");
  assign_coordinates(grid, positions);

  UniqueNames substation_names;
  make_names_unique(grid.substations, substation_names);
  UniqueNames zone_names;
  make_names_unique(grid.branches, zone_names);
  make_names_unique(grid.buses, zone_names);
  substation_names.add_numbered_names(grid.numbered_names);
  zone_names.add_numbered_names(grid.numbered_names);
  if (!grid.numbered_names.empty()) {
    grid.assumptions.push_back(fmt::format(
        R"({} elements share a name with another, and are numbered in the order of their rows, such as "{}".)",
        grid.numbered_names.size(), *grid.numbered_names.rbegin()));
  }
  complete_sources(grid, draft.infeed_buses);
  try {
    std::ignore = NodeGroups(grid);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", draft.origin, error.what()));
  }
  return std::move(draft.grid);
}

}  // namespace wabp
