#pragma once

#include <optional>
#include <string>
#include <vector>

#include "grid/grid_model.hpp"

namespace wabp {

inline constexpr std::size_t kMaxSubstationCount = 40'000;
inline constexpr std::size_t kMaxBusCount = 200'000;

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
  /// Whether the input gives vector groups.
  bool has_vector_groups = false;
};

/// Groups the buses into substations, derives all unknown data, and records each derivation in
/// GridModel::assumptions. Throws InputError.
GridModel complete_grid(GridDraft draft);

/// Records "<count> of <total> <description>" as an assumption of `grid`, unless `count` is 0.
void add_assumption(GridModel& grid, std::size_t count, std::size_t total, std::string_view description);

}  // namespace wabp
