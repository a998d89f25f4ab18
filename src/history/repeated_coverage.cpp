#include "history/repeated_coverage.hpp"

namespace wabp {
namespace {

struct ProcessInterval {
  TickInterval ticks;
  /// Identifies the process.
  Tick service_from;
};

/// `intervals` are those of one master and one substation, sorted by start.
void append_overwritten_gaps(std::span<const ProcessInterval> intervals, std::vector<TickInterval>& gaps) {
  Tick earlier_end;
  for (auto outer = intervals.begin(); outer != intervals.end(); ++outer) {
    Tick end = earlier_end;
    for (auto inner = std::next(outer);
         inner != intervals.end() && std::max(end, inner->ticks.from) < outer->ticks.until; ++inner) {
      if (inner->service_from != outer->service_from && outer->ticks.from < end && end < inner->ticks.from) {
        gaps.push_back({end, inner->ticks.from});
      }
      end = std::max(end, inner->ticks.until);
    }
    earlier_end = std::max(earlier_end, outer->ticks.until);
  }
}

}  // namespace

std::map<NodeId, std::vector<TickInterval>> find_overwritten_gaps(std::span<const CoverageEntry> entries) {
  // The latest end, by master and substation, and then by the starts of the interval and of the process.
  std::map<std::pair<NodeId, NodeId>, std::map<std::pair<Tick, Tick>, Tick>> interval_ends;
  for (const CoverageEntry& entry : entries) {
    const auto members = as_span(entry.substations);
    const auto service = std::ranges::find(members, kMasterServiceId, &CoveredSubstation::substation);
    if (service == members.end()) {
      continue;
    }
    for (const auto& [substation, from] : members) {
      // A substation's quiet interval can begin before the process.
      if (const Tick start = std::max(from, service->from); substation != kMasterServiceId && start < entry.until) {
        Tick& end = interval_ends[{entry.reporter, substation}][{start, service->from}];
        end = std::max(end, entry.until);
      }
    }
  }
  std::map<NodeId, std::vector<TickInterval>> gaps;
  for (const auto& [nodes, ends] : interval_ends) {
    std::vector<ProcessInterval> intervals;
    for (const auto& [starts, end] : ends) {
      intervals.push_back({{starts.first, end}, starts.second});
    }
    append_overwritten_gaps(intervals, gaps[nodes.second]);
  }
  return gaps;
}

}  // namespace wabp
