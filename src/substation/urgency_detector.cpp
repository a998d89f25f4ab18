#include "substation/urgency_detector.hpp"

#include <algorithm>

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

// Changes in one tick; journal/frame-packing.md compares other thresholds.
constexpr double kVoltageFallPu = 0.001;
constexpr double kCurrentChangePu = 0.012;
constexpr double kSteepVoltageFallPu = 0.01;
constexpr double kSteepCurrentRisePu = 0.1;
constexpr int kCriticalTickCount = 4;

/// Returns whether the magnitude of any phase is more than `threshold` greater in `high` than in `low`.
bool exceeds_magnitude(const ThreePhase& high, const ThreePhase& low, double threshold) {
  return !std::ranges::equal(high, low, [&](const Phasor& first, const Phasor& second) {
    return get_magnitude(first) <= get_magnitude(second) + threshold;
  });
}

}  // namespace

UrgencyDetector::UrgencyDetector(const SubstationConfig& config) : voltages_(config.buses.size()) {
  for (const TerminalConfig& terminal : config.terminals) {
    const auto is_delayed_zone = [&](const ZoneConfig& zone) {
      return std::ranges::count(zone.terminals, terminal.id, &ZoneTerminal::terminal) > 0 &&
             std::max(zone.settings.trip_delay, zone.alternate_settings.value_or(zone.settings).trip_delay) > 0ms;
    };
    terminals_.push_back({.is_branch = terminal.kind != TerminalKind::feeder,
                          .has_trip_delay = std::ranges::any_of(config.zones, is_delayed_zone)});
  }
}

bool UrgencyDetector::Terminal::is_urgent(const ThreePhase& new_current, const TerminalRecord& record) const {
  const unsigned changed_flags = (flags ^ record.flags) & ~to_underlying(TerminalFlag::undervoltage);
  if (changed_flags != 0 || record.has_flag(TerminalFlag::bus_unbalanced) ||
      record.has_flag(TerminalFlag::breaker_failed)) {
    return true;
  }
  const bool is_current_building = record.direction == Direction::reverse
                                       ? exceeds_magnitude(new_current, current, kCurrentChangePu)
                                       : get_max_magnitude(subtract_phasors(new_current, current)) > kCurrentChangePu;
  return is_branch &&
         ((has_trip_delay && record.is_picked_up()) ||
          (record.direction == Direction::forward && direction != Direction::forward) || is_current_building);
}

Urgency UrgencyDetector::detect_urgency(const Measurement& measurement, std::span<const TerminalRecord> records) {
  bool is_urgent = false;
  bool is_steep = false;
  for (std::size_t index = 0; index < voltages_.size(); ++index) {
    is_urgent = is_urgent || exceeds_magnitude(voltages_[index], measurement.buses[index].voltage, kVoltageFallPu);
    is_steep = is_steep || exceeds_magnitude(voltages_[index], measurement.buses[index].voltage, kSteepVoltageFallPu);
    voltages_[index] = measurement.buses[index].voltage;
  }
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    Terminal& terminal = terminals_[index];
    is_urgent = is_urgent || terminal.is_urgent(measurement.terminals[index].current, records[index]);
    is_steep =
        is_steep || (terminal.is_branch && records[index].direction == Direction::forward &&
                     exceeds_magnitude(measurement.terminals[index].current, terminal.current, kSteepCurrentRisePu));
    terminal.current = measurement.terminals[index].current;
    terminal.flags = records[index].flags;
    terminal.direction = records[index].direction;
  }
  steep_tick_count_ = is_steep ? steep_tick_count_ + 1 : 0;
  if (is_steep && steep_tick_count_ <= kCriticalTickCount) {
    return Urgency::critical;
  }
  return is_urgent ? Urgency::urgent : Urgency::none;
}

}  // namespace wabp
