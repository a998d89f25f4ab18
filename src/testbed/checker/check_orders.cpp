#include <algorithm>
#include <boost/range/join.hpp>

#include "protocol/orders/order_signature.hpp"
#include "testbed/checker/promise_checks.hpp"
#include "testbed/checker/trip_signals.hpp"

// The evidence is what the operator's client sent and saw, the commands on the wire, and the breakers' trip signals.

namespace wabp {
namespace {

/// The longest time from the start of a breaker-failure timer until its stage.
constexpr Duration kMaxFailureTimerAge = 500ms;

bool is_same_setting(const OperatorOrder& first, const OperatorOrder& second) {
  const auto get_key = [](const OperatorOrder& order) {
    const bool is_block = order.action == OrderAction::block || order.action == OrderAction::unblock;
    return std::tuple(order.area, is_block, order.scope, order.target);
  };
  return get_key(first) == get_key(second);
}

/// A block or shadow mode, with the later orders that lift it.
struct Inhibition {
  const OrderRecord* record = nullptr;
  /// In order of issue.
  std::vector<const OrderRecord*> reversals;

  bool includes_breaker(const ZoneConfig& zone, TerminalId breaker) const {
    const OperatorOrder& order = record->order;
    return order.area == zone.area &&
           (order.scope == OrderScope::area ||
            order.target == (order.scope == OrderScope::zone ? to_underlying(zone.id) : to_underlying(breaker)));
  }
  /// A reversal may take effect from its issue on.
  bool is_unreversed(Timestamp time) const { return reversals.empty() || time < reversals.front()->order.issued_at; }
};

/// Returns whether an operator of the run signed the order. A zone keeps its orders when it moves to another area. If
/// the record was separated from its run's operator.key, any signature may be that key's.
bool is_signed_by_operator(const SignedOrder& signed_order, const RunAnalysis& analysis,
                           const std::optional<OperatorConfig>& default_operator) {
  return std::ranges::any_of(analysis.description.topology.areas, [&](const AreaConfig& area) {
    if (!area.operators.empty()) {
      return verify_order(signed_order, area.operators);
    }
    return default_operator ? verify_order(signed_order, {*default_operator})
                            : signed_order.signature != SignedOrder{}.signature;
  });
}

/// Returns the scenario's orders in order of issue. On real processes, it adds those that an operator gave from outside
/// the scenario. Only the logs show them, so they count as neither accepted nor confirmed.
std::vector<OrderRecord> list_orders(const RunAnalysis& analysis,
                                     const std::optional<OperatorConfig>& default_operator) {
  // A block of a breaker that two areas trip is one order for each, with the same time.
  std::map<std::pair<Timestamp, AreaId>, OrderRecord> logged_orders;
  const auto add_log = [&](const NodeLog& log) {
    log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      const auto* logged = std::get_if<OrderEntry>(&entry);
      if (logged == nullptr || !is_setting(logged->signed_order.order.action)) {
        return;
      }
      const OperatorOrder& order = logged->signed_order.order;
      if (!logged_orders.contains({order.issued_at, order.area}) &&
          is_signed_by_operator(logged->signed_order, analysis, default_operator)) {
        logged_orders[{order.issued_at, order.area}].order = order;
      }
    });
  };
  if (!analysis.description.is_virtual_time) {
    std::ranges::for_each(analysis.record.final_logs, add_log);
    std::ranges::for_each(analysis.record.archived_logs, add_log, &ArchivedLog::log);
  }
  std::vector<OrderRecord> orders = analysis.record.orders;
  for (const OrderRecord& record : orders) {
    logged_orders.erase({record.order.issued_at, record.order.area});
  }
  for (const auto& [key, record] : logged_orders) {
    orders.push_back(record);
  }
  std::ranges::stable_sort(orders, {}, [](const OrderRecord& record) { return record.order.issued_at; });
  return orders;
}

class OrderCheck {
 public:
  OrderCheck(const RunAnalysis& analysis, const std::optional<OperatorConfig>& default_operator, Report& report)
      : analysis_(analysis), report_(report), orders_(list_orders(analysis, default_operator)) {
    for (const AreaConfig& area : analysis.description.topology.areas) {
      if (area.starts_in_shadow_mode) {
        initial_orders_.push_back(
            {.order = {.area = area.id, .action = OrderAction::shadow_on}, .confirmed_at = Timestamp{}});
      }
    }
    for (const OrderRecord& record : boost::join(initial_orders_, orders_)) {
      if (is_inhibiting(record.order.action)) {
        inhibitions_.push_back({&record});
        continue;
      }
      for (Inhibition& inhibition : inhibitions_) {
        if (is_same_setting(inhibition.record->order, record.order)) {
          inhibition.reversals.push_back(&record);
        }
      }
    }
  }

  /// No master commands, stages or relays the trip of a breaker after it has accepted the block.
  void check_commands() {
    for (const BreakerCommand& command : analysis_.record.traffic.breaker_commands) {
      for (const Timestamp time : {command.first_sent_at, command.last_sent_at}) {
        const auto is_violated = [&](const Inhibition& inhibition) {
          return inhibition.includes_breaker(analysis_.get_zone(command.window.zone), command.breaker) &&
                 inhibition.is_unreversed(time) && is_bound(command.master, *inhibition.record, time);
        };
        if (const auto inhibition = std::ranges::find_if(inhibitions_, is_violated); inhibition != inhibitions_.end()) {
          add_violation(report_, Promise::p7, "{} sent a command for breaker {} in {} at {}, despite {}",
                        analysis_.get_node_name(command.master), analysis_.get_terminal_name(command.breaker),
                        analysis_.format_window(command.window), analysis_.format_time(time),
                        format_order(*inhibition->record));
          break;
        }
      }
    }
  }

  /// Each trip signal needs a command from a master that had not accepted a block, for a zone in which the breaker had
  /// no confirmed block. P1 judges a signal without any command.
  void check_trips() {
    std::multimap<TerminalId, const CommandTraffic*> commands;
    for (const CommandTraffic& command : analysis_.record.traffic.commands) {
      for (const TerminalId breaker : command.breakers) {
        if (command.first_delivered_at && analysis_.get_substation(breaker) == command.substation) {
          commands.emplace(breaker, &command);
        }
      }
    }
    for_each_trip(analysis_.record, [&](const BreakerOperation& /*operation*/, const TripSignal& signal) {
      const Inhibition* inhibition = nullptr;
      for (auto [entry, end] = commands.equal_range(signal.breaker); entry != end; ++entry) {
        if (may_have_caused(*entry->second, signal)) {
          inhibition = find_violated_inhibition(*entry->second, signal);
          if (inhibition == nullptr) {
            return;
          }
        }
      }
      if (inhibition != nullptr) {
        add_violation(report_, Promise::p7, "breaker {} was tripped at {}, despite {}",
                      analysis_.get_terminal_name(signal.breaker), analysis_.format_time(signal.sent_at),
                      format_order(*inhibition->record));
      }
    });
  }

  /// A command is inhibited only by an order that was given, and whose reversal has not been confirmed.
  void check_inhibited_commands() {
    for (const auto& [window, history] : analysis_.windows) {
      const ZoneConfig& zone = analysis_.get_zone(window.zone);
      for (const CommandResult& command : boost::join(history.executions, history.rejections)) {
        const auto explains_verdict = [&](const Inhibition& inhibition) {
          return may_inhibit(inhibition, zone, command);
        };
        if (is_inhibited(command.result.verdict) && std::ranges::none_of(inhibitions_, explains_verdict)) {
          add_violation(report_, Promise::p7, "{} answered {} with the verdict {} at {}, with no such order in force",
                        analysis_.get_node_name(command.result.substation), analysis_.format_window(window),
                        get_name(command.result.verdict), analysis_.format_time(command.true_time));
        }
      }
    }
  }

 private:
  /// Returns whether the process of `master` at `time` must obey the order: it accepted the order, or it started after
  /// the order had been confirmed, or it started from a working disk to which a predecessor had synced the order.
  bool is_bound(NodeId master, const OrderRecord& record, Timestamp time) const {
    const NodeTimeline& timeline = analysis_.get_timeline(master);
    // A real process outlives the recorded time of its restart slightly.
    if (record.confirmed_at.value_or(kNever) < timeline.get_restart_time(time - analysis_.get_delivery_tolerance())) {
      return true;
    }
    const auto answer = std::ranges::find(record.answers, master, &OrderAnswer::master);
    if (answer == record.answers.end() || answer->accepted_at.value_or(kNever) > time) {
      return false;
    }
    const Timestamp started_at = timeline.get_restart_time(time);
    const Timestamp submitted_from = record.order.issued_at - analysis_.get_delivery_tolerance();
    if (started_at < submitted_from) {
      return true;
    }
    const auto is_disk_loss = [&](const InjectedEvent& event) {
      return event.is_disk_replaced && TimeSpan{submitted_from, time}.contains(event.at) &&
             std::ranges::count(event.targets, master) > 0;
    };
    return answer->logged_at.value_or(kNever) < started_at && !timeline.is_disk_impaired({started_at, time}) &&
           std::ranges::none_of(analysis_.record.events, is_disk_loss);
  }

  bool may_have_caused(const CommandTraffic& command, const TripSignal& signal) const {
    return TimeSpan{*command.first_delivered_at, *command.first_delivered_at}
        .widen_by(analysis_.get_ordering_tolerance(command.window.zone),
                  analysis_.get_area(command.window.zone).timing.window_length + analysis_.get_delivery_tolerance())
        .contains(signal.sent_at);
  }

  /// Returns whether `inhibition` is on the area of `breaker`, which bounds no tie line of the other area's `zone`.
  bool withholds_breaker(const Inhibition& inhibition, const ZoneConfig& zone, TerminalId breaker) const {
    const OperatorOrder& order = inhibition.record->order;
    const auto is_in_area = [&](TerminalId terminal, AreaId area) {
      return std::ranges::count(analysis_.get_area(area).substations, analysis_.get_substation(terminal)) > 0;
    };
    const auto is_tie_line = [&](const ZoneConfig& branch) {
      return is_branch_kind(branch.kind) && std::ranges::count(branch.breakers, breaker, &ZoneTerminal::terminal) > 0 &&
             (branch.area != order.area || std::ranges::any_of(branch.breakers, [&](const ZoneTerminal& end) {
                return is_in_area(end.terminal, zone.area);
              }));
    };
    return order.scope == OrderScope::area && order.area != zone.area && is_in_area(breaker, order.area) &&
           std::ranges::none_of(analysis_.description.topology.zones, is_tie_line);
  }

  const Inhibition* find_violated_inhibition(const CommandTraffic& command, const TripSignal& signal) const {
    // A master answers once its commands have expired, which the substation judges by its own clock.
    const TimeSpan span{command.evidence_tick, signal.sent_at};
    const Duration expiry_error = analysis_.get_timeline(command.master).get_clock_error(span) +
                                  analysis_.get_timeline(command.substation).get_clock_error(span) +
                                  analysis_.get_host_clock_tolerance(command.window.zone);
    // A real substation may stall between its check of the deadline and its trip signal.
    const Timestamp checked_at = signal.sent_at - expiry_error -
                                 (analysis_.description.is_virtual_time ? 0ms : analysis_.get_delivery_tolerance());
    const auto match = std::ranges::find_if(inhibitions_, [&](const Inhibition& inhibition) {
      const OrderRecord& record = *inhibition.record;
      const ZoneConfig& zone = analysis_.get_zone(command.window.zone);
      return (inhibition.includes_breaker(zone, signal.breaker) ||
              withholds_breaker(inhibition, zone, signal.breaker)) &&
             inhibition.is_unreversed(signal.sent_at) &&
             (record.confirmed_at.value_or(kNever) < signal.sent_at || is_bound(command.master, record, checked_at));
    });
    return match == inhibitions_.end() ? nullptr : &*match;
  }

  /// Returns whether `zone` is the failure of a breaker of a zone that `inhibition` puts in shadow mode.
  bool follows_shadow_trip(const Inhibition& inhibition, const ZoneConfig& zone) const {
    return zone.kind == ZoneKind::breaker_failure && inhibition.record->order.action == OrderAction::shadow_on &&
           std::ranges::any_of(analysis_.description.topology.zones, [&](const ZoneConfig& other) {
             return other.kind != ZoneKind::breaker_failure &&
                    std::ranges::count(other.terminals, zone.terminals.at(0)) > 0 &&
                    inhibition.includes_breaker(other, zone.terminals.at(0).terminal);
           });
  }

  bool may_inhibit(const Inhibition& inhibition, const ZoneConfig& zone, const CommandResult& command) const {
    const AreaConfig& area = analysis_.get_area(zone.area);
    const OperatorOrder& order = inhibition.record->order;
    const bool is_shadow_stage = follows_shadow_trip(inhibition, zone);
    const Timestamp earliest_send =
        command.true_time - area.timing.window_length - (is_shadow_stage ? kMaxFailureTimerAge : 0ms);
    // The master of another area knows nothing of such an order, and the substation answers as for a block.
    const bool is_withheld = std::ranges::any_of(zone.breakers, [&](const ZoneTerminal& breaker) {
      return breaker.substation == command.result.substation && withholds_breaker(inhibition, zone, breaker.terminal);
    });
    const auto is_included = [&](const ZoneTerminal& breaker) {
      return is_shadow_stage || is_withheld ||
             (breaker.substation == command.result.substation && inhibition.includes_breaker(zone, breaker.terminal));
    };
    const auto has_taken_effect = [&](const OrderRecord* reversal) {
      const NodeId master = get_epoch_master(area, command.result.epoch);
      return reversal->confirmed_at.value_or(kNever) < earliest_send &&
             (is_shadow_stage || is_withheld || is_bound(master, *reversal, earliest_send));
    };
    return (order.action == OrderAction::shadow_on && !is_withheld) == (command.result.verdict == Verdict::shadow) &&
           order.issued_at <= command.true_time + analysis_.get_ordering_tolerance(zone.id) &&
           std::ranges::any_of(zone.breakers, is_included) &&
           std::ranges::none_of(inhibition.reversals, has_taken_effect);
  }

  std::string format_order(const OrderRecord& record) const {
    return fmt::format(
        "the {} of {} at {} ({})", get_name(record.order.action), analysis_.format_order_target(record.order),
        analysis_.format_time(record.order.issued_at),
        record.confirmed_at ? "confirmed at " + analysis_.format_time(*record.confirmed_at) : "not confirmed");
  }

  const RunAnalysis& analysis_;
  Report& report_;
  std::vector<OrderRecord> orders_;
  /// Stand for the areas that start in shadow mode.
  std::vector<OrderRecord> initial_orders_;
  std::vector<Inhibition> inhibitions_;
};

}  // namespace

void check_orders(const RunAnalysis& analysis, const std::optional<OperatorConfig>& default_operator, Report& report) {
  const std::vector<OrderRecord>& orders = analysis.record.orders;
  report.order_count = orders.size();
  report.confirmed_order_count =
      std::ranges::count_if(orders, [](const OrderRecord& order) { return order.confirmed_at.has_value(); });
  OrderCheck check(analysis, default_operator, report);
  check.check_commands();
  check.check_trips();
  check.check_inhibited_commands();
}

}  // namespace wabp
