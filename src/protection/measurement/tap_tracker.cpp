#include "protection/measurement/tap_tracker.hpp"

#include <numbers>

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"

namespace wabp {
namespace {

constexpr double kMinTapVoltagePu = 0.8;
/// Of the voltage: about twice the drop at the rated current. A higher current may saturate a CT.
constexpr double kMaxVoltageDropRatio = 0.25;
/// The impedance varies with the tap, and may be a typical value. It is within this factor of the planned one.
constexpr double kMaxImpedanceFactor = 2;
/// The differential current that two class 5P CTs and their noise leave.
constexpr double kTapToleranceRatio = 0.03;
constexpr double kTapTolerancePu = 0.03;
/// The ratio and angle errors of two protection VTs.
constexpr double kVoltageFactorTolerance = 0.06;
/// The positive and the negative sequence add up to at most 1.16 times the largest phase.
constexpr double kTapErrorMargin = 1.25;
/// No tap moves in so few ticks, so a current reversal or a short gap in the readings leaves the factor verified.
constexpr int kMaxUnobservedTickCount = 100;
/// Longer than the phasor filter, in which a fault's voltages pass through ratios that are no tap's.
constexpr int kTransientTickCount = 25;
/// A lower through current says nothing about the factor.
constexpr double kMinVerifyingCurrentPu = 0.1;
/// Of the through current: the range of an ordinary tap changer.
constexpr double kMaxVerifyingMismatchRatio = 0.2;
/// The ratio errors of two protection VTs, and of two class 5P CTs at a fault current.
constexpr double kThroughMagnitudeTolerance = 0.16;
/// 12 degrees.
constexpr double kMaxTapStepRatio = 0.21;
/// 60 degrees.
constexpr double kMaxPolarityMismatchRatio = 1;
/// That of half a turn, which bounds the error of any angle.
constexpr double kMaxMismatchRatio = 2;
/// In each tick: 11 degrees in 100 ms. No tap changer is faster, and a fault trips sooner.
constexpr double kMismatchSlewRatio = 0.002;
/// The negative over the positive sequence of a differential current. A tap gives that of the through current, which
/// is up to 0.5 with an open pole. A pulse or a fault in one or two phases gives 1.
constexpr double kMaxTapUnbalanceRatio = 0.75;

Phasor compute_negative_phasor(const ThreePhase& current) {
  return compute_positive_sequence({current[0], current[2], current[1]});
}

/// Returns the core with the larger current, because most failures of a core lower its reading.
const CoreMeasurement& select_larger_core(const TerminalMeasurement& terminal) {
  const auto get_norm = [](const CoreMeasurement& core) { return core.is_valid ? sum_norms(core.current) : -1; };
  if (terminal.second_core && get_norm(*terminal.second_core) > get_norm(terminal)) {
    return *terminal.second_core;
  }
  return terminal;
}

}  // namespace

TapTracker::TapTracker(const SubstationConfig& config, const std::vector<std::size_t>& tapped_indexes,
                       const std::vector<std::size_t>& other_indexes)
    : windings_{make_winding(config, tapped_indexes), make_winding(config, other_indexes)},
      radians_per_ms_(2 * std::numbers::pi * config.frequency_hz / 1000) {}

TapTracker::Winding TapTracker::make_winding(const SubstationConfig& config,
                                             const std::vector<std::size_t>& terminal_indexes) {
  Winding winding;
  for (const std::size_t index : terminal_indexes) {
    const TerminalConfig& terminal = config.terminals[index];
    const auto bus = std::ranges::find(config.buses, terminal.bus, &BusConfig::id);
    winding.push_back(
        {index, static_cast<std::size_t>(bus - config.buses.begin()), CurrentCompensator(terminal, bus->base_kv)});
  }
  return winding;
}

ThreePhase TapTracker::sum_currents(const Winding& winding, const Measurement& measurement, const ThreePhase& voltage) {
  ThreePhase sum{};
  for (const Terminal& terminal : winding) {
    const CoreMeasurement& core = select_larger_core(measurement.terminals[terminal.terminal_index]);
    sum = add_phasors(sum, terminal.compensator.compensate_current(core.current, voltage));
  }
  return sum;
}

std::optional<TapTracker::WindingPhasors> TapTracker::read_winding(const Winding& winding,
                                                                   const Measurement& measurement) {
  const auto get_reading = [&](const Terminal& terminal) -> auto& {
    return measurement.terminals[terminal.terminal_index];
  };
  const auto connected = std::ranges::find_if(winding, [&](const Terminal& terminal) {
    return get_reading(terminal).is_breaker_closed && get_reading(terminal).open_disconnectors == 0;
  });
  const Terminal& voltage_terminal = connected == winding.end() ? winding.front() : *connected;
  const BusMeasurement& bus = measurement.get_terminal_bus(voltage_terminal.terminal_index, voltage_terminal.bus_index);
  const std::optional<ThreePhase> voltage = voltage_terminal.compensator.divide_by_impedance(bus.voltage);
  const ThreePhase current = sum_currents(winding, measurement, bus.voltage);
  const auto is_valid = [&](const Terminal& terminal) { return select_larger_core(get_reading(terminal)).is_valid; };
  if (!voltage || !bus.is_valid || !std::ranges::all_of(winding, is_valid) ||
      get_min_magnitude(bus.voltage) < kMinTapVoltagePu ||
      !std::isfinite(sum_norms(bus.voltage) + sum_norms(current))) {
    return std::nullopt;
  }
  return WindingPhasors{compute_positive_sequence(current), compute_positive_sequence(*voltage),
                        compute_negative_phasor(current)};
}

void TapTracker::update_correction(const Measurement& measurement, std::span<TapCorrection> corrections) {
  const auto lacks_reading = [&](const Terminal& terminal) {
    return terminal.bus_index >= measurement.buses.size() || terminal.terminal_index >= measurement.terminals.size();
  };
  if (std::ranges::any_of(windings_[0], lacks_reading) || std::ranges::any_of(windings_[1], lacks_reading)) {
    return;
  }
  const std::optional<WindingPhasors> first = read_winding(windings_[0], measurement);
  const std::optional<WindingPhasors> second = read_winding(windings_[1], measurement);
  const bool has_voltage_factor = first && second && update_factor(*first, *second);
  const ThreePhase first_current = sum_currents(windings_[0], measurement, {});
  const ThreePhase second_current = sum_currents(windings_[1], measurement, {});
  for (const Terminal& terminal : windings_[0]) {
    corrections[terminal.terminal_index] = {factor_};
  }
  TapCorrection& correction = corrections[windings_[0].front().terminal_index];
  if (!std::isfinite(sum_norms(first_current) + sum_norms(second_current))) {
    return;
  }
  verify_factor(first_current, second_current, has_voltage_factor);
  update_polarity(first_current, second_current);
  const double current_ratio = mismatch_ratio_ + (has_voltage_factor ? 0 : kMaxTapStepRatio);
  const double voltage_ratio = compute_voltage_mismatch_ratio();
  // A reversed VT hides half a turn, so the voltages bound the error only if they agree with `factor_`.
  const bool is_bounded = is_verified_ && voltage_ratio < kMaxVerifyingMismatchRatio && !may_be_half_turn_;
  const double error_ratio =
      (is_bounded ? std::max(voltage_ratio, current_ratio) : kMaxMismatchRatio) + bound_clock_rotation(measurement);
  const double gain = get_magnitude(voltage_factor_);
  // An angle error turns the two sequences in opposite directions, so it shows in a phase that has no restraint.
  correction.error_pu = kTapErrorMargin * error_ratio *
                            std::min(gain * get_max_magnitude(first_current), get_max_magnitude(second_current)) +
                        2 * kVoltageFactorTolerance *
                            std::min(gain * get_magnitude(compute_negative_phasor(first_current)),
                                     get_magnitude(compute_negative_phasor(second_current)));
}

/// Under a balanced load, the clock error of a merging unit measures like a phase shift.
double TapTracker::bound_clock_rotation(const Measurement& measurement) const {
  const auto has_first_unit = [&](const Terminal& terminal) {
    return measurement.terminals[terminal.terminal_index].unit ==
           measurement.terminals[windings_[0].front().terminal_index].unit;
  };
  return std::ranges::all_of(windings_[0], has_first_unit) && std::ranges::all_of(windings_[1], has_first_unit)
             ? 0
             : std::min(std::abs(std::arg(factor_)), radians_per_ms_ * to_milliseconds(measurement.max_skew));
}

void TapTracker::verify_factor(const ThreePhase& first_current, const ThreePhase& second_current,
                               bool has_voltage_factor) {
  const Phasor first = std::conj(factor_) * compute_positive_sequence(first_current);
  const Phasor second = compute_positive_sequence(second_current);
  const double through_pu = std::min(get_magnitude(first), get_magnitude(second));
  const bool has_through_current = through_pu > kMinVerifyingCurrentPu;
  if (!has_through_current && !has_voltage_factor) {
    is_verified_ = is_verified_ && ++unobserved_tick_count_ < kMaxUnobservedTickCount;
    return;
  }
  unobserved_tick_count_ = 0;
  const double ratio =
      has_through_current ? std::min(get_magnitude(first + second) / through_pu, kMaxMismatchRatio) : 0;
  mismatch_ratio_ = std::clamp(ratio, mismatch_ratio_ - kMismatchSlewRatio, mismatch_ratio_ + kMismatchSlewRatio);
  if (!is_verified_ && !has_voltage_factor && ratio < kMaxVerifyingMismatchRatio) {
    is_verified_ = true;
    mismatch_ratio_ = kMaxVerifyingMismatchRatio;
  }
  is_verified_ |= has_voltage_factor;
}

double TapTracker::compute_voltage_mismatch_ratio() const { return get_magnitude(1.0 - factor_ / voltage_factor_); }

void TapTracker::update_polarity(const ThreePhase& first_current, const ThreePhase& second_current) {
  const Phasor first = std::conj(factor_) * compute_positive_sequence(first_current);
  const Phasor second = compute_positive_sequence(second_current);
  const double through_pu = std::min(get_magnitude(first), get_magnitude(second));
  if (through_pu <= kMinVerifyingCurrentPu) {
    // A tap that moves by half a turn passes through angles that the voltages show, with either polarity.
    is_polarity_verified_ &= is_verified_ && compute_voltage_mismatch_ratio() < kMaxPolarityMismatchRatio;
    may_be_half_turn_ = false;
    return;
  }
  is_polarity_verified_ |= get_magnitude(first + second) < kMaxVerifyingMismatchRatio * through_pu;
  // No phase shift changes these magnitudes. The flag is latched, because a CT may saturate later.
  const auto [smaller_pu, larger_pu] = std::minmax(
      {get_magnitude(voltage_factor_) * std::sqrt(sum_norms(first_current)), std::sqrt(sum_norms(second_current))});
  may_be_half_turn_ =
      !is_polarity_verified_ && (may_be_half_turn_ || smaller_pu > (1 - kThroughMagnitudeTolerance) * larger_pu);
}

/// With the right factor f, conj(f) I1 = -I2, and V1 / f = V2 - Z I2.
bool TapTracker::update_factor(const WindingPhasors& first, const WindingPhasors& second) {
  const double through_pu = get_magnitude(second.current);
  if (through_pu >= kMaxVoltageDropRatio * std::min(get_magnitude(first.voltage), get_magnitude(second.voltage))) {
    return false;
  }
  // The impedance decides only how much reactive power is lost. A fault at a normal voltage takes active power.
  double impedance_factor = 1;
  if (through_pu > kTapTolerancePu) {
    const Phasor drop = second.voltage + first.voltage * std::conj(first.current / second.current);
    impedance_factor = std::clamp((drop / second.current).real(), 1 / kMaxImpedanceFactor, kMaxImpedanceFactor);
  }
  const Phasor measured_factor = first.voltage / (second.voltage - impedance_factor * second.current);
  const auto compute_mismatch = [&](Phasor factor) {
    return get_magnitude(std::conj(factor) * first.current + second.current);
  };
  const double tolerance_pu = kTapTolerancePu + kTapToleranceRatio * through_pu;
  const auto fits_better = [&](Phasor factor, Phasor other) {
    return compute_mismatch(other) > std::max(2 * compute_mismatch(factor), tolerance_pu);
  };
  const double unbalance_pu = get_magnitude(factor_ * first.negative_current + second.negative_current);
  const bool is_balanced = unbalance_pu < kMaxTapUnbalanceRatio * compute_mismatch(factor_);
  // Under a heavy load, the positive sequence of a fault's first tick fits another impedance and ratio.
  const bool is_explained =
      compute_mismatch(measured_factor) <= tolerance_pu && (is_balanced || compute_mismatch(factor_) <= tolerance_pu);
  unexplained_tick_count_ = is_explained ? 0 : std::min(unexplained_tick_count_, kTransientTickCount) + 1;
  if (fits_better(measured_factor, factor_) && is_balanced) {
    factor_ = voltage_factor_ = measured_factor;
  } else if (fits_better(factor_, measured_factor)) {
    voltage_factor_ = factor_;
  } else if (!is_verified_ || unexplained_tick_count_ == 0 || unexplained_tick_count_ > kTransientTickCount) {
    voltage_factor_ = measured_factor;
  }
  return true;
}

std::vector<TapTracker> make_tap_trackers(const SubstationConfig& config) {
  std::vector<TapTracker> trackers;
  for (const ZoneConfig& zone : config.zones) {
    if (zone.kind != ZoneKind::transformer || (!zone.ends && zone.terminals.size() != 2) ||
        std::ranges::any_of(zone.terminals, [&](const ZoneTerminal& member) {
          return find_terminal_index(config, member.terminal) == config.terminals.size();
        })) {
      continue;
    }
    const std::vector<ZoneEnd> ends = zone.ends.value_or(
        std::vector<ZoneEnd>{{{zone.terminals.front().terminal}, {}}, {{zone.terminals.back().terminal}, {}}});
    std::vector<std::size_t> other_indexes;
    for (const ZoneEnd& end : std::span(ends).subspan(1)) {
      std::ranges::copy(find_end_terminals(config, end.terminals.front()), std::back_inserter(other_indexes));
    }
    trackers.emplace_back(config, find_end_terminals(config, ends.front().terminals.front()), other_indexes);
  }
  return trackers;
}

}  // namespace wabp
