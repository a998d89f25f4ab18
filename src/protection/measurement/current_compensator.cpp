#include "protection/measurement/current_compensator.hpp"

#include <numbers>
#include <utility>

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"
#include "common/core/terminal_record.hpp"

namespace wabp {
namespace {

/// A voltage divided by less can exceed the range of a record.
constexpr double kMinImpedancePu = 0.001;
/// Keeps a shunt at the end of its range below the dropout of the differential, and covers a reactor's DC offset.
constexpr double kShuntRangeMargin = 1.2;

}  // namespace

CurrentCompensator::CurrentCompensator(const TerminalConfig& config, double base_kv) {
  const double shift = config.phase_shift_degrees * std::numbers::pi / 180;
  const double own = config.ratio * std::cos(shift);
  const double zero_sequence_gain = config.removes_zero_sequence ? 0 : config.ratio;
  current_coefficients_ = {own, (zero_sequence_gain - own) / 3, config.ratio * std::sin(shift) / std::numbers::sqrt3};

  const double half_charging = get_unknown_charging_pu(config, base_kv) / 2;
  const double half_reactor = config.reactor_pu.value_or(0) / 2;
  const double midpoint = half_charging - half_reactor;
  const double susceptance = (config.charging_susceptance_pu + midpoint) / config.ratio;
  const double own_susceptance = susceptance * std::cos(shift);
  const double zero_sequence_susceptance =
      config.removes_zero_sequence ? 0 : (config.zero_sequence_susceptance_pu + midpoint) / config.ratio;
  susceptances_ = {own_susceptance, (zero_sequence_susceptance - own_susceptance) / 3,
                   susceptance * std::sin(shift) / std::numbers::sqrt3};
  current_gain_ = compute_gain(current_coefficients_);
  // A reactor cancels the charging current, but not its tolerance.
  voltage_gain_ = std::max(compute_gain(susceptances_), std::abs(config.charging_susceptance_pu) / config.ratio);
  shunt_uncertainty_ = kShuntRangeMargin * (half_charging + half_reactor) / config.ratio;

  voltage_coefficients_ = {std::cos(shift) / config.ratio, -std::cos(shift) / config.ratio / 3,
                           std::sin(shift) / config.ratio / std::numbers::sqrt3};
  const BranchImpedance impedance = config.impedance.value_or(BranchImpedance{});
  const Phasor positive{impedance.resistance_pu, impedance.reactance_pu};
  const Phasor zero{impedance.zero_sequence_resistance_pu, impedance.zero_sequence_reactance_pu};
  if (std::abs(positive) >= kMinImpedancePu && (config.removes_zero_sequence || std::abs(zero) >= kMinImpedancePu)) {
    admittance_ = 1.0 / positive;
    zero_sequence_admittance_ = config.removes_zero_sequence ? 0 : 1 / config.ratio / zero;
  }
}

void CurrentCompensator::set_tap_factor(Phasor factor) {
  if (factor == tap_factor_) {
    return;
  }
  const Phasor change = factor / std::exchange(tap_factor_, factor);
  current_coefficients_ = scale_coefficients(current_coefficients_, std::conj(change));
  susceptances_ = scale_coefficients(susceptances_, 1.0 / change);
  voltage_coefficients_ = scale_coefficients(voltage_coefficients_, 1.0 / change);
  zero_sequence_admittance_ /= get_magnitude(change);
  current_gain_ = compute_gain(current_coefficients_);
}

CurrentCompensator::Coefficients CurrentCompensator::scale_coefficients(const Coefficients& coefficients,
                                                                        Phasor factor) {
  const Phasor positive_gain = Phasor(coefficients.own, -std::numbers::sqrt3 * coefficients.cross) * factor;
  const double zero_gain = (coefficients.own + 3 * coefficients.common) * get_magnitude(factor);
  return {positive_gain.real(), (zero_gain - positive_gain.real()) / 3, -positive_gain.imag() / std::numbers::sqrt3};
}

double CurrentCompensator::get_shunt_error_bound(double voltage_error_pu) const {
  return voltage_gain_ * voltage_error_pu + shunt_uncertainty_ * kMaxVoltagePu;
}

double CurrentCompensator::compute_gain(const Coefficients& coefficients) {
  return std::abs(coefficients.own + coefficients.common) + std::abs(coefficients.common + coefficients.cross) +
         std::abs(coefficients.common - coefficients.cross);
}

inline ThreePhase CurrentCompensator::apply_coefficients(const Coefficients& coefficients, const ThreePhase& phasors) {
  const auto& [a, b, c] = phasors;
  const Phasor common = coefficients.common * (a + b + c);
  return {coefficients.own * a + common + coefficients.cross * (b - c),
          coefficients.own * b + common + coefficients.cross * (c - a),
          coefficients.own * c + common + coefficients.cross * (a - b)};
}

std::optional<ThreePhase> CurrentCompensator::divide_by_impedance(const ThreePhase& voltage) const {
  if (!admittance_) {
    return std::nullopt;
  }
  ThreePhase result = scale_phasors(apply_coefficients(voltage_coefficients_, voltage), *admittance_);
  for (Phasor& value : result) {
    value += multiply_phasor((voltage[0] + voltage[1] + voltage[2]) / 3.0, zero_sequence_admittance_);
  }
  return result;
}

ThreePhase CurrentCompensator::compensate_current(const ThreePhase& current, const ThreePhase& voltage) const {
  ThreePhase result = apply_coefficients(current_coefficients_, current);
  const ThreePhase charging = apply_coefficients(susceptances_, voltage);
  for (std::size_t phase = 0; phase < result.size(); ++phase) {
    result[phase] -= Phasor{-charging[phase].imag(), charging[phase].real()};
  }
  return result;
}

}  // namespace wabp
