#include "protection/measurement/two_cores/swing_filter.hpp"

#include <boost/math/constants/constants.hpp>
#include <utility>

#include "common/core/phasor_math.hpp"
#include "protection/measurement/two_cores/core_monitor.hpp"

namespace wabp {
namespace {

using boost::math::double_constants::root_three;
using boost::math::double_constants::two_pi;

/// The gains of an alpha-beta filter that follows a slip of 5 Hz within 3%.
constexpr double kValueGain = 0.3;
constexpr double kSlopeGain = 0.04;
/// The negative and zero sequences of a swing on untransposed lines, as a share of its positive sequence.
constexpr double kUnbalanceRatio = 0.15;
/// A larger error of the prediction is an event.
constexpr double kEventVoltagePu = 0.02;
constexpr double kEventPickupMultiple = 4;
constexpr double kEventLoadRatio = 0.02;
/// A VT that opens or reverses changes its reading by more.
constexpr double kVtStepPu = 0.2;
/// A smaller trend is noise, and is not subtracted.
constexpr double kMinTrendVoltagePu = 0.005;
constexpr double kMinTrendPickupMultiple = 2;
/// A younger trend may be the start of an event that has not yet exceeded the limits above.
constexpr std::chrono::milliseconds kMinTrendDuration = 3ms;
/// After an event, its decaying DC offset is in the increments for this long.
constexpr std::chrono::milliseconds kOffsetDecayTime = 100ms;

}  // namespace

void SwingFilter::Trend::advance_tick(Phasor rotation) {
  value = multiply_phasor(value + slope, rotation);
  slope = multiply_phasor(slope, rotation);
}

PhaseSamples SwingFilter::Trend::subtract_from(const PhaseSamples& increment) const {
  return {increment[0] - value.real(), increment[1] + (value.real() - root_three * value.imag()) / 2,
          increment[2] + (value.real() + root_three * value.imag()) / 2};
}

double SwingFilter::Channel::track_increment(const PhaseSamples& increment, Phasor rotation) {
  tracked.advance_tick(rotation);
  const PhaseSamples error = tracked.subtract_from(increment);
  const double excess_pu = get_max_value(error) - kUnbalanceRatio * get_magnitude(tracked.value);
  const Phasor error_vector{(2 * error[0] - error[1] - error[2]) / 3, (error[1] - error[2]) / root_three};
  tracked.value += kValueGain * error_vector;
  tracked.slope += kSlopeGain * error_vector;
  if (!std::isfinite(std::norm(tracked.value))) {
    tracked = {};
    return std::numeric_limits<double>::infinity();
  }
  return excess_pu;
}

SwingFilter::SwingFilter(double frequency_hz) : rotation_(std::polar(1.0, two_pi * frequency_hz / 1000)) {}

void SwingFilter::add_measurements(Tick tick, const BusMeasurement& bus,
                                   std::span<const TerminalMeasurement* const> terminals) {
  if (tick != std::exchange(tick_, tick) + 1ms) {
    last_event_tick_ = tick;
    active_until_ = {};
  }
  // The held trends must not include this tick, whose increments may hold the start of an event.
  if (tick > last_event_tick_ + kOffsetDecayTime) {
    hold_trends();
  }
  const double voltage_error_pu = voltage_.track_increment(bus.increment, rotation_);
  bool has_current_event = false;
  for (std::size_t position = 0; position < terminals_.size(); ++position) {
    Terminal& terminal = terminals_[position];
    const std::array<const CoreMeasurement*, 2> readings{terminals[position], &*terminals[position]->second_core};
    // A change of one core alone is a failure of that core, after which the other still needs the filter.
    bool have_both_changed = true;
    for (std::size_t index = 0; index < readings.size(); ++index) {
      have_both_changed &=
          terminal.cores[index].track_increment(readings[index]->increment, rotation_) >
          kEventPickupMultiple * terminal.pickup_pu + kEventLoadRatio * get_max_magnitude(readings[index]->current);
      if (is_active()) {
        terminal.cores[index].held.advance_tick(rotation_);
      }
    }
    has_current_event |= have_both_changed;
  }
  if (is_active()) {
    voltage_.held.advance_tick(rotation_);
  }
  has_current_event_ |= has_current_event;
  has_vt_step_ =
      is_active() && !has_current_event_ && get_max_value(voltage_.held.subtract_from(bus.increment)) > kVtStepPu;
  if (has_current_event || voltage_error_pu > kEventVoltagePu) {
    last_event_tick_ = tick;
  }
}

void SwingFilter::hold_trends() {
  bool has_trend = std::norm(voltage_.tracked.value) > kMinTrendVoltagePu * kMinTrendVoltagePu;
  voltage_.held = voltage_.tracked;
  for (Terminal& terminal : terminals_) {
    const double min_trend_pu = kMinTrendPickupMultiple * terminal.pickup_pu;
    for (Channel& core : terminal.cores) {
      has_trend |= std::norm(core.tracked.value) > min_trend_pu * min_trend_pu;
      core.held = core.tracked;
    }
  }
  has_current_event_ = false;
  trend_since_ = has_trend ? std::min(trend_since_, tick_) : Tick::max();
  active_until_ = trend_since_ <= tick_ - kMinTrendDuration ? tick_ + kErrorHoldTime : Tick{};
}

BusMeasurement SwingFilter::filter_bus(BusMeasurement measurement) const {
  measurement.increment = voltage_.held.subtract_from(measurement.increment);
  return measurement;
}

TerminalMeasurement SwingFilter::filter_terminal(std::size_t position, TerminalMeasurement measurement) const {
  const auto& [first, second] = terminals_[position].cores;
  measurement.increment = first.held.subtract_from(measurement.increment);
  measurement.second_core->increment = second.held.subtract_from(measurement.second_core->increment);
  return measurement;
}

}  // namespace wabp
