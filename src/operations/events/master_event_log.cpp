#include "operations/events/master_event_log.hpp"

#include <arpa/inet.h>
#include <spdlog/spdlog.h>

#include "operations/events/event_text.hpp"
#include "operations/history/audit_trail.hpp"
#include "operations/history/text_formats.hpp"

namespace wabp {
namespace {

/// Lets the log commit the merged entries, and keeps a refill from signaling a loss for each of its batches.
constexpr Duration kMergeSettlingTime = 1s;

std::string format_fault_value(const OrderedJson& value) {
  if (value.is_array()) {
    return quote_text(fmt::to_string(fmt::join(value.get<std::vector<std::string>>(), ", ")));
  }
  return value.is_string() ? quote_text(value.get<std::string>()) : fmt::format("{:.1f}", value.get<double>());
}

void log_fault(const FaultEvent& event) {
  const OrderedJson& summary = event.summary;
  const std::string outcome = summary["outcome"];
  std::string line = fmt::format("{} {}", summary["breakers"].empty() ? "fault" : "trip", outcome);
  for (const char* key : {"zone", "kind", "reason", "breakers", "missing_substations", "master", "latency_ms"}) {
    if (!summary[key].empty()) {
      line += fmt::format(" {}={}", key, format_fault_value(summary[key]));
    }
  }
  if (outcome != get_name(Outcome::on_time) && !summary["executed_substations"].empty()) {
    line += " executed_substations=" + format_fault_value(summary["executed_substations"]);
  }
  const bool is_informational = outcome == get_name(RefusalReason::cleared_by_main);
  spdlog::log(is_informational ? spdlog::level::info : spdlog::level::warn, "{} time={} id={}", line,
              format_time(event.window.start), format_decision_id(event.window));
}

std::string format_named_order(const AreaCatalog& catalog, const OperatorOrder& order) {
  return format_order_fields(order, describe_order(catalog, order)["target"].get<std::string>());
}

}  // namespace

AlarmSet get_substation_alarms(const SubstationLinkStatus& link, AlarmSet last_known_alarms) {
  constexpr std::uint64_t kInhibitionBits =
      1U << to_underlying(Alarm::operator_block) | 1U << to_underlying(Alarm::shadow_mode);
  AlarmSet alarms = link.is_reachable ? AlarmSet{link.alarms.bits & ~kInhibitionBits} : last_known_alarms;
  alarms.raise_if(Alarm::substation_unreachable, !link.is_reachable);
  alarms.raise_if(Alarm::config_mismatch, link.has_config_mismatch);
  alarms.raise_if(Alarm::small_path_mtu, link.has_small_path_mtu);
  return alarms;
}

MasterEventLog::MasterEventLog(const HistorySource& log, EventFeed& feed, Duration now)
    : catalog_(*log.catalog), feed_(feed), started_at_(now), refusal_verifier_(log) {}

MasterEventLog::~MasterEventLog() {
  log_entries(Duration{});
  // A substation has a line of its own for each of its refusals.
  std::vector<RefusalEntry> refusals = refusal_verifier_.take_pending_refusals();
  std::erase_if(refusals,
                [this](const RefusalEntry& entry) { return !is_master(catalog_.get_area(), entry.reporter); });
  add_verified_refusals({std::move(refusals)}, Duration{});
  log_entries(Duration::max() / 2);
}

void MasterEventLog::log_entry(const LogEntry& entry) {
  if (const auto* order = std::get_if<OrderEntry>(&entry)) {
    if (std::ranges::count(logged_orders_, order->signed_order.signature) == 0) {
      logged_orders_.push_back(order->signed_order.signature);
      spdlog::info("order {}", format_named_order(catalog_, order->signed_order.order));
    }
  } else if (const auto* rejection = std::get_if<RejectedOrderEntry>(&entry);
             rejection != nullptr && !rejection->is_deferral_marker()) {
    spdlog::warn("rejected_order {} result={} master={} client={} omitted={}",
                 format_named_order(catalog_, rejection->signed_order.order), get_name(rejection->result),
                 quote_text(catalog_.get_node_name(rejection->master)), ::inet_ntoa({htonl(rejection->client_host)}),
                 rejection->omitted_count);
  } else if (const auto* epoch = std::get_if<EpochEntry>(&entry)) {
    spdlog::info("authority taken master={} epoch={} time={}", quote_text(catalog_.get_node_name(epoch->node)),
                 to_underlying(epoch->epoch), format_time(epoch->time));
  } else if (const auto* test = std::get_if<TripTestEntry>(&entry);
             test != nullptr && test->verdict != Verdict::executed) {
    spdlog::warn("trip_test {} substation={}", get_name(test->verdict),
                 quote_text(catalog_.get_node_name(test->substation)));
  }
}

void MasterEventLog::add_verified_refusals(const VerifiedRefusals& verified, Duration now) {
  // The verification has let them settle.
  const Duration arrived_at = now - FaultTracker::kSettlingTime;
  for (const RefusalEntry& refusal : verified.refusals) {
    faults_.add_entry(refusal, encode_entry(refusal), arrived_at);
  }
  for (const ByteVector& bytes : verified.decision_entries) {
    if (LogEntry entry; decode_entry(bytes, entry)) {
      faults_.add_entry(entry, bytes, now, /*is_context=*/true);
    }
  }
}

void MasterEventLog::detect_merged_losses(Duration now) {
  if (feed_.take_earlier_event_flag()) {
    earlier_event_merged_at_ = now;
  } else if (earlier_event_merged_at_ && now >= *earlier_event_merged_at_ + kMergeSettlingTime) {
    earlier_event_merged_at_.reset();
    has_lost_events_ = true;
    spdlog::warn("the log has merged faults from before this process started, which this text log may lack");
  }
}

std::vector<FaultEvent> MasterEventLog::log_entries(Duration now) {
  add_verified_refusals(refusal_verifier_.take_verified_refusals(now), now);
  const std::uint64_t dropped_count = feed_.read_entries([&](const LogEntry& entry, ByteSpan bytes, bool is_context) {
    if (get_window(entry) == nullptr) {
      log_entry(entry);
    } else if (!RefusalVerifier::needs_verification(entry) &&
               (is_context || !refusal_verifier_.follows_pending_refusal(entry))) {
      faults_.add_entry(entry, bytes, now, is_context);
    } else if (!is_context) {
      refusal_verifier_.add_refusal(std::get<RefusalEntry>(entry), now);
    }
  });
  log_dropped_events(dropped_count);
  const bool has_restarted = feed_.has_earlier_history() && !std::exchange(has_seen_earlier_history_, true);
  has_lost_events_ |= dropped_count > 0 || has_restarted;
  detect_merged_losses(now);
  std::vector<FaultEvent> events = faults_.take_events(now);
  std::ranges::for_each(events, log_fault);
  return events;
}

void MasterEventLog::log_conditions(const SubstationLinkStatus& link) {
  constexpr std::array kConditions{std::pair(CoreCondition::locked_out, "lockout"),
                                   std::pair(CoreCondition::trip_input_failed, "failed_trip_input"),
                                   std::pair(CoreCondition::first_core_failed, "failed_core_1"),
                                   std::pair(CoreCondition::second_core_failed, "failed_core_2")};
  CoreReport& logged = logged_conditions_[link.substation];
  // With other zones, the substation numbers its terminals differently.
  if (!link.is_reachable || link.has_config_mismatch || link.cores.bytes == logged.bytes) {
    return;
  }
  const std::vector<TerminalId> terminals =
      list_reported_terminals(catalog_.get_master().zones, catalog_.get_area().id, link.substation);
  for (const auto& [condition, name] : kConditions) {
    for (std::size_t index = 0; index < terminals.size(); ++index) {
      if (const bool is_raised = link.cores.has_condition(condition, index, terminals.size());
          is_raised != logged.has_condition(condition, index, terminals.size())) {
        log_state_change(name, is_raised, " terminal=" + quote_text(catalog_.get_terminal_name(terminals[index])));
      }
    }
  }
  logged = link.cores;
}

void MasterEventLog::log_alarms(const MasterStatus& status, Duration now) {
  if (now < started_at_ + kAlarmStartDelay) {
    return;
  }
  log_alarm_changes(std::exchange(logged_alarms_, status.alarms), status.alarms);
  for (const SubstationLinkStatus& link : status.substations) {
    log_conditions(link);
    AlarmSet& logged_alarms = logged_substation_alarms_[link.substation];
    const AlarmSet alarms = get_substation_alarms(link, logged_alarms);
    if (alarms != logged_alarms) {
      log_alarm_changes(std::exchange(logged_alarms, alarms), alarms,
                        " substation=" + quote_text(catalog_.get_node_name(link.substation)));
    }
  }
}

}  // namespace wabp
