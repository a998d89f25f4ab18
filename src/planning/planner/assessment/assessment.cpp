#include "planning/planner/assessment/assessment.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <cmath>

#include "common/core/link_rate.hpp"
#include "planning/planner/assessment/ct_class_check.hpp"
#include "planning/planner/assessment/link_advice.hpp"
#include "planning/planner/partition/lower_bound.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/zone_settings.hpp"

namespace wabp {
namespace {

std::vector<ConstraintViolation> find_violations(const Plan& plan) {
  return check_constraints(plan, CutAnalysis(plan.communication));
}

bool is_eased_by_more_areas(const ConstraintViolation& violation) {
  return violation.constraint == PlanConstraint::path_delay || violation.constraint == PlanConstraint::link_load;
}

/// Release 0.7.0 left an override on a bus that a revision had made part of another zone.
void add_override_warnings(const Plan& plan, std::vector<std::string>& warnings) {
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    if (const ZoneConfig& zone = get_bus_zone(plan, bus); plan.bus_zones[bus] != zone.id && has_override(plan, zone)) {
      warnings.insert(
          warnings.begin(),
          fmt::format(R"(the entry "{}" of zone_overrides has no effect, because that bus is in the zone "{}")",
                      zone.name, get_covering_zone(plan, bus).name));
    }
  }
  for (const ZoneConfig& zone : plan.zones) {
    const bool is_failure_zone = zone.kind == ZoneKind::breaker_failure;
    if ((is_failure_zone || zone.kind == ZoneKind::dead_station) &&
        std::max(zone.settings.trip_delay, zone.alternate_settings.value_or(zone.settings).trip_delay) > 0ms) {
      warnings.insert(
          warnings.begin(),
          fmt::format(
              R"(trip_delay_ms in the entry "{}" of zone_overrides has no effect, because that zone's timer is {})",
              zone.name, is_failure_zone ? "its substation's breaker_failure_timeout_ms" : "dead_station_delay_ms"));
    }
  }
}

void add_access_link_warnings(const Plan& plan, std::vector<std::string>& warnings) {
  for (const PlanNode& node : plan.nodes) {
    const std::size_t terminal_count = node.is_master ? 0 : plan.substation_terminals[node.substation].size();
    if (terminal_count > kMaxTerminalsOnMinLink) {
      warnings.push_back(fmt::format("{} has {} terminals, so its access link needs {} Mbit/s instead of {}", node.name,
                                     terminal_count, std::ceil(get_required_link_mbit_s(terminal_count)),
                                     kMinSubstationLinkMbitS));
    }
  }
}

}  // namespace

PlanAssessment assess_plan(const Plan& plan) {
  const CutAnalysis cuts(plan.communication);
  PlanAssessment assessment{.summary = compute_plan_metrics(plan),
                            .violations = check_constraints(plan, cuts),
                            .warnings = list_witness_warnings(plan, cuts),
                            .unknown_class_cts = list_unknown_class_cts(plan),
                            .zones = predict_latencies(plan, cuts)};
  add_override_warnings(plan, assessment.warnings);
  add_access_link_warnings(plan, assessment.warnings);
  assessment.advice = make_advice(plan, assessment.violations);
  assessment.late_zone_count = std::ranges::count_if(assessment.zones, [&](const ZonePrediction& zone) {
    return zone.get_worst_latency_ms() > to_milliseconds(plan.areas[zone.area].timing.command_deadline);
  });
  std::ranges::stable_sort(assessment.zones, std::greater(), &ZonePrediction::get_worst_latency_ms);
  return assessment;
}

Plan find_best_plan(const GridInput& input, PlannerOptions options) {
  Plan best = make_plan(input, options);
  const std::size_t max_area_count = std::min(
      kMaxAreaCount, input.grid.substations.size() / std::max<std::size_t>(2, options.constraints.min_area_size));
  if (options.area_count) {
    return best;
  }
  std::vector<ConstraintViolation> best_violations = find_violations(best);
  for (std::size_t area_count = best.areas.size();
       area_count < max_area_count && std::ranges::any_of(best_violations, is_eased_by_more_areas);) {
    area_count = std::min(max_area_count, area_count + area_count / 4 + 1);
    options.area_count = area_count;
    options.report_progress(fmt::format("{} violations; trying {} areas", best_violations.size(), area_count));
    Plan plan = make_plan(input, options);
    if (std::vector<ConstraintViolation> violations = find_violations(plan);
        violations.size() < best_violations.size()) {
      best = std::move(plan);
      best_violations = std::move(violations);
    }
  }
  return best;
}

void compare_with_baselines(const Plan& plan, const ProgressCallback& report_progress, PlanAssessment& assessment) {
  const GridInput input{plan.grid, get_wide_area_graph(plan)};
  PlannerOptions options{.constraints = plan.constraints, .area_count = plan.areas.size()};
  assessment.comparison = {{PartitionMethod::optimized, assessment.summary, assessment.violations.size()}};
  for (const PartitionMethod method : {PartitionMethod::metis, PartitionMethod::hubs}) {
    report_progress(fmt::format("planning the baseline \"{}\"", get_name(method)));
    options.method = method;
    const Plan baseline = make_plan(input, options);
    assessment.comparison.push_back({method, compute_plan_metrics(baseline), find_violations(baseline).size()});
  }
  PartitionLimits limits = get_partition_limits(options, plan.grid.substations.size());
  // The bound ignores the maximum size, and lifting that limit makes the delay matrix exact.
  limits.max_area_size = plan.grid.substations.size();
  const DelayUs bound_us = compute_delay_lower_bound(
      make_partition_problem(input, limits),
      convert_to_delay_us(assessment.summary.worst_path_delay_ms - kLanDelaysMs[0]), report_progress);
  assessment.lower_bound_ms = bound_us / 1000.0 + kLanDelaysMs[0];
}

}  // namespace wabp
