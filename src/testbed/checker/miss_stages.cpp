#include <algorithm>
#include <boost/range/join.hpp>

#include "testbed/checker/evidence_times.hpp"
#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

/// The time that one stage took beyond what a timely trip allows it.
using StageTimes = std::map<MissStage, Duration>;

/// Returns nullopt if `verdict` tells only that time ran out.
std::optional<MissStage> find_rejection_stage(Verdict verdict) {
  switch (verdict) {
    case Verdict::executed:
    case Verdict::duplicate:
    case Verdict::past_deadline:
    case Verdict::window_closed:
      return std::nullopt;
    case Verdict::stale_epoch:
    case Verdict::unproven_epoch:
      return MissStage::authority;
    default:
      return MissStage::substation;
  }
}

/// Returns the window that came closest to a trip, or nullptr.
const IndexedWindow* find_furthest_window(const Demand& demand) {
  const auto window = std::ranges::max_element(demand.windows, {}, [](const IndexedWindow* candidate) {
    return std::pair(candidate->second.executions.size(), candidate->second.decisions.size());
  });
  return window != demand.windows.end() ? *window : nullptr;
}

/// Finds where the fault of one demand lost its time.
class MissAnalysis {
 public:
  MissAnalysis(const RunAnalysis& analysis, const Demand& demand, const FaultReport& fault)
      : analysis_(analysis),
        demand_(demand),
        fault_(fault),
        area_(analysis.get_area(demand.zone)),
        window_(find_furthest_window(demand)),
        window_span_{demand.span.from, demand.span.from + analysis.get_zone(demand.zone).settings.trip_delay +
                                           area_.timing.window_length} {}

  MissStage find_stage() const {
    if (fault_.outcome == FaultOutcome::unobserved) {
      return MissStage::testbed;
    }
    if (fault_.inhibition) {
      return MissStage::substation;
    }
    if (fault_.outcome != FaultOutcome::late || window_ == nullptr) {
      return find_undecided_stage();
    }
    return find_late_stage(select_last_substation(window_->second));
  }

 private:
  bool is_disrupted(NodeId node, TimeSpan span) const { return analysis_.get_timeline(node).is_disrupted(span); }

  bool is_feed_stalled() const {
    return std::ranges::any_of(analysis_.get_zone(demand_.zone).terminals, [&](const ZoneTerminal& terminal) {
      return analysis_.get_timeline(terminal.substation).is_feed_stalled(window_span_);
    });
  }

  MissStage find_undecided_stage() const {
    if (is_feed_stalled()) {
      return MissStage::testbed;
    }
    if (std::ranges::all_of(area_.masters, [&](NodeId master) { return is_disrupted(master, window_span_); }) ||
        fault_.refusal_reason == RefusalReason::before_start) {
      return MissStage::master;
    }
    if (fault_.refusal_reason == RefusalReason::no_holder) {
      return MissStage::authority;
    }
    return fault_.refusal_reason == RefusalReason::config_mismatch ? MissStage::substation : MissStage::frames;
  }

  /// Returns a necessary substation that did not trip, or else the last one that did. One whose interlock withheld the
  /// trip comes after the others that did not trip: a stalled end misses its command, and also sends no records.
  NodeId select_last_substation(const WindowHistory& history) const {
    const auto get_trip_time = [&](const ZoneTerminal& breaker) {
      if (std::ranges::count(demand_.necessary_breakers, breaker.terminal) == 0) {
        return Timestamp{};
      }
      const CommandResult* execution = history.find_execution(breaker.substation);
      return execution != nullptr && execution->result.verdict == Verdict::executed ? execution->true_time : kNever;
    };
    const auto get_rank = [&](const ZoneTerminal& breaker) {
      const bool is_withheld = std::ranges::any_of(history.rejections, [&](const CommandResult& rejection) {
        return rejection.result.substation == breaker.substation && rejection.result.verdict == Verdict::not_persistent;
      });
      return std::pair(get_trip_time(breaker), !is_withheld);
    };
    return std::ranges::max(analysis_.get_zone(demand_.zone).breakers, {}, get_rank).substation;
  }

  /// Returns the time from the last required frame to the deadline, in true time.
  TimeSpan get_budget(const CommandTraffic& command) const {
    const Timestamp evidence_at = to_true_evidence_time(analysis_, *window_, command.master, command.evidence_tick,
                                                        command.deadline - area_.timing.command_deadline);
    return {evidence_at, evidence_at + area_.timing.command_deadline};
  }

  bool is_scheduled_in_time(const CommandTraffic& command) const {
    return command.first_delivered_at.value_or(kNever) <= get_budget(command).until;
  }

  /// Returns whether `master` ran throughout `budget`, and held authority at its end.
  bool is_working_holder(NodeId master, TimeSpan budget) const {
    return !is_disrupted(master, budget) && analysis_.is_holder(master, {budget.until, budget.until + 1ns});
  }

  MissStage find_late_stage(NodeId substation) const {
    std::vector<const CommandTraffic*> commands;
    std::ranges::copy_if(window_->second.commands, std::back_inserter(commands),
                         [&](const CommandTraffic* command) { return command->substation == substation; });
    if (commands.empty()) {
      return MissStage::master;
    }
    // The copy that came closest to a trip: a working holder's command, then a decision that was staged in time.
    const CommandTraffic& command = *std::ranges::min(commands, {}, [&](const CommandTraffic* candidate) {
      const bool is_in_time = is_scheduled_in_time(*candidate);
      const bool is_effective =
          !candidate->is_staged && (is_in_time || is_working_holder(candidate->master, get_budget(*candidate)));
      return std::tuple(!is_effective, !is_in_time, candidate->first_delivered_at.value_or(kNever));
    });
    std::optional<CommandResult> answer;
    for (const CommandResult& result : boost::join(window_->second.executions, window_->second.rejections)) {
      if (result.result.substation == substation && (!result.logged || result.logged->master == command.master) &&
          (!answer || result.true_time < answer->true_time)) {
        answer = result;
      }
    }
    if (const std::optional<MissStage> stage = answer ? find_rejection_stage(answer->result.verdict) : std::nullopt) {
      return *stage;
    }
    if (command.is_staged && is_scheduled_in_time(command) && !answer) {
      return find_unreleased_stage(command);
    }
    if (!command.first_delivered_at) {
      return is_disrupted(command.master, get_budget(command)) ? MissStage::master : MissStage::network;
    }
    const StageTimes times = divide_time(commands, command, answer);
    return std::ranges::max_element(times, {}, &StageTimes::value_type::second)->first;
  }

  /// `command` was staged in time, and its substation did not release it.
  MissStage find_unreleased_stage(const CommandTraffic& command) const {
    const TimeSpan budget = get_budget(command);
    if (is_disrupted(command.substation, budget)) {
      return MissStage::substation;
    }
    const NodeId peer = get_peer_master(area_, command.master);
    if (!is_working_holder(peer, budget) ||
        std::ranges::count(window_->second.commands, peer, &CommandTraffic::master) > 0) {
      return MissStage::authority;
    }
    return find_evidence_delivery(analysis_, *window_, peer, command.evidence_tick) ? MissStage::master
                                                                                    : MissStage::frames;
  }

  /// Returns the part of a path's delay that loses no time: its least of the run, up to two thirds of the deadline.
  Duration get_normal_delay(NodeId source, NodeId destination) const {
    const TimeSpan run{analysis_.description.started_at - 1s, analysis_.description.ended_at};
    return std::min(analysis_.find_least_delay(source, destination, run).value_or(Duration{}),
                    area_.timing.command_deadline * 2 / 3);
  }

  /// Returns how much of `span` the testbed's threads were stalled on the host of `node`.
  Duration measure_stall_time(NodeId node, TimeSpan span) const {
    Duration longest{};
    for (const HostRecord& host : analysis_.record.hosts) {
      if (std::ranges::count(host.nodes, node) > 0) {
        for (const HostStall& stall : host.stalls) {
          longest = std::max(longest, std::min(span.until, stall.at + stall.duration) - std::max(span.from, stall.at));
        }
      }
    }
    return longest;
  }

  /// `commands` went to one substation, and include `command`, which was delivered.
  StageTimes divide_time(std::span<const CommandTraffic* const> commands, const CommandTraffic& command,
                         const std::optional<CommandResult>& answer) const {
    const TimeSpan budget = get_budget(command);
    Timestamp decided_at = command.first_sent_at;
    for (const CommandTraffic* other : commands) {
      decided_at = other->master == command.master ? std::min(decided_at, other->first_sent_at) : decided_at;
    }
    const Timestamp due_at = *command.first_delivered_at;
    StageTimes times{
        {MissStage::master, decided_at - budget.from},
        {MissStage::authority, command.first_sent_at - decided_at},
        {MissStage::network, due_at - command.first_sent_at - get_normal_delay(command.master, command.substation)}};
    if (answer && answer->result.verdict == Verdict::window_closed) {
      times[is_feed_stalled() ? MissStage::testbed : MissStage::frames] = budget.from - demand_.span.from;
    }
    const TimeSpan last_hop{due_at, std::max(due_at, answer ? answer->true_time : budget.until)};
    // Only with DelayMode::total does a command pass an emulator process on a host other than the master's.
    const bool has_delay_line = analysis_.description.delay_mode == DelayMode::total;
    const Duration stall_time = std::max(measure_stall_time(command.master, last_hop),
                                         has_delay_line ? measure_stall_time(command.substation, last_hop) : 0ns);
    times[MissStage::testbed] += stall_time;
    times[select_last_stage(command, last_hop, answer.has_value())] += last_hop.until - last_hop.from - stall_time;
    return times;
  }

  /// Returns the stage to which the time from the scheduled delivery of `command` to the substation's answer counts.
  MissStage select_last_stage(const CommandTraffic& command, TimeSpan last_hop, bool is_answered) const {
    if (is_disrupted(command.substation, last_hop)) {
      return MissStage::substation;
    }
    if (command.is_staged && is_answered) {
      return MissStage::authority;
    }
    // The record has no time of arrival, so between machines the real network includes the substation's wake-up.
    return analysis_.record.hosts.size() > 1 ? MissStage::network : MissStage::substation;
  }

  const RunAnalysis& analysis_;
  const Demand& demand_;
  const FaultReport& fault_;
  const AreaConfig& area_;
  const IndexedWindow* window_;
  TimeSpan window_span_;
};

}  // namespace

void assign_miss_stages(const RunAnalysis& analysis, Report& report) {
  for (const Demand& demand : analysis.demands) {
    FaultReport& fault = report.faults[demand.fault_index];
    const bool is_missed = fault.outcome == FaultOutcome::late || fault.outcome == FaultOutcome::refused ||
                           fault.outcome == FaultOutcome::unreported || fault.outcome == FaultOutcome::unobserved;
    if (is_missed && demand.kind == DemandKind::fault) {
      fault.miss_stage = MissAnalysis(analysis, demand, fault).find_stage();
    }
  }
}

}  // namespace wabp
