#pragma once

#include <algorithm>
#include <vector>

#include "testbed/power/grid_simulator.hpp"
#include "testbed/power/network_solver.hpp"

namespace wabp {

/// The largest change of a sequence component that is not sent to a substation.
struct ChangeTolerance {
  double voltage_pu = 0;
  double current_pu = 0;
  /// Of the current itself.
  double current_fraction = 0;
};

enum class TripInputCause { relay_trip, stuck_input, lost_input };

/// Turns solutions into the updates of the substations whose instrument readings have changed.
class StatePublisher {
 public:
  /// Identifies one cause of an instrument's error. The gains of several causes multiply.
  using DistortionId = std::size_t;
  static constexpr ThreePhase kUnitGain{1, 1, 1};

  /// Throws InputError if a substation has more than kMaxChannelCount channels.
  StatePublisher(const Plan& plan, const NetworkSolver& solver);

  void set_voltage_gain(BusIndex bus, DistortionId distortion, const ThreePhase& gain);
  /// Each element of `gain` is 1, 0 or -1.
  void set_core_gain(TerminalId terminal, std::size_t core_index, DistortionId distortion, const ThreePhase& gain);
  /// Until the matching end_saturation(), the largest current that the terminal has carried saturates its CT deeply,
  /// unless it is a few times `load_pu` or less.
  void begin_saturation(TerminalId terminal, double load_pu, std::uint8_t min_time_to_saturate_ms);
  void end_saturation(TerminalId terminal);
  /// Begins or ends one failure of a position input, which then reads inverted or is missing. Returns the breaker of a
  /// terminal that has this position as an input, if any has.
  std::optional<TerminalId> set_position_failure(SwitchIndex disconnector, InstrumentFailureKind kind, bool is_present);
  std::optional<TerminalId> set_position_failure(TerminalId breaker, InstrumentFailureKind kind, bool is_present);
  /// Begins or ends one cause of the breaker's trip inputs. A failure affects one input, and always the same.
  void set_trip_inputs(TerminalId breaker, TripInputCause cause, bool is_present);
  /// Adds the current of a fault that the terminal's CT measures, but that the solver has on the CT's other side.
  void set_feeder_fault_current(TerminalId terminal, const ThreePhase& current);
  /// Makes currents jump at each step.
  void disable_dc_offsets() { has_dc_offsets_ = false; }
  void set_clock_offset(NodeId substation, Duration offset);
  /// See GridSimulator::restrict_updates().
  void restrict_updates(std::optional<AreaId> area);

  /// Returns whether a gain or a clock offset has changed since publish_changes().
  bool has_forced_update() const { return std::ranges::any_of(stations_, &Station::is_update_forced); }
  void publish_changes(Tick effective_tick, const ChangeTolerance& tolerance, const UpdateHandler& handle_update);

 private:
  /// The gains of one instrument, by cause.
  struct GainSet {
    std::vector<std::pair<DistortionId, ThreePhase>> gains;

    void set_gain(DistortionId distortion, const ThreePhase& gain);
    ThreePhase apply_gains(ThreePhase phasors) const;
  };
  /// The present failures of one position input.
  struct PositionFailures {
    int wrong_count = 0;
    int missing_count = 0;

    void set_failure(InstrumentFailureKind kind, bool is_present) {
      (kind == InstrumentFailureKind::wrong_position ? wrong_count : missing_count) += is_present ? 1 : -1;
    }
    bool reads_open(bool is_closed) const { return missing_count == 0 && is_closed == (wrong_count > 0); }
  };
  struct VoltageChannel {
    SequenceValues published{};
    GainSet gains;
  };
  struct CurrentChannel {
    SequenceValues published{};
    bool is_breaker_closed = true;
    /// In the order of TerminalConfig::disconnectors.
    std::vector<SwitchIndex> disconnectors;
    std::uint8_t open_disconnectors = 0;
    std::uint8_t unknown_disconnectors = 0;
    PositionFailures position_failures;
    int relay_trip_count = 0;
    int stuck_input_count = 0;
    int lost_input_count = 0;
    /// The bit of the trip input that fails.
    std::uint8_t failed_input_mask = 0;
    int saturation_count = 0;
    double saturating_current_pu = 0;
    std::uint8_t min_time_to_saturate_ms = 0;
    std::array<GainSet, kMaxCoreCount> core_gains;
    ThreePhase feeder_fault_current{};
    /// Of the last update.
    ThreePhase phasors{};
    PhaseSamples dc_offsets{};

    /// `dc_decay` applies to the last update's offsets. A `carrier` of 0 adds none.
    ChannelState advance_state(double dc_decay, Phasor carrier);
    std::optional<CtCondition> encode_condition() const;
  };
  struct Station {
    Duration clock_offset{};
    bool is_published = true;
    bool is_update_forced = true;
    std::optional<Tick> last_effective_tick;
    /// The largest in the last update.
    double dc_offset_pu = 0;

    double compute_offset_decay(Tick tick) const { return compute_dc_decay(tick - last_effective_tick.value_or(tick)); }
  };

  /// Also forces an update of the terminal's substation.
  CurrentChannel& modify_channel(TerminalId terminal);
  bool has_changed(std::size_t station_index, const ChangeTolerance& tolerance) const;
  std::uint8_t read_open_disconnectors(const CurrentChannel& channel) const;
  bool has_breaker_opened() const;
  void fill_channels(std::size_t station_index, bool has_dc_offsets);

  const Plan& plan_;
  const NetworkSolver& solver_;
  std::vector<VoltageChannel> voltages_;
  std::vector<CurrentChannel> currents_;
  std::vector<Station> stations_;
  /// For each switch.
  std::vector<PositionFailures> disconnector_failures_;
  StationUpdate update_;
  bool has_dc_offsets_ = true;
};

}  // namespace wabp
