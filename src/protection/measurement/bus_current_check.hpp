#pragma once

#include "protection/measurement/bus_sample.hpp"
#include "protection/measurement/shunt_switching_bound.hpp"

namespace wabp {

/// Finds the phases in which the mismatch of a bus section can be a fault's current at the latest tick. A differential
/// element also operates on a pulse that has ended, on plant that the plan lacks, and on a current that
/// flows through the CT of an open breaker without reaching the bus.
class BusCurrentCheck {
 public:
  /// Takes one terminal's reading of the next tick. `position` counts the terminals of the bus section.
  /// `is_foreign`: in a double busbar, the terminal is on another busbar than the VT.
  void add_reading(std::size_t position, const CoreMeasurement& reading, bool is_breaker_closed,
                   bool is_foreign = false);
  /// Completes the tick, after add_reading() for each terminal, and returns those phases.
  PhaseSet finish_tick(const BusMeasurement& bus);
  /// Returns the breakers whose CTs have a current in the latest reading that may not reach the bus: they read open, or
  /// were idle beside another source, which a fault of the bus would draw on too.
  TerminalSet get_unproven_breakers() const { return isolated_breakers_ | resumed_breakers_; }
  /// Returns whether switched plant that the plan lacks explains the present mismatch.
  bool may_be_switched_plant() const { return switching_bound_.get_bound() > 0; }

 private:
  /// Of one phase.
  struct Sums {
    Phasor mismatch{};
    /// The part of `mismatch` that the CTs of open breakers contribute.
    Phasor isolated_current{};
    double restraint_pu = 0;
    double sample_pu = 0;
    double increment_pu = 0;
  };

  struct Pause {
    /// The reading of a breaker that may be open. Empty while it conducts.
    std::optional<double> idle_current_pu;
    /// Since the interruption of a load that the phasor still holds; otherwise 0.
    int tick_count = 0;
  };

  /// Updates `pauses_` and `resumed_breakers_`. `has_current`: the phasor or the increment exceeds the noise.
  void update_conduction(std::size_t position, const CoreMeasurement& reading, bool has_current);
  /// Returns the largest mismatch that an impulse or switched plant explains. Must be called once in each tick.
  double update_healthy_bound(const BusMeasurement& bus, bool is_disturbed);

  std::array<Sums, 3> sums_{};
  /// The sum of the readings' CoreMeasurement::impulse_error_pu.
  double impulse_error_pu_ = 0;
  ShuntSwitchingBound switching_bound_{0};
  /// The latest input of `switching_bound_`. Its tick counts the calls of finish_tick().
  TerminalChange change_;
  /// At the last tick without a mismatch.
  ThreePhase reference_voltage_{};
  /// The breakers whose CTs contribute to Sums::isolated_current.
  TerminalSet isolated_breakers_;
  /// By position: for how long a breaker that reads open still counts as closed, unless its current ends.
  std::array<int, TerminalSet{}.size()> remaining_opening_ticks_{};
  /// The open breakers whose current has not ended since it balanced the bus section.
  TerminalSet conducting_breakers_;
  /// By position.
  std::array<Pause, TerminalSet{}.size()> pauses_{};
  /// For this long, the other CTs' sum holds the load that one of `resumed_breakers_` has interrupted.
  int remaining_decay_ticks_ = 0;
  /// The breakers whose current began beside another source, and has not yet balanced the bus section for a cycle.
  TerminalSet resumed_breakers_;
  int balanced_tick_count_ = 0;
  /// The largest current of a closed breaker on the VT's busbar: in this tick, and in the last one without a mismatch.
  double largest_current_pu_ = 0;
  double load_pu_ = 0;
};

}  // namespace wabp
