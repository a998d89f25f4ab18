#pragma once

#include "testbed/checker/run_analysis.hpp"

namespace wabp {

// Each function adds the violations of one promise to `report`; see docs/internals/promises.md.

/// P1.
void check_executions(const RunAnalysis& analysis, Report& report);
/// P2.
void check_conflicts(const RunAnalysis& analysis, Report& report);
/// P3. Also sets the report's counts of unsaved decisions and of confirmations.
void check_durability(const RunAnalysis& analysis, Report& report);
/// P4: the product's own reports and deadlines.
void check_deadlines(const RunAnalysis& analysis, Report& report);
/// P4: the outcome of each fault. Also fills Report::faults.
void check_outcomes(const RunAnalysis& analysis, Report& report);
/// P4: no area stays unable to trip while one of its masters could command most substations in time.
void check_availability(const RunAnalysis& analysis, Report& report);
/// P5.
void check_authority(const RunAnalysis& analysis, Report& report);
/// P5: an area's epochs only rise. P4: no command is stale unless a later epoch has started.
void check_epochs(const RunAnalysis& analysis, Report& report);
/// P6.
void check_selectivity(const RunAnalysis& analysis, Report& report);
/// P6 and P4: no executed decision has a breaker too many or too few.
void check_breaker_sets(const RunAnalysis& analysis, Report& report);
/// P1, P2, P4 and P6 for the dead-station stage. Also adds it to FaultReport::later_stages. Requires check_outcomes().
void check_dead_stations(const RunAnalysis& analysis, Report& report);
/// P7: blocks and shadow mode. Also counts the orders.
void check_orders(const RunAnalysis& analysis, const std::optional<OperatorConfig>& default_operator, Report& report);
/// P4: each gap in the history has a cause, and no lost fault is outside a gap. Requires check_outcomes().
void check_coverage(const RunAnalysis& analysis, Report& report);
/// P4: each refusal has a cause.
void check_refusal_causes(const RunAnalysis& analysis, Report& report);
/// P7: the ids in the logs keep their meaning.
void check_identity(const RunAnalysis& analysis, Report& report);

/// Sets FaultReport::miss_stage, which judges no promise. Requires check_outcomes().
void assign_miss_stages(const RunAnalysis& analysis, Report& report);

}  // namespace wabp
