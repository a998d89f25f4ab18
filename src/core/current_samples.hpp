#pragma once

#include <array>
#include <cstdint>

namespace wabp {

/// A current that shows in this many ticks is no single pulse: a half sine of 7 ms shows in at most 7.
inline constexpr int kPersistenceTickCount = 8;
/// A change counts while it exceeds this share of its peak, and the minimum of its quantity.
inline constexpr double kActiveRatio = 0.25;
inline constexpr double kMinActiveCurrentPu = 0.07;
inline constexpr double kMinActiveVoltagePu = 0.02;
/// A branch's end whose current changes by less is weak, and relies on the change of its voltage.
inline constexpr double kMaxWeakCurrentPu = 1;

/// The instantaneous change of a branch terminal's compensated currents from their pre-fault reference. Unlike a
/// phasor, it ends together with a pulse.
struct CurrentSamples {
  static constexpr std::uint8_t kMaxExponent = 15;

  /// Each value is `mantissa << (exponent + 1)` current units.
  std::uint8_t exponent = 0;
  /// The terminal also measures an earlier or an external event, which could satisfy a persistence interlock.
  bool has_other_event = false;
  /// Each phase at the record's tick, and its mean over the three ticks that ended kPersistenceTickCount earlier.
  std::array<std::int8_t, 3> present{};
  std::array<std::int8_t, 3> earlier{};

  std::int64_t get_scale() const { return std::int64_t{2} << (exponent & kMaxExponent); }
  bool operator==(const CurrentSamples&) const = default;
};

}  // namespace wabp
