#include "operations/history/repeated_coverage.hpp"

#include <set>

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

NodeGaps find_overwritten_gaps(std::span<const CoverageEntry> entries) {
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
      if (const Tick start = std::max(from, service->from); is_covered_substation(substation) && start < entry.until) {
        Tick& end = interval_ends[{entry.reporter, substation}][{start, service->from}];
        end = std::max(end, entry.until);
      }
    }
  }
  NodeGaps gaps;
  for (const auto& [nodes, ends] : interval_ends) {
    std::vector<ProcessInterval> intervals;
    for (const auto& [starts, end] : ends) {
      intervals.push_back({{starts.first, end}, starts.second});
    }
    append_overwritten_gaps(intervals, gaps[nodes.second]);
  }
  return gaps;
}

NodeGaps find_overwritten_restarts(std::span<const CoverageEntry> entries) {
  std::map<NodeId, std::set<Tick>> restarts;
  // The latest end, by substation, and then by the start of the interval and its reporter.
  std::map<NodeId, std::map<std::pair<Tick, NodeId>, Tick>> interval_ends;
  for (const CoverageEntry& entry : entries) {
    for (const auto& [substation, from] : entry.substations) {
      if (substation == kProcessStartId) {
        restarts[entry.reporter].insert(from);
      } else if (is_covered_substation(substation)) {
        Tick& end = interval_ends[substation][{from, entry.reporter}];
        end = std::max(end, entry.until);
      }
    }
  }
  NodeGaps gaps;
  for (const auto& [substation, ticks] : restarts) {
    const auto& ends = interval_ends[substation];
    for (const auto& [key, end] : ends) {
      for (auto restart = ticks.upper_bound(to_tick(key.first + kGapAccuracy));
           restart != ticks.end() && *restart <= end; ++restart) {
        const bool is_end_overwritten = std::any_of(ends.lower_bound({*restart, NodeId{}}),
                                                    ends.lower_bound({to_tick(*restart + kGapAccuracy), NodeId{}}),
                                                    [until = end](const auto& later) { return later.second > until; });
        const Tick gap_from = is_end_overwritten ? end : *restart - 1ms;
        gaps[substation].push_back({gap_from, gap_from + 1ms});
      }
    }
  }
  return gaps;
}

}  // namespace wabp
