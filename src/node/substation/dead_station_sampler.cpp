#include "node/substation/dead_station_sampler.hpp"

#include "common/core/phasor_math.hpp"
#include "protection/measurement/masking_monitor.hpp"
#include "protection/measurement/record_encoding.hpp"

namespace wabp {
namespace {

constexpr double kLineUndervoltagePu = 0.8;
/// The VT at an end with less current may be on a dead bus or line.
constexpr double kMinLineCurrentPu = 0.1;
constexpr int kLineSectionCount = 4;
constexpr double kMinReportedChangePu = 0.04;
/// Reports begin this long before a window can start, so that the echoes and the masters' StationHeard arrive in time.
constexpr Duration kReportLeadTime = 32ms;
/// The first operating sample can follow the first changed one by this much.
constexpr Duration kMaxRiseTime = 16ms;
/// A step exceeds this share of a terminal's largest phase current, and the minimum. A generator's decay and an
/// off-nominal frequency change a fault's current by less within kStepComparisonAge.
constexpr double kMinStepShare = 0.1;
constexpr double kMinCurrentStepPu = 0.05;
constexpr double kMinVoltageStepPu = 0.005;
/// A phase with less may have a blown fuse, and then shows no step.
constexpr double kMinMeasuredVoltagePu = 0.05;

Phasor compute_negative_sequence(const ThreePhase& phasors) {
  return compute_positive_sequence({phasors[0], phasors[2], phasors[1]});
}

std::int8_t round_to_int8(double value) {
  return static_cast<std::int8_t>(std::lround(std::clamp<double>(value, -INT8_MAX, INT8_MAX)));
}

void encode_sequences(std::span<const Phasor> currents, DeadStationSample& sample) {
  double largest_pu = 0;
  for (const Phasor current : currents) {
    largest_pu = std::max({largest_pu, std::abs(current.real()), std::abs(current.imag())});
  }
  const auto largest =
      static_cast<std::uint32_t>(std::min<double>(largest_pu * kCurrentUnitsPerPu, (1U << kCurrentBits) - 1));
  sample.exponent = static_cast<std::uint8_t>(std::bit_width(largest >> std::numeric_limits<std::int8_t>::digits));
  const double scale = static_cast<double>(kCurrentUnitsPerPu) / (1U << sample.exponent);
  for (std::size_t index = 0; index < currents.size(); ++index) {
    sample.mantissas[2 * index] = round_to_int8(currents[index].real() * scale);
    sample.mantissas[2 * index + 1] = round_to_int8(currents[index].imag() * scale);
  }
}

/// Returns the flags that a sample has if any of its terminals has them.
std::uint8_t find_terminal_flags(const TerminalRecord& record) {
  const bool has_unreliable_outflow = record.direction == Direction::reverse && record.may_be_saturated();
  const bool may_energize = !record.has_flag(TerminalFlag::breaker_closed) || record.has_recently_closed();
  return (has_unreliable_outflow ? DeadStationSample::kHasUnreliableOutflowBit : 0) |
         (may_energize ? DeadStationSample::kMayEnergizeBit : 0);
}

/// A CT that the fault saturates sets TerminalFlag::instrument_failed too, but unbalances its bus.
bool detect_failed_vt(const TerminalRecord& record, const ThreePhase& voltage, bool had_failed_vt) {
  const bool is_bus_balanced = !record.has_bus_mismatch && !record.has_flag(TerminalFlag::bus_unbalanced);
  return record.has_flag(TerminalFlag::instrument_failed) &&
         (had_failed_vt || (is_bus_balanced && get_min_magnitude(voltage) < kLostVoltagePu));
}

}  // namespace

DeadStationSampler::DeadStationSampler(const SubstationConfig& config, const ZoneConfig& zone)
    : interval_(get_sample_interval(zone.dead_station.value())), ends_(config, zone) {
  const DeadStationConfig& station = *zone.dead_station;
  for (const FarTerminal& far : station.far_terminals) {
    if (far.substation != config.id) {
      continue;
    }
    const std::size_t index = find_terminal_index(config, far.terminal);
    const TerminalConfig& terminal = config.terminals.at(index);
    const auto bus = std::ranges::find(config.buses, terminal.bus, &BusConfig::id);
    terminals_.push_back({&terminal, index, static_cast<std::size_t>(bus - config.buses.begin()),
                          find_end_terminals(config, far.terminal),
                          std::polar(1.0, far.clock_number * std::numbers::pi / 6)});
  }
  for (std::size_t age = 0; age < due_changes_.size(); ++age) {
    const Duration time_after_delay = interval_ * static_cast<int>(age) - station.delay;
    due_changes_[age] =
        -kReportLeadTime <= time_after_delay && time_after_delay <= kMaxDeadStationEvidenceAge + kMaxRiseTime;
  }
}

bool DeadStationSampler::has_undervoltage(const Terminal& terminal, const ThreePhase& voltage,
                                          std::span<const TerminalRecord> records) {
  ThreePhase current{};
  for (const std::size_t index : terminal.end_indexes) {
    current = add_phasors(current, decode_currents(records[index].currents));
  }
  if (get_max_magnitude(current) < kMinLineCurrentPu) {
    return false;
  }
  // This end knows the current of a tapped line only up to the junction.
  const BranchImpedance line = terminal.config->impedance.value_or(BranchImpedance{});
  const double step = (line.share == BranchImpedance{}.share ? 1 : line.share) / kLineSectionCount;
  const Phasor impedance{line.resistance_pu, line.reactance_pu};
  const Phasor zero_sequence_impedance{line.zero_sequence_resistance_pu, line.zero_sequence_reactance_pu};
  const Phasor residual_drop = (zero_sequence_impedance - impedance) * (current[0] + current[1] + current[2]) / 3.0;
  const ThreePhase drop = add_phasors(scale_phasors(current, impedance), {residual_drop, residual_drop, residual_drop});
  for (int section = 0; section <= kLineSectionCount; ++section) {
    const ThreePhase point = subtract_phasors(voltage, scale_phasors(drop, step * section));
    const ThreePhase between_phases = subtract_phasors(point, {point[1], point[2], point[0]});
    if (std::min(get_min_magnitude(point), get_min_magnitude(between_phases) / std::numbers::sqrt3) <
        kLineUndervoltagePu) {
      return true;
    }
  }
  return false;
}

bool DeadStationSampler::has_step(const Reading& earlier, const Reading& later) {
  // Saturation changes the reading of a steady current. A step of the true current changes the voltage drop alike.
  if ((earlier.may_be_saturated || later.may_be_saturated) && earlier.voltage && later.voltage &&
      earlier.is_closed == later.is_closed &&
      std::min(get_min_magnitude(*earlier.voltage), get_min_magnitude(*later.voltage)) > kMinMeasuredVoltagePu) {
    const double drop_pu = 1 - std::max(get_min_magnitude(*earlier.voltage), get_min_magnitude(*later.voltage));
    return !std::ranges::equal(*earlier.voltage, *later.voltage, [&](Phasor before, Phasor after) {
      return std::abs(get_magnitude(after) - get_magnitude(before)) <=
             std::max(kMinVoltageStepPu, kMinStepShare * drop_pu);
    });
  }
  return !std::ranges::equal(earlier.core_currents, later.core_currents, [](const auto& before, const auto& after) {
    return get_max_magnitude(subtract_phasors(after, before)) <=
           std::max(kMinCurrentStepPu, kMinStepShare * std::max(get_max_magnitude(before), get_max_magnitude(after)));
  });
}

bool DeadStationSampler::add_reading(Terminal& terminal, const Reading& reading) const {
  const Reading earlier = terminal.readings[interval_ < kStepComparisonAge ? 0 : 1];
  terminal.readings = {terminal.readings[1], reading};
  return earlier.tick != Tick{} && has_step(earlier, reading);
}

void DeadStationSampler::add_sample(const Measurement& measurement, std::span<const TerminalRecord> records) {
  DeadStationSample sample{.flags = DeadStationSample::kIsMeasuredBit | DeadStationSample::kIsUsableBit};
  SequenceCurrents currents{};
  Phasor highest_voltage;
  report_.readings.clear();
  has_single_core_ = has_sound_vt_ = false;
  for (Terminal& terminal : terminals_) {
    const TerminalRecord& record = records[terminal.index];
    Reading reading{.tick = measurement.tick,
                    .may_be_saturated = record.may_be_saturated(),
                    .is_closed = record.has_flag(TerminalFlag::breaker_closed)};
    const bool has_two_cores = record.cores.has_value();
    has_single_core_ |= record.is_usable() && !has_two_cores;
    if (!record.is_usable() || !has_two_cores) {
      sample.flags &= record.is_unmeasured() ? 0 : ~DeadStationSample::kIsUsableBit;
    }
    for (const std::size_t core : {0, 1}) {
      const bool is_other = core == 1 && has_two_cores && record.cores->other_currents;
      const ThreePhase phases = decode_currents(is_other ? *record.cores->other_currents : record.currents);
      reading.core_currents[core] = phases;
      currents[2 * core] += compute_positive_sequence(phases) * terminal.rotation;
      currents[2 * core + 1] += compute_negative_sequence(phases) * std::conj(terminal.rotation);
    }
    sample.flags |= find_terminal_flags(record);
    const BusMeasurement& bus = measurement.get_terminal_bus(terminal.index, terminal.bus_index);
    if (record.is_usable() && bus.is_valid) {
      reading.voltage = bus.voltage;
      // A blown fuse would give every sample an undervoltage, and leave the rule without a reference.
      terminal.has_failed_vt = detect_failed_vt(record, bus.voltage, terminal.has_failed_vt);
      has_sound_vt_ |= !terminal.has_failed_vt;
      if (!terminal.has_failed_vt && has_undervoltage(terminal, bus.voltage, records)) {
        sample.flags |= DeadStationSample::kHasUndervoltageBit;
      }
      highest_voltage = std::ranges::max(highest_voltage, compute_positive_sequence(bus.voltage) * terminal.rotation,
                                         {}, get_magnitude);
    }
    sample.flags |= add_reading(terminal, reading) ? DeadStationSample::kHasStepBit : 0;
    report_.readings.push_back({record.terminal, record.direction, record.flags, record.currents});
    report_.readings.back().currents.overcurrent_phases = 0;
  }
  const std::uint8_t previously_omitted = report_.omitted_breakers;
  ends_.update_report(measurement, records, report_);
  sample.flags |= report_.omitted_breakers != previously_omitted ? DeadStationSample::kHasStepBit : 0;
  sample.flags |= may_have_reversed_vt_ ? DeadStationSample::kMayBeReversedBit : 0;
  encode_sequences(currents, sample);
  sample.voltage = {round_to_int8(highest_voltage.real() * DeadStationSample::kVoltageUnitsPerPu),
                    round_to_int8(highest_voltage.imag() * DeadStationSample::kVoltageUnitsPerPu)};
  append_sample(measurement.tick, sample, currents);
}

void DeadStationSampler::append_sample(Tick tick, const DeadStationSample& sample, const SequenceCurrents& currents) {
  auto& samples = report_.samples;
  const std::int64_t elapsed_count = (tick - std::exchange(report_.tick, tick)) / interval_;
  const std::int64_t shift = elapsed_count > 0 ? std::min(elapsed_count, std::ssize(samples)) : std::ssize(samples);
  std::fill(std::shift_left(samples.begin(), samples.end(), shift), samples.end(), DeadStationSample{});
  samples.back() = sample;
  double change_pu = 0;
  for (std::size_t index = 0; index < currents.size(); ++index) {
    change_pu = std::max(change_pu, get_magnitude(currents[index] - recent_currents_.front()[index]));
  }
  changes_ <<= shift;
  changes_[0] = (change_pu > kMinReportedChangePu || sample.has_flag(DeadStationSample::kHasStepBit)) &&
                samples[samples.size() - 1 - recent_currents_.size()].has_flag(DeadStationSample::kIsMeasuredBit);
  std::shift_left(recent_currents_.begin(), recent_currents_.end(), 1);
  recent_currents_.back() = currents;
}

void DeadStationSampler::discard_samples() {
  report_ = {};
  changes_.reset();
}

}  // namespace wabp
