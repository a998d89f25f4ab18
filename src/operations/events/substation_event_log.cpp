#include "operations/events/substation_event_log.hpp"

#include <spdlog/spdlog.h>
#include <condition_variable>

#include "operations/events/event_text.hpp"
#include "operations/history/text_formats.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {
namespace {

constexpr std::size_t kSubstationFeedCapacity = std::size_t{32} * 1024;

/// Returns "" if no element of `items` has `id`.
template <class Item>
std::string find_name(const std::vector<Item>& items, decltype(Item::id) id) {
  const auto item = std::ranges::find(items, id, &Item::id);
  return item == items.end() ? "" : item->name;
}

}  // namespace

SubstationEventLog::SubstationEventLog(const SubstationDaemonConfig& config)
    : config_(config),
      feed_(kSubstationFeedCapacity, kNever),
      thread_([this](const std::stop_token& stop_token) { run_thread(stop_token); }) {}

void SubstationEventLog::run_thread(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "events");
  const Duration started_at = read_monotonic_time();
  std::pair<AlarmSet, Timestamp> change;
  AlarmSet logged_alarms;
  const auto log_change = [&] {
    log_alarm_changes(std::exchange(logged_alarms, change.first), change.first, " time=" + format_time(change.second));
  };
  std::mutex mutex;
  std::condition_variable_any stop_signal;
  std::unique_lock lock(mutex);
  for (bool is_started = false, is_last = false; !is_last;) {
    is_last = stop_signal.wait_for(lock, stop_token, kPollInterval, [&] { return stop_token.stop_requested(); });
    log_dropped_events(feed_.read_entries([this](const LogEntry& entry, ByteSpan, bool) { log_entry(entry); }));
    while (alarm_changes_.pop(change)) {
      if (is_started) {
        log_change();
      }
    }
    if (!is_started && read_monotonic_time() - started_at >= kAlarmStartDelay) {
      is_started = true;
      log_change();
    }
  }
}

std::string SubstationEventLog::get_zone_name(ZoneId zone) const {
  const std::string name = find_name(config_.substation.zones, zone);
  return name.empty() ? fmt::format("unknown/{}", to_underlying(zone)) : name;
}

void SubstationEventLog::log_command(const CommandEntry& entry) {
  const Window& window = entry.decision.window;
  if (entry.verdict == Verdict::duplicate ||
      std::ranges::count(logged_verdicts_, std::pair(window, entry.verdict)) > 0) {
    return;
  }
  logged_verdicts_.push_back({window, entry.verdict});
  const auto format_breakers = [&](std::span<const TerminalId> breakers) {
    std::string names;
    for (const TerminalId breaker : breakers) {
      if (const std::string name = find_name(config_.substation.terminals, breaker); !name.empty()) {
        names += (names.empty() ? "" : ", ") + name;
      }
    }
    return quote_text(names);
  };
  spdlog::warn("command {} zone={} breakers={}{} master={} time={} id={}", get_name(entry.verdict),
               quote_text(get_zone_name(window.zone)), format_breakers(as_span(entry.decision.breakers)),
               signaled_breakers_.empty() ? "" : " tripped=" + format_breakers(signaled_breakers_),
               quote_text(find_name(config_.runtime.peers, entry.master)), format_time(entry.time),
               format_decision_id(window));
}

void SubstationEventLog::log_order(const OperatorOrder& order) const {
  const SubstationConfig& substation = config_.substation;
  if (order.scope == OrderScope::area) {
    spdlog::info("order {}", format_order_fields(order, ""));
    return;
  }
  // A substation also stores the orders for the other plant of its area.
  const std::string target = order.scope == OrderScope::zone
                                 ? find_name(substation.zones, ZoneId{order.target})
                                 : find_name(substation.terminals, TerminalId{order.target});
  if (!target.empty() && !targets_other_plant(order, substation.zones)) {
    spdlog::info("order {}", format_order_fields(order, target));
  }
}

void SubstationEventLog::log_entry(const LogEntry& entry) {
  if (const auto* command = std::get_if<CommandEntry>(&entry)) {
    log_command(*command);
    signaled_breakers_.clear();
  } else if (const auto* trip_signal = std::get_if<BreakerEventEntry>(&entry)) {
    signaled_breakers_.push_back(trip_signal->terminal);
  } else if (const auto* order = std::get_if<OrderEntry>(&entry)) {
    log_order(order->signed_order.order);
  } else if (const auto* refusal = std::get_if<RefusalEntry>(&entry)) {
    const Window& window = refusal->refusal.window;
    spdlog::warn("pickup refused zone={} reason={} time={} id={}", quote_text(get_zone_name(window.zone)),
                 quote_text(get_name(refusal->refusal.reason)), format_time(window.start), format_decision_id(window));
  }
}

}  // namespace wabp
