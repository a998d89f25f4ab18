#pragma once

#include <cstdint>

#include "planning/grid/communication_graph.hpp"

namespace wabp {

/// With `mixed`, each bus of 230 kV and above becomes a station of a drawn layout. The rest of the grid is the same.
enum class StationLayouts : std::uint8_t { single, mixed };
BOOST_DESCRIBE_ENUM(StationLayouts, single, mixed)

struct GeneratorOptions {
  std::size_t substation_count = 120;
  std::uint64_t seed = 1;
  /// Selects one of the independent grids of a seed.
  std::uint64_t variant = 0;
  /// The share of substations at the end of a radial line, and of corridors with two circuits. At most 0.5.
  double special_line_share = 0.1;
  StationLayouts station_layouts = StationLayouts::single;
};

/// Generates a 60 Hz grid: a 138 kV mesh under 230 and 345 kV overlays, with fiber and microwave links that survive
/// any single cut. Throws InputError if `substation_count` is out of range.
GridInput generate_grid(const GeneratorOptions& options);

}  // namespace wabp
