#include "protection/measurement/alignment_monitor.hpp"

#include <boost/math/constants/constants.hpp>

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"
#include "protection/measurement/record_encoding.hpp"

namespace wabp {
namespace {

using boost::math::double_constants::degree;
using boost::math::double_constants::root_three;
using boost::math::double_constants::two_pi;

/// The phase displacement of a class 3P VT, and the rounding of the angle.
constexpr double kVtTolerance = 2.1 * degree;
/// The error of the configured impedance and of the CT, as a share of the voltage drop.
constexpr double kDropToleranceRatio = 0.1;
/// Bounds an impedance that is not configured.
constexpr double kMaxImpedancePu = 0.5;
/// Bounds the angle between a bus with at least kMinBusVoltagePu and its branch's midpoint.
constexpr double kBusAngleTolerance = 39 * degree;
constexpr double kMinBusVoltagePu = 0.5;
constexpr double kMinVoltagePu = 0.25;
/// A phase that reads less may have a blown fuse.
constexpr double kMinPhaseVoltagePu = 0.1;
constexpr std::chrono::milliseconds kFilterLength = 21ms;
/// Bridges the minima of a waveform's steps, which ripple at twice the nominal frequency.
constexpr double kStepDecay = 0.92;
/// Smaller steps are noise. They are sent as 0, so that the field is constant in idle frames.
constexpr double kMinStepPu = 0.015;

CompactCurrent encode_compact(double current_pu) {
  return CompactCurrent::encode(std::llround(current_pu * kCurrentUnitsPerPu));
}

/// Returns the index in AlignmentMonitor::History::angles.
std::size_t get_checkpoint_slot(Tick checkpoint_tick) {
  return static_cast<std::size_t>(checkpoint_tick.time_since_epoch() / kCheckpointInterval) % kMaxCheckpoints;
}

bool has_remote_end(const SubstationConfig& config, TerminalId terminal) {
  return std::ranges::any_of(config.zones, [&](const ZoneConfig& zone) {
    return std::ranges::count(zone.terminals, terminal, &ZoneTerminal::terminal) > 0 &&
           get_substations(zone.terminals).size() > 1;
  });
}

/// The angle across an open pole can cancel a clock error. Without a position, only a current proves a pole closed.
bool may_have_open_pole(const TerminalMeasurement& reading, double noise_pu) {
  const auto has_currents = [&](const CoreMeasurement& core) {
    return core.is_valid && get_min_magnitude(core.current) > noise_pu;
  };
  return !reading.has_position && !has_currents(reading) &&
         !(reading.second_core && has_currents(*reading.second_core));
}

/// With a single merging unit, a gap in any reading may be a step of every reading.
bool are_currents_uninterrupted(const Measurement& measurement, std::size_t terminal_index) {
  const TerminalMeasurement& reading = measurement.terminals[terminal_index];
  return measurement.max_skew > Duration{} && reading.is_valid &&
         (!reading.second_core || reading.second_core->is_valid);
}

}  // namespace

AlignmentMonitor::AlignmentMonitor(const SubstationConfig& config) : is_60_hz_(config.frequency_hz > 55) {
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (has_remote_end(config, config.terminals[index].id)) {
      terminals_.push_back(make_terminal(config, index));
    }
  }
  for (const ZoneConfig& zone : config.zones) {
    if ((zone.kind != ZoneKind::line && zone.kind != ZoneKind::transformer) ||
        get_substations(zone.terminals).size() > 1) {
      continue;
    }
    LocalBranch& branch = local_branches_.emplace_back();
    branch.has_spare_terminals = zone.ends.has_value();
    for (std::size_t index = 0; index < config.terminals.size(); ++index) {
      if (std::ranges::count(zone.terminals, config.terminals[index].id, &ZoneTerminal::terminal) > 0) {
        branch.ends.push_back(make_terminal(config, index));
      }
    }
  }
}

AlignmentMonitor::Terminal AlignmentMonitor::make_terminal(const SubstationConfig& config, std::size_t index) {
  const TerminalConfig& terminal = config.terminals[index];
  const auto bus = std::ranges::find(config.buses, terminal.bus, &BusConfig::id);
  Terminal result{index, static_cast<std::size_t>(bus - config.buses.begin()),
                  std::polar(1 / terminal.ratio, -terminal.phase_shift_degrees * degree), std::nullopt,
                  terminal.kind == TerminalKind::line};
  result.end_terminals = find_end_terminals(config, terminal.id);
  result.noise_pu = std::max(derive_thresholds_pu(terminal, bus->base_kv).noise, kMinStepPu);
  if (const std::optional<BranchImpedance>& impedance = terminal.impedance) {
    result.impedance_pu = impedance->share * Phasor{impedance->resistance_pu, impedance->reactance_pu};
  }
  return result;
}

void AlignmentMonitor::reset_state() {
  for (Terminal& terminal : terminals_) {
    terminal.history = {};
  }
  for (LocalBranch& branch : local_branches_) {
    branch.is_polarity_verified = false;
  }
}

void AlignmentMonitor::verify_polarity(LocalBranch& branch, const Measurement& measurement,
                                       std::span<TerminalRecord> records) {
  const auto compute_voltage = [&](const Terminal& end) {
    return compute_positive_sequence(measurement.get_terminal_bus(end.index, end.bus_index).voltage) * end.voltage_gain;
  };
  const auto is_energized = [&](const Terminal& end) {
    return records[end.index].is_usable() && get_magnitude(compute_voltage(end)) > kMinBusVoltagePu;
  };
  const auto is_comparable = [&](const Terminal& end) {
    return is_energized(end) || (branch.has_spare_terminals && records[end.index].direction == Direction::open);
  };
  if (measurement.tick == get_checkpoint_tick(measurement.tick) && std::ranges::all_of(branch.ends, is_comparable) &&
      std::ranges::count_if(branch.ends, is_energized) > 1) {
    const Phasor reference = compute_voltage(*std::ranges::find_if(branch.ends, is_energized));
    branch.is_polarity_verified = std::ranges::all_of(branch.ends, [&](const Terminal& end) {
      return !is_energized(end) || project_phasor(compute_voltage(end), reference) > 0;
    });
  }
  for (const Terminal& end : branch.ends) {
    if (std::optional<CoreEvidence>& cores = records[end.index].cores; cores && !branch.is_polarity_verified) {
      cores->bits |= to_underlying(CoreFlag::unpolarized);
    }
  }
}

void AlignmentMonitor::discard_common_skews(const Measurement& measurement, std::span<TerminalRecord> records) const {
  for (const LocalBranch& branch : local_branches_) {
    const auto get_unit = [&](const Terminal& end) { return measurement.terminals[end.index].unit; };
    for (const Terminal& end : branch.ends) {
      if (records[end.index].unit_skew != UnitSkew{} &&
          std::ranges::count(branch.ends, get_unit(end), get_unit) == std::ssize(branch.ends)) {
        records[end.index].unit_skew = {};
      }
    }
  }
  for (const Terminal& terminal : terminals_) {
    TerminalRecord& record = records[terminal.index];
    const auto has_same_unit = [&](std::size_t index) {
      return measurement.terminals[index].unit == measurement.terminals[terminal.index].unit;
    };
    if (record.unit_skew != UnitSkew{} && measurement.terminals[terminal.index].shares_voltage_unit &&
        std::ranges::all_of(terminal.end_terminals, has_same_unit)) {
      record.unit_skew = {};
    }
  }
}

void AlignmentMonitor::update_records(const Measurement& measurement, bool is_clock_good,
                                      std::span<TerminalRecord> records) {
  const Tick tick = measurement.tick;
  discard_common_skews(measurement, records);
  for (LocalBranch& branch : local_branches_) {
    verify_polarity(branch, measurement, records);
  }
  for (Terminal& terminal : terminals_) {
    TerminalRecord& record = records[terminal.index];
    History& history = terminal.history;
    if (!record.has_flag(TerminalFlag::breaker_closed) ||
        measurement.terminals[terminal.index].open_disconnectors != 0 ||
        may_have_open_pole(measurement.terminals[terminal.index], terminal.noise_pu)) {
      history.closed_from = tick + kFilterLength;
    }
    if (record.checkpoints.empty()) {
      continue;
    }
    track_gap(measurement, is_clock_good, record.is_usable(), terminal);
    update_angles_before_gap(measurement, history, record);
    if (record.is_usable() && tick == get_checkpoint_tick(tick)) {
      record.checkpoints.front().voltage_angle = measure_angle(terminal, measurement, records);
    }
    const ThreePhase current = decode_currents(record.currents);
    const double step_pu = history.tick == Tick{} ? 0 : get_max_magnitude(subtract_phasors(current, history.current));
    history.peak_step_pu = std::max(step_pu, kStepDecay * history.peak_step_pu);
    history.current = current;
    history.tick = tick;
    record.current_step = history.peak_step_pu > kMinStepPu ? encode_compact(history.peak_step_pu) : CompactCurrent{};
    // A transformer's inrush is no evidence of a fault.
    record.rising_current = terminal.is_line ? track_rising_current(record, history) : std::nullopt;
  }
  if (tick == get_checkpoint_tick(tick)) {
    share_angles(records);
    store_angles(tick, records);
  }
}

void AlignmentMonitor::store_angles(Tick tick, std::span<const TerminalRecord> records) {
  for (Terminal& terminal : terminals_) {
    if (const auto& checkpoints = records[terminal.index].checkpoints; !checkpoints.empty()) {
      terminal.history.angles[get_checkpoint_slot(tick)] = checkpoints.front().voltage_angle;
    }
  }
}

void AlignmentMonitor::track_gap(const Measurement& measurement, bool is_clock_good, bool is_record_usable,
                                 Terminal& terminal) {
  History& history = terminal.history;
  const bool has_skipped_tick = measurement.tick != history.tick + 1ms;
  if (is_record_usable && !has_skipped_tick) {
    return;
  }
  if (has_skipped_tick || !is_clock_good) {
    history.last_gap_tick = history.last_host_step_tick = is_record_usable ? measurement.tick - 1ms : measurement.tick;
  } else if (!are_currents_uninterrupted(measurement, terminal.index)) {
    history.last_gap_tick = measurement.tick;
  }
  history.last_idle_tick = {};
}

/// A step of a merging unit's clock shows as a gap in its samples, so the angles from before a gap in the terminal's
/// currents are expired unless the source proves that no clock has stepped. A bolted fault allows no new angle.
void AlignmentMonitor::update_angles_before_gap(const Measurement& measurement, const History& history,
                                                TerminalRecord& record) const {
  if (measurement.tick > history.last_gap_tick + kCheckpointInterval * int{kMaxCheckpoints}) {
    return;
  }
  Tick tick = get_checkpoint_tick(measurement.tick);
  for (Checkpoint& checkpoint : record.checkpoints) {
    if (tick <= history.last_gap_tick) {
      const bool is_continuous = record.is_usable() && tick > history.last_host_step_tick &&
                                 tick - kFilterLength >= measurement.clocks_continuous_since;
      checkpoint.voltage_angle =
          is_continuous ? history.angles[get_checkpoint_slot(tick)] : VoltageAngle::make_expired(is_60_hz_);
    }
    tick -= kCheckpointInterval;
  }
}

/// The voltage behind an open breaker is not the branch's, and may be 0 while the end's other breaker is in service.
void AlignmentMonitor::share_angles(std::span<TerminalRecord> records) const {
  const auto get_tolerance = [](const TerminalRecord& record) {
    const VoltageAngle angle = record.checkpoints.front().voltage_angle;
    return angle.is_known() ? angle.get_tolerance() : kAngleUnitsPerTurn;
  };
  for (const Terminal& terminal : terminals_) {
    TerminalRecord& record = records[terminal.index];
    if (record.direction != Direction::open || !record.is_usable() || record.checkpoints.empty()) {
      continue;
    }
    for (const std::size_t index : terminal.end_terminals) {
      if (get_tolerance(records[index]) < get_tolerance(record)) {
        record.checkpoints.front().voltage_angle = records[index].checkpoints.front().voltage_angle;
      }
    }
  }
}

std::optional<RisingCurrent> AlignmentMonitor::track_rising_current(const TerminalRecord& record, History& history) {
  std::shift_right(history.magnitudes_pu.begin(), history.magnitudes_pu.end(), 1);
  history.magnitudes_pu.front() = get_max_magnitude(history.current);
  if (record.is_usable() &&
      history.magnitudes_pu.front() <= to_per_unit(record.currents.charging_bound, record.currents) + kMinStepPu) {
    history.last_idle_tick = history.tick;
  }
  const auto age = history.tick - history.last_idle_tick;
  if (age <= RisingCurrent::kMinAge || age > kEnergizationTime) {
    return std::nullopt;
  }
  RisingCurrent rising;
  std::transform(history.magnitudes_pu.begin() + RisingCurrent::kMinAge.count(), history.magnitudes_pu.end(),
                 rising.magnitudes.begin(), encode_compact);
  return rising;
}

VoltageAngle AlignmentMonitor::measure_angle(const Terminal& terminal, const Measurement& measurement,
                                             std::span<const TerminalRecord> records) const {
  const TerminalRecord& record = records[terminal.index];
  const ThreePhase& bus_voltage = measurement.get_terminal_bus(terminal.index, terminal.bus_index).voltage;
  Phasor voltage = compute_positive_sequence(bus_voltage) * terminal.voltage_gain;
  Phasor current;
  double current_error_pu = 0;
  for (const std::size_t index : terminal.end_terminals) {
    const PhaseCurrents& currents = records[index].currents;
    current += compute_positive_sequence(decode_currents(currents));
    current_error_pu += to_per_unit(currents.error_bound, currents);
  }
  const Phasor drop = terminal.impedance_pu.value_or(0) * current;
  const double voltage_error_pu = terminal.impedance_pu ? kDropToleranceRatio * get_magnitude(drop) +
                                                              get_magnitude(*terminal.impedance_pu) * current_error_pu
                                                        : kMaxImpedancePu * (get_magnitude(current) + current_error_pu);
  const bool has_failed_vt =
      get_min_magnitude(bus_voltage) < kMinPhaseVoltagePu ||
      (record.has_flag(TerminalFlag::instrument_failed) && record.has_flag(TerminalFlag::undervoltage));
  double tolerance = kBusAngleTolerance;
  double min_voltage_pu = kMinBusVoltagePu;
  if (measurement.tick >= terminal.history.closed_from && !has_failed_vt &&
      !record.has_flag(TerminalFlag::bus_faulted) && voltage_error_pu < get_magnitude(voltage - drop) / 2) {
    voltage -= drop;
    min_voltage_pu = kMinVoltagePu;
    tolerance = kVtTolerance + std::asin(voltage_error_pu / get_magnitude(voltage));
  }
  if (!(get_magnitude(voltage) >= min_voltage_pu)) {
    return VoltageAngle::encode(0, kAngleUnitsPerTurn, is_60_hz_);
  }
  constexpr double kUnitsPerRadian = kAngleUnitsPerTurn / two_pi;
  return VoltageAngle::encode(static_cast<int>(std::lround(std::arg(voltage) * kUnitsPerRadian)),
                              static_cast<int>(std::lround(tolerance * kUnitsPerRadian)), is_60_hz_);
}

}  // namespace wabp
