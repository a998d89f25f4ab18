#include "node/substation/urgency_detector.hpp"

#include <algorithm>
#include <utility>

#include "common/core/phasor_math.hpp"
#include "protection/measurement/record_encoding.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

constexpr int kOnsetTickCount = 2;
constexpr double kVoltageSlopeChangePu = 0.004;
constexpr double kCurrentSlopeChangePu = 0.03;

// The changes of the far end's voltage are extrapolated to a cycle, in which a bolted fault makes one of -1 pu.
constexpr double kCycleTickCount = 20;
constexpr double kMinFarChangePu = 0.06;
/// The least change of a bolted fault, whose change opposes the voltage. A resistive fault's change lags it.
constexpr double kBoltedReachPu = 0.38;
constexpr double kStrongFarChangePu = 0.3;
constexpr double kOnsetFarChangePu = 0.3;
/// A fault's change has a positive part in this direction, relative to the voltage. Its clearing has a negative one.
constexpr Phasor kFaultDirection{-1, -0.4};
/// At an end without infeed, the voltage changes as much at the terminal as at the far end.
constexpr double kMinFarToLocalRatio = 0.99;
/// The phases with a smaller share of the largest change are not faulted.
constexpr double kFaultedPhaseRatio = 0.7;
/// A lower voltage is no reference for an angle.
constexpr double kMinReferenceVoltagePu = 0.2;
/// Bridges the ripple of phasors that are estimated from waveforms.
constexpr int kHoldTickCount = 3;
constexpr int kCriticalTickCount = 4;
/// By then, the ends of a faulted branch have exchanged their records and know of its differential.
constexpr int kMaxUrgentTickCount = 12;
/// Of a branch whose plan has none. That of a long line makes the element overreach.
constexpr BranchImpedance kDefaultImpedance{.reactance_pu = 0.2, .zero_sequence_reactance_pu = 0.6};

}  // namespace

UrgencyDetector::UrgencyDetector(const SubstationConfig& config)
    : voltages_(config.buses.size()), urgencies_(config.terminals.size()) {
  for (const ZoneConfig& zone : config.zones) {
    End end;
    for (const ZoneTerminal& member : zone.terminals) {
      const auto terminal = std::ranges::find(config.terminals, member.terminal, &TerminalConfig::id);
      if (!is_branch_zone(zone) || terminal == config.terminals.end()) {
        continue;
      }
      const auto bus = std::ranges::find(config.buses, terminal->bus, &BusConfig::id);
      end.terminals.push_back({static_cast<std::size_t>(terminal - config.terminals.begin()),
                               static_cast<std::size_t>(bus - config.buses.begin())});
      end.is_remote |= !terminal->remote_substations.empty();
      const BranchImpedance branch = terminal->impedance.value_or(kDefaultImpedance);
      end.impedance = {branch.resistance_pu, branch.reactance_pu};
      end.residual_impedance =
          (Phasor{branch.zero_sequence_resistance_pu, branch.zero_sequence_reactance_pu} - end.impedance) / 3.0;
    }
    if (end.is_remote) {
      ends_.push_back(std::move(end));
    }
  }
}

void UrgencyDetector::History::add_value(const ThreePhase& value) {
  std::shift_right(values.begin(), values.end(), 1);
  values.front() = value;
}

ThreePhase UrgencyDetector::History::compute_change() const { return subtract_phasors(values.front(), values.back()); }

double UrgencyDetector::History::compute_slope_change() const {
  return get_max_magnitude(
      subtract_phasors(subtract_phasors(values[0], values[1]), subtract_phasors(values[1], values[2])));
}

/// As a fault's resistance falls, its change of the voltage moves along a half circle from 0 over -0.5 - 0.5j to -1.
/// A fault beyond the far end makes only a share of that change there, which lies within a smaller circle.
bool UrgencyDetector::is_fault_building_up(const History& far_voltage, const History& voltage) {
  constexpr double kScale = kCycleTickCount / kSpanTickCount;
  const ThreePhase far_changes = far_voltage.compute_change();
  const double largest_pu = kScale * get_max_magnitude(far_changes);
  if (largest_pu < kMinFarChangePu ||
      largest_pu < kMinFarToLocalRatio * kScale * get_max_magnitude(voltage.compute_change())) {
    return false;
  }
  for (std::size_t phase = 0; phase < far_changes.size(); ++phase) {
    const Phasor reference = voltage.values.front()[phase];
    const double reference_pu = get_magnitude(reference);
    const Phasor change = reference_pu < kMinReferenceVoltagePu
                              ? Phasor{-kScale * get_magnitude(far_changes[phase])}
                              : multiply_phasor(far_changes[phase], std::conj(reference)) * (kScale / reference_pu);
    if (get_magnitude(change) > kFaultedPhaseRatio * largest_pu && project_phasor(change, kFaultDirection) > 0 &&
        std::norm(change) + kBoltedReachPu * std::min(change.real(), 0.0) > kMinFarChangePu * kMinFarChangePu) {
      return true;
    }
  }
  return false;
}

Urgency UrgencyDetector::update_end(End& end, const Measurement& measurement,
                                    std::span<const TerminalRecord> records) const {
  ThreePhase current{};
  bool may_decide = false;
  for (Terminal& terminal : end.terminals) {
    const TerminalRecord& record = records[terminal.index];
    // A record has the currents of the core that its substation trusts.
    current = add_phasors(current, decode_currents(record.currents));
    const unsigned changed_flags =
        (std::exchange(terminal.flags, record.flags) ^ record.flags) & ~to_underlying(TerminalFlag::undervoltage);
    may_decide |= changed_flags != 0 || record.has_flag(TerminalFlag::bus_unbalanced) ||
                  record.has_flag(TerminalFlag::breaker_failed) || record.direction == Direction::unpolarized;
  }
  end.current.add_value(current);
  const Phasor residual_drop = multiply_phasor(end.residual_impedance, current[0] + current[1] + current[2]);
  const ThreePhase drops =
      add_phasors(scale_phasors(current, end.impedance), {residual_drop, residual_drop, residual_drop});
  bool is_building_up = false;
  bool has_onset = false;
  bool is_strong = false;
  for (Terminal& terminal : end.terminals) {
    const History& voltage =
        voltages_[measurement.terminals[terminal.index].voltage_bus_index.value_or(terminal.bus_index)];
    terminal.far_voltage.add_value(subtract_phasors(voltage.values.front(), drops));
    if (is_fault_building_up(terminal.far_voltage, voltage)) {
      is_building_up = true;
      is_strong |= kCycleTickCount * get_max_magnitude(terminal.far_voltage.compute_change()) >
                   kSpanTickCount * kStrongFarChangePu;
    }
    // The first ticks of a phasor from waveforms have no meaningful angle.
    const double slope_change_pu = terminal.far_voltage.compute_slope_change();
    has_onset |=
        terminal.far_onsets.detect_onset(measurement.tick, slope_change_pu, kOnsetFarChangePu / kCycleTickCount) &&
        slope_change_pu > kMinFarToLocalRatio * voltage.compute_slope_change();
  }
  end.remaining_tick_count = is_building_up || has_onset ? kHoldTickCount : std::max(end.remaining_tick_count - 1, 0);
  end.urgent_tick_count = end.remaining_tick_count == 0 ? 0 : (has_onset ? 0 : end.urgent_tick_count) + 1;
  if (end.urgent_tick_count == 0 || end.urgent_tick_count > kMaxUrgentTickCount) {
    return may_decide ? Urgency::possible : Urgency::none;
  }
  return is_strong && end.urgent_tick_count <= kCriticalTickCount ? Urgency::critical : Urgency::urgent;
}

bool UrgencyDetector::is_onset() const { return ticks_since_slope_change_ < kOnsetTickCount; }

void UrgencyDetector::add_tick(const Measurement& measurement, std::span<const TerminalRecord> records) {
  bool has_slope_changed = false;
  for (std::size_t index = 0; index < voltages_.size(); ++index) {
    voltages_[index].add_value(measurement.buses[index].voltage);
    has_slope_changed |= voltages_[index].compute_slope_change() > kVoltageSlopeChangePu;
  }
  for (End& end : ends_) {
    const Urgency urgency = update_end(end, measurement, records);
    for (const Terminal& terminal : end.terminals) {
      urgencies_[terminal.index] = urgency;
    }
    has_slope_changed |= end.current.compute_slope_change() > kCurrentSlopeChangePu;
  }
  ticks_since_slope_change_ = has_slope_changed ? 0 : ticks_since_slope_change_ + 1;
}

}  // namespace wabp
