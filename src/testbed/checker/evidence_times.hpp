#pragma once

#include "testbed/checker/run_analysis.hpp"

namespace wabp {

/// Converts `stated_time`, at which `master` held the records of `tick` of `window` by its own clock, to true time.
Timestamp to_true_evidence_time(const RunAnalysis& analysis, const IndexedWindow& window, NodeId master, Tick tick,
                                Timestamp stated_time);

/// Returns when `master` states, in its log or its deadlines, that it held the evidence of `window`, in true time.
std::optional<Timestamp> find_stated_evidence_time(const RunAnalysis& analysis, const IndexedWindow& window,
                                                   NodeId master);

/// Returns when the network had delivered to `master` the frames of `tick` from all substations of the window's zone.
std::optional<Timestamp> find_evidence_delivery(const RunAnalysis& analysis, const IndexedWindow& window, NodeId master,
                                                Tick tick);

/// Returns when the first master held the evidence of `window`, even if it was paused or killed before it decided.
std::optional<Timestamp> find_first_evidence_time(const RunAnalysis& analysis, const IndexedWindow& window);

}  // namespace wabp
