#pragma once

#include <optional>

#include "common/core/terminal_ratings.hpp"
#include "common/core/terminal_record.hpp"
#include "protection/measurement/redundant_reading.hpp"

namespace wabp {

/// What separates a fault's current from load at one tick.
struct BreakerConditions {
  /// The bus voltage; absent if its VT has failed.
  std::optional<ThreePhase> voltage;
  /// The terminal's current before the fault.
  double load_pu = 0;
  bool is_bus_unbalanced = false;
  /// If null, the terminal's own reading is taken as correct.
  const RedundantReading* redundant_reading = nullptr;
};

/// A trip that wabp has not sent to the breaker.
struct ExternalTrip {
  /// The timeout counts from this tick.
  Tick started_at;
  bool is_from_input = false;
  /// The stage must trip nothing.
  bool is_shadow = false;
  /// The trip may be a single-pole trip for another line of the breaker, so only one pole may have had to open.
  bool may_be_for_other_line = false;
};

/// One breaker's poles, its last trip and its breaker-failure timer. The position input may be absent, late or wrong,
/// so only a pole's current proves that it has interrupted or closed again.
class BreakerMonitor {
 public:
  BreakerMonitor(Duration failure_timeout, const CurrentThresholds& thresholds_pu)
      : failure_timeout_(failure_timeout), thresholds_pu_(thresholds_pu) {}

  /// `window_start` is set if the trip is for a fault on the terminal's own element. `phases` is empty if they are
  /// unknown.
  void on_trip(std::optional<Tick> window_start, Timestamp time, TripPhases phases = {});
  /// The same at `tick`, for an earlier `trip`. Has no effect, and returns false, if the faulted poles have had
  /// no current at some tick since.
  bool on_external_trip(std::optional<Tick> window_start, Tick tick, TripPhases phases, const ExternalTrip& trip);
  /// Stops the breaker-failure timer and discards the tripped window.
  void discard_trip();
  /// Returns whether the breaker has just closed again, or flashed over, after a trip of its own element, or has
  /// ended a short dead time after any relay's trip.
  bool on_sample(Tick tick, const TerminalMeasurement& measurement, const BreakerConditions& conditions);

  /// Returns whether the position is closed, or a pole that had interrupted conducts again.
  bool is_closed() const { return is_position_closed_ || conducts_while_open_; }
  bool conducts_while_open() const { return conducts_while_open_; }
  /// Returns whether the breaker has been closed for longer than the phasor filter's length.
  bool is_steadily_closed(Tick tick) const { return is_closed() && tick >= steady_from_; }
  /// Returns whether every pole has also carried current for that long, so that the element has the bus's voltage.
  bool is_steadily_conducting(Tick tick) const { return is_steadily_closed(tick) && tick >= conducting_from_; }
  /// Returns `bus_voltage`, with 0 for each pole that is open or carries no measurable current.
  ThreePhase mask_open_poles(ThreePhase bus_voltage) const;

  bool has_timer() const { return timer_.has_value(); }
  /// Returns the start of the window for which the breaker was recently tripped, until that trip ends.
  std::optional<Tick> get_window_start() const { return is_window_executed_ ? window_start_ : std::nullopt; }
  /// Returns nullopt unless such a trip has set the timer's expiry.
  std::optional<ExternalTrip> get_external_trip() const { return timer_ ? timer_->external_trip : std::nullopt; }
  /// Returns the timer's expiry while a faulted pole carries current after it. It is the same at every tick of one
  /// failure.
  std::optional<Tick> get_suspected_failure_start() const {
    return timer_ && timer_->has_failure_current ? std::optional(timer_->expiry) : std::nullopt;
  }
  /// The same, only while neither a spurious reading of one core nor a reclosure can explain that current.
  std::optional<Tick> get_failure_start() const {
    return timer_ && timer_->is_current_confirmed ? get_suspected_failure_start() : std::nullopt;
  }

 private:
  using PoleTicks = std::array<Tick, 3>;

  /// A current that follows a pause as long as a dead time. Load after a reclosure equals the weak infeed of a stuck
  /// breaker, so both are `unknown`.
  enum class ReturnedCurrent { tripped_fault, new_fault, unknown };

  struct PoleCurrents {
    /// The poles whose phasor exceeds the detector.
    PhaseSet present;
    /// The same, without those that may read the subsidence current of a saturated CT.
    PhaseSet alternating;
  };

  /// Exists from a trip until an interruption, a breaker-failure stage or its refusal, or the window of a new fault.
  struct FailureTimer {
    Tick expiry;
    /// The last tick at which a faulted pole carried current that cannot be that of a reclosure.
    Tick last_current_tick;
    /// The last tick with `is_current_confirmed`.
    Tick last_confirmed_tick = last_current_tick;
    /// Until this tick, a pole may conduct although no faulted one reads an alternating current.
    Tick suspected_until{};
    PhaseSet faulted_phases{};
    PhaseSet possibly_faulted_phases{};
    /// The poles that have interrupted the fault's current while the position read open.
    PhaseSet interrupted_poles{};
    /// For each pole, the timeout after its first trip or after a later closure. Tick::max() without a trip.
    PoleTicks pole_expiries{Tick::max(), Tick::max(), Tick::max()};
    /// The last tick at which each pole's current flowed: in the terminal's reading, and in each RedundantReading.
    PoleTicks last_flow_ticks{};
    PoleTicks last_core_flow_ticks{};
    PoleTicks last_balance_flow_ticks{};
    PoleTicks last_larger_core_flow_ticks{};
    PoleTicks last_remainder_flow_ticks{};
    /// The first tick of a current that follows a pause as long as a dead time.
    std::optional<Tick> returned_at{};
    /// The bus voltage at the last tick of the latest pause.
    ThreePhase paused_voltage{};
    /// For how long after the timeout a faulted pole has read closed, with a measurable current under the detector.
    Duration weak_current_duration{};
    /// The position has been open while no faulted pole conducted.
    bool has_opened = false;
    /// The position has been closed at or since the trip.
    bool was_closed = false;
    bool has_failed = false;
    bool has_failure_current = false;
    /// The current has returned after a pause as long as a dead time.
    bool has_returned = false;
    /// A current has returned that needs a stage or its refusal, and that stage is not yet due.
    bool has_pending_return = false;
    /// That current is ReturnedCurrent::unknown, or it or the trip's retention has ended first. The stage is refused.
    bool is_return_unresolved = false;
    /// A faulted pole is proven to conduct the tripped fault's current at the latest tick.
    bool is_current_confirmed = false;
    std::optional<ExternalTrip> external_trip{};
  };

  /// Starts the timer unless it runs, and gives the tripped poles `expiry` unless they have an earlier one.
  FailureTimer& start_timer(Timestamp time, Tick expiry, TripPhases phases, bool is_own_element);
  Tick compute_expiry(Timestamp start) const;
  bool is_retention_over(Tick tick) const;
  void update_poles(Tick tick, const TerminalMeasurement& measurement, double load_pu);
  PoleCurrents classify_currents(const TerminalMeasurement& measurement);
  /// Returns whether the breaker has closed again after an interruption that its position confirmed.
  bool detect_reclosure(Tick tick, bool is_position_closed, const PoleCurrents& currents);
  /// Returns whether a pole conducts again after a dead time that may hold no checkpoint. Call it before
  /// update_poles().
  bool detect_fast_reclosure(Tick tick, const TerminalMeasurement& measurement, const BreakerConditions& conditions);
  /// Returns whether `pole` of `reading` exceeds the detector, and is not the subsidence current of a saturated CT.
  bool is_alternating(const CoreMeasurement& reading, std::size_t pole) const;
  /// Returns the poles of `reading` whose alternating current still flows, and updates `last_flow_ticks`.
  PhaseSet detect_flow(Tick tick, const CoreMeasurement& reading, PoleTicks& last_flow_ticks) const;

  // These require `timer_`.
  /// Returns false once the tripped fault has been interrupted, or a suspected failure can no longer be confirmed.
  bool update_timer(Tick tick, const CoreMeasurement& reading, const PoleCurrents& currents,
                    const BreakerConditions& conditions);
  /// The same, at a tick without current in any faulted pole.
  bool update_paused_timer(Tick tick, const BreakerConditions& conditions);
  /// Updates FailureTimer::weak_current_duration for the faulted `poles`. Returns whether such a current has lasted,
  /// and can no longer rise above the detector. The stage must then be refused.
  bool update_weak_current(Tick tick, const CoreMeasurement& reading, PhaseSet poles, bool is_postponed);
  ReturnedCurrent classify_returned_current(const ThreePhase& current, const BreakerConditions& conditions) const;
  /// Returns whether a current that has returned in the faulted `poles` is too recent to classify.
  bool defer_returned_current(Tick tick, PhaseSet poles, const BreakerConditions& conditions);
  /// Returns the updated FailureTimer::is_return_unresolved. `present_poles` are the faulted poles with current.
  bool update_pending_return(Tick tick, PhaseSet present_poles);
  /// Returns whether `tick` precedes the updated FailureTimer::suspected_until.
  bool update_suspicion(Tick tick, PhaseSet suspected_poles);
  PhaseSet find_faulted_poles(const ThreePhase& current, const BreakerConditions& conditions) const;
  /// Returns whether another fault may have taken the current from a breaker that is still closed.
  bool may_be_masked(Tick tick, const BreakerConditions& conditions) const;
  bool follows_dead_time(Tick tick) const;
  /// Returns the poles whose current is neither spurious nor induced in an earthed line. Call it once a tick.
  PhaseSet confirm_poles(Tick tick, const BreakerConditions& conditions);
  /// Returns the poles that may conduct although a failed core or CT reads no current. Call it once a tick.
  PhaseSet detect_hidden_flow(Tick tick, const BreakerConditions& conditions);
  /// Postpones the stage until one of `conducting_poles` has had its whole timeout. Returns the poles that had to
  /// open: after a single-pole trip, the others may carry load or feed an external fault.
  PhaseSet update_expiry(Tick tick, PhaseSet conducting_poles);
  /// Returns the pole that conducts alone, if its phase may have been faulted at the trip, and its overcurrent has
  /// lasted since the fault's first cycle. Neither a voltage dip nor a later external fault gives all three.
  PhaseSet find_late_faulted_pole(const ThreePhase& current) const;
  /// Returns whether one of `conducting_poles` has flashed over after its interruption. Call it once a tick.
  bool detect_flashover(Tick tick, PhaseSet conducting_poles);
  /// Returns the poles whose `current` cannot be that of a bus or a line that has been energized again.
  PhaseSet find_forward_fault_poles(const ThreePhase& current, const BreakerConditions& conditions) const;

  /// Returns the poles whose current is too high to be load.
  PhaseSet find_overcurrent_poles(const ThreePhase& current, const BreakerConditions& conditions) const;

  Duration failure_timeout_;
  CurrentThresholds thresholds_pu_;
  std::optional<Tick> window_start_;
  std::optional<FailureTimer> timer_;
  Timestamp tripped_at_;
  Tick last_closed_tick_;
  Tick steady_from_;
  /// The last tick at which a pole's own current was too high for load.
  Tick last_overcurrent_tick_;
  Tick conducting_from_;
  /// For each pole, the last tick whose own current exceeded the detector.
  std::array<Tick, 3> last_current_ticks_{};
  /// For each pole, the last tick without a current, or with a subsidence current only.
  std::array<Tick, 3> last_pause_ticks_{};
  /// For each pole, the decaying maximum of its squared current.
  std::array<double, 3> recent_peak_norms_{};
  /// For each pole, the last tick whose phasor exceeded the detector.
  std::array<Tick, 3> last_phasor_ticks_{};
  /// For each pole, the last tick at which it was in PoleCurrents::alternating.
  std::array<Tick, 3> last_alternating_ticks_{};
  /// For each pole, the last tick whose current may have been load.
  std::array<Tick, 3> last_load_ticks_{};
  /// For each pole, the largest current since the timer started.
  std::array<double, 3> peak_currents_pu_{};
  PhaseSet open_poles_;
  /// The poles whose overcurrent has paused for so long, and in such conditions, that they must have opened.
  PhaseSet dead_time_poles_;
  /// A command has tripped the breaker for `window_start_`.
  bool is_window_executed_ = false;
  bool is_position_closed_ = true;
  /// See TerminalMeasurement::has_position.
  bool has_position_ = true;
  bool conducts_while_open_ = false;
  bool lacks_tick_currents_ = false;
};

}  // namespace wabp
