#include "protection/closed_loop/harness/assessment.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <limits>

#include "platform/adapters/simulated/station_update.hpp"

namespace wabp {
namespace {

/// The phasor filter shows a fault for one cycle after its clearance.
constexpr Duration kFilterLength = 20ms;
constexpr double kMaxTimedResistanceOhm = 30;

Timestamp get_visible_until(const FaultPeriod& period) { return period.until ? *period.until + kFilterLength : kNever; }

bool is_during(Tick tick, const FaultPeriod& period) {
  return tick >= to_tick(period.from) && tick <= get_visible_until(period);
}

/// Returns the first tick of each distinct window of `zone` during `period`.
std::map<Window, Tick> find_windows(const std::vector<TimedWindow>& windows, ZoneId zone, const FaultPeriod& period) {
  std::map<Window, Tick> matches;
  for (const TimedWindow& timed : windows) {
    if (timed.window.zone == zone && is_during(timed.tick, period)) {
      matches.emplace(timed.window, timed.tick);
    }
  }
  return matches;
}

class HistoryAssessor {
 public:
  HistoryAssessor(const Plan& plan, const LoopHistory& history, Assessment& assessment)
      : plan_(plan), history_(history), assessment_(assessment) {}

  void assess_period(const InjectedFault& fault, const FaultPeriod& period) {
    const auto decisions = find_windows(history_.decisions, fault.zone, period);
    const auto is_of_period = [&](const auto& timed) {
      return timed.refusal.window.zone == fault.zone && timed.tick >= period.from &&
             timed.refusal.window.start <= get_visible_until(period);
    };
    const auto refusal = std::ranges::find_if(history_.refusals, is_of_period);
    const bool is_refused = refusal != history_.refusals.end();
    const std::string description =
        fmt::format("{} {:.1f} ohm, lasting {} ms, refusal {}", fault.type, fault.resistance_ohm,
                    to_milliseconds(period.until.value_or(period.from) - period.from),
                    is_refused ? get_name(refusal->refusal.reason) : "none");
    const auto report = [&](Finding finding) { add_finding(finding, fault.zone, to_tick(period.from), description); };
    if (find_windows(history_.rule_windows, fault.zone, period).size() > 1) {
      report(Finding::second_window);
    }
    if (period.is_detectable && fault.resistance_ohm <= kMaxTimedResistanceOhm) {
      (overlaps_another_fault(period) ? assessment_.overlapping_evidence_times_ms
                                      : assessment_.single_evidence_times_ms)
          .push_back(decisions.empty()
                         ? std::numeric_limits<double>::infinity()
                         : to_milliseconds(decisions.begin()->second - get_state_start(to_tick(period.from))));
    }
    if (decisions.empty()) {
      report(!period.is_detectable ? Finding::undetectable : is_refused ? Finding::refused : Finding::unreported);
      return;
    }
    ++assessment_.counts[Finding::tripped];
    const Tick evidence_tick = decisions.begin()->second;
    if (decisions.size() > 1) {
      report(Finding::second_decision);
    }
    if (std::ranges::any_of(history_.refusals, [&](const auto& timed) {
          return is_of_period(timed) && can_become_final(timed.refusal.reason) && timed.tick < evidence_tick;
        })) {
      report(Finding::trip_after_refusal);
    }
    if (fault.resistance_ohm == 0 && plan_.zones[to_underlying(fault.zone)].kind == ZoneKind::line) {
      ++assessment_.bolted_pickup_counts[(evidence_tick - to_tick(period.from)).count()];
    }
    if (fault.stuck_breaker && has_breaker_failure_decision(*fault.stuck_breaker, period)) {
      ++assessment_.counts[Finding::breaker_failure_trip];
    } else if (fault.stuck_breaker && period.cleared_by == TripOrigin::backup_relay) {
      report(Finding::missed_breaker_failure);
    }
  }

  void assess_signal(const InjectedFault& fault, const FaultPeriod& period) {
    if (!history_.signals || !period.is_detectable || fault.resistance_ohm > kMaxTimedResistanceOhm) {
      return;
    }
    const auto signals = find_windows(*history_.signals, fault.zone, period);
    assessment_.signal_times_ms.push_back(signals.empty() ? std::numeric_limits<double>::infinity()
                                                          : to_milliseconds(signals.begin()->second - period.from));
    if (signals.empty() && !find_windows(history_.decisions, fault.zone, period).empty()) {
      add_finding(Finding::withheld, fault.zone, to_tick(period.from), fault.type);
    }
  }

  void assess_window(const TimedWindow& timed) {
    const auto& faults = history_.grid.faults;
    if (std::none_of(faults.begin(), faults.end(), [&](const auto& fault) { return is_cause(fault, timed); })) {
      add_finding(Finding::healthy_trip, timed.window.zone, timed.tick, "no fault");
    }
  }

 private:
  bool overlaps_another_fault(const FaultPeriod& period) const {
    return std::ranges::any_of(history_.grid.faults, [&](const InjectedFault& fault) {
      return std::ranges::any_of(fault.periods, [&](const FaultPeriod& other) {
        return &other != &period && other.from < period.from + kFilterLength && period.from < get_visible_until(other);
      });
    });
  }

  bool has_breaker_failure_decision(TerminalId breaker, const FaultPeriod& period) const {
    return !find_windows(history_.decisions, get_breaker_failure_zone(plan_, breaker).id, period).empty();
  }

  bool is_cause(const InjectedFault& fault, const TimedWindow& timed) const {
    // A stuck breaker may carry charging current after its fault has ended.
    if (fault.stuck_breaker && timed.window.zone == get_breaker_failure_zone(plan_, *fault.stuck_breaker).id) {
      return timed.tick > fault.periods.front().from;
    }
    return timed.window.zone == fault.zone &&
           std::any_of(fault.periods.begin(), fault.periods.end(),
                       [&](const FaultPeriod& period) { return is_during(timed.tick, period); });
  }

  void add_finding(Finding finding, ZoneId zone, Tick tick, std::string_view description) {
    ++assessment_.counts[finding];
    assessment_.details += fmt::format("{}: {} zone {} at tick {}: {}\n", get_name(finding),
                                       get_name(plan_.zones[to_underlying(zone)].kind), to_underlying(zone),
                                       tick.time_since_epoch().count(), description);
  }

  const Plan& plan_;
  const LoopHistory& history_;
  Assessment& assessment_;
};

}  // namespace

void Assessment::add_history(const Plan& plan, const LoopHistory& history) {
  HistoryAssessor assessor(plan, history, *this);
  for (const InjectedFault& fault : history.grid.faults) {
    for (const FaultPeriod& period : fault.periods) {
      assessor.assess_period(fault, period);
      assessor.assess_signal(fault, period);
    }
  }
  for (const TimedWindow& timed : history.rule_windows) {
    assessor.assess_window(timed);
  }
  counts[Finding::refusal_report] += history.refusals.size();
  counts[Finding::degraded_tick] += history.degraded_tick_count;
}

}  // namespace wabp
