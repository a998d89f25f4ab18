#pragma once

#include <array>
#include <cstdint>
#include <numbers>
#include <optional>

#include "common/core/identifiers.hpp"
#include "common/core/measurement.hpp"
#include "common/core/static_vector.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// Most buses and terminals together in one simulated substation.
inline constexpr std::size_t kMaxChannelCount = 255;
inline constexpr double kChannelUnitsPerPu = 65536;
inline constexpr std::size_t kMaxCoreCount = 2;
/// Of every current's DC offset. It differs from the time constant that the phasor estimator assumes.
inline constexpr double kDcTimeConstantMs = 40;

/// The lowest knee current of any core, relative to CtCondition::saturating_current.
inline constexpr double kMinKneeRatio = 0.5;

/// How a CT departs from its accuracy class.
struct CtCondition {
  /// For each core and phase: 1, 0 if open, or -1 if reversed. A CT with one core has the product of both.
  std::array<std::array<std::int8_t, 3>, kMaxCoreCount> core_gains{{{1, 1, 1}, {1, 1, 1}}};
  /// If positive, each core's burden is so high that this RMS current saturates it deeply. In the units of
  /// ChannelState.
  std::int32_t saturating_current = 0;
  /// From the start of `saturating_current`. Until then the flux stays under the knee, as with an opposing remanence.
  std::uint8_t min_time_to_saturate_ms = 0;

  bool operator==(const CtCondition&) const = default;
};

/// The number of inputs with which a breaker's relays announce their trip, and their bits in TripInputs.
inline constexpr std::size_t kSimulatedTripInputCount = 2;
inline constexpr std::uint8_t kSimulatedTripInputMask = (1U << kSimulatedTripInputCount) - 1;

/// The voltages of one bus, or the primary currents of one terminal, in units of 1 / kChannelUnitsPerPu.
struct ChannelState {
  /// Real and imaginary parts of phases A, B and C.
  std::array<std::int32_t, 6> parts{};
  bool is_breaker_closed = true;
  /// At the start of the state. As in an inductive circuit, they keep a current continuous, until a breaker opens.
  std::array<std::int32_t, 3> dc_offsets{};
  std::optional<CtCondition> ct_condition;
  /// See TerminalMeasurement.
  std::uint8_t open_disconnectors = 0;
  std::uint8_t unknown_disconnectors = 0;
  bool has_position = true;
  /// One bit for each trip input.
  std::uint8_t asserted_trip_inputs = 0;
  std::uint8_t invalid_trip_inputs = 0;

  /// In per unit.
  Phasor get_phasor(std::size_t phase) const {
    return {parts[2 * phase] / kChannelUnitsPerPu, parts[2 * phase + 1] / kChannelUnitsPerPu};
  }
  double get_saturating_current_pu() const {
    return ct_condition ? ct_condition->saturating_current / kChannelUnitsPerPu : 0;
  }
};

/// The state of one substation from `effective_tick` on. Replaces an earlier update for the same tick.
struct StationUpdate {
  NodeId substation{};
  Tick effective_tick;
  /// The substation's clock minus the true time. Applies on arrival.
  Duration clock_offset{};
  /// The buses, then the terminals, in the order of the substation's configuration.
  StaticVector<ChannelState, kMaxChannelCount> channels;
};

/// The measurement of `effective_tick` already holds one tick of the new state.
constexpr Timestamp get_state_start(Tick effective_tick) { return effective_tick - 1ms; }

/// Returns the factor that turns a phasor into a complex number whose real part is the waveform at `time`.
inline Phasor compute_carrier(Timestamp time, double frequency_hz) {
  // Thirty seconds hold whole cycles of every nominal frequency.
  const double cycle_count = frequency_hz * to_milliseconds(time.time_since_epoch() % 30s) / 1e3;
  return std::polar(std::numbers::sqrt2, 2 * std::numbers::pi * cycle_count);
}

inline double compute_dc_decay(Duration elapsed) { return std::exp(-to_milliseconds(elapsed) / kDcTimeConstantMs); }

/// Returns the length of the simulated phasor filter: one cycle, in whole ticks.
constexpr std::chrono::milliseconds get_filter_length(double frequency_hz) {
  return std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(1 / frequency_hz));
}

}  // namespace wabp
