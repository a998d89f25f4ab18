#pragma once

#include "common/core/config.hpp"

// The evidence of the dead-station stage; see docs/internals/dead-station.md.

namespace wabp {

/// They span the time before a fault, and the delay twice: it restarts at each step of a current.
inline constexpr std::size_t kDeadStationSampleCount = 76;
/// A node that has sent nothing for this time is silent.
inline constexpr Duration kStationSilenceTimeout = 150ms;
/// The ticks that can decide a window lie between these times after its start. Before the first, the phasor filter does
/// not show that a fault ended at the start.
inline constexpr Duration kMinDeadStationEvidenceAge = 6ms;
inline constexpr Duration kMaxDeadStationEvidenceAge = 38ms;

/// Samples are taken at the multiples of this interval. 32 of them span the delay.
constexpr std::chrono::milliseconds get_sample_interval(const DeadStationConfig& station) {
  return std::max(8ms, std::chrono::ceil<std::chrono::milliseconds>(station.delay / 32));
}

/// DeadStationSample::kHasStepBit compares a sample with the latest that is at least this much older.
inline constexpr Duration kStepComparisonAge = 16ms;

/// The sum of one substation's DeadStationConfig::far_terminals at one tick, rotated by their clock numbers.
struct DeadStationSample {
  static constexpr std::uint8_t kIsMeasuredBit = 1U << 0U;
  /// Each terminal has good quality and two cores.
  static constexpr std::uint8_t kIsUsableBit = 1U << 1U;
  /// A phase-to-ground or phase-to-phase voltage is under 0.8 pu somewhere on a line that carries current.
  static constexpr std::uint8_t kHasUndervoltageBit = 1U << 2U;
  /// A CT that carries a fault current out of the zone may be saturated.
  static constexpr std::uint8_t kHasUnreliableOutflowBit = 1U << 3U;
  /// A breaker is open, or has just closed.
  static constexpr std::uint8_t kMayEnergizeBit = 1U << 4U;
  /// The current in a phase of one terminal has changed, as it does when a fault begins, evolves or ends. A change of
  /// DeadStationReport::omitted_breakers counts too, so that every tick of a window selects the same breakers.
  static constexpr std::uint8_t kHasStepBit = 1U << 5U;
  /// The substation's voltage was opposed to the station's own, so `voltage` may have the wrong sign.
  static constexpr std::uint8_t kMayBeReversedBit = 1U << 6U;
  static constexpr double kVoltageUnitsPerPu = 100;

  std::uint8_t flags = 0;
  std::uint8_t exponent = 0;
  /// For each core, the real and imaginary parts of the positive and then the negative sequence, in units of
  /// `1 << exponent` current units.
  std::array<std::int8_t, 8> mantissas{};
  /// The real and imaginary parts of the highest positive-sequence voltage.
  std::array<std::int8_t, 2> voltage{};

  bool has_flag(std::uint8_t bit) const { return (flags & bit) != 0; }
};

/// The part of a TerminalRecord that the logs keep as the evidence of a dead-station stage.
struct FarTerminalReading {
  TerminalId terminal{};
  Direction direction = Direction::none;
  std::uint8_t flags = 0;
  PhaseCurrents currents;
};

/// From a far end to both masters and to the zone's other far ends, one delay after a disturbance. A master
/// forwards those that trip the zone to its peer.
struct DeadStationReport {
  static constexpr std::uint8_t kTypeCode = 29;
  ZoneId zone{};
  NodeId far_end{};
  /// The far end's compute_dead_station_hash().
  ConfigHash config_hash{};
  Tick tick;
  /// The sender reports only because another far end does.
  bool is_echo = false;
  bool is_station_heard = false;
  /// Bit `index`: the far end's breaker of that index among its own in ZoneConfig::breakers leads to no line of the
  /// station, because a disconnector isolates that line.
  std::uint8_t omitted_breakers = 0;
  /// The positive-sequence current at `tick` that may feed a fault in the far end itself, behind an open switch.
  CompactCurrent stub_current;
  /// Oldest first. The last is of `tick`.
  std::array<DeadStationSample, kDeadStationSampleCount> samples{};
  StaticVector<FarTerminalReading, kMaxFarTerminalsPerSubstation> readings;
};

/// From a far end to the station and to the other far ends, unless it has just heard them. Any substation answers it.
struct StationProbe {
  static constexpr std::uint8_t kTypeCode = 30;
  bool is_answer = false;
};

/// A master's answer to a DeadStationReport about a station that it hears. Its peer gets a copy.
struct StationHeard {
  static constexpr std::uint8_t kTypeCode = 31;
  ZoneId zone{};
};

}  // namespace wabp
