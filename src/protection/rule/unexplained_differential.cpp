#include "protection/rule/unexplained_differential.hpp"

#include <numeric>

#include "common/core/phasor_math.hpp"
#include "common/core/reporting_threshold.hpp"
#include "protection/rule/alignment.hpp"

namespace wabp {
namespace {

/// The angle between a line's ends turns at most this share of its uncertain shunt current into active current.
constexpr double kMaxActiveShuntShare = 0.125;
/// The errors of the VTs as a share of the voltage, and of the impedance as a share of the voltage drop.
constexpr double kVoltageToleranceRatio = 0.03;
constexpr double kImpedanceToleranceRatio = 0.2;
/// The planner divides a tapped line's impedance into equal arms.
constexpr double kArmToleranceRatio = 0.5;

template <class Block>
Phasor decode_per_unit(const Block& block, std::size_t phase) {
  const IntegerPhasor phasor = decode_phase(block, phase);
  return Phasor(static_cast<double>(phasor.real), static_cast<double>(phasor.imaginary)) / double{kCurrentUnitsPerPu};
}

/// One phase's differential current and largest terminal current, in per unit.
struct PhaseDifferential {
  double operate_pu = 0;
  double restraint_pu = 0;
};

/// Leaves of `differential` what the line's charging current and reactors cannot draw in `phase`: the part above their
/// bound at the measured voltage, or else the active current, because they absorb no power.
PhaseDifferential remove_shunt_current(ZoneRecords records, std::span<const Phasor> currents, std::size_t phase,
                                       PhaseDifferential differential) {
  Phasor highest_voltage;
  double shunt_bound_pu = 0;
  bool is_voltage_missing = false;
  for (const TerminalRecord* end : records) {
    const Phasor voltage = end->line_voltages.value_or(LineVoltages{}).get_phasor(phase);
    highest_voltage = std::norm(voltage) > std::norm(highest_voltage) ? voltage : highest_voltage;
    shunt_bound_pu += std::abs(static_cast<double>(end->currents.charging_bound * get_scale(end->currents)));
    is_voltage_missing |= !end->line_voltages && end->has_flag(TerminalFlag::breaker_closed);
  }
  const double voltage_pu = get_magnitude(highest_voltage);
  shunt_bound_pu *= (is_voltage_missing ? 1 : voltage_pu / kMaxVoltagePu) / kCurrentUnitsPerPu;
  const Phasor current_sum = std::accumulate(currents.begin(), currents.end(), Phasor{});
  double power_pu = 0;
  double sum_power_pu = 0;
  for (std::size_t index = 0; index < currents.size(); ++index) {
    const Phasor voltage = records[index]->line_voltages.value_or(LineVoltages{}).get_phasor(phase);
    // An open pole or a failed VT does not show the line's voltage.
    const bool is_line_voltage = get_magnitude(voltage - highest_voltage) < voltage_pu / 2;
    power_pu += project_phasor(currents[index], is_line_voltage ? voltage : highest_voltage);
    sum_power_pu = std::max(sum_power_pu, project_phasor(current_sum, is_line_voltage ? voltage : highest_voltage));
  }
  // The ends' powers include the series losses of a through fault. The sum of their currents does not, but is less
  // exact.
  if (std::ranges::any_of(records,
                          [phase](const auto* end) { return (end->currents.overcurrent_phases >> phase & 1U) != 0; })) {
    power_pu = std::min(power_pu, sum_power_pu);
  }
  const double active_pu = voltage_pu > 0 ? power_pu / voltage_pu : 0;
  const auto [operate_pu, restraint_pu] = differential;
  // The CTs carry the shunt current too, and their angle errors turn a share of it into active current.
  return {
      std::max(operate_pu - shunt_bound_pu, std::min(active_pu, operate_pu + kMaxActiveShuntShare * shunt_bound_pu)),
      get_magnitude({restraint_pu, shunt_bound_pu})};
}

bool has_other_core(const TerminalRecord* end) { return end->cores && end->cores->other_currents; }

bool violates_current_law(const ZoneSettings& settings, ZoneRecords records, bool prefers_other_core, double level) {
  const bool has_shunt = std::ranges::any_of(records, [](const auto* end) { return end->line_voltages.has_value(); });
  // Integers settle the many branches that carry only a through current.
  if (!has_shunt && std::ranges::none_of(records, has_other_core) &&
      !exceeds_pickup(make_reporting_settings(settings), records, static_cast<int>(level * kDropoutPercent))) {
    return false;
  }
  return std::ranges::any_of(std::array{0, 1, 2}, [&](std::size_t phase) {
    StaticVector<Phasor, kMaxZoneTerminals> currents;
    for (const TerminalRecord* end : records) {
      const Phasor first = decode_per_unit(end->currents, phase);
      const Phasor other = has_other_core(end) ? decode_per_unit(*end->cores->other_currents, phase) : first;
      currents.push_back(prefers_other_core ? select_core_reading(other, first) : select_core_reading(first, other));
    }
    const PhaseDifferential raw{
        get_magnitude(std::accumulate(currents.begin(), currents.end(), Phasor{})),
        get_magnitude(std::ranges::max(currents, {}, [](Phasor current) { return std::norm(current); }))};
    const auto [operate_pu, restraint_pu] =
        has_shunt ? remove_shunt_current(records, as_span(currents), phase, raw) : raw;
    return operate_pu > level * compute_reporting_threshold(settings, restraint_pu);
  });
}

/// The error of a linear CT is a share of its current, so it cancels between two ticks with the same through current.
/// Returns whether the differential of `phase` has risen since the checkpoint `index` by more than the currents' change
/// explains.
bool has_differential_risen(const ZoneSettings& settings, ZoneRecords records, std::size_t index, std::size_t phase,
                            double level) {
  Phasor sum;
  Phasor earlier_sum;
  double largest_change_pu = 0;
  double uncertainty_pu = 0;
  for (const TerminalRecord* end : records) {
    if (index >= end->checkpoints.size() || !end->checkpoints[index].is_usable()) {
      return false;
    }
    const auto& earlier = end->checkpoints[index].currents;
    const Phasor current = decode_per_unit(end->currents, phase);
    const Phasor earlier_current = decode_per_unit(earlier, phase);
    sum += current;
    earlier_sum += earlier_current;
    largest_change_pu = std::max(largest_change_pu, get_magnitude(current - earlier_current));
    // Half a unit is the checkpoint's rounding.
    uncertainty_pu += (static_cast<double>(get_scale(earlier)) / 2 +
                       std::abs(static_cast<double>(end->currents.charging_bound * get_scale(end->currents)))) /
                      kCurrentUnitsPerPu;
  }
  return get_magnitude(sum) > get_magnitude(earlier_sum) &&
         std::min(get_magnitude(sum), get_magnitude(sum - earlier_sum) - uncertainty_pu) >
             level * compute_reporting_threshold(settings, largest_change_pu);
}

/// Finds a fault that begins during a through current whose class errors exceed it.
bool violates_incremental_current_law(const ZoneSettings& settings, ZoneRecords records, double level) {
  const auto is_linear = [](const TerminalRecord* end) {
    return end->cores && !end->may_be_saturated() && end->get_offset_phases() == 0;
  };
  if (!std::ranges::all_of(records, is_linear) ||
      !exceeds_pickup(make_reporting_settings(settings), records, static_cast<int>(level * kDropoutPercent))) {
    return false;
  }
  for (std::size_t index = 0; index < records.front()->checkpoints.size(); ++index) {
    if (std::ranges::any_of(std::array{0, 1, 2}, [&](std::size_t phase) {
          return has_differential_risen(settings, records, index, phase, level);
        })) {
      return true;
    }
  }
  return false;
}

/// Returns whether the two ends' measurements give different voltages at the line's midpoint or junction. Loops between
/// phases depend neither on the zero-sequence impedance nor on a parallel circuit.
bool violates_voltage_law(const TerminalRecord& end, const TerminalRecord& other, double impedance_tolerance_ratio,
                          double level) {
  double max_residual = 0;
  double max_voltage = 0;
  double max_drop = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const auto get_loop = [phase](const auto& block) {
      return decode_per_unit(block, phase) - decode_per_unit(block, (phase + 1) % kPhaseCount);
    };
    const auto get_drop = [&](const TerminalRecord& record) {
      return get_loop(record.currents) * (record.voltages.impedance_share / double{kImpedanceShareUnits});
    };
    const Phasor drop = get_drop(end) - get_drop(other);
    max_residual = std::max(max_residual, get_magnitude(get_loop(end.voltages) - get_loop(other.voltages) - drop));
    max_voltage = std::max(max_voltage, get_magnitude(get_loop(end.voltages)));
    max_drop = std::max(max_drop, get_magnitude(drop));
  }
  return end.voltages.impedance_share != 0 && other.voltages.impedance_share != 0 &&
         max_residual > level * (kVoltageToleranceRatio * max_voltage + impedance_tolerance_ratio * max_drop);
}

/// Beside an unmetered feeder, a failed single core can balance both the faulted line and its bus.
bool has_hidden_line_fault(ZoneRecords records, double level) {
  const double tolerance_ratio = records.size() > 2 ? kArmToleranceRatio : kImpedanceToleranceRatio;
  return std::ranges::any_of(records, [&](const TerminalRecord* end) {
    return end->lacks_bus_sum() && std::ranges::any_of(records, [&](const TerminalRecord* other) {
             return other != end && violates_voltage_law(*end, *other, tolerance_ratio, level);
           });
  });
}

}  // namespace

bool lacks_required_voltages(const ZoneConfig& zone, ZoneRecords records) {
  const auto omits_voltages = [](const TerminalRecord* end) {
    return end->has_flag(TerminalFlag::breaker_closed) && !end->has_voltages();
  };
  return zone.kind == ZoneKind::line && std::ranges::any_of(records, &TerminalRecord::lacks_bus_sum) &&
         std::ranges::any_of(records, omits_voltages);
}

bool has_unexplained_differential(const ZoneConfig& zone, Tick tick, ZoneRecords records, double level) {
  if (zone.kind == ZoneKind::bus) {
    return std::ranges::any_of(records, &TerminalRecord::has_bus_mismatch);
  }
  if (zone.kind == ZoneKind::line && has_hidden_line_fault(records, level)) {
    return true;
  }
  const auto is_violated = [&](bool prefers_other_core) {
    return violates_current_law(zone.settings, records, prefers_other_core, level);
  };
  // A clock error is no fault, and status reports it. It cannot explain that two cores of one CT disagree.
  if (std::ranges::any_of(records, has_other_core)) {
    return is_violated(false) || is_violated(true);
  }
  return (is_violated(false) || violates_incremental_current_law(zone.settings, records, level)) &&
         !is_mismatch_a_rotation(tick, records);
}

}  // namespace wabp
