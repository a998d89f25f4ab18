#pragma once

#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "protection/measurement/current_compensator.hpp"

namespace wabp {

/// What a tap changer does to one terminal's current.
struct TapCorrection {
  /// The transformer's complex ratio divided by the planned one.
  Phasor factor = 1;
  /// Bounds the differential current that an error of `factor` causes.
  double error_pu = 0;
};

/// Follows the ratio and the angle of a transformer whose terminals are all in this substation. A new value needs
/// both the voltages and the currents: a fault or a failed CT changes only the ratio of the currents, and a failed VT
/// only that of the voltages. A surge changes both, but not equally in the three phases.
class TapTracker {
 public:
  /// The indexes are into SubstationConfig::terminals: those of the tapped winding, and those of the other windings.
  TapTracker(const SubstationConfig& config, const std::vector<std::size_t>& tapped_indexes,
             const std::vector<std::size_t>& other_indexes);

  /// Sets the tapped winding's elements of `corrections`, which has one for each of SubstationConfig::terminals.
  void update_correction(const Measurement& measurement, std::span<TapCorrection> corrections);

 private:
  struct Terminal {
    std::size_t terminal_index = 0;
    std::size_t bus_index = 0;
    /// For the planned ratio.
    CurrentCompensator compensator;
  };
  using Winding = std::vector<Terminal>;

  /// One winding's positive sequence, referred to the series branch by the planned ratio.
  struct WindingPhasors {
    Phasor current;
    /// Divided by the series impedance.
    Phasor voltage;
    /// The current's negative sequence.
    Phasor negative_current;
  };

  static Winding make_winding(const SubstationConfig& config, const std::vector<std::size_t>& terminal_indexes);
  /// Returns the sum of the currents, referred by the planned ratio.
  static ThreePhase sum_currents(const Winding& winding, const Measurement& measurement, const ThreePhase& voltage);
  /// Returns nothing unless the readings are valid and the voltage is normal.
  static std::optional<WindingPhasors> read_winding(const Winding& winding, const Measurement& measurement);
  /// Returns false if the current is too high for the voltages to show the factor.
  bool update_factor(const WindingPhasors& first, const WindingPhasors& second);
  /// Updates `is_verified_` and `mismatch_ratio_`.
  void verify_factor(const ThreePhase& first_current, const ThreePhase& second_current, bool has_voltage_factor);
  /// Returns the difference between `factor_` and `voltage_factor_`, as a share of the latter.
  double compute_voltage_mismatch_ratio() const;
  /// Updates `is_polarity_verified_` and `may_be_half_turn_`.
  void update_polarity(const ThreePhase& first_current, const ThreePhase& second_current);
  /// Returns the part of the factor's angle, in radians, that may be a clock error.
  double bound_clock_rotation(const Measurement& measurement) const;

  std::array<Winding, 2> windings_;
  double radians_per_ms_;
  Phasor factor_ = 1;
  /// The factor according to the voltages, unless the currents have refuted it.
  Phasor voltage_factor_ = 1;
  /// The differential current that `factor_` leaves, divided by the through current, with a limited slew rate.
  double mismatch_ratio_ = 0;
  /// Whether the voltages or the currents have shown the factor since the tap could last move unobserved.
  bool is_verified_ = false;
  /// Whether a through current has shown the sign of `factor_`. The voltages cannot, because a VT may be reversed.
  bool is_polarity_verified_ = false;
  /// Whether the present currents may pass through a transformer whose factor has the opposite sign.
  bool may_be_half_turn_ = false;
  /// Consecutive ticks with neither usable voltages nor a through current.
  int unobserved_tick_count_ = 0;
  /// Consecutive ticks with usable voltages whose ratio left a differential current.
  int unexplained_tick_count_ = 0;
};

std::vector<TapTracker> make_tap_trackers(const SubstationConfig& config);

}  // namespace wabp
