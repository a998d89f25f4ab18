#include "testbed/checker/checker.hpp"

#include <fmt/format.h>
#include <algorithm>

#include "testbed/checker/master_traffic.hpp"
#include "testbed/checker/outage_effects.hpp"
#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

/// A master's host may lose power as part of a run. Without a substation's record, its trips cannot be judged.
void count_processes(const RunFacts& facts, Report& report) {
  std::vector<std::string> missing_substations;
  for (std::size_t index = 0; index < facts.description.topology.node_names.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (facts.is_observed(node)) {
      ++report.process_count;
    } else if (facts.is_any_master(node)) {
      report.notes.push_back(fmt::format(
          "the record of the host of {} is missing: its log and datagrams were not judged", facts.get_node_name(node)));
    } else {
      missing_substations.push_back(facts.get_node_name(node));
    }
  }
  if (!missing_substations.empty()) {
    report.invalid_reasons.push_back(fmt::format("the records of {} substations are missing, the first of them {}",
                                                 missing_substations.size(), missing_substations.front()));
  }
}

void note_clock_holds(const RunRecord& record, Report& report) {
  for (const HostRecord& host : record.hosts) {
    const auto hold = std::ranges::find(host.measurements, "clock_hold_time_ms", &HostMeasurement::name);
    if (hold != host.measurements.end()) {
      report.notes.push_back(
          fmt::format("host \"{}\" held the run's clock for {:.0f} ms in all, while processes were over 1 ms late. "
                      "Latencies and outcomes exclude that time, so they do not measure the host's speed",
                      host.name, hold->value));
    }
  }
}

}  // namespace

Report check_run(const RunRecord& record, const CheckOptions& options) {
  const RunAnalysis analysis(record);
  Report report{.is_strict = options.is_strict, .invalid_reasons = record.invalid_reasons};
  for (const auto check : {check_executions, check_conflicts, check_durability, check_deadlines, check_outcomes,
                           check_coverage, check_refusal_causes, check_authority, check_availability, check_epochs,
                           check_selectivity, check_breaker_sets, check_dead_stations}) {
    check(analysis, report);
  }
  check_orders(analysis, options.default_operator, report);
  check_identity(analysis, report);
  assign_miss_stages(analysis, report);
  report.handovers = find_handovers(analysis, analysis.leader_terms);
  count_processes(analysis, report);
  report_outages(analysis, report);
  count_master_traffic(record, report);
  note_clock_holds(record, report);
  return report;
}

int get_exit_status(const Report& report) {
  if (!report.violations.empty()) {
    return 1;
  }
  return report.invalid_reasons.empty() ? 0 : 3;
}

}  // namespace wabp
