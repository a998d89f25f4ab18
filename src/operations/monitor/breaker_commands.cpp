#include "operations/monitor/breaker_commands.hpp"

namespace wabp {
namespace {

Verdict find_breaker_verdict(const AreaEvent& event, const AreaCatalog& catalog, TerminalId breaker,
                             const TargetResult& result) {
  bool has_other_signal = false;
  for (const BreakerEventEntry& entry : event.breaker_events) {
    if (entry.event == BreakerEvent::trip_signal && entry.time == result.time) {
      if (entry.terminal == breaker) {
        return Verdict::executed;
      }
      has_other_signal |= catalog.find_substation(entry.terminal) == result.substation;
    }
  }
  return has_other_signal && result.verdict == Verdict::partly_blocked ? Verdict::blocked : result.verdict;
}

}  // namespace

BreakerCommands collect_breaker_commands(const AreaEvent& event) {
  BreakerCommands commands;
  for (const FaultHistory& fault : event.faults) {
    std::set<std::pair<TerminalId, Timestamp>> added_commands;
    const auto add_result = [&](const Decision& decision, const TargetResult& result) {
      for (const TerminalId breaker : decision.breakers) {
        if ((is_accepted(result.verdict) || is_incomplete_execution(result.verdict)) &&
            fault.catalog->find_substation(breaker) == result.substation &&
            added_commands.emplace(breaker, result.time).second) {
          commands[breaker].push_back(
              {&fault, result.time, find_breaker_verdict(event, *fault.catalog, breaker, result)});
        }
      }
    };
    for (const CommandEntry& entry : fault.get_entries<CommandEntry>()) {
      add_result(entry.decision, {entry.substation, entry.verdict, entry.epoch, entry.time});
    }
    const std::vector<DecisionEntry> decisions = fault.get_entries<DecisionEntry>();
    for (const OutcomeEntry& outcome : fault.get_entries<OutcomeEntry>()) {
      if (const auto own = std::ranges::find(decisions, outcome.master, &DecisionEntry::master);
          own != decisions.end()) {
        std::ranges::for_each(outcome.results, std::bind_front(add_result, own->decision));
      }
    }
  }
  return commands;
}

}  // namespace wabp
