#include "protection/rule/dead_station_store.hpp"

#include "protection/rule/config_hash.hpp"

namespace wabp {
namespace {

constexpr Duration kMaxReportAge = 100ms;
constexpr Duration kMaxReportLead = 5ms;

/// Returns whether `report` has a reading that a log can store for each terminal of its far end, and no other.
bool has_expected_readings(const DeadStationConfig& station, const DeadStationReport& report) {
  std::size_t expected_count = 0;
  for (const FarTerminal& far : station.far_terminals) {
    if (far.substation != report.far_end) {
      continue;
    }
    ++expected_count;
    const auto reading = std::ranges::find(report.readings, far.terminal, &FarTerminalReading::terminal);
    if (reading == report.readings.end() || reading->currents.exponent > kCurrentBits - 15 ||
        reading->currents.overcurrent_phases != 0) {
      return false;
    }
  }
  return report.readings.size() == expected_count;
}

}  // namespace

ConfigHash compute_dead_station_hash(const ZoneConfig& zone) { return compute_config_hash(zone, ZoneSettings{}); }

DeadStationStore::DeadStationStore(const ZoneConfig& zone)
    : zone_(zone),
      far_ends_(get_far_substations(zone.dead_station.value())),
      hash_(compute_dead_station_hash(zone)),
      slots_(kTickCount * far_ends_.size()) {}

std::size_t DeadStationStore::get_slot_index(Tick tick, std::size_t far_end_index) const {
  const auto sample_number =
      static_cast<std::size_t>(tick.time_since_epoch() / get_sample_interval(*zone_.dead_station));
  return sample_number % kTickCount * far_ends_.size() + far_end_index;
}

bool DeadStationStore::add_report(const DeadStationReport& report, Timestamp received_at) {
  const std::size_t far_end_index = std::ranges::find(far_ends_, report.far_end) - far_ends_.begin();
  if (far_end_index == far_ends_.size() || report.config_hash != hash_ ||
      report.tick < to_tick(received_at - kMaxReportAge) || report.tick > to_tick(received_at + kMaxReportLead) ||
      report.tick.time_since_epoch() % get_sample_interval(*zone_.dead_station) != 0ms ||
      !has_expected_readings(*zone_.dead_station, report)) {
    return false;
  }
  DeadStationReport& slot = slots_[get_slot_index(report.tick, far_end_index)];
  if (report.tick <= slot.tick && slot.tick <= to_tick(received_at + kMaxReportLead)) {
    return false;
  }
  slot = report;
  return true;
}

void DeadStationStore::discard_reports() {
  for (DeadStationReport& slot : slots_) {
    slot.tick = {};
  }
}

DeadStationReports DeadStationStore::find_reports(Tick tick) const {
  DeadStationReports reports;
  for (std::size_t index = 0; index < far_ends_.size(); ++index) {
    const DeadStationReport& slot = slots_[get_slot_index(tick, index)];
    reports.push_back(slot.tick == tick && tick != Tick{} ? &slot : nullptr);
  }
  return reports;
}

bool DeadStationStore::is_complete(Tick tick) const { return std::ranges::count(find_reports(tick), nullptr) == 0; }

Evidence DeadStationStore::make_evidence(Tick tick) const {
  Evidence evidence{.tick = tick};
  for (const DeadStationReport* report : find_reports(tick)) {
    for (const auto& [terminal, direction, flags, currents] : report->readings) {
      evidence.records.push_back({{.terminal = terminal,
                                   .direction = direction,
                                   .flags = flags,
                                   .currents = currents,
                                   .omitted_breakers = {report->omitted_breakers}}});
    }
  }
  return evidence;
}

}  // namespace wabp
