#include "node/substation/persistence_interlock.hpp"

#include <numbers>

#include "common/core/terminal_ratings.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// A differential counts for this many ticks.
constexpr int kHistoryTickCount = 40;
/// A bus section's differential counts while it exceeds this share of its peak.
constexpr double kActiveRatio = 0.25;
/// Saturation ends the current that a CT reports, but not such a change of the voltage.
constexpr double kDeepVoltageChangePu = 0.3;
/// Shares of a bus section's largest current: what the errors of linear CTs can leave as a differential, and the least
/// differential of saturated CTs that all feed a fault.
constexpr double kErrorRestraintRatio = 0.05;
constexpr double kSaturatedRestraintRatio = 0.5;
/// A through current whose reading has fallen under this share of its peak may have saturated a CT.
constexpr double kCollapsedThroughRatio = 0.5;

std::size_t get_history_slot(Tick tick) {
  return static_cast<std::size_t>(tick.time_since_epoch().count()) % kHistoryTickCount;
}

}  // namespace

PersistenceInterlock::PersistenceInterlock(const SubstationConfig& config) {
  for (const ZoneConfig& zone_config : config.zones) {
    if (zone_config.kind == ZoneKind::breaker_failure || zone_config.kind == ZoneKind::dead_station) {
      continue;
    }
    Zone& zone = zones_.emplace_back(Zone{zone_config.id});
    zone.samples.resize(zone_config.kind == ZoneKind::bus ? kHistoryTickCount : 0);
    for (const ZoneTerminal& zone_terminal : zone_config.terminals) {
      Member& member = zone.members.emplace_back(Member{zone_terminal.terminal});
      const auto terminal = std::ranges::find(config.terminals, member.terminal, &TerminalConfig::id);
      if (terminal != config.terminals.end()) {
        member.terminal_index = terminal - config.terminals.begin();
        member.bus_index = std::ranges::find(config.buses, terminal->bus, &BusConfig::id) - config.buses.begin();
        member.rated_peak_pu =
            std::numbers::sqrt2 * derive_thresholds_pu(*terminal, config.buses[member.bus_index].base_kv).rating;
      }
    }
  }
}

const PersistenceInterlock::BusZoneSample& PersistenceInterlock::Zone::get_sample(Tick tick) const {
  static constexpr BusZoneSample kEmptySample;
  const BusZoneSample& sample = samples[get_history_slot(tick)];
  return sample.tick == tick ? sample : kEmptySample;
}

PersistenceInterlock::BusZoneSample PersistenceInterlock::measure_bus(const Zone& zone, const Measurement& measurement,
                                                                      std::span<const TerminalRecord> records,
                                                                      const StationMonitor& monitor) {
  BusZoneSample sample{measurement.tick};
  PhaseSamples increment_sums{};
  // For the positive and the negative increments: whether one of those CTs has exceeded its rating.
  std::array<std::array<bool, 2>, kPhaseCount> exceeds_rating{};
  for (const auto& [terminal, index, bus_index, rated_peak_pu] : zone.members) {
    if (!index || records[*index].is_unmeasured()) {
      return {};
    }
    if (const BusMeasurement& bus = measurement.get_terminal_bus(*index, bus_index); bus.is_valid) {
      sample.voltage_increment = std::max(sample.voltage_increment, get_max_value(bus.increment));
    }
    const CoreMeasurement& core =
        monitor.get_terminal_bus(measurement, *index, bus_index).get_used_core(measurement, *index);
    const TerminalMeasurement& ct = measurement.terminals[*index];
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      PhaseSample& values = sample.phases[phase];
      values.differential += core.samples[phase];
      values.largest_current = std::max(values.largest_current, std::abs(core.samples[phase]));
      // A reversed core imitates a through current.
      const bool do_cores_agree = !ct.second_core || ct.increment[phase] * ct.second_core->increment[phase] >= 0;
      // An index instead of a branch, which the sign of the noise would make unpredictable.
      const double increment_pu = std::array{0.0, core.increment[phase]}[do_cores_agree ? 1 : 0];
      values.through_increment += std::abs(increment_pu);
      increment_sums[phase] += increment_pu;
      exceeds_rating[phase][increment_pu < 0 ? 1 : 0] |=
          std::max(std::abs(core.samples[phase]), std::abs(core.samples[phase] - increment_pu)) > rated_peak_pu;
    }
  }
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    PhaseSample& values = sample.phases[phase];
    values.differential = std::abs(values.differential);
    values.through_increment = (values.through_increment - std::abs(increment_sums[phase])) / 2;
    // The smaller side is the one that does not feed the differential. A load that a voltage dip reduces is such a
    // side.
    const bool is_balanced = std::abs(increment_sums[phase]) < values.through_increment;
    const std::size_t smaller_side = increment_sums[phase] > 0 ? 1 : 0;
    values.may_saturate =
        exceeds_rating[phase][smaller_side] || (is_balanced && exceeds_rating[phase][1 - smaller_side]);
  }
  return sample;
}

void PersistenceInterlock::add_tick(const Measurement& measurement, std::span<const TerminalRecord> records,
                                    const StationMonitor& monitor) {
  last_tick_ = measurement.tick;
  for (Zone& zone : zones_) {
    if (!zone.samples.empty()) {
      zone.samples[get_history_slot(last_tick_)] = measure_bus(zone, measurement, records, monitor);
    }
  }
}

int PersistenceInterlock::count_active_ticks(const Zone& zone, std::size_t phase, Tick window_start) const {
  const Tick first_tick = std::max(window_start, last_tick_ - (kHistoryTickCount - 1) * 1ms);
  double peak_pu = 0;
  for (Tick tick = first_tick; tick <= last_tick_; tick += 1ms) {
    for (const PhaseSample& values : zone.get_sample(tick).phases) {
      peak_pu = std::max(peak_pu, values.differential);
    }
  }
  int active_count = 0;
  double through_peak_pu = 0;
  for (Tick tick = first_tick; tick <= last_tick_; tick += 1ms) {
    const BusZoneSample& sample = zone.get_sample(tick);
    const auto [differential, largest_current, through_increment, may_saturate] = sample.phases[phase];
    through_peak_pu = std::max(through_peak_pu, may_saturate ? through_increment : 0);
    const bool may_be_error = through_increment < kCollapsedThroughRatio * through_peak_pu &&
                              differential < kMaxThroughGrowth * through_peak_pu;
    const bool is_saturated =
        sample.voltage_increment > kDeepVoltageChangePu && differential > kSaturatedRestraintRatio * largest_current;
    const bool is_flowing = differential > std::max(kActiveRatio * peak_pu, kErrorRestraintRatio * largest_current);
    active_count += differential > kMinActiveCurrentPu && !may_be_error && (is_flowing || is_saturated) ? 1 : 0;
  }
  return active_count;
}

bool PersistenceInterlock::has_branch_differential_persisted(const Zone& zone, const ZoneSettings& settings,
                                                             const Evidence& evidence, const RecordHistory& history,
                                                             const FarEndExchange& far_ends) const {
  using Records = StaticVector<const TerminalRecord*, kMaxZoneTerminals>;
  const auto find_records = [&](Tick tick) {
    const std::span<const TerminalRecord> local_records = history.find_records(tick);
    Records records;
    for (const Member& member : local_records.empty() ? std::span<const Member>{} : zone.members) {
      records.push_back(member.terminal_index ? &local_records[*member.terminal_index]
                                              : far_ends.find_record(member.terminal, tick));
    }
    return std::ranges::count(as_span(records), nullptr) == 0 ? records : Records{};
  };
  const Records evidence_records = list_records(evidence);
  CurrentPeaks peaks;
  peaks.add_records(as_span(evidence_records));
  for (Tick tick = std::max(evidence.tick, last_tick_ - kHistoryTickCount * 1ms) + 1ms; tick <= last_tick_;
       tick += 1ms) {
    const Records records = find_records(tick);
    peaks.add_records(as_span(records));
    if (!records.empty() &&
        has_differential_outlasted_pulse(
            settings, as_span(evidence_records),
            {tick - evidence.tick, as_span(records), as_span(find_records(tick - kLatestTickCount * 1ms)), peaks})) {
      return true;
    }
  }
  return false;
}

bool PersistenceInterlock::permits_trip(const Window& window, const ZoneSettings& settings, const Evidence& evidence,
                                        const RecordHistory& history, const FarEndExchange& far_ends) const {
  const auto zone = std::ranges::find(zones_, window.zone, &Zone::id);
  // The timer of a breaker failure or a dead station has outlasted any pulse.
  if (zone == zones_.end()) {
    return true;
  }
  if (zone->samples.empty()) {
    return is_differential_persistent(settings, evidence) ||
           has_branch_differential_persisted(*zone, settings, evidence, history, far_ends);
  }
  return std::ranges::any_of(std::array<std::size_t, kPhaseCount>{0, 1, 2}, [&](std::size_t phase) {
    return count_active_ticks(*zone, phase, window.start) >= kPersistenceTickCount;
  });
}

}  // namespace wabp
