#include "substation/refusal_reporter.hpp"

#include "protection/fault_rule.hpp"

namespace wabp {
namespace {

/// A master reports a window within this time after it closes.
constexpr Duration kMasterReportDelay = 30ms;
/// Allows for three lost heartbeats in a row.
constexpr Duration kHeartbeatTimeout = 5 * kHeartbeatInterval;
constexpr std::size_t kSuspectsPerZone = 8;

}  // namespace

RefusalReporter::RefusalReporter(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                                 const CommandExecutor& executor)
    : station_(station), area_(area), zones_(zones), executor_(executor), latest_starts_(zones.size()) {
  suspects_.reserve(kSuspectsPerZone * zones.size());
}

void RefusalReporter::on_records(Tick tick, std::span<const TerminalRecord> records) {
  for (std::size_t zone_index = 0; zone_index < zones_.size(); ++zone_index) {
    const ZoneConfig& zone = *zones_[zone_index].config;
    StaticVector<const TerminalRecord*, kMaxZoneTerminals> zone_records;
    for (const std::optional<std::size_t>& index : zones_[zone_index].terminal_indices) {
      zone_records.push_back(index ? &records[*index] : nullptr);
    }
    if (const auto window = evaluate_zone(zone.id, zone.kind, zone.settings, tick, as_span(zone_records)).window) {
      add_suspect(zone_index, *window, tick);
    }
  }
}

void RefusalReporter::add_suspect(std::size_t zone_index, const Window& window, Tick tick) {
  if (std::exchange(latest_starts_[zone_index], window.start) == window.start) {
    return;
  }
  if (suspects_.size() == suspects_.capacity()) {
    report_suspect(suspects_.front(), tick);
    suspects_.erase(suspects_.begin());
  }
  suspects_.push_back(
      {zone_index, window, get_window_close_time(window, zones_[zone_index].config->settings, area_.timing)});
}

void RefusalReporter::on_heartbeat(const Envelope& envelope, const MasterHeartbeat& heartbeat) {
  if (heartbeat.holds_authority) {
    holder_heard_at_ = envelope.received_at;
  }
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    return heartbeat.is_clock_good && holder_heard_at_ >= suspect.window.start &&
           heartbeat.reported_from <= suspect.window.start &&
           heartbeat.reported_until >= suspect.close_at + kMasterReportDelay;
  });
}

void RefusalReporter::on_timer(Timestamp now, Timestamp drained_until) {
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    const bool has_clock_stepped_back = now < suspect.window.start;
    if (drained_until < suspect.close_at + kMasterReportDelay + kHeartbeatTimeout && !has_clock_stepped_back) {
      return false;
    }
    report_suspect(suspect, now);
    return true;
  });
}

void RefusalReporter::report_suspect(const Suspect& suspect, Timestamp now) {
  if (executor_.get_last_execution_time(suspect.zone_index) < suspect.window.start) {
    station_.log.append_entry(RefusalEntry{.reporter = station_.config.id,
                                           .refusal = {.window = suspect.window, .reason = RefusalReason::no_holder},
                                           .time = now});
  }
}

bool RefusalReporter::is_holder_silent(Timestamp now) const { return now - holder_heard_at_ > kHeartbeatTimeout; }

}  // namespace wabp
