#include "substation/urgency_detector.hpp"

#include <algorithm>
#include <utility>

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

// journal/frame-packing.md compares other thresholds.
constexpr double kNearbyFaultVoltagePu = 0.72;
constexpr int kOnsetTickCount = 2;
constexpr int kCriticalTickCount = 4;

// Changes in one tick.
constexpr double kVoltageSlopeChangePu = 0.004;
constexpr double kCurrentSlopeChangePu = 0.03;
constexpr double kVoltageStepPu = 0.02;
/// Summed over the phases. The active power of a resistive fault makes the voltages lag.
constexpr double kVoltageLagPu = 0.0015;
constexpr double kForwardCurrentRisePu = 0.04;
constexpr double kSteepVoltageFallPu = 0.01;
constexpr double kSteepCurrentRisePu = 0.1;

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

void UrgencyDetector::Trend::add_sample(const ThreePhase& sample) {
  rise_pu = fall_pu = 0;
  for (std::size_t phase = 0; phase < sample.size(); ++phase) {
    const double change_pu = get_magnitude(sample[phase]) - get_magnitude(value[phase]);
    rise_pu = std::max(rise_pu, change_pu);
    fall_pu = std::max(fall_pu, -change_pu);
  }
  const ThreePhase previous_step = std::exchange(step, subtract_phasors(sample, value));
  slope_change_pu = get_max_magnitude(subtract_phasors(step, previous_step));
  value = sample;
}

Urgency UrgencyDetector::update_bus(Trend& voltage, const ThreePhase& sample) {
  voltage.add_sample(sample);
  if (voltage.slope_change_pu > kVoltageSlopeChangePu) {
    ticks_since_slope_change_ = 0;
  }
  if (voltage.fall_pu > kSteepVoltageFallPu) {
    return Urgency::critical;
  }
  const bool is_urgent = get_min_magnitude(sample) < kNearbyFaultVoltagePu ||
                         get_max_magnitude(voltage.step) > kVoltageStepPu ||
                         compute_complex_power(voltage.step, sample).imag() < -kVoltageLagPu;
  return is_urgent ? Urgency::urgent : Urgency::none;
}

Urgency UrgencyDetector::update_terminal(Terminal& terminal, const ThreePhase& sample, const TerminalRecord& record) {
  const unsigned changed_flags =
      (std::exchange(terminal.flags, record.flags) ^ record.flags) & ~to_underlying(TerminalFlag::undervoltage);
  bool is_urgent = changed_flags != 0 || record.has_flag(TerminalFlag::bus_unbalanced) ||
                   record.has_flag(TerminalFlag::breaker_failed);
  if (terminal.is_branch) {
    terminal.current.add_sample(sample);
    if (terminal.current.slope_change_pu > kCurrentSlopeChangePu) {
      ticks_since_slope_change_ = 0;
    }
    const bool was_forward = std::exchange(terminal.direction, record.direction) == Direction::forward;
    const bool is_forward = record.direction == Direction::forward;
    if (is_forward && terminal.current.rise_pu > kSteepCurrentRisePu) {
      return Urgency::critical;
    }
    is_urgent = is_urgent || (terminal.has_trip_delay && record.is_picked_up()) ||
                (is_forward && (!was_forward || terminal.current.rise_pu > kForwardCurrentRisePu));
  }
  return is_urgent ? Urgency::urgent : Urgency::none;
}

bool UrgencyDetector::is_onset() const { return ticks_since_slope_change_ < kOnsetTickCount; }

Urgency UrgencyDetector::detect_urgency(const Measurement& measurement, std::span<const TerminalRecord> records) {
  ++ticks_since_slope_change_;
  Urgency urgency = Urgency::none;
  for (std::size_t index = 0; index < voltages_.size(); ++index) {
    urgency = std::max(urgency, update_bus(voltages_[index], measurement.buses[index].voltage));
  }
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    urgency =
        std::max(urgency, update_terminal(terminals_[index], measurement.terminals[index].current, records[index]));
  }
  steep_tick_count_ = urgency == Urgency::critical ? steep_tick_count_ + 1 : 0;
  const Urgency lowest = is_onset() ? Urgency::urgent : Urgency::none;
  const Urgency highest = steep_tick_count_ <= kCriticalTickCount ? Urgency::critical : Urgency::urgent;
  return std::clamp(urgency, lowest, highest);
}

}  // namespace wabp
