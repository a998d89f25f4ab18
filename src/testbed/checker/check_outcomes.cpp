#include <algorithm>
#include <boost/range/join.hpp>
#include <set>

#include "testbed/checker/command_paths.hpp"
#include "testbed/checker/coverage_index.hpp"
#include "testbed/checker/evidence_times.hpp"
#include "testbed/checker/feasibility.hpp"
#include "testbed/checker/outage_effects.hpp"
#include "testbed/checker/promise_checks.hpp"
#include "testbed/checker/refusal_index.hpp"

namespace wabp {
namespace {

/// A refusal is on disk this long after its window has closed.
constexpr Duration kReportTime = 60ms;
/// The documented pickup time of a bolted fault.
constexpr Duration kPickupTime = 3ms;
/// From the first acceptance of an on-time command until the last breaker is open.
constexpr Duration kMaxBreakerTime = 65ms;

/// Takes the latency from the master's log or, if that lacks the decision, from the first send to each substation.
std::optional<Duration> find_master_latency(const WindowHistory& history, NodeId master, Timestamp evidence_at) {
  const auto decision = std::ranges::find(history.decisions, master, &LoggedDecision::master);
  if (decision != history.decisions.end()) {
    return decision->sent_at - decision->evidence_at;
  }
  std::map<NodeId, Timestamp> first_sends;
  for (const CommandTraffic* command : history.commands) {
    if (command->master == master) {
      Timestamp& sent_at = first_sends.try_emplace(command->substation, kNever).first->second;
      sent_at = std::min(sent_at, command->first_sent_at);
    }
  }
  std::optional<Duration> latency;
  for (const auto& [substation, sent_at] : first_sends) {
    latency = std::max(latency.value_or(Duration{}), sent_at - evidence_at);
  }
  return latency;
}

class OutcomeCheck {
 public:
  OutcomeCheck(const RunAnalysis& analysis, Report& report)
      : analysis_(analysis),
        report_(report),
        feasibility_(analysis),
        paths_(analysis, feasibility_),
        refusals_(analysis),
        coverage_(analysis, collect_all_logs(analysis.record)) {
    for (const BreakerOperation& operation : analysis.record.grid.breaker_operations) {
      (operation.origin == TripOrigin::wabp ? trips_ : relay_trips_).emplace(operation.breaker, operation.tripped_at);
    }
  }

  void judge_demand(const Demand& demand) {
    FaultReport& fault = report_.faults[demand.fault_index];
    FaultReport result = compute_result(demand);
    if (demand.kind == DemandKind::breaker_failure && demand.windows.empty() && !is_breaker_failure_due(demand)) {
      return;
    }
    if (result.outcome == FaultOutcome::unreported) {
      add_gap(demand, result);
    }
    if (std::string cause = find_unobserved_cause(analysis_, demand, result.outcome); !cause.empty()) {
      result.outcome = FaultOutcome::unobserved;
      result.miss_cause = std::move(cause);
    }
    check_result(demand, result);
    if (demand.kind == DemandKind::fault) {
      fault = std::move(result);
      return;
    }
    fault.later_stages.push_back(
        {demand.kind, result.outcome, result.latency, result.refusal_reason, result.inhibition});
    for (const TerminalId breaker : result.tripped_breakers) {
      if (std::ranges::count(fault.tripped_breakers, breaker) == 0) {
        fault.tripped_breakers.push_back(breaker);
      }
    }
  }

 private:
  /// The stage is due if wabp tripped the stuck, closed breaker, the fault outlasted its timer, and its substation
  /// could tell.
  bool is_breaker_failure_due(const Demand& demand) const {
    const TerminalId breaker = analysis_.get_failed_breaker(analysis_.get_zone(demand.zone));
    const Timestamp latest_trip = demand.span.until - MeasurementSettings{}.breaker_failure_timeout - kReportTime;
    const auto& trips = was_tripped_in_shadow_mode(demand, breaker) ? relay_trips_ : trips_;
    const auto trip = trips.lower_bound({breaker, demand.span.from});
    const InjectedFault& fault = analysis_.record.grid.faults[demand.fault_index];
    // The grid simulator frees the breaker after the first period.
    const bool was_stuck_closed =
        std::ranges::count(report_.faults[demand.fault_index].necessary_breakers, breaker) > 0 &&
        demand.span.from <= fault.periods.front().from;
    return was_stuck_closed && trip != trips.end() && *trip <= std::pair(breaker, latest_trip) &&
           has_carried_current(breaker,
                               {trip->second + MeasurementSettings{}.breaker_failure_timeout, demand.span.until}) &&
           feasibility_.can_detect_breaker_failure(demand);
  }

  /// Returns whether the substation of `breaker` inhibited the fault's first stage, and no order ended shadow mode. A
  /// local relay's trip then counts as wabp's.
  bool was_tripped_in_shadow_mode(const Demand& demand, TerminalId breaker) const {
    const FaultReport& fault = report_.faults[demand.fault_index];
    const auto is_other_order = [](const OrderRecord& record) { return record.order.action != OrderAction::shadow_on; };
    return fault.inhibition == Verdict::shadow && std::ranges::count(fault.necessary_breakers, breaker) > 0 &&
           std::ranges::none_of(analysis_.record.orders, is_other_order);
  }

  /// Returns whether the stuck `breaker` carried current for one cycle of `span`. Another fault can take all of it.
  bool has_carried_current(TerminalId breaker, TimeSpan span) const {
    Duration duration = span.until - span.from;
    for (const StuckBreakerGap& gap : analysis_.record.grid.stuck_breaker_gaps) {
      if (gap.breaker == breaker) {
        duration -= std::max(std::min(gap.until, span.until) - std::max(gap.from, span.from), Duration{});
      }
    }
    return duration >= kFilterMemory;
  }

  /// Counts `demand` as refused if the history shows a gap during it, and no node could report it.
  void add_gap(const Demand& demand, FaultReport& result) {
    std::vector<NodeId> substations = coverage_.find_uncovered_substations(demand);
    if (std::ranges::any_of(substations, [&](NodeId node) { return may_lie_in_gap(analysis_, demand, node); })) {
      result.outcome = FaultOutcome::refused;
      result.refusal_reason = RefusalReason::missing_frames;
      result.missing_substations = std::move(substations);
      if (!coverage_.extends_past(result.area, demand.span.from) && is_unmeasured(analysis_, demand)) {
        report_.notes.push_back(
            fmt::format("{} lies after the end of all logs: every substation that could measure it was down",
                        analysis_.format_demand(demand)));
      }
    }
  }

  /// The delay starts when the phasors show the fault.
  bool has_ended_within_trip_delay(const Demand& demand) const {
    const Duration delay = get_trip_delay(analysis_.get_zone(demand.zone).settings);
    // The delay cannot start while another fault holds the current under the pickup.
    return delay > 0ms && demand.span.until <= demand.span.from + demand.masked_duration + kFilterMemory + delay;
  }

  bool has_tripped_within_trip_delay(const Demand& demand, const FaultReport& result) const {
    const ZoneConfig& zone = analysis_.get_zone(demand.zone);
    const Duration delay =
        std::min(get_trip_delay(zone.settings), get_trip_delay(zone.alternate_settings.value_or(zone.settings)));
    // The waveforms change one tick before the inception.
    return demand.kind != DemandKind::breaker_failure && delay > 0ms && result.inception_latency &&
           *result.inception_latency + 1ms + analysis_.get_host_clock_tolerance(zone.id) < delay;
  }

  bool is_detectable(const Demand& demand) const {
    const bool is_too_short =
        demand.span.until < std::min(demand.span.from + kPickupTime, analysis_.description.ended_at);
    return demand.is_detectable && !is_too_short;
  }

  /// The grid simulator runs ahead, so it can place a fault on a healthy zone whose breakers are already opening.
  /// Returns the window of that trip, which P6 judges, or nullptr. P2 allows the fault no decision of its own.
  const IndexedWindow* find_clearing_window(const Demand& demand) const {
    const auto is_clearing = [&](const IndexedWindow* window) {
      const auto is_opening = [&](const ZoneTerminal& breaker) {
        const CommandResult* execution = window->second.find_execution(breaker.substation);
        return execution != nullptr && execution->true_time <= demand.span.until &&
               demand.span.until <= execution->true_time + kMaxBreakerTime;
      };
      return window->first.zone == demand.zone &&
             std::ranges::all_of(analysis_.get_zone(demand.zone).breakers, is_opening);
    };
    const auto window = std::ranges::find_if(analysis_.unmatched_windows, is_clearing);
    return window == analysis_.unmatched_windows.end() ? nullptr : *window;
  }

  FaultReport compute_result(const Demand& demand) const {
    FaultReport result{.area = analysis_.get_zone(demand.zone).area, .necessary_breakers = demand.necessary_breakers};
    const auto window = std::ranges::max_element(demand.windows, {}, [](const IndexedWindow* candidate) {
      return std::pair(candidate->second.executions.size(), candidate->second.decisions.size());
    });
    if (window != demand.windows.end()) {
      add_decision(demand, **window, result);
    } else if (const IndexedWindow* earlier_window = find_clearing_window(demand)) {
      add_decision(demand, *earlier_window, result);
      result.inception_latency.reset();
      result.detection_time.reset();
    }
    if (result.outcome == FaultOutcome::on_time) {
      return result;
    }
    if (result.inhibition) {
      result.outcome = FaultOutcome::refused;
      result.miss_cause = "an operator inhibited the trip";
      return result;
    }
    // A refusal beside a decision, such as of the currents that remain once one end is open, did not cause the miss.
    if (result.outcome != FaultOutcome::late) {
      add_refusal(demand, result);
    }
    if (result.outcome == FaultOutcome::cleared_by_main) {
      return result;
    }
    if (result.outcome != FaultOutcome::late && !is_detectable(demand)) {
      result.outcome = FaultOutcome::undetectable;
    } else {
      result.miss_cause = feasibility_.find_miss_cause(demand);
    }
    return result;
  }

  void add_refusal(const Demand& demand, FaultReport& result) const {
    const std::vector<NodeId> silent_substations = feasibility_.find_silent_substations(demand);
    const RefusalEntry* entry = refusals_.find_refusal(demand, silent_substations);
    if (entry == nullptr) {
      return;
    }
    if (entry->refusal.reason == RefusalReason::cleared_by_main) {
      result.outcome = FaultOutcome::cleared_by_main;
      return;
    }
    result.refusal_reason = entry->refusal.reason;
    result.missing_substations.assign(entry->refusal.substations.begin(), entry->refusal.substations.end());
    result.outcome = FaultOutcome::refused;
  }

  /// An inhibition at one substation does not excuse another that did not accept its command.
  std::optional<Verdict> find_inhibition(const Demand& demand, const WindowHistory& history) const {
    std::optional<Verdict> inhibition;
    std::set<NodeId> accepting_substations;
    for (const CommandResult& command : boost::join(history.executions, history.rejections)) {
      const Verdict verdict = command.result.verdict;
      inhibition = is_inhibited(verdict) ? verdict : inhibition;
      if (is_accepted(verdict)) {
        accepting_substations.insert(command.result.substation);
      }
    }
    const auto has_accepted = [&](TerminalId breaker) {
      return accepting_substations.contains(analysis_.get_substation(breaker));
    };
    return std::ranges::all_of(demand.necessary_breakers, has_accepted) ? inhibition : std::nullopt;
  }

  static std::optional<Verdict> find_rejection(const WindowHistory& history) {
    for (const CommandResult& command : boost::join(history.executions, history.rejections)) {
      const Verdict verdict = command.result.verdict;
      if (is_incomplete_execution(verdict) ||
          (!is_accepted(verdict) && history.find_execution(command.result.substation) == nullptr)) {
        return verdict;
      }
    }
    return std::nullopt;
  }

  /// Beside a blocked breaker, only the trip signals show which of the decision's breakers `execution` tripped.
  bool has_tripped(TerminalId breaker, const CommandResult& execution) const {
    if (execution.result.verdict != Verdict::partly_blocked) {
      return execution.result.verdict == Verdict::executed;
    }
    const auto trip = trips_.lower_bound({breaker, execution.true_time - kFilterMemory});
    return trip != trips_.end() && *trip <= std::pair(breaker, execution.true_time + kMaxBreakerTime);
  }

  void add_decision(const Demand& demand, const IndexedWindow& window, FaultReport& result) const {
    const WindowHistory& history = window.second;
    const AreaConfig& area = analysis_.get_area(demand.zone);
    if (history.decisions.empty() && history.executions.empty() && history.rejections.empty()) {
      return;
    }
    result.outcome = FaultOutcome::late;
    result.is_saved = history.is_in_final_log[0] && history.is_in_final_log[1];
    result.inhibition = find_inhibition(demand, history);
    result.rejection = find_rejection(history);
    const CommandResult* last_execution = nullptr;
    std::size_t accepted_count = 0;
    for (const ZoneTerminal& breaker : analysis_.get_zone(demand.zone).breakers) {
      const CommandResult* execution = history.find_execution(breaker.substation);
      if (execution == nullptr ||
          (execution->logged && !std::ranges::binary_search(execution->logged->breakers, breaker.terminal))) {
        continue;
      }
      if (has_tripped(breaker.terminal, *execution)) {
        result.tripped_breakers.push_back(breaker.terminal);
      }
      if (execution->result.verdict != Verdict::executed) {
        continue;
      }
      const bool is_necessary = std::ranges::count(demand.necessary_breakers, breaker.terminal) > 0;
      accepted_count += is_necessary ? 1 : 0;
      if ((is_necessary || demand.necessary_breakers.empty()) &&
          (last_execution == nullptr || execution->true_time > last_execution->true_time)) {
        last_execution = execution;
      }
    }
    if (last_execution != nullptr) {
      result.epoch = last_execution->result.epoch;
      result.master = get_epoch_master(area, *result.epoch);
      result.was_staged = last_execution->logged && last_execution->logged->was_staged;
    } else if (!history.commands.empty()) {
      result.master = std::ranges::min(history.commands, {}, &CommandTraffic::is_staged)->master;
    }
    if (result.master) {
      add_latencies(demand, window, accepted_count == demand.necessary_breakers.size() ? last_execution : nullptr,
                    result);
    }
  }

  /// Returns the time from the last verification at a necessary breaker until `last_execution`.
  Duration compute_interlock_wait(const Demand& demand, const WindowHistory& history,
                                  const CommandResult& last_execution) const {
    const auto get_verification_time = [](const CommandResult& execution) {
      return execution.true_time - (execution.logged ? execution.logged->interlock_wait : Duration{});
    };
    Timestamp verified_at = get_verification_time(last_execution);
    for (const TerminalId breaker : demand.necessary_breakers) {
      verified_at =
          std::max(verified_at, get_verification_time(*history.find_execution(analysis_.get_substation(breaker))));
    }
    return last_execution.true_time - verified_at;
  }

  /// `last_execution` is nullptr unless every necessary breaker accepted.
  void add_latencies(const Demand& demand, const IndexedWindow& window, const CommandResult* last_execution,
                     FaultReport& result) const {
    const NodeId master = *result.master;
    const std::optional<Timestamp> first_evidence_at = find_first_evidence_time(analysis_, window);
    const Timestamp evidence_at =
        find_stated_evidence_time(analysis_, window, master).value_or(first_evidence_at.value_or(demand.span.from));
    if (last_execution != nullptr) {
      result.latency = last_execution->true_time - evidence_at;
      result.first_evidence_latency = last_execution->true_time - first_evidence_at.value_or(evidence_at);
      result.interlock_wait = compute_interlock_wait(demand, window.second, *last_execution);
      result.inception_latency = last_execution->true_time - demand.span.from;
      if (*result.latency <= analysis_.get_area(demand.zone).timing.command_deadline) {
        result.outcome = FaultOutcome::on_time;
      }
    }
    result.detection_time = *window.second.get_first_evidence_tick() - demand.span.from;
    result.master_latency = find_master_latency(window.second, master, evidence_at);
    for (const TerminalId breaker : demand.necessary_breakers) {
      const NodeId substation = analysis_.get_substation(breaker);
      const CommandResult* execution = window.second.find_execution(substation);
      Duration delay{};
      if (execution == nullptr) {
        delay = paths_.compute_missed_path_delay(demand, window, master, substation, evidence_at);
      } else if (get_epoch_master(analysis_.get_area(demand.zone), execution->result.epoch) == master) {
        delay = paths_.compute_command_path_delay(demand, master, substation, {evidence_at, execution->true_time});
      }
      result.path_delay = std::max(result.path_delay.value_or(delay), delay);
    }
    for (const NodeId substation : get_substations(analysis_.get_zone(demand.zone).terminals)) {
      const Duration delay = analysis_.get_conditions(substation, master, demand.span.from).delay;
      result.frame_path_delay = std::max(result.frame_path_delay.value_or(delay), delay);
    }
  }

  void check_result(const Demand& demand, const FaultReport& result) {
    const bool is_missed = result.outcome == FaultOutcome::late || result.outcome == FaultOutcome::refused;
    if (is_missed && report_.is_strict && result.miss_cause.empty()) {
      add_violation(report_, Promise::p4, "{} was {}, although the injected conditions allowed it on time",
                    analysis_.format_demand(demand), get_name(result.outcome));
    }
    if (result.outcome == FaultOutcome::cleared_by_main && !has_ended_within_trip_delay(demand)) {
      add_violation(report_, Promise::p4, "{} was reported as cleared by main protection, but outlasted the trip delay",
                    analysis_.format_demand(demand));
    }
    if (has_tripped_within_trip_delay(demand, result)) {
      add_violation(report_, Promise::p6, "{} was tripped after {:.0f} ms, before its trip delay had run out",
                    analysis_.format_demand(demand), to_milliseconds(*result.inception_latency));
    }
    if (result.outcome != FaultOutcome::unreported) {
      return;
    }
    const Timestamp due_at = demand.span.from + analysis_.get_area(demand.zone).timing.window_length + kReportTime;
    if (due_at > analysis_.description.ended_at) {
      report_.invalid_reasons.push_back(
          fmt::format("the run ended before {} could be reported", analysis_.format_demand(demand)));
    } else {
      add_violation(report_, Promise::p4, "{} was neither decided nor refused", analysis_.format_demand(demand));
    }
  }

  const RunAnalysis& analysis_;
  Report& report_;
  FeasibilityChecker feasibility_;
  CommandPaths paths_;
  RefusalIndex refusals_;
  CoverageIndex coverage_;
  std::set<std::pair<TerminalId, Timestamp>> trips_;
  std::set<std::pair<TerminalId, Timestamp>> relay_trips_;
};

}  // namespace

void check_outcomes(const RunAnalysis& analysis, Report& report) {
  report.faults.resize(analysis.record.grid.faults.size());
  OutcomeCheck check(analysis, report);
  for (const Demand& demand : analysis.demands) {
    check.judge_demand(demand);
  }
}

}  // namespace wabp
