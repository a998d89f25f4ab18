#pragma once

#include <bitset>
#include <vector>

#include "common/core/decision.hpp"
#include "common/core/measurement.hpp"

namespace wabp {

using TerminalSet = std::bitset<kMaxZoneTerminals>;
using PhaseSet = std::bitset<3>;
/// The result of find_faulted_phases(). Bits 0 to 2: the phase is faulted. Bits 3 to 5: it may be.
using TripPhases = std::bitset<6>;

/// A current, or a CT's error, stays in the phasor filter for at most this long.
inline constexpr std::chrono::milliseconds kFilterSettlingTime = 20ms;

/// The second harmonic of inrush falls as the residual flux rises: to 12% of the fundamental at 0.77 pu.
inline constexpr double kInrushToSecondHarmonicRatio = 1 / 0.07;

enum class BusState : std::uint8_t {
  balanced,
  /// The currents do not sum to zero, for a reason that is not yet known.
  unbalanced,
  faulted,
  ct_failed,
};

struct BusVerdict {
  BusState state = BusState::balanced;
  /// The first tick of the present mismatch.
  Tick onset;
  /// Two CTs have failed whose errors cancel in the sum.
  bool has_failed_pair = false;
};

/// One bus section's measurements at one tick.
struct BusSample {
  Tick tick;
  ThreePhase voltage{};
  /// Out of the bus, for each of its terminals.
  std::vector<ThreePhase> currents;
  TerminalSet closed_breakers;
  /// The current that enters the bus and leaves through no terminal: a fault's current, or an instrument's error.
  ThreePhase mismatch{};
  double mismatch_pu = 0;
  /// The largest phase current of any terminal.
  double restraint_pu = 0;
  /// See TerminalMeasurement::tick_current.
  std::vector<ThreePhase> tick_currents = currents;
  /// A feeder, or the element of a junction, has no CT, so `mismatch` is 0 whatever the others read.
  bool has_unmetered_feeder = false;
  /// Otherwise the phasors follow each step with a straight ramp, and the tick currents have no ripple.
  bool is_from_waveforms = false;
  /// For each terminal and phase, the decaying peak of `currents`, which bounds the DC offset that a CT can keep
  /// reading after it has failed. 0 unless the phasors are estimated from waveforms.
  std::vector<std::array<double, 3>> offset_bounds_pu{currents.size()};
  /// See Measurement::is_extrapolated.
  bool is_extrapolated = false;
};

}  // namespace wabp
