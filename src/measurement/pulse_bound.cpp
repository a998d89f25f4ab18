#include "measurement/pulse_bound.hpp"

#include <numbers>
#include <utility>

#include "core/phasor_math.hpp"
#include "measurement/two_cores/onset_detector.hpp"

namespace wabp {
namespace {

/// No half wave with a lower peak reaches the default pickup.
constexpr double kMinPulseCurrentPu = 0.25;
/// The clearing of a fault in front has the increments of an injection, but starts from a lower voltage.
constexpr double kMinQuietVoltagePu = 0.9;
/// Longer than the zero crossing of an increment.
constexpr int kMinQuietTickCount = 10;
/// After a cycle at 60 Hz, the increment is no longer the event's current.
constexpr int kMaxEventTickCount = 16;
/// The least mean voltage against the current. It exceeds a capacitive VT's transient at a bolted fault.
constexpr double kMinOpposingVoltagePu = 0.3;
/// What 1 pu for one tick adds to the phasor at 60 Hz, times 2 for the filter's DC offset rejection.
constexpr double kPhasorPerTickCharge = 2 * std::numbers::sqrt2 * 60 / 1000;
/// A pulse of 3 ms shows in at most this many ticks.
constexpr int kMaxPulseTickCount = 4;
/// Shares of an increment's peak: in the tick in which a pulse ends, and afterwards.
constexpr double kMaxFallingRatio = 0.9;
constexpr double kMaxRecoveredRatio = 0.3;

}  // namespace

/// A fault is passive, so from its inception on it has only absorbed energy.
bool PulseBound::delivers_energy() const {
  const std::size_t phase = find_largest_phase(event_.charges);
  const auto [a, b, c] = event_.energies;
  // An event behind the terminal, or a fault with a reversed VT, has a positive incremental energy.
  return event_.incremental_energy < 0 &&
         std::max(event_.energies[phase], a + b + c) < -kMinOpposingVoltagePu * event_.charges[phase];
}

/// Saturation ends a fault's measured current too, but not the change of its voltage.
bool PulseBound::update_recovery(double current_pu, double voltage_pu) {
  if (event_.tick_count <= kMaxPulseTickCount) {
    event_.peak_current_pu = std::max(event_.peak_current_pu, current_pu);
    event_.peak_voltage_pu = std::max(event_.peak_voltage_pu, voltage_pu);
    return current_pu < kMaxFallingRatio * event_.peak_current_pu;
  }
  event_.has_outlasted_pulse |= current_pu > kMaxRecoveredRatio * event_.peak_current_pu ||
                                voltage_pu > kMaxRecoveredRatio * event_.peak_voltage_pu;
  return !event_.has_outlasted_pulse;
}

double PulseBound::update_bound(const BusMeasurement& bus, const PhaseSamples& current_increment) {
  if (!bus.samples) {
    return 0;
  }
  const PhaseSamples previous_voltage = std::exchange(previous_voltage_, *bus.samples);
  const double current_pu = get_max_value(current_increment);
  const bool is_quiet = current_pu < kMinPulseCurrentPu && get_min_magnitude(bus.voltage) > kMinQuietVoltagePu;
  quiet_tick_count_ = is_quiet ? std::min(quiet_tick_count_ + 1, kMinQuietTickCount) : 0;
  remaining_tick_count_ = std::max(remaining_tick_count_ - 1, 0);
  held_bound_pu_ = remaining_tick_count_ > 0 ? held_bound_pu_ : 0;
  if (quiet_tick_count_ == kMinQuietTickCount) {
    event_ = {};
  }
  if (quiet_tick_count_ == kMinQuietTickCount || event_.tick_count == kMaxEventTickCount) {
    return held_bound_pu_;
  }
  ++event_.tick_count;
  for (std::size_t phase = 0; phase < current_increment.size(); ++phase) {
    event_.charges[phase] += std::abs(current_increment[phase]);
    event_.energies[phase] += current_increment[phase] * ((*bus.samples)[phase] + previous_voltage[phase]) / 2;
    event_.incremental_energy += current_increment[phase] * bus.increment[phase];
  }
  const double bound_pu = std::max(held_bound_pu_, kPhasorPerTickCharge * get_max_value(event_.charges));
  const bool is_recovering = update_recovery(current_pu, get_max_value(bus.increment));
  if (delivers_energy() || (is_recovering && quiet_tick_count_ + 1 == kMinQuietTickCount)) {
    held_bound_pu_ = bound_pu;
    remaining_tick_count_ = kWindowTickCount;
  }
  return is_recovering ? bound_pu : held_bound_pu_;
}

}  // namespace wabp
