#pragma once

#include <array>
#include <cstdint>

namespace wabp {

/// A current that shows in this many ticks is no single pulse: a half sine of 7 ms shows in at most 7.
inline constexpr int kPersistenceTickCount = 8;
inline constexpr int kLatestTickCount = 3;
/// A smaller instantaneous current is noise.
inline constexpr double kMinActiveCurrentPu = 0.07;

/// The instantaneous change of a branch terminal's compensated currents from their pre-fault reference. Unlike a
/// phasor, it ends together with a pulse.
struct CurrentSamples {
  using Phases = std::array<std::int8_t, 3>;
  static constexpr std::uint8_t kMaxExponent = 15;

  /// Each value is `mantissa << (exponent + 1)` current units.
  std::uint8_t exponent = 0;
  /// Each phase at the record's tick and at the two ticks before it.
  std::array<Phases, kLatestTickCount> latest{};
  /// Its mean over three ticks, of which the last begins the kPersistenceTickCount ticks that end with the record's.
  Phases earlier{};

  std::int64_t get_scale() const { return std::int64_t{2} << (exponent & kMaxExponent); }
  bool operator==(const CurrentSamples&) const = default;
};

}  // namespace wabp
