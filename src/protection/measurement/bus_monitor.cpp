#include "protection/measurement/bus_monitor.hpp"

#include <fmt/core.h>
#include <numeric>
#include <utility>

#include "common/core/errors.hpp"
#include "common/core/prefetch.hpp"
#include "protection/measurement/record_encoding.hpp"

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

std::vector<TerminalConfig> find_bus_terminals(const SubstationConfig& config, std::size_t bus_index) {
  std::vector<TerminalConfig> terminals;
  std::ranges::copy_if(config.terminals, std::back_inserter(terminals),
                       [&](const TerminalConfig& terminal) { return terminal.bus == config.buses[bus_index].id; });
  return terminals;
}

/// The phasors hold a fault's current for a cycle after it has been cleared.
bool is_mismatch_in_filter_only(const BusSample& sample) {
  return get_max_magnitude(std::accumulate(sample.tick_currents.begin(), sample.tick_currents.end(), ThreePhase{},
                                           subtract_phasors)) < sample.mismatch_pu / 2;
}

}  // namespace

BusMonitor::BusMonitor(const SubstationConfig& config, std::size_t bus_index)
    : bus_index_(bus_index),
      is_junction_(config.buses[bus_index].is_junction.value_or(false)),
      terminals_(make_terminals(config, config.buses[bus_index])),
      references_(get_history_length(terminals_), terminals_.size()),
      one_core_(find_bus_terminals(config, bus_index)),
      two_cores_(find_bus_terminals(config, bus_index), config, is_junction_),
      skew_monitor_(terminals_.size(), config.frequency_hz, !is_junction_),
      sum_monitor_(find_bus_settings(find_bus_terminals(config, bus_index), config)) {
  readings_.resize(terminals_.size());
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

bool BusMonitor::on_trip(std::size_t terminal_index, const Window& window, Timestamp time, TripPhases phases,
                         const std::optional<ExternalTrip>& external) {
  const auto terminal = std::ranges::find(terminals_, terminal_index, &Terminal::index);
  return terminal != terminals_.end() && terminal->monitor.on_trip(window, time, phases, external);
}

void BusMonitor::discard_trips() {
  for (Terminal& terminal : terminals_) {
    terminal.monitor.discard_trip();
  }
}

void BusMonitor::restore_failed_ct(Tick first_tick, std::span<const TerminalRecord> records) {
  if (std::ranges::any_of(terminals_, [&](const Terminal& terminal) {
        return records[terminal.index].has_flag(TerminalFlag::instrument_failed);
      })) {
    two_cores_.assume_failed_ct(first_tick);
  }
}

void BusMonitor::prefetch_state() const {
  if (has_two_cores_) {
    two_cores_.prefetch_state();
  }
  prefetch_items(terminals_);
}

std::optional<std::size_t> BusMonitor::find_failed_core(std::size_t terminal_index) const {
  const auto terminal = std::ranges::find(terminals_, terminal_index, &Terminal::index);
  return has_two_cores_ && terminal != terminals_.end() ? two_cores_.find_failed_core(terminal - terminals_.begin())
                                                        : std::nullopt;
}

CtMonitor* BusMonitor::find_ct(std::size_t terminal_index) {
  const auto terminal = std::ranges::find(terminals_, terminal_index, &Terminal::index);
  return has_two_cores_ && terminal != terminals_.end() ? &two_cores_.get_ct(terminal - terminals_.begin()) : nullptr;
}

std::optional<std::size_t> BusMonitor::find_rejected_core(std::size_t terminal_index) const {
  const auto terminal = std::ranges::find(terminals_, terminal_index, &Terminal::index);
  return has_two_cores_ && terminal != terminals_.end() ? two_cores_.find_rejected_core(terminal - terminals_.begin())
                                                        : std::nullopt;
}

const CoreMeasurement& BusMonitor::get_used_core(const Measurement& measurement, std::size_t terminal_index) const {
  return get_reading(measurement, std::ranges::find(terminals_, terminal_index, &Terminal::index) - terminals_.begin());
}

void BusMonitor::update_records(const Measurement& measurement, bool is_clock_good, std::span<const TapCorrection> taps,
                                std::span<TerminalRecord> records) {
  const Tick tick = measurement.tick;
  advance_checkpoints(tick, records);
  const bool is_valid = read_sample(measurement);
  if (is_valid && is_clock_good && tick == newest_checkpoint_tick_) {
    reference_expiry_ = tick + 2 * kCheckpointInterval;
  }
  has_reference_ = tick < reference_expiry_;
  is_mismatch_unconfirmed_ = !is_valid || !is_clock_good || !has_reference_ ||
                             (is_mismatch_unconfirmed_ && is_mismatch_in_filter_only(sample_));
  if (!is_valid) {
    for (Terminal& terminal : terminals_) {
      invalidate_record(measurement, terminal, records[terminal.index]);
    }
    return;
  }

  references_.add_sample(sample_);
  const TerminalSet unmeasured = has_two_cores_ ? two_cores_.get_unmeasured_terminals() : TerminalSet{};
  if (const TerminalSet returned = std::exchange(unmeasured_terminals_, unmeasured) & ~unmeasured; returned.any()) {
    references_.replace_currents(sample_, returned);
  }
  const Reference oldest = references_.get_oldest(tick);
  const Reference newest = references_.get_newest(tick);
  const BusConditions conditions = assess_conditions(measurement.buses[bus_index_], oldest);
  const std::uint8_t flags = compute_flags(conditions, is_clock_good);
  const std::uint16_t bus_age_ms = update_bus_age(flags);
  const bool has_bus_mismatch = !sample_.has_unmetered_feeder && sum_monitor_.add_readings(tick, readings_);
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    Terminal& terminal = terminals_[position];
    TerminalRecord& record = records[terminal.index];
    if (unmeasured[position]) {
      invalidate_record(measurement, terminal, record);
      continue;
    }
    const ThreePhase& current = sample_.currents[position];
    if (terminal.monitor.get_checkpoint_capacity() > get_checkpoint_count({})) {
      references_.discard_cleared_currents(sample_, position);
    }
    if (!record.checkpoints.empty() &&
        terminal.monitor.is_current_disturbed(subtract_phasors(current, newest.get_current(position)),
                                              get_max_magnitude(current))) {
      TerminalMonitor::mark_current_change(tick, record);
    }
    terminal.monitor.set_tap(taps[terminal.index]);
    record.flags = flags;
    record.bus_age_ms = bus_age_ms;
    record.has_bus_mismatch = has_bus_mismatch;
    record.unit_skew =
        record.checkpoints.empty() ? UnitSkew{} : UnitSkew::encode(skew_monitor_.get_skew_bound(position));
    TerminalInput input{get_reading(measurement, position), conditions, oldest.get_current(position)};
    input.is_isolated = measurement.terminals[terminal.index].open_disconnectors != 0;
    if (terminal.monitor.has_failure_timer()) {
      const RedundantReading redundant_reading =
          compute_redundant_reading(measurement.terminals[terminal.index], sample_, position);
      input.redundant_reading = &redundant_reading;
      update_terminal_record(position, input, record);
    } else {
      update_terminal_record(position, input, record);
    }
  }
}

void BusMonitor::invalidate_record(const Measurement& measurement, Terminal& terminal, TerminalRecord& record) {
  record = {.terminal = record.terminal,
            .flags = to_underlying(TerminalFlag::bad_quality),
            .checkpoints = record.checkpoints};
  if (terminal.index < measurement.terminals.size()) {
    terminal.monitor.update_invalid_record(measurement.tick, measurement.terminals[terminal.index], record);
  }
}

void BusMonitor::update_terminal_record(std::size_t position, TerminalInput& input, TerminalRecord& record) {
  if (has_two_cores_) {
    two_cores_.update_record(position, input, terminals_[position].monitor, record);
  } else {
    one_core_.update_record(position, input, terminals_[position].monitor, record);
  }
}

const TerminalMeasurement& BusMonitor::get_reading(const Measurement& measurement, std::size_t position) const {
  return has_two_cores_ ? two_cores_.get_reading(position) : measurement.terminals[terminals_[position].index];
}

/// Returns false if a terminal has no measurement, or two cores of which neither is usable.
bool BusMonitor::read_cores(const Measurement& measurement) {
  readings_.clear();
  for (const Terminal& terminal : terminals_) {
    if (terminal.index >= measurement.terminals.size()) {
      return false;
    }
    foreign_terminals_[readings_.size()] =
        measurement.terminals[terminal.index].voltage_bus_index.value_or(bus_index_) != bus_index_;
    readings_.push_back(&measurement.terminals[terminal.index]);
  }
  two_cores_.set_foreign_terminals(foreign_terminals_);
  skew_monitor_.add_measurements(measurement.tick, measurement.max_skew, readings_);
  two_cores_.set_skew_evidence(skew_monitor_.get_evidence());
  has_two_cores_ = std::ranges::all_of(readings_, [](const auto* reading) { return reading->second_core.has_value(); });
  if (!has_two_cores_) {
    return true;
  }
  const BusMeasurement& bus = measurement.buses[bus_index_];
  const ThreePhase superimposed = subtract_phasors(bus.voltage, references_.get_oldest(measurement.tick).get_voltage());
  return two_cores_.add_measurements(measurement.tick, bus, get_max_magnitude(superimposed), has_failed_vt_, readings_);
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

/// Returns false if any reading is invalid, because the bus sum then cannot supervise the other CTs. Those with two
/// cores do without it once the terminal is unmeasured.
bool BusMonitor::read_sample(const Measurement& measurement) {
  if (bus_index_ >= measurement.buses.size() || !measurement.buses[bus_index_].is_valid || !read_cores(measurement)) {
    return false;
  }
  sample_.tick = measurement.tick;
  sample_.voltage = measurement.buses[bus_index_].voltage;
  sample_.is_extrapolated = measurement.is_extrapolated;
  sample_.mismatch = {};
  sample_.restraint_pu = 0;
  sample_.is_from_waveforms = false;
  const TerminalSet unmeasured = has_two_cores_ ? two_cores_.get_unmeasured_terminals() : TerminalSet{};
  const bool lacks_current = is_junction_ || unmeasured.any();
  sample_.has_unmetered_feeder = lacks_current;
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    const TerminalMeasurement& reading = get_reading(measurement, position);
    readings_[position] = &reading;
    if (unmeasured[position]) {
      sample_.currents[position] = sample_.tick_currents[position] = {};
      continue;
    }
    if (!reading.is_valid || !std::isfinite(reading.second_harmonic_pu + sum_norms(reading.tick_current))) {
      return false;
    }
    sample_.currents[position] = reading.current;
    sample_.tick_currents[position] = reading.tick_current;
    sample_.is_from_waveforms |= reading.second_harmonic_pu > 0;
    sample_.has_unmetered_feeder |= !reading.is_metered;
    sample_.closed_breakers[position] = reading.is_breaker_closed;
    sample_.mismatch = subtract_phasors(sample_.mismatch, reading.current);
    sample_.restraint_pu = std::max(sample_.restraint_pu, get_max_magnitude(reading.current));
  }
  const double magnitude_pu =
      std::sqrt(sum_norms(sample_.voltage) + sum_norms(sample_.mismatch)) + sample_.restraint_pu;
  sample_.mismatch = lacks_current ? ThreePhase{} : sample_.mismatch;
  sample_.mismatch_pu = get_max_magnitude(sample_.mismatch);
  return magnitude_pu < kMaxReadingPu;
}

BusConditions BusMonitor::assess_conditions(const BusMeasurement& bus, const Reference& reference) {
  const ThreePhase superimposed_voltage = subtract_phasors(sample_.voltage, reference.get_voltage());
  const double lowest_voltage_pu = get_min_magnitude(sample_.voltage);
  if (lowest_voltage_pu > kHealthyVoltagePu) {
    has_failed_vt_ = false;
    has_had_healthy_voltage_ = true;
  } else if (lowest_voltage_pu < kLostVoltagePu && !has_failed_vt_) {
    // A VT that failed before the start has no healthy reference.
    load_without_voltage_count_ =
        !has_had_healthy_voltage_ && has_load_without_voltage() ? load_without_voltage_count_ + 1 : 0;
    has_failed_vt_ = is_voltage_loss_unexplained(reference) || load_without_voltage_count_ > kMaxFaultDuration.count();
  }
  const bool is_voltage_disturbed = !has_failed_vt_ && get_max_magnitude(superimposed_voltage) > kVoltagePickupPu;
  return {.sample = sample_,
          .measurement = bus,
          .superimposed_voltage = superimposed_voltage,
          .voltage_step = subtract_phasors(sample_.voltage, std::exchange(previous_voltage_, sample_.voltage)),
          .lowest_voltage_pu = lowest_voltage_pu,
          .is_voltage_disturbed = is_voltage_disturbed,
          .has_failed_vt = has_failed_vt_,
          .has_two_cores = has_two_cores_,
          .verdict = has_two_cores_ ? two_cores_.get_verdict() : one_core_.assess_bus(sample_, has_failed_vt_),
          .is_coupled_zone_unbalanced = is_coupled_zone_unbalanced_};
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

bool BusMonitor::has_load_without_voltage() const {
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    for (std::size_t phase = 0; phase < sample_.voltage.size(); ++phase) {
      if (sample_.closed_breakers[position] && !foreign_terminals_[position] &&
          get_magnitude(sample_.voltage[phase]) < kLostVoltagePu &&
          get_magnitude(sample_.currents[position][phase]) > kMinLoadCurrentPu) {
        return true;
      }
    }
  }
  return false;
}

/// Returns TerminalRecord::bus_age_ms for a valid sample with `flags`.
std::uint16_t BusMonitor::update_bus_age(std::uint8_t flags) {
  const Tick tick = sample_.tick;
  const TerminalRecord record{.flags = flags};
  const bool has_skipped_tick = std::exchange(last_valid_tick_, tick) != tick - 1ms;
  if (record.has_flag(TerminalFlag::bus_unbalanced) || record.is_degraded() || has_skipped_tick ||
      unmeasured_terminals_.any()) {
    balanced_after_ = tick;
  }
  if (record.has_flag(TerminalFlag::bus_unbalanced)) {
    return encode_age(tick, bus_window_start_);
  }
  return tick < balanced_after_ + kMaxPickupDuration ? encode_age(tick + 1ms, balanced_after_) : 0;
}

/// Returns whether a fault may be on the bus section or beyond an unmeasured terminal: the other terminals together
/// feed the disturbance, or the voltage has collapsed without any change of their currents.
bool BusMonitor::may_have_unmeasured_fault(const BusConditions& conditions) const {
  if (unmeasured_terminals_.none() || !conditions.is_voltage_disturbed) {
    return false;
  }
  const Reference reference = references_.get_oldest(sample_.tick);
  ThreePhase sum{};
  double largest_change_pu = 0;
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    const ThreePhase change = unmeasured_terminals_[position]
                                  ? ThreePhase{}
                                  : subtract_phasors(sample_.currents[position], reference.get_current(position));
    sum = add_phasors(sum, change);
    largest_change_pu = std::max(largest_change_pu, get_max_magnitude(change));
  }
  if (largest_change_pu < kMinLoadCurrentPu) {
    return conditions.lowest_voltage_pu < kLostVoltagePu;
  }
  return get_max_magnitude(sum) > kMinLoadCurrentPu + kLoadChangeRatio * largest_change_pu &&
         has_voltage_fallen(sample_.voltage, conditions.superimposed_voltage) &&
         is_reverse_change(conditions.superimposed_voltage, sum, kMinReverseVoltagePu);
}

/// Returns the flags that all terminals of the bus section share, and updates the start of its window.
std::uint8_t BusMonitor::compute_flags(const BusConditions& conditions, bool is_clock_good) {
  const BusState state = conditions.verdict.state;
  bus_window_start_ = std::max(bus_window_start_, conditions.verdict.onset);
  const bool is_standing = state != BusState::balanced && state != BusState::faulted &&
                           sample_.tick >= conditions.verdict.onset + kMaxPickupDuration;
  // Behind a standing mismatch, any voltage disturbance may be a bus fault.
  const bool may_be_faulted = may_have_unmeasured_fault(conditions);
  if (((is_standing && conditions.is_voltage_disturbed) || may_be_faulted) &&
      sample_.tick >= bus_window_start_ + kMaxPickupDuration) {
    bus_window_start_ = sample_.tick;
  } else if (conditions.is_faulted()) {
    bus_window_start_ = conditions.verdict.onset;
  }
  const bool is_recent = sample_.tick < bus_window_start_ + kMaxPickupDuration;
  const auto get_bit = [](TerminalFlag flag, bool value) { return value ? to_underlying(flag) : 0U; };
  return get_bit(TerminalFlag::bad_quality,
                 !is_clock_good || !has_reference_ || (is_mismatch_unconfirmed_ && conditions.is_faulted())) |
         get_bit(TerminalFlag::bus_unbalanced,
                 conditions.is_faulted() || ((state != BusState::balanced || may_be_faulted) && is_recent)) |
         get_bit(TerminalFlag::bus_faulted, conditions.is_faulted()) |
         get_bit(TerminalFlag::instrument_failed,
                 has_failed_vt_ || is_standing || state == BusState::ct_failed || conditions.verdict.has_failed_pair);
}

}  // namespace wabp
