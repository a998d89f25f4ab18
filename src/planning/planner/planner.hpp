#pragma once

#include "planning/planner/partition/partition_problem.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// `metis` and `hubs` are the baselines of partition/baseline_partitions.hpp, for comparison only: they are faster but
/// give longer paths (journal/area-partitioning.md).
enum class PartitionMethod : std::uint8_t { optimized, metis, hubs };
BOOST_DESCRIBE_ENUM(PartitionMethod, optimized, metis, hubs)

struct PlannerOptions {
  PlanConstraints constraints;
  /// Default: the count that puts the mean area size in the middle of its limits.
  std::optional<std::size_t> area_count;
  std::optional<DelayRange> delay_range;
  /// See Plan::default_trip_delay. A revision without it keeps the existing plan's.
  std::optional<Duration> default_trip_delay;
  /// The same for Plan::dead_station_delay; 0 disables the stage.
  std::optional<Duration> dead_station_delay;
  PartitionMethod method = PartitionMethod::optimized;
  /// Scales the number of search steps.
  double search_effort = 1;
  ProgressCallback report_progress = [](std::string_view /*message*/) {};
};

/// Returns `constraints`, with size limits of 2/3 and 4/3 of the mean size if `area_count` areas cannot meet its own.
PlanConstraints fit_size_limits(PlanConstraints constraints, std::size_t substation_count, std::size_t area_count);

/// Returns the area count and the nearest size limits that it can meet. Throws InputError if an area would have fewer
/// than two substations.
PartitionLimits get_partition_limits(const PlannerOptions& options, std::size_t substation_count);

/// Returns the best plan found, which may violate constraints. Deterministic. Throws InputError.
Plan make_plan(const GridInput& input, const PlannerOptions& options);

}  // namespace wabp
