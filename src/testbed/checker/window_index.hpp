#pragma once

#include <algorithm>
#include <map>

#include "testbed/checker/run_facts.hpp"

namespace wabp {

/// Sorted.
using BreakerSet = std::vector<TerminalId>;

template <class Breakers>
BreakerSet make_breaker_set(const Breakers& breakers) {
  BreakerSet sorted(breakers.begin(), breakers.end());
  std::sort(sorted.begin(), sorted.end());
  return sorted;
}

/// A DecisionEntry without its records.
struct LoggedDecision {
  NodeId master{};
  BreakerSet breakers;
  Tick evidence_tick;
  Timestamp evidence_at;
  Timestamp sent_at;
};

/// The fields of a CommandEntry that a TargetResult lacks.
struct LoggedCommand {
  NodeId master{};
  BreakerSet breakers;
  Tick evidence_tick;
  std::vector<TerminalRecord> records;
  /// The highest epoch of the area that this or an earlier entry of the substation shows as adopted.
  Epoch current_epoch{};
  Timestamp issued_at;
  Timestamp deadline;
  bool was_staged = false;
  Duration interlock_wait{};
};

/// A substation's verdict on one command, from its log or, if that lacks it, from its acknowledgement.
struct CommandResult {
  TargetResult result;
  /// `result.time` in true time.
  Timestamp true_time;
  std::optional<LoggedCommand> logged;
};

/// Everything that the logs and the traffic record hold about one window.
struct WindowHistory {
  std::vector<LoggedDecision> decisions;
  std::vector<OutcomeEntry> outcomes;
  std::vector<RefusalEntry> refusals;
  /// Including those that an operator's block limited to some of the breakers.
  std::vector<CommandResult> executions;
  std::vector<CommandResult> rejections;
  std::vector<const CommandTraffic*> commands;
  /// Whether the final log of each of AreaConfig::masters holds the decision.
  std::array<bool, 2> is_in_final_log{};

  /// Returns the earliest tick that a decision rests on, or nullopt if the window has refusals only.
  std::optional<Tick> get_first_evidence_tick() const;
  /// Returns a true time near the measurement of `evidence_tick`, to resolve a tick that a clock showed twice.
  Timestamp estimate_true_time(Tick evidence_tick) const {
    return commands.empty() ? Timestamp{evidence_tick} : commands.front()->first_sent_at;
  }
  const CommandResult* find_execution(NodeId substation) const;
  /// Returns the sender of the first command or staged decision that reached `substation`.
  std::optional<NodeId> find_first_delivering_master(NodeId substation) const;
  /// Returns the breaker sets of the commands that reached a substation. A staged decision counts once it is released.
  std::vector<BreakerSet> get_received_breaker_sets() const;
};

using WindowIndex = std::map<Window, WindowHistory>;
using IndexedWindow = WindowIndex::value_type;

/// Reads the final and the archived logs of all nodes. An entry that several logs hold appears once.
WindowIndex build_window_index(const RunFacts& facts);

}  // namespace wabp
