#pragma once

#include <span>
#include <vector>

#include "common/core/measurement.hpp"

namespace wabp {

/// A power swing or an off-nominal frequency gives every waveform a standing increment. This filter predicts that
/// increment for one bus section and subtracts it, so that the remainder is the increment of an event.
/// All channels start and stop together, so the subtraction keeps the sum of the currents.
class SwingFilter {
 public:
  explicit SwingFilter(double frequency_hz);

  /// `pickup_pu` is the terminal's least measurable current.
  void add_terminal(double pickup_pu) { terminals_.push_back({.pickup_pu = pickup_pu}); }

  /// Each of `terminals` must have a second core.
  void add_measurements(Tick tick, const BusMeasurement& bus, std::span<const TerminalMeasurement* const> terminals);

  /// Returns whether the latest tick has a standing increment. The two functions below are valid only then.
  bool is_active() const { return tick_ < active_until_; }
  BusMeasurement filter_bus(BusMeasurement measurement) const;
  TerminalMeasurement filter_terminal(std::size_t position, TerminalMeasurement measurement) const;
  /// Returns whether the voltage has just left its swing while no current has, as only a failing VT's reading does.
  bool has_vt_step() const { return has_vt_step_; }

 private:
  /// The positive-sequence space vector of an increment, and its change in a tick apart from the nominal rotation.
  struct Trend {
    Phasor value{};
    Phasor slope{};

    void advance_tick(Phasor rotation);
    PhaseSamples subtract_from(const PhaseSamples& increment) const;
  };

  /// The three phases of a VT or of a core.
  struct Channel {
    /// Follows every increment.
    Trend tracked;
    /// Is subtracted. From an event on, it continues the trend that preceded the event.
    Trend held;

    /// Returns the largest error of the prediction, beyond what the swing's unbalance explains.
    double track_increment(const PhaseSamples& increment, Phasor rotation);
  };

  struct Terminal {
    double pickup_pu = 0;
    std::array<Channel, 2> cores{};
  };

  void hold_trends();

  /// In one tick at the nominal frequency.
  Phasor rotation_;
  Channel voltage_;
  std::vector<Terminal> terminals_;
  Tick tick_;
  /// The last tick at which an increment differed from its prediction.
  Tick last_event_tick_;
  /// Since when every call of hold_trends() has found a trend.
  Tick trend_since_ = Tick::max();
  Tick active_until_;
  /// A current has differed from its prediction since the trends were last held.
  bool has_current_event_ = false;
  bool has_vt_step_ = false;
};

}  // namespace wabp
