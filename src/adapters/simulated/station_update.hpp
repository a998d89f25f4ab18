#pragma once

#include <array>
#include <cstdint>

#include "core/identifiers.hpp"
#include "core/static_vector.hpp"
#include "core/time.hpp"

namespace wabp {

/// Most buses and terminals together in one simulated substation.
inline constexpr std::size_t kMaxChannelCount = 255;
inline constexpr double kChannelUnitsPerPu = 65536;

/// The steady-state voltages of one bus, or the currents of one terminal.
struct ChannelState {
  /// Real and imaginary parts of phases A, B and C, in units of 1 / kChannelUnitsPerPu.
  std::array<std::int32_t, 6> parts{};
  bool is_breaker_closed = true;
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

/// Returns the length of the simulated phasor filter: one cycle, in whole ticks.
constexpr std::chrono::milliseconds get_filter_length(double frequency_hz) {
  return std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(1 / frequency_hz));
}

}  // namespace wabp
