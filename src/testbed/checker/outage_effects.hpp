#pragma once

#include "testbed/checker/report.hpp"
#include "testbed/checker/run_analysis.hpp"

// What the real failures of a run's machines explain, beyond the injected failures that RunFacts equates them with.

namespace wabp {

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
