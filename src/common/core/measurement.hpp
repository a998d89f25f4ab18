#pragma once

#include <array>
#include <complex>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/core/time.hpp"

namespace wabp {

/// Power base of all per-unit values. The voltage base is BusConfig::base_kv.
inline constexpr double kBaseMva = 100.0;

/// An RMS phasor in per unit, referenced to a nominal-frequency cosine on the shared time scale.
using Phasor = std::complex<double>;
/// Phases A, B and C.
using ThreePhase = std::array<Phasor, 3>;

/// Instantaneous values of phases A, B and C. In per unit, a sinusoid of 1 pu has a peak of the root of 2.
using PhaseSamples = std::array<double, 3>;

/// Identifies a merging unit within a substation.
enum class UnitIndex : std::uint16_t {};
/// Of a reading that depends on no single merging unit.
inline constexpr UnitIndex kNoUnit{};

struct BusMeasurement {
  ThreePhase voltage{};
  bool is_valid = false;
  /// See CoreMeasurement::increment.
  PhaseSamples increment{};
  /// The waveform at the instant of the tick. Absent if the source has no waveforms.
  std::optional<PhaseSamples> samples{};
};

/// The noise of CoreMeasurement::tick_current over that of `current`: about the root of the ticks in a cycle.
inline constexpr double kTickNoiseGain = 4;

/// The reading of one core of a CT.
struct CoreMeasurement {
  /// Positive from the bus into the element.
  ThreePhase current{};
  bool is_valid = false;
  /// Largest second-harmonic current of any phase. It restrains a transformer's differential during inrush.
  /// Exactly 0 only from a source whose phasors follow each step with a straight ramp.
  double second_harmonic_pu = 0;
  /// The current of the last tick alone. It holds nothing from before that tick, not even a DC offset, but has more
  /// noise and, from waveforms, a ripple as large as itself. A source that leaves it 0 delays or loses bus trips.
  ThreePhase tick_current{};
  /// The waveform minus its value one nominal cycle earlier, averaged over the millisecond that ends at the tick.
  PhaseSamples increment{};
  /// Each phase's second and third harmonics together, as an RMS value over the window of `current`.
  std::array<double, 3> distortion_pu{};
  /// Largest fifth-harmonic current of any phase. It restrains the differential of an overexcited transformer.
  double fifth_harmonic_pu = 0;
  /// The waveform at the instant of the tick. Valid only with `has_samples`.
  PhaseSamples samples{};
  /// Bounds what impulses add to any phase of `current`.
  double impulse_error_pu = 0;
  /// The waveform's mean over the last cycle.
  PhaseSamples dc_offset{};
  bool has_samples = false;
};

/// The trip signals of other relays for one breaker, with one bit for each input.
struct TripInputs {
  /// A breaker has no input or at least this many, which must agree on a trip.
  static constexpr std::size_t kMinCount = 2;
  static constexpr std::size_t kMaxCount = 8;

  std::uint8_t configured = 0;
  std::uint8_t valid = 0;
  /// Only valid ones.
  std::uint8_t asserted = 0;

  bool operator==(const TripInputs&) const = default;
};

/// The base is the CT's first core.
struct TerminalMeasurement : CoreMeasurement {
  bool is_breaker_closed = true;
  /// False for a feeder without a CT, whose current is the balance of its bus section.
  bool is_metered = true;
  /// Present in every tick if the equipment has an input for it. An unmetered feeder has it if all the other terminals
  /// of its bus section do.
  std::optional<CoreMeasurement> second_core;
  /// The unit that samples every valid core, and whether it samples the voltage of the terminal's bus section too.
  UnitIndex unit = kNoUnit;
  bool shares_voltage_unit = false;
  /// False if `is_breaker_closed` is only assumed, because no input gives a valid position.
  bool has_position = true;
  /// Bit `index`: a valid position input reads TerminalConfig::disconnectors[`index`] as open.
  std::uint8_t open_disconnectors = 0;
  /// Bit `index`: that disconnector's input is missing, invalid or intermediate. One without an input counts as closed.
  std::uint8_t unknown_disconnectors = 0;
  /// In a double busbar, StationMonitor sets it to the index of the busbar whose VT the terminal uses.
  std::optional<std::uint32_t> voltage_bus_index;
  TripInputs trip_inputs{};
};

/// A terminal before any input has been applied.
inline constexpr TerminalMeasurement kTerminalWithoutPositions{.has_position = false,
                                                               .unknown_disconnectors = UINT8_MAX};

/// One substation's instrument readings for one tick, in the order of SubstationConfig::buses and ::terminals.
struct Measurement {
  Tick tick;
  std::vector<BusMeasurement> buses;
  std::vector<TerminalMeasurement> terminals;
  /// How far the clocks of two merging units can be apart, by the arrival of their samples. 0 with a single clock.
  Duration max_skew{};
  /// The readings are those of another tick. They can be a pre-fault reference, but no evidence of a fault.
  bool is_extrapolated = false;
  /// No clock of a valid reading has stepped against the host's since this time. kNever if the source has no proof.
  Timestamp clocks_continuous_since = kNever;

  /// `bus_index` is that of the terminal's TerminalConfig::bus.
  const BusMeasurement& get_terminal_bus(std::size_t terminal_index, std::size_t bus_index) const {
    return buses[terminals[terminal_index].voltage_bus_index.value_or(bus_index)];
  }
};

}  // namespace wabp
