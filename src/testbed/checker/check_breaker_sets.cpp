#include <algorithm>

#include "testbed/checker/promise_checks.hpp"

// Compares the breakers of each executed decision with those that the node-breaker model requires.

namespace wabp {
namespace {

/// Returns whether `breaker` is in or around the plant that `demand` must isolate at `time`, or without a time, with
/// all disconnectors closed.
bool is_around_demand(const RunAnalysis& analysis, const Demand& demand, TerminalId breaker,
                      std::optional<Timestamp> time) {
  const InjectedFault& fault = analysis.record.grid.faults[demand.fault_index];
  const Region region = demand.kind == DemandKind::breaker_failure && fault.stuck_breaker
                            ? analysis.plant.find_failure_region(*fault.stuck_breaker, time)
                            : analysis.plant.find_region(fault.element.value(), time);
  return std::ranges::count(region.breakers, breaker) + std::ranges::count(region.inner_breakers, breaker) > 0;
}

void check_surplus_breakers(const RunAnalysis& analysis, const IndexedWindow& window,
                            const std::vector<const Demand*>& demands, Report& report) {
  for (const CommandResult& execution : window.second.executions) {
    for (const TerminalId breaker : execution.logged ? execution.logged->breakers : BreakerSet{}) {
      const auto is_justified = [&](const Demand* demand) {
        return is_around_demand(analysis, *demand, breaker, demand->span.from) ||
               is_around_demand(analysis, *demand, breaker, execution.true_time) ||
               (is_around_demand(analysis, *demand, breaker, std::nullopt) &&
                analysis.plant.is_out_of_service(breaker, execution.true_time));
      };
      if (analysis.get_substation(breaker) == execution.result.substation &&
          std::ranges::none_of(demands, is_justified)) {
        add_violation(report, Promise::p6, "{} with breaker {}, which is not needed to isolate {}",
                      analysis.format_execution(window.first, execution), analysis.get_terminal_name(breaker),
                      analysis.format_demand(*demands.front()));
      }
    }
  }
}

void check_missing_breakers(const RunAnalysis& analysis, const IndexedWindow& window, const Demand& demand,
                            Report& report) {
  const auto execution = std::ranges::find_if(
      window.second.executions, [](const CommandResult& candidate) { return candidate.logged.has_value(); });
  if (execution == window.second.executions.end()) {
    return;
  }
  for (const TerminalId breaker : demand.necessary_breakers) {
    if (!std::ranges::binary_search(execution->logged->breakers, breaker) &&
        analysis.plant.is_breaker_closed(breaker, execution->true_time) &&
        is_around_demand(analysis, demand, breaker, execution->true_time)) {
      add_violation(report, Promise::p4, "{} without breaker {}, which is needed to isolate {}",
                    analysis.format_execution(window.first, *execution), analysis.get_terminal_name(breaker),
                    analysis.format_demand(demand));
    }
  }
}

}  // namespace

void check_breaker_sets(const RunAnalysis& analysis, Report& report) {
  if (!analysis.plant.has_model()) {
    return;
  }
  std::map<Window, std::vector<const Demand*>> window_demands;
  for (const Demand& demand : analysis.demands) {
    for (const IndexedWindow* window : demand.windows) {
      window_demands[window->first].push_back(&demand);
      check_missing_breakers(analysis, *window, demand, report);
    }
  }
  for (const auto& [window, demands] : window_demands) {
    check_surplus_breakers(analysis, *analysis.windows.find(window), demands, report);
  }
}

}  // namespace wabp
