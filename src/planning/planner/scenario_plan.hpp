#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "planning/grid/grid_generator.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// A scenario's [grid] table. `plan_path` takes precedence over `case_path`, and that over `substation_count`.
struct GridSpecification {
  std::size_t substation_count = 120;
  /// Default: from the default limits of an area's size.
  std::optional<std::size_t> area_count;
  /// A MATPOWER or PSS/E RAW file, or a directory of CSV tables.
  std::optional<std::filesystem::path> case_path;
  /// A plan.json, or the directory that holds it.
  std::optional<std::filesystem::path> plan_path;
  /// Of a generated grid.
  StationLayouts station_layouts = StationLayouts::single;
};

/// Returns the best plan, even if it misses a constraint. Deterministic. `seed` affects only a generated grid.
/// Without `delay_range`, the links' own delays apply. Throws InputError.
Plan make_scenario_plan(const GridSpecification& specification, std::uint64_t seed,
                        std::optional<DelayRange> delay_range);

}  // namespace wabp
