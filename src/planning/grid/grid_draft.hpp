#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "planning/grid/grid_model.hpp"
#include "planning/grid/typical_equipment.hpp"

namespace wabp {

inline constexpr std::size_t kMaxSubstationCount = 40'000;
inline constexpr std::size_t kMaxBusCount = 200'000;
/// Replaces an impedance that the input gives as exactly zero.
inline constexpr Impedance kBusTieImpedance{0, 1e-4};

/// What the input says about a bus's location. An empty name is unknown.
struct BusLocation {
  std::string substation_name;
  std::optional<Position> position;
};

/// A grid as a reader found it: `grid.substations` is empty, and a zero stands for an unknown frequency, base voltage,
/// impedance or length. A bus may have several sources.
struct GridDraft {
  /// The input's path, for error messages.
  std::string origin;
  GridModel grid;
  /// One for each bus.
  std::vector<BusLocation> bus_locations;
  /// The number of transformers for which the input gives a vector group.
  std::size_t vector_group_count = 0;
  /// The parameters of each line that has a type but no length.
  std::map<BranchIndex, LineParameters> line_types;
  /// Communication sites that are not substations.
  std::vector<GridSubstation> repeaters;
  /// Pairs of another identifier by which the link table may refer to a substation or repeater, and its name.
  std::vector<std::pair<std::string, std::string>> site_aliases;
  /// See ImportOptions.
  std::set<std::string> infeed_buses;
};

/// Groups the buses into substations, derives all unknown data, and records each derivation in
/// GridModel::assumptions. Throws InputError.
GridModel complete_grid(GridDraft draft);

/// Records "<count> of <total> <description>" as an assumption of `grid`, unless `count` is 0.
void add_assumption(GridModel& grid, std::size_t count, std::size_t total, std::string_view description);

/// Like add_assumption(), for the elements `names`, which it lists.
void add_named_assumption(GridModel& grid, const std::vector<std::string>& names, std::size_t total,
                          std::string_view description);

/// Records how many of `total` elements were left out because they are out of service.
void add_omission_count(GridModel& grid, std::size_t in_service_count, std::size_t total, std::string_view noun);

/// Returns `transformer` if `branch` has an off-nominal ratio or a phase shift, or joins different voltage levels.
BranchKind classify_branch(const GridModel& grid, const Branch& branch);

}  // namespace wabp
