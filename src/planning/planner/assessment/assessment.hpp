#pragma once

#include "planning/planner/assessment/constraint_check.hpp"
#include "planning/planner/assessment/latency_prediction.hpp"
#include "planning/planner/assessment/plan_metrics.hpp"
#include "planning/planner/planner.hpp"

namespace wabp {

struct MethodResult {
  PartitionMethod method = PartitionMethod::optimized;
  PlanMetrics metrics;
  std::size_t violation_count = 0;
};
BOOST_DESCRIBE_STRUCT(MethodResult, (), (method, metrics, violation_count))

/// The links from a node to a master on each of their two networks.
struct NetworkRoutes {
  std::string node;
  std::string master;
  std::vector<std::string> links_a;
  std::vector<std::string> links_b;
  double delay_a_ms = 0;
  double delay_b_ms = 0;
};
BOOST_DESCRIBE_STRUCT(NetworkRoutes, (), (node, master, links_a, links_b, delay_a_ms, delay_b_ms))

struct PlanAssessment {
  PlanMetrics summary;
  std::vector<ConstraintViolation> violations;
  std::vector<std::string> advice;
  std::vector<std::string> warnings;
  /// The terminals whose CT has no known accuracy class.
  std::vector<std::string> unknown_class_cts;
  /// The zones that miss their area's command deadline in at least one of the predicted cases.
  std::size_t late_zone_count = 0;
  /// Worst first.
  std::vector<ZonePrediction> zones;
  /// Empty and 0 unless compare_with_baselines ran.
  std::vector<MethodResult> comparison;
  double lower_bound_ms = 0;
  /// Empty unless assess_second_network found any.
  std::vector<NetworkRoutes> network_routes;
};
BOOST_DESCRIBE_STRUCT(PlanAssessment, (),
                      (summary, violations, advice, warnings, unknown_class_cts, late_zone_count, zones, comparison,
                       lower_bound_ms, network_routes))

PlanAssessment assess_plan(const Plan& plan);

/// Like make_plan, but without PlannerOptions::area_count it tries more areas while paths or link loads exceed their
/// limits.
Plan find_best_plan(const GridInput& input, PlannerOptions options);

/// Plans the same grid with the same number of areas by the two baseline methods, and computes a lower bound of the
/// worst path delay.
void compare_with_baselines(const Plan& plan, const ProgressCallback& report_progress, PlanAssessment& assessment);

}  // namespace wabp
