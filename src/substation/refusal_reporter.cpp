#include "substation/refusal_reporter.hpp"

#include "protection/fault_rule.hpp"

namespace wabp {
namespace {

/// A master reports a window within this time after it closes.
constexpr Duration kMasterReportDelay = 30ms;
/// Allows for three lost heartbeats in a row.
constexpr Duration kHeartbeatTimeout = 5 * kHeartbeatInterval;
/// Longest wait for a master's disk.
constexpr Duration kMaxReportDelay = 2s;
constexpr std::size_t kSuspectsPerZone = 16;

}  // namespace

RefusalReporter::RefusalReporter(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                                 const CommandExecutor& executor)
    : station_(station), area_(area), zones_(zones), executor_(executor), covered_until_(zones.size()) {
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
  // Consecutive suspect windows cover a long pickup, because a second fault may begin during it.
  Tick& covered_until = covered_until_[zone_index];
  if (tick < covered_until && covered_until < tick + kMaxReportDelay) {
    return;
  }
  if (suspects_.size() == suspects_.capacity()) {
    report_suspect(suspects_.front(), tick);
    suspects_.erase(suspects_.begin());
  }
  const Window suspect_window{window.zone, window.stage, tick};
  const Timestamp close_at = get_window_close_time(suspect_window, zones_[zone_index].config->settings, area_.timing);
  covered_until = to_tick(close_at);
  suspects_.push_back({zone_index, suspect_window, close_at, close_at + kMasterReportDelay + kHeartbeatTimeout});
}

void RefusalReporter::on_heartbeat(const Envelope& envelope, const MasterHeartbeat& heartbeat) {
  if (heartbeat.holds_authority) {
    holder_heard_at_ = envelope.received_at;
  }
  const auto is_observed = [&](const Suspect& suspect) {
    return heartbeat.is_clock_good && holder_heard_at_ >= suspect.window.start &&
           heartbeat.reported_from <= suspect.window.start;
  };
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    return is_observed(suspect) && heartbeat.reported_until >= suspect.close_at + kMasterReportDelay;
  });
  // The master has observed these windows and is waiting for its disk.
  for (Suspect& suspect : suspects_) {
    if (is_observed(suspect)) {
      suspect.report_at = std::max(
          suspect.report_at, std::min(envelope.received_at + kHeartbeatTimeout, suspect.close_at + kMaxReportDelay));
    }
  }
}

void RefusalReporter::on_timer(Timestamp now, Timestamp drained_until) {
  std::erase_if(suspects_, [&](const Suspect& suspect) {
    // A pickup this close to an execution belongs to the fault that was tripped.
    const Timestamp executed_at = executor_.get_last_execution_time(suspect.zone_index);
    if (std::chrono::abs(executed_at - suspect.window.start) <= 2 * area_.timing.window_length) {
      return true;
    }
    if (drained_until < suspect.report_at) {
      return false;
    }
    report_suspect(suspect, now);
    return true;
  });
}

void RefusalReporter::on_clock_fault(Timestamp now) {
  for (Suspect& suspect : suspects_) {
    suspect.report_at = now + area_.timing.window_length + kHeartbeatTimeout;
  }
}

void RefusalReporter::report_suspect(const Suspect& suspect, Timestamp now) {
  station_.log.append_entry(RefusalEntry{.reporter = station_.config.id,
                                         .refusal = {.window = suspect.window, .reason = RefusalReason::no_holder},
                                         .time = now});
}

bool RefusalReporter::is_holder_silent(Timestamp now) const { return now - holder_heard_at_ > kHeartbeatTimeout; }

}  // namespace wabp
