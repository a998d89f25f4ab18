#include "substation/persistence_interlock.hpp"

#include <numbers>

#include "measurement/two_cores/onset_detector.hpp"
#include "protection/persistence.hpp"

namespace wabp {
namespace {

constexpr std::chrono::milliseconds kPersistenceTime{kPersistenceTickCount};
/// A local zone's differential counts for this long.
constexpr std::chrono::milliseconds kDifferentialHistory = 40ms;
/// For a cycle at 60 Hz, an increment is the change from the waveform before the event.
constexpr std::chrono::milliseconds kFrozenReferenceTime = 16ms;
/// The zero crossing of a fault's current. After a longer pause, a change may be that of another event.
constexpr int kMaxPauseTickCount = 2;
/// Saturation ends the current that a CT reports, but not such a change of the voltage.
constexpr double kDeepVoltageChangePu = 0.3;
/// Shares of a local zone's largest current: what the errors of linear CTs can leave as a differential, and the least
/// differential of saturated CTs that all feed a fault.
constexpr double kErrorRestraintRatio = 0.05;
constexpr double kSaturatedRestraintRatio = 0.5;

/// Sums the currents of one core of each of a zone's terminals.
class CurrentSum {
 public:
  void add_terminal(const PhaseSamples& currents) {
    std::ranges::transform(sums_, currents, sums_.begin(), std::plus{});
    largest_pu_ = std::max(largest_pu_, get_max_value(currents));
  }
  double get_differential() const { return get_max_value(sums_); }
  double get_restraint() const { return largest_pu_; }

 private:
  PhaseSamples sums_{};
  double largest_pu_ = 0;
};

PhaseSamples decode_present_samples(const TerminalRecord& record) {
  const CurrentSamples samples = record.samples.value_or(CurrentSamples{});
  const double scale = static_cast<double>(samples.get_scale()) / kCurrentUnitsPerPu;
  return {scale * samples.present[0], scale * samples.present[1], scale * samples.present[2]};
}

}  // namespace

PersistenceInterlock::PersistenceInterlock(const SubstationConfig& config) {
  for (const ZoneConfig& zone_config : config.zones) {
    if (zone_config.kind == ZoneKind::breaker_failure) {
      continue;
    }
    Zone& zone = zones_.emplace_back(Zone{zone_config.id, zone_config.kind});
    for (const ZoneTerminal& member : zone_config.terminals) {
      const auto terminal = std::ranges::find(config.terminals, member.terminal, &TerminalConfig::id);
      if (terminal != config.terminals.end()) {
        const auto bus = std::ranges::find(config.buses, terminal->bus, &BusConfig::id);
        zone.terminals.emplace_back(terminal - config.terminals.begin(), bus - config.buses.begin());
      }
    }
    zone.is_local = zone.terminals.size() == zone_config.terminals.size();
  }
}

PersistenceInterlock::Sample PersistenceInterlock::Zone::get_sample(Tick tick) const {
  const Sample& sample = history[static_cast<std::size_t>(tick.time_since_epoch().count()) % history.size()];
  return sample.tick == tick ? sample : Sample{};
}

PersistenceInterlock::Sample PersistenceInterlock::Zone::find_peak(Tick first_tick, Tick last_tick) const {
  Sample peak;
  for (Tick tick = first_tick; tick <= last_tick; tick += 1ms) {
    const Sample sample = get_sample(tick);
    peak.current = std::max(peak.current, sample.current);
    peak.voltage = std::max(peak.voltage, sample.voltage);
    peak.voltage_deviation = std::max(peak.voltage_deviation, sample.voltage_deviation);
  }
  return peak;
}

PersistenceInterlock::Sample PersistenceInterlock::measure_zone(const Zone& zone, const Measurement& measurement,
                                                                std::span<const TerminalRecord> records,
                                                                const StationMonitor& monitor) {
  Sample sample{measurement.tick};
  CurrentSum sum;
  for (const auto& [index, bus_index] : zone.terminals) {
    const BusMonitor& bus = monitor.get_bus(bus_index);
    if (measurement.buses[bus_index].is_valid) {
      sample.voltage = std::max(sample.voltage, get_max_value(measurement.buses[bus_index].increment));
    }
    sample.voltage_deviation = std::max(sample.voltage_deviation, std::numbers::sqrt2 * bus.get_superimposed_voltage());
    if (records[index].is_unmeasured()) {
      // The failed instrument may be another one.
      if (zone.is_local || !measurement.terminals[index].is_valid) {
        return {};
      }
      sum.add_terminal(measurement.terminals[index].increment);
    } else if (zone.kind == ZoneKind::bus) {
      sum.add_terminal(bus.get_used_core(measurement, index).samples);
    } else {
      sum.add_terminal(zone.is_local ? decode_present_samples(records[index])
                                     : bus.get_used_core(measurement, index).increment);
    }
  }
  sample.current = sum.get_differential();
  sample.restraint = sum.get_restraint();
  return sample;
}

void PersistenceInterlock::add_tick(const Measurement& measurement, std::span<const TerminalRecord> records,
                                    const StationMonitor& monitor) {
  last_tick_ = measurement.tick;
  for (Zone& zone : zones_) {
    zone.history[static_cast<std::size_t>(last_tick_.time_since_epoch().count()) % zone.history.size()] =
        measure_zone(zone, measurement, records, monitor);
  }
}

bool PersistenceInterlock::has_differential_persisted(const Zone& zone, Tick window_start) const {
  const Tick first_tick = std::max(window_start, last_tick_ - kDifferentialHistory + 1ms);
  const double threshold_pu = kActiveRatio * zone.find_peak(first_tick, last_tick_).current;
  int active_count = 0;
  for (Tick tick = first_tick; tick <= last_tick_; tick += 1ms) {
    const Sample sample = zone.get_sample(tick);
    const bool is_saturated =
        sample.voltage > kDeepVoltageChangePu && sample.current > kSaturatedRestraintRatio * sample.restraint;
    const bool is_flowing = sample.current > std::max(threshold_pu, kErrorRestraintRatio * sample.restraint);
    active_count += sample.current > kMinActiveCurrentPu && (is_flowing || is_saturated) ? 1 : 0;
  }
  return active_count >= kPersistenceTickCount;
}

/// The fault rule has demanded a persistent differential unless the event began within kPersistenceTime of the
/// evidence.
bool PersistenceInterlock::has_change_persisted(const Zone& zone, Tick evidence_tick) const {
  const Tick quiet_tick = evidence_tick - kPersistenceTime;
  const Sample standing = zone.find_peak(quiet_tick - kPersistenceTime + 1ms, quiet_tick);
  const Sample onset_peak = zone.find_peak(quiet_tick + 1ms, evidence_tick);
  // A quantity that changed before the event cannot show how long the event lasts. Nor can a voltage that an earlier
  // fault still depresses, because its clearing will change it again.
  const bool counts_current = standing.current <= std::max(kMinActiveCurrentPu, kActiveRatio * onset_peak.current);
  const bool counts_voltage = std::max(standing.voltage, standing.voltage_deviation) <=
                              std::max(kMinActiveVoltagePu, kActiveRatio * onset_peak.voltage);
  const auto is_active = [&](const Sample& sample, const Sample& peak) {
    return (counts_current && sample.current > std::max(kMinActiveCurrentPu, kActiveRatio * peak.current)) ||
           (counts_voltage && (peak.current < kMaxWeakCurrentPu || peak.voltage > kDeepVoltageChangePu) &&
            sample.voltage > std::max(kMinActiveVoltagePu, kActiveRatio * peak.voltage));
  };
  Tick onset = quiet_tick + 1ms;
  while (onset <= evidence_tick && !is_active(zone.get_sample(onset), onset_peak)) {
    onset += 1ms;
  }
  int pause_count = 0;
  for (Tick end_tick = onset; end_tick <= std::min(last_tick_, onset + kFrozenReferenceTime - 1ms); end_tick += 1ms) {
    const Sample peak = zone.find_peak(onset, end_tick);
    pause_count = is_active(zone.get_sample(end_tick), peak) ? 0 : pause_count + 1;
    if (pause_count > kMaxPauseTickCount) {
      return false;
    }
    int active_count = 0;
    for (Tick tick = onset; tick <= end_tick; tick += 1ms) {
      active_count += is_active(zone.get_sample(tick), peak) ? 1 : 0;
    }
    if (active_count >= kPersistenceTickCount) {
      return true;
    }
  }
  return false;
}

bool PersistenceInterlock::permits_trip(const Window& window, const Evidence& evidence) const {
  const auto zone = std::ranges::find(zones_, window.zone, &Zone::id);
  // The timer of a breaker failure has outlasted any pulse.
  if (zone == zones_.end()) {
    return true;
  }
  if (zone->kind != ZoneKind::bus && is_differential_persistent(evidence)) {
    return true;
  }
  return zone->is_local ? has_differential_persisted(*zone, window.start) : has_change_persisted(*zone, evidence.tick);
}

}  // namespace wabp
