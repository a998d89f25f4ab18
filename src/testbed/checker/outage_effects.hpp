#pragma once

#include "testbed/checker/report.hpp"
#include "testbed/checker/run_analysis.hpp"

// What the real failures of a run's machines explain, beyond the injected failures that RunFacts equates them with.

namespace wabp {

inline bool is_on_several_machines(const RunFacts& facts) { return !facts.record.failures.hosts.empty(); }

/// Returns the list for what a late trip signal caused. Between machines the real network has delayed it, which leaves
/// the run valid. On one machine the testbed was overloaded.
inline std::vector<std::string>& select_delay_findings(const RunFacts& facts, Report& report) {
  return is_on_several_machines(facts) ? report.notes : report.invalid_reasons;
}

/// Returns why the record cannot show whether `demand` really had `outcome`; empty if it can.
std::string find_unobserved_cause(const RunAnalysis& analysis, const Demand& demand, FaultOutcome outcome);

/// Returns whether the path of `signal` to the grid simulator had an outage while it was on its way.
bool is_delayed_by_outage(const RunFacts& facts, const TripSignal& signal);

/// Returns whether `window` is a breaker-failure stage, and an outage of that path held back the trip signal that
/// started the stage's timer.
bool is_caused_by_feed_outage(const RunAnalysis& facts, const Window& window);

/// Adds a note for the outages of each kind. A run in which no fault was observed becomes invalid.
void report_outages(const RunFacts& facts, Report& report);

}  // namespace wabp
