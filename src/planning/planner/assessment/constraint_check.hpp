#pragma once

#include "planning/planner/cut_analysis.hpp"

namespace wabp {

enum class PlanConstraint : std::uint8_t {
  area_size,
  master_distance,
  path_delay,
  link_load,
  single_cut,
  witnesses,
  node_files,
  shared_route
};
BOOST_DESCRIBE_ENUM(PlanConstraint, area_size, master_distance, path_delay, link_load, single_cut, witnesses,
                    node_files, shared_route)

struct ConstraintViolation {
  PlanConstraint constraint{};
  std::string detail;
  /// Absent for a violation that is not one area's.
  std::optional<AreaId> area;
  /// For a path that is too long: the substation and the master.
  std::optional<std::array<NodeId, 2>> path;
  /// For a cut that isolates substations or witnesses.
  std::optional<LinkCut> cut;
};
BOOST_DESCRIBE_STRUCT(ConstraintViolation, (), (constraint, detail))

/// Checks `plan` against Plan::constraints. That each zone has exactly one owner is checked by assemble_plan.
std::vector<ConstraintViolation> check_constraints(const Plan& plan, const CutAnalysis& cuts);

/// Returns a sentence for each cut that suspends an area's authority until the network has rerouted.
std::vector<std::string> list_witness_warnings(const Plan& plan, const CutAnalysis& cuts);

}  // namespace wabp
