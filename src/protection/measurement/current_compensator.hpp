#pragma once

#include <cmath>
#include <numbers>

#include "common/core/measurement.hpp"
#include "common/core/station_layout.hpp"

namespace wabp {

/// Refers a terminal's current to its element's series branch, so that a healthy element's currents sum to zero.
class CurrentCompensator {
 public:
  /// `base_kv` is that of the terminal's bus.
  CurrentCompensator(const TerminalConfig& config, double base_kv);

  /// Sets the transformer's complex ratio divided by the configured one.
  void set_tap_factor(Phasor factor);

  /// A shunt that is known only as a range, such as a reactor that may be in or out, is compensated at its midpoint.
  ThreePhase compensate_current(const ThreePhase& current, const ThreePhase& voltage) const;

  /// Returns the voltage on the series branch divided by its impedance; nothing if that is not configured or too small.
  std::optional<ThreePhase> divide_by_impedance(const ThreePhase& voltage) const;

  /// Returns the largest error of the result for an error of 1 pu in the current.
  double get_current_gain() const { return current_gain_; }
  /// Returns the largest charging current that is compensated for a voltage of 1 pu.
  double get_voltage_gain() const { return voltage_gain_; }
  /// Returns the largest shunt current that remains in the result if each phase of the element is within
  /// `voltage_error_pu` of the voltage that was compensated.
  double get_shunt_error_bound(double voltage_error_pu) const;
  /// Returns the least current that the terminal's share of the element's shunts takes at a voltage of 1 pu.
  double get_least_shunt_current() const {
    return std::hypot(susceptances_.own, std::numbers::sqrt3 * susceptances_.cross) - shunt_uncertainty_;
  }

 private:
  /// Each phase of the result is `own * x[phase] + common * sum(x) + cross * (x[phase + 1] - x[phase + 2])`.
  struct Coefficients {
    double own = 0;
    double common = 0;
    double cross = 0;
  };

  static ThreePhase apply_coefficients(const Coefficients& coefficients, const ThreePhase& phasors);
  static double compute_gain(const Coefficients& coefficients);
  /// Multiplies the positive sequence of the result by `factor`, and the zero sequence by its magnitude.
  static Coefficients scale_coefficients(const Coefficients& coefficients, Phasor factor);

  Phasor tap_factor_ = 1;
  Coefficients current_coefficients_;
  Coefficients susceptances_;
  /// Refers the positive and negative sequences of a voltage, and removes its zero sequence.
  Coefficients voltage_coefficients_;
  std::optional<Phasor> admittance_;
  Phasor zero_sequence_admittance_;
  double current_gain_;
  double voltage_gain_;
  /// How far the true susceptance may be from the compensated one.
  double shunt_uncertainty_;
};

}  // namespace wabp
