#pragma once

#include <nlohmann/json.hpp>

#include "operations/history/merged_history.hpp"

// The JSON forms of the merged record; see docs/monitoring.md.

namespace wabp {

using OrderedJson = nlohmann::ordered_json;

/// Returns the fault's merged outcome. A breaker's acknowledgement overrides what any master reported.
OrderedJson summarize_fault(const FaultHistory& fault);

/// Returns the latest of the targets' final results that accepted the decision.
std::optional<TargetResult> find_last_acceptance(const FaultHistory& fault);

/// Returns whether `result` is the final result of its substation in `fault`.
bool has_final_result(const FaultHistory& fault, const TargetResult& result);

/// Returns `complete` and the fields that explain it, with at most `gap_limit` of the `gaps`. Call it after
/// reading.
OrderedJson describe_completeness(const MergedHistory& history, std::size_t gap_limit = SIZE_MAX);

/// Returns the logged steps in time order, with their offsets from the window's start.
OrderedJson make_timeline(const FaultHistory& fault);

/// Returns the summary with the timeline, the evidence and the values of the fault rule.
OrderedJson explain_fault(const FaultHistory& fault);

/// The same for a fault of `history`, with describe_completeness(), and each frame's `base_current_a` if a recording
/// has it.
OrderedJson explain_fault(MergedHistory& history, const FaultHistory& fault);

}  // namespace wabp
