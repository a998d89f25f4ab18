#include "measurement/bus_monitor.hpp"

#include <fmt/core.h>
#include <utility>

#include "core/errors.hpp"
#include "measurement/record_encoding.hpp"

namespace wabp {
namespace {

constexpr double kVoltagePickupPu = 0.02;
constexpr double kHealthyVoltagePu = 0.8;
constexpr double kMinLoadCurrentPu = 0.1;
constexpr double kLoadChangeRatio = 0.1;
/// No instrument reads this much. The limit also rejects values that are not finite.
constexpr double kMaxReadingPu = 1e6;
/// One disturbance picks the voltage element up for less than this.
constexpr Duration kMaxPickupDuration = 4 * kCheckpointInterval;
constexpr Duration kMaxSaturationDuration = 200ms;
/// A saturated CT's error rotates by less than 45 degrees as it decays.
constexpr double kMinDecayCosine = 0.7;

/// Returns the lowest ratio of any voltage, to ground or between phases, to its earlier value; at most 1.
double compute_voltage_ratio(const ThreePhase& voltage, const ThreePhase& earlier) {
  double ratio = 1;
  for (std::size_t phase = 0; phase < voltage.size(); ++phase) {
    const std::size_t next = (phase + 1) % voltage.size();
    for (const double weight : {0.0, 1.0}) {
      const double before = std::norm(earlier[phase] - weight * earlier[next]);
      ratio = before > kLostVoltagePu * kLostVoltagePu
                  ? std::min(ratio, std::norm(voltage[phase] - weight * voltage[next]) / before)
                  : ratio;
    }
  }
  return std::sqrt(ratio);
}

bool are_parallel(const TerminalConfig& first, const TerminalConfig& second) {
  return first.kind != TerminalKind::feeder && first.kind == second.kind &&
         first.remote_substations == second.remote_substations;
}

bool is_feeder(const TerminalConfig& terminal) { return terminal.kind == TerminalKind::feeder; }

bool has_source(const TerminalConfig& terminal) { return terminal.has_source.value_or(false); }

}  // namespace

BusMonitor::BusMonitor(const SubstationConfig& config, std::size_t bus_index)
    : bus_index_(bus_index),
      terminals_(make_terminals(config, config.buses[bus_index])),
      references_(get_history_length(terminals_), terminals_.size()),
      history_(terminals_.size()),
      ct_supervisor_(find_parallel_circuits(config), find_terminals(config, is_feeder),
                     find_terminals(config, has_source)),
      classifier_(find_parallel_circuits(config), find_terminals(config, has_source), config.frequency_hz) {
  sample_.currents.resize(terminals_.size());
  sample_.tick_currents.resize(terminals_.size());
  sample_.offset_bounds_pu.resize(terminals_.size());
}

std::vector<BusMonitor::Terminal> BusMonitor::make_terminals(const SubstationConfig& config, const BusConfig& bus) {
  std::vector<Terminal> terminals;
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (config.terminals[index].bus == bus.id) {
      terminals.push_back({index, TerminalMonitor(config, config.terminals[index])});
    }
  }
  if (terminals.size() > kMaxZoneTerminals) {
    throw InputError(fmt::format("bus {} of substation {} has {} terminals; the limit is {}", bus.name, config.name,
                                 terminals.size(), kMaxZoneTerminals));
  }
  return terminals;
}

std::size_t BusMonitor::get_history_length(const std::vector<Terminal>& terminals) {
  std::size_t length = get_checkpoint_count({});
  for (const Terminal& terminal : terminals) {
    length = std::max(length, terminal.monitor.get_checkpoint_capacity());
  }
  return length;
}

TerminalSet BusMonitor::find_terminals(const SubstationConfig& config, const TerminalPredicate& predicate) const {
  TerminalSet matches;
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    matches[position] = predicate(config.terminals[terminals_[position].index]);
  }
  return matches;
}

std::vector<TerminalSet> BusMonitor::find_parallel_circuits(const SubstationConfig& config) const {
  std::vector<TerminalSet> circuits(terminals_.size());
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    const TerminalConfig& terminal = config.terminals[terminals_[position].index];
    circuits[position] = find_terminals(config, std::bind_front(are_parallel, std::cref(terminal))).reset(position);
  }
  return circuits;
}

void BusMonitor::on_trip(std::size_t terminal_index, const Window& window, Timestamp time) {
  for (Terminal& terminal : terminals_) {
    if (terminal.index == terminal_index) {
      terminal.monitor.on_trip(window, time);
    }
  }
}

void BusMonitor::update_records(const Measurement& measurement, bool is_clock_good, std::span<TerminalRecord> records) {
  const Tick tick = measurement.tick;
  advance_checkpoints(tick, records);
  const bool is_valid = read_sample(measurement);
  if (is_valid && is_clock_good && tick == newest_checkpoint_tick_) {
    reference_expiry_ = tick + 2 * kCheckpointInterval;
  }
  has_reference_ = tick < reference_expiry_;
  if (!is_valid) {
    for (const Terminal& terminal : terminals_) {
      TerminalRecord& record = records[terminal.index];
      record = {.terminal = record.terminal,
                .flags = to_underlying(TerminalFlag::bad_quality),
                .checkpoints = record.checkpoints};
    }
    return;
  }

  if (sample_.is_from_waveforms) {
    waveform_errors_.update_sample(sample_);
  }
  references_.add_sample(sample_);
  history_.add_sample(sample_);
  ct_supervisor_.on_sample(history_, has_failed_vt_);
  const Reference oldest = references_.get_oldest(tick);
  const Reference newest = references_.get_newest(tick);
  const BusConditions conditions = assess_conditions(oldest);
  const std::uint8_t flags = compute_flags(conditions, is_clock_good);
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    Terminal& terminal = terminals_[position];
    TerminalRecord& record = records[terminal.index];
    const ThreePhase& current = sample_.currents[position];
    if (!record.checkpoints.empty() &&
        terminal.monitor.is_current_disturbed(subtract_phasors(current, newest.get_current(position)),
                                              get_max_magnitude(current))) {
      TerminalMonitor::mark_current_change(tick, record);
    }
    record.flags = flags;
    if (classifier_.has_failed_ct(position)) {
      record.set_flag(TerminalFlag::bad_quality);
    }
    record.bus_age_ms = record.has_flag(TerminalFlag::bus_unbalanced) ? encode_age(tick, bus_window_start_) : 0;
    terminal.monitor.update_record(measurement.terminals[terminal.index],
                                   subtract_phasors(current, oldest.get_current(position)),
                                   history_.get_sample(kDecayTestAge).currents[position],
                                   ct_supervisor_.assess_ct(history_, position), conditions, record);
    // This test compares each pair of terminals, so it runs only for a record that carries its result.
    if (record.has_voltages() && !sample_.has_unmetered_feeder &&
        ct_supervisor_.is_reversal_visible(history_, position)) {
      record.voltages.ct_evidence |= kReversalVisibleBit;
    }
  }
}

void BusMonitor::advance_checkpoints(Tick tick, std::span<TerminalRecord> records) {
  const auto count = (tick - newest_checkpoint_tick_) / kCheckpointInterval;
  if (count <= 0) {
    return;
  }
  newest_checkpoint_tick_ = get_checkpoint_tick(tick);
  for (const Terminal& terminal : terminals_) {
    terminal.monitor.advance_checkpoints(count, records[terminal.index]);
  }
}

/// Returns false if any reading is invalid, because the bus sum then cannot supervise the other CTs.
bool BusMonitor::read_sample(const Measurement& measurement) {
  if (bus_index_ >= measurement.buses.size() || !measurement.buses[bus_index_].is_valid) {
    return false;
  }
  sample_.tick = measurement.tick;
  sample_.voltage = measurement.buses[bus_index_].voltage;
  sample_.mismatch = {};
  sample_.restraint_pu = 0;
  sample_.is_from_waveforms = false;
  sample_.has_unmetered_feeder = false;
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    const std::size_t index = terminals_[position].index;
    if (index >= measurement.terminals.size() || !measurement.terminals[index].is_valid ||
        !std::isfinite(measurement.terminals[index].second_harmonic_pu +
                       sum_norms(measurement.terminals[index].tick_current))) {
      return false;
    }
    const TerminalMeasurement& reading = measurement.terminals[index];
    sample_.currents[position] = reading.current;
    sample_.tick_currents[position] = reading.tick_current;
    sample_.is_from_waveforms |= reading.second_harmonic_pu > 0;
    sample_.has_unmetered_feeder |= !reading.is_metered;
    sample_.closed_breakers[position] = reading.is_breaker_closed;
    sample_.mismatch = subtract_phasors(sample_.mismatch, reading.current);
    sample_.restraint_pu = std::max(sample_.restraint_pu, get_max_magnitude(reading.current));
  }
  sample_.mismatch_pu = get_max_magnitude(sample_.mismatch);
  return std::sqrt(sum_norms(sample_.voltage) + sum_norms(sample_.mismatch)) + sample_.restraint_pu < kMaxReadingPu;
}

BusConditions BusMonitor::assess_conditions(const Reference& reference) {
  const ThreePhase superimposed_voltage = subtract_phasors(sample_.voltage, reference.get_voltage());
  const double lowest_voltage_pu = get_min_magnitude(sample_.voltage);
  if (lowest_voltage_pu > kHealthyVoltagePu) {
    has_failed_vt_ = false;
  } else if (lowest_voltage_pu < kLostVoltagePu && !has_failed_vt_) {
    has_failed_vt_ = is_voltage_loss_unexplained(reference);
  }
  classifier_.on_sample(history_, has_failed_vt_, ct_supervisor_);
  if (classifier_.get_state() == BusState::faulted) {
    ct_supervisor_.on_bus_fault();
  } else if (classifier_.get_state() == BusState::ct_failed) {
    ct_supervisor_.on_ct_failure();
  }
  return {.sample = sample_,
          .voltage_ratio = compute_voltage_ratio(sample_.voltage, history_.get_sample(kDecayTestAge).voltage),
          .superimposed_voltage = superimposed_voltage,
          .voltage_step = subtract_phasors(sample_.voltage, std::exchange(previous_voltage_, sample_.voltage)),
          .ct_error_pu = estimate_ct_error(),
          .lowest_voltage_pu = lowest_voltage_pu,
          .is_voltage_disturbed = !has_failed_vt_ && get_max_magnitude(superimposed_voltage) > kVoltagePickupPu,
          .has_failed_vt = has_failed_vt_,
          .has_failed_ct = classifier_.get_state() == BusState::ct_failed,
          .is_faulted = classifier_.get_state() == BusState::faulted,
          .may_saturation_cancel = ct_supervisor_.may_saturation_cancel(sample_.tick) || sample_.has_unmetered_feeder};
}

/// A mismatch that has rotated away from its peak may be the sum of two errors: that of a saturated CT, then a failed
/// one.
double BusMonitor::estimate_ct_error() {
  if (classifier_.get_state() != BusState::unbalanced ||
      sample_.tick >= classifier_.get_onset() + kMaxSaturationDuration) {
    peak_mismatch_ = {};
  } else if (compute_complex_power(sample_.mismatch, peak_mismatch_).real() <
             kMinDecayCosine * std::sqrt(sum_norms(sample_.mismatch) * sum_norms(peak_mismatch_))) {
    return std::max(sample_.mismatch_pu, get_max_magnitude(subtract_phasors(sample_.mismatch, peak_mismatch_)));
  } else if (sample_.mismatch_pu > get_max_magnitude(peak_mismatch_)) {
    peak_mismatch_ = sample_.mismatch;
  }
  return sample_.mismatch_pu;
}

/// A real loss of voltage changes the load currents.
bool BusMonitor::is_voltage_loss_unexplained(const Reference& reference) const {
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    const ThreePhase& current = sample_.currents[position];
    if (get_max_magnitude(subtract_phasors(current, reference.get_current(position))) >
        kLoadChangeRatio * sample_.restraint_pu) {
      return false;
    }
  }
  return sample_.restraint_pu > kMinLoadCurrentPu && get_min_magnitude(reference.get_voltage()) > kHealthyVoltagePu;
}

/// Returns the flags that all terminals of the bus section share, and updates the start of its window.
std::uint8_t BusMonitor::compute_flags(const BusConditions& conditions, bool is_clock_good) {
  const BusState state = classifier_.get_state();
  bus_window_start_ = std::max(bus_window_start_, classifier_.get_onset());
  const bool is_standing = state != BusState::balanced && state != BusState::faulted &&
                           sample_.tick >= classifier_.get_onset() + kMaxPickupDuration;
  // Behind a standing mismatch, any voltage disturbance may be a bus fault.
  if (is_standing && conditions.is_voltage_disturbed && sample_.tick >= bus_window_start_ + kMaxPickupDuration) {
    bus_window_start_ = sample_.tick;
  } else if (conditions.is_faulted) {
    bus_window_start_ = classifier_.get_onset();
  }
  const bool is_recent = sample_.tick < bus_window_start_ + kMaxPickupDuration;
  const auto get_bit = [](TerminalFlag flag, bool value) { return value ? to_underlying(flag) : 0U; };
  return get_bit(TerminalFlag::bad_quality, !is_clock_good || !has_reference_) |
         get_bit(TerminalFlag::bus_unbalanced, conditions.is_faulted || (state != BusState::balanced && is_recent)) |
         get_bit(TerminalFlag::bus_faulted, conditions.is_faulted) |
         get_bit(TerminalFlag::instrument_failed,
                 has_failed_vt_ || is_standing || state == BusState::ct_failed || ct_supervisor_.has_failed_pair());
}

}  // namespace wabp
