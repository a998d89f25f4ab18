#pragma once

#include "common/core/config.hpp"
#include "protection/measurement/breaker_monitor.hpp"
#include "protection/measurement/bus_sample.hpp"
#include "protection/measurement/conduction_tracker.hpp"
#include "protection/measurement/current_compensator.hpp"
#include "protection/measurement/current_sampler.hpp"
#include "protection/measurement/inception_tracker.hpp"
#include "protection/measurement/masking_monitor.hpp"
#include "protection/measurement/shunt_switching_bound.hpp"
#include "protection/measurement/tap_tracker.hpp"

namespace wabp {

inline constexpr double kUnboundedCurrentPu = 2000;

/// What a terminal's record needs to know about its bus section at one tick.
struct BusConditions {
  const BusSample& sample;
  const BusMeasurement& measurement;
  ThreePhase superimposed_voltage{};
  /// The change since the previous tick.
  ThreePhase voltage_step{};
  double lowest_voltage_pu = 0;
  bool is_voltage_disturbed = false;
  bool has_failed_vt = false;
  bool has_two_cores = false;
  BusVerdict verdict;
  /// Of a section that has only couplers: their double busbar was unbalanced at the previous tick.
  bool is_coupled_zone_unbalanced = false;

  bool is_faulted() const { return verdict.state == BusState::faulted; }
};

struct TerminalInput {
  const TerminalMeasurement& measurement;
  const BusConditions& bus;
  /// The pre-fault current.
  ThreePhase reference_current{};
  /// The bound on the error of the current. It must include the current's change in the last tick, which covers a clock
  /// error of up to one tick.
  double error_pu = 0;
  /// The reading of a second core that disagrees.
  const ThreePhase* other_current = nullptr;
  /// The part of `error_pu` that healthy CTs do not need, and that therefore covers a failed VT too.
  double margin_pu = 0;
  /// Required while TerminalMonitor::has_failure_timer().
  const RedundantReading* redundant_reading = nullptr;
  /// A disconnector reads open, so the element may have another voltage than the bus.
  bool is_isolated = false;
};

/// Maintains the direction, currents, breaker state and checkpoints in one terminal's record.
class TerminalMonitor {
 public:
  TerminalMonitor(const SubstationConfig& config, const TerminalConfig& terminal);

  /// See StationMonitor::on_trip().
  bool on_trip(const Window& window, Timestamp time, TripPhases phases, const std::optional<ExternalTrip>& external);
  void discard_trip() { breaker_.discard_trip(); }
  bool has_failure_timer() const { return breaker_.has_timer(); }

  void set_tap(const TapCorrection& tap);

  /// Returns whether `change` exceeds the noise and the load variation of a current of `current_pu`.
  bool is_current_disturbed(const ThreePhase& change, double current_pu) const;
  /// Notes the first change of the current after the newest checkpoint.
  static void mark_current_change(Tick tick, TerminalRecord& record);
  /// Appends `count` checkpoints of bad quality, discarding the oldest.
  void advance_checkpoints(std::size_t count, TerminalRecord& record) const;

  /// `record` holds the bus section's flags.
  void update_record(const TerminalInput& input, TerminalRecord& record);
  /// Replaces update_record() while a reading of the bus section is invalid. A breaker failure shows in the terminal's
  /// own current, and must then be refused.
  void update_invalid_record(Tick tick, const TerminalMeasurement& measurement, TerminalRecord& record);
  /// Sets TerminalRecord::voltages after update_record(), if the terminal has an impedance.
  void add_voltages(const BusConditions& bus, std::uint8_t ct_evidence, TerminalRecord& record) const;

  /// Returns whether the reporter needs the voltages of `record` whatever its direction.
  bool is_idle_voltage_due(Tick tick, const TerminalRecord& record) const;

  /// Returns the phases of the record's currents that `phases` of the measured current affect.
  std::uint8_t encode_phases(PhaseSet phases) const;
  const InceptionTracker& get_inceptions() const { return inceptions_; }
  /// Returns whether the change from the pre-fault reference points behind the terminal, whatever later steps showed.
  bool is_reference_reverse() const { return is_reference_reverse_; }
  /// Returns whether the zone of the terminal's element has ZoneConfig::ends.
  bool has_zone_ends() const { return has_zone_ends_; }
  std::size_t get_checkpoint_capacity() const { return checkpoint_capacity_; }

 private:
  Direction compute_direction(const ThreePhase& superimposed_current, double current_pu,
                              const BusConditions& bus) const;
  void update_since(Tick tick, Direction direction, TerminalRecord& record);
  PhaseSet detect_fault_infeed(const ThreePhase& superimposed_current, const BusConditions& bus) const;
  PhaseSet detect_reverse_inception(const ThreePhase& current_step, const BusConditions& bus);
  PhaseSet detect_overcurrent(const BusConditions& bus, const TerminalMeasurement& measurement, double current_pu,
                              bool is_disturbed);
  void update_end_state(const TerminalInput& input, bool is_picked_up, bool has_overcurrent, TerminalRecord& record);
  void update_switching_bound(const TerminalInput& input, const ThreePhase& current_step);
  void update_currents(const TerminalInput& input, std::uint8_t overcurrent_phases, TerminalRecord& record);

  CurrentThresholds thresholds_pu_;
  CurrentCompensator compensator_;
  /// Of the record's phasors.
  int min_exponent_;
  BreakerMonitor breaker_;
  ConductionTracker conduction_;
  InceptionTracker inceptions_;
  MaskingMonitor masking_monitor_;
  CurrentSampler sampler_;
  ShuntSwitchingBound switching_bound_;
  /// See bound_series_impedance().
  double impedance_pu_;
  double tap_error_pu_ = 0;
  bool is_transformer_;
  bool has_line_shunt_;
  std::uint8_t impedance_share_;
  /// The zone of the terminal's line or transformer.
  std::optional<ZoneId> element_zone_;
  std::size_t checkpoint_capacity_ = 0;
  Tick direction_since_;
  Tick last_voltage_loss_;
  ThreePhase previous_current_{};
  bool has_zone_ends_ = false;
  /// The terminal would measure over twice its pickup if it alone energized its element.
  bool has_measurable_charging_ = false;
  bool is_reference_reverse_ = false;
  std::optional<double> load_pu_;
  std::array<Tick, 3> overcurrent_until_{};
  std::array<Tick, 3> reverse_inception_until_{};
};

}  // namespace wabp
