#include "testbed/checker/window_index.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace wabp {
namespace {

bool has_tripped_breaker(Verdict verdict) {
  return verdict == Verdict::executed || verdict == Verdict::partly_blocked || is_incomplete_execution(verdict);
}

class WindowIndexBuilder {
 public:
  explicit WindowIndexBuilder(const RunFacts& facts) : facts_(facts) {}

  void add_log(const NodeLog& log, bool is_final) {
    adopted_epochs_.clear();
    log.for_each_entry([&](const LogEntry& entry, ByteSpan bytes) {
      if (const Decision* decision = get_decision(entry); is_final && decision != nullptr) {
        mark_logged(log.node, decision->window);
      }
      const auto* command = std::get_if<CommandEntry>(&entry);
      const Epoch adopted_epoch = command != nullptr && command->substation == log.node
                                      ? adopt_epoch(command->area, command->current_epoch)
                                      : Epoch{};
      if (entry_hashes_.insert(compute_log_hash(bytes)).second) {
        add_entry(entry, adopted_epoch);
      }
    });
  }

  void add_acknowledgement(const AcknowledgementTraffic& acknowledgement) {
    const TargetResult& result = acknowledgement.result;
    if (!has_tripped_breaker(result.verdict) && !is_accepted(result.verdict)) {
      return;
    }
    WindowHistory& history = index[acknowledgement.window];
    std::vector<CommandResult>& executions =
        has_tripped_breaker(result.verdict) ? history.executions : history.rejections;
    auto execution = std::ranges::find(executions, result, &CommandResult::result);
    if (execution == executions.end()) {
      execution = executions.insert(execution, {result, to_true_time(result)});
    }
    // The send time resolves a clock value that occurred twice.
    const Timestamp true_time =
        result.time - facts_.get_timeline(result.substation).get_clock_offset(acknowledgement.sent_at);
    if (std::chrono::abs(acknowledgement.sent_at - true_time) <
        std::chrono::abs(acknowledgement.sent_at - execution->true_time)) {
      execution->true_time = true_time;
    }
  }

  WindowIndex index;

 private:
  Timestamp to_true_time(const TargetResult& result) const {
    return facts_.get_timeline(result.substation).to_true_time(result.time);
  }

  Epoch adopt_epoch(AreaId area, Epoch epoch) { return adopted_epochs_[area] = std::max(adopted_epochs_[area], epoch); }

  void mark_logged(NodeId node, const Window& window) {
    const AreaConfig& area = facts_.get_area(window.zone);
    if (is_master(area, node)) {
      index[window].is_in_final_log[area.masters[0] == node ? 0 : 1] = true;
    }
  }

  void add_entry(const LogEntry& entry, Epoch adopted_epoch) {
    if (const auto* decision = std::get_if<DecisionEntry>(&entry)) {
      index[decision->decision.window].decisions.push_back(
          {decision->master, make_breaker_set(decision->decision.breakers), decision->evidence.tick,
           decision->evidence_at, decision->sent_at});
    } else if (const auto* outcome = std::get_if<OutcomeEntry>(&entry)) {
      index[outcome->window].outcomes.push_back(*outcome);
    } else if (const auto* refusal = std::get_if<RefusalEntry>(&entry)) {
      add_refusal(*refusal);
    } else if (const auto* command = std::get_if<CommandEntry>(&entry)) {
      add_command(*command, adopted_epoch);
    }
  }

  void add_refusal(const RefusalEntry& entry) {
    Window window = entry.refusal.window;
    index[window].refusals.push_back(entry);
    if (!entry.is_interval()) {
      return;
    }
    const TimingSettings& timing = facts_.get_area(window.zone).timing;
    const Timestamp first_start =
        std::max<Timestamp>(window.start, facts_.description.started_at - timing.window_length);
    for (window.start = to_tick(entry.time - get_deferral_time(timing)); window.start > first_start;
         window.start = to_tick(window.start - timing.window_length)) {
      index[window].refusals.push_back(entry);
    }
  }

  void add_command(const CommandEntry& command, Epoch adopted_epoch) {
    LoggedCommand logged{.master = command.master,
                         .breakers = make_breaker_set(command.decision.breakers),
                         .evidence_tick = command.evidence.tick,
                         .current_epoch = std::max(command.current_epoch, adopted_epoch),
                         .issued_at = command.issued_at,
                         .deadline = command.deadline,
                         .was_staged = command.was_staged,
                         .interlock_wait = command.interlock_wait.value};
    for (const TaggedRecord& tagged : command.evidence.records) {
      logged.records.push_back(tagged.record);
    }
    const TargetResult result{command.substation, command.verdict, command.epoch, command.time};
    WindowHistory& history = index[command.decision.window];
    (has_tripped_breaker(command.verdict) ? history.executions : history.rejections)
        .push_back({result, to_true_time(result), std::move(logged)});
  }

  const RunFacts& facts_;
  boost::unordered_flat_set<std::uint64_t> entry_hashes_;
  std::map<AreaId, Epoch> adopted_epochs_;
};

}  // namespace

std::optional<Tick> WindowHistory::get_first_evidence_tick() const {
  std::optional<Tick> first_tick;
  const auto add_tick = [&](Tick tick) { first_tick = std::min(first_tick.value_or(tick), tick); };
  for (const LoggedDecision& decision : decisions) {
    add_tick(decision.evidence_tick);
  }
  for (const CommandTraffic* command : commands) {
    add_tick(command->evidence_tick);
  }
  for (const CommandResult& execution : executions) {
    add_tick(execution.logged ? execution.logged->evidence_tick : to_tick(execution.result.time));
  }
  return first_tick;
}

const CommandResult* WindowHistory::find_execution(NodeId substation) const {
  const auto execution = std::ranges::find_if(
      executions, [&](const CommandResult& candidate) { return candidate.result.substation == substation; });
  return execution == executions.end() ? nullptr : &*execution;
}

std::optional<NodeId> WindowHistory::find_first_delivering_master(NodeId substation) const {
  const auto get_delivery_time = [&](const CommandTraffic* command) {
    return command->substation == substation ? command->first_delivered_at.value_or(kNever) : kNever;
  };
  const auto first = std::ranges::min_element(commands, {}, get_delivery_time);
  return first == commands.end() || get_delivery_time(*first) == kNever ? std::nullopt
                                                                        : std::optional((*first)->master);
}

std::vector<BreakerSet> WindowHistory::get_received_breaker_sets() const {
  std::vector<BreakerSet> sets;
  for (const CommandTraffic* command : commands) {
    if (command->first_delivered_at && !command->is_staged) {
      sets.push_back(make_breaker_set(command->breakers));
    }
  }
  for (const auto* results : {&executions, &rejections}) {
    for (const CommandResult& result : *results) {
      if (result.logged) {
        sets.push_back(result.logged->breakers);
      }
    }
  }
  return sets;
}

WindowIndex build_window_index(const RunFacts& facts) {
  WindowIndexBuilder builder(facts);
  // Substations come first: only a substation's own log shows the order in which it adopted epochs.
  // Its earliest copy counts, because a salvage reorders the entries.
  std::multimap<std::pair<bool, Timestamp>, const NodeLog*> logs;
  for (const ArchivedLog& archive : facts.record.archived_logs) {
    logs.emplace(std::pair(facts.is_any_master(archive.log.node), archive.at), &archive.log);
  }
  for (const NodeLog& log : facts.record.final_logs) {
    logs.emplace(std::pair(facts.is_any_master(log.node), kNever), &log);
  }
  for (const auto& [key, log] : logs) {
    builder.add_log(*log, /*is_final=*/key.second == kNever);
  }
  for (const CommandTraffic& command : facts.record.traffic.commands) {
    builder.index[command.window].commands.push_back(&command);
  }
  for (const AcknowledgementTraffic& acknowledgement : facts.record.traffic.acknowledgements) {
    builder.add_acknowledgement(acknowledgement);
  }
  return std::move(builder.index);
}

}  // namespace wabp
