#include "node/substation/urgency_detector.hpp"

#include <algorithm>
#include <utility>

#include "common/core/phasor_math.hpp"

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

/// A fault that takes a third of the voltage at a branch's far end; see journal/record-blocks.md.
constexpr double kFarSlopeChangePu = 0.02;
/// At a weak end, the voltage changes as much at the terminal as at the far end.
constexpr double kMinFarToLocalRatio = 0.9;
constexpr int kFacingTickCount = 6;

}  // namespace

UrgencyDetector::UrgencyDetector(const SubstationConfig& config) : voltages_(config.buses.size()) {
  for (const TerminalConfig& terminal : config.terminals) {
    const auto is_delayed_zone = [&](const ZoneConfig& zone) {
      return std::ranges::count(zone.terminals, terminal.id, &ZoneTerminal::terminal) > 0 &&
             std::max(zone.settings.trip_delay, zone.alternate_settings.value_or(zone.settings).trip_delay) > 0ms;
    };
    const BranchImpedance branch = terminal.impedance.value_or(BranchImpedance{});
    const Phasor impedance{branch.resistance_pu, branch.reactance_pu};
    const Phasor zero_sequence{branch.zero_sequence_resistance_pu, branch.zero_sequence_reactance_pu};
    terminals_.push_back({.is_branch = terminal.kind != TerminalKind::feeder,
                          .has_trip_delay = std::ranges::any_of(config.zones, is_delayed_zone),
                          .bus_index = static_cast<std::size_t>(
                              std::ranges::find(config.buses, terminal.bus, &BusConfig::id) - config.buses.begin()),
                          .impedance = impedance,
                          .residual_impedance = (zero_sequence - impedance) / 3.0});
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
  slope_change = subtract_phasors(step, previous_step);
  slope_change_pu = get_max_magnitude(slope_change);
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
    track_facing_fault(terminal);
    if (is_forward && terminal.current.rise_pu > kSteepCurrentRisePu) {
      return Urgency::critical;
    }
    is_urgent = is_urgent || (terminal.has_trip_delay && record.is_picked_up()) ||
                (is_forward && (!was_forward || terminal.current.rise_pu > kForwardCurrentRisePu));
  }
  return is_urgent ? Urgency::urgent : Urgency::none;
}

/// An incremental distance element. It compares slopes, because a record keeps its direction while an earlier fault
/// lasts.
void UrgencyDetector::track_facing_fault(Terminal& terminal) const {
  const Trend& voltage = voltages_[terminal.bus_index];
  const ThreePhase& current = terminal.current.slope_change;
  const Phasor residual_drop = terminal.residual_impedance * (current[0] + current[1] + current[2]);
  ThreePhase far_change = subtract_phasors(voltage.slope_change, scale_phasors(current, terminal.impedance));
  for (Phasor& change : far_change) {
    change -= residual_drop;
  }
  const bool is_inception =
      get_max_magnitude(far_change) > std::max(kFarSlopeChangePu, kMinFarToLocalRatio * voltage.slope_change_pu) &&
      compute_complex_power(far_change, voltage.value).real() < 0;
  terminal.remaining_facing_tick_count =
      is_inception ? kFacingTickCount : std::max(terminal.remaining_facing_tick_count - 1, 0);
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
