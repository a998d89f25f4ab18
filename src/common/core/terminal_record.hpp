#pragma once

#include <algorithm>
#include <array>
#include <complex>
#include <cstdint>
#include <optional>

#include "common/core/alignment_fields.hpp"
#include "common/core/current_samples.hpp"
#include "common/core/end_state.hpp"
#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/protection_settings.hpp"
#include "common/core/static_vector.hpp"

namespace wabp {

/// Where a terminal's superimposed quantities locate a disturbance.
enum class Direction : std::uint8_t {
  none,
  /// Towards the terminal's element.
  forward,
  /// Towards the terminal's bus.
  reverse,
  /// The voltage is disturbed and the current is not.
  weak_infeed,
  open,
  /// The current is disturbed and an instrument of the bus section has failed.
  unpolarized,
};
BOOST_DESCRIBE_ENUM(Direction, none, forward, reverse, weak_infeed, open, unpolarized)

constexpr bool is_disturbed(Direction direction) {
  return direction != Direction::none && direction != Direction::open;
}

constexpr bool has_current_change(Direction direction) {
  return is_disturbed(direction) && direction != Direction::weak_infeed;
}

inline constexpr std::int64_t kCurrentUnitsPerPu = 4096;
/// Each part of a current is below 2 to this power, in current units (2,048 pu).
inline constexpr int kCurrentBits = 23;

/// Three current phasors in block floating point: each value is `mantissa << exponent` current units.
template <class Mantissa>
struct BlockCurrents {
  std::uint8_t exponent = 0;
  /// Real and imaginary parts of phases A, B and C.
  std::array<Mantissa, 6> mantissas{};
  /// Bound on the error of each phasor if any one CT of the terminal's bus section has failed.
  Mantissa error_bound = 0;
  /// Bound on the charging current that the compensation may have missed.
  Mantissa charging_bound = 0;
  /// Bits 0 to 2: the phase's current is so far above the terminal's load that its CT may be saturated. Bits 3 to 5:
  /// the phase feeds a fault behind the terminal. Bits 6 and 7: kCtUnverifiedBit and kHasVoltagesBit.
  std::uint8_t overcurrent_phases = 0;

  bool operator==(const BlockCurrents&) const = default;
};
using PhaseCurrents = BlockCurrents<std::int16_t>;

/// What a checkpoint without fault current proves. Stored in the two high bits of its `overcurrent_phases`.
enum class CheckpointCondition : std::uint8_t {
  normal,
  /// The terminal's bus section was not known to be healthy.
  bus_unbalanced,
  /// A fault may have carried no current, but it would carry no more at the record's tick.
  undervoltage,
  /// The voltage has since risen from an undervoltage, or the bus section may have been faulted.
  inconclusive,
};

/// The current sum of the terminal's bus section does not verify its CT, whose error may then exceed `error_bound`.
inline constexpr std::uint8_t kCtUnverifiedBit = 1U << 6U;
/// TerminalRecord::voltages is valid. Otherwise it is zero, and is not encoded.
inline constexpr std::uint8_t kHasVoltagesBit = 1U << 7U;
/// An unverified CT is either correct or has been reversed for a whole cycle. A verified one has carried a load
/// since the last closure, and its reading has changed only together with the voltage.
inline constexpr std::uint8_t kCtSteadyBit = 1U << 3U;
/// At most one current of the bus section is high enough to saturate a CT, so its error would unbalance the bus.
/// For an unverified CT: the bus has no unmetered feeder, beside which a steady CT may have any gain.
inline constexpr std::uint8_t kSaturationVisibleBit = 1U << 4U;
/// The latest fault may be behind the terminal: it has measured one there, a breaker of its bus has just closed, or
/// its reading has changed its slope without the voltage.
inline constexpr std::uint8_t kExternalFaultBit = 1U << 5U;
/// The terminal's own breaker has just closed.
inline constexpr std::uint8_t kBreakerSwitchedBit = 1U << 6U;
inline constexpr std::int64_t kImpedanceShareUnits = 256;

/// What the fault rule needs to check a branch's currents against its voltages.
struct BranchVoltages {
  /// The terminal's voltages divided by the branch's series impedance, encoded like BlockCurrents.
  std::uint8_t exponent = 0;
  std::array<std::int16_t, 6> mantissas{};
  /// BranchImpedance::share, in units of 1 / kImpedanceShareUnits. 0 if the bus VT does not measure the branch.
  std::uint8_t impedance_share = 0;
  /// The largest change of a phase current in the last tick, with the exponent of the record's currents.
  /// Negative if the phasors are estimated from waveforms, whose transients ripple; it is then the recent peak,
  /// and with TerminalRecord::is_ct_unreliable() or Direction::open at least the step of the voltages above.
  std::int16_t current_step = 0;
  /// Bits 0 to 2: the phase's reading shows that its CT has not just opened. Bits 3 to 6: kCtSteadyBit to
  /// kBreakerSwitchedBit.
  std::uint8_t ct_evidence = 0;

  bool operator==(const BranchVoltages&) const = default;
};

/// The highest voltage of an energized element, as at the open end of a long line.
inline constexpr double kMaxVoltagePu = 1.15;

/// The voltages behind a line terminal's conducting poles, and 0 for its other poles.
struct LineVoltages {
  static constexpr double kUnitsPerPu = 80;

  /// Real and imaginary parts of phases A, B and C.
  std::array<std::int8_t, 6> mantissas{};

  std::complex<double> get_phasor(std::size_t phase) const {
    return {mantissas[2 * phase] / kUnitsPerPu, mantissas[2 * phase + 1] / kUnitsPerPu};
  }
  bool operator==(const LineVoltages&) const = default;
};

/// A terminal's state at a tick that is a multiple of kCheckpointInterval.
struct Checkpoint {
  static constexpr unsigned kConditionUnit = 1U << 6U;

  /// Ticks until the current first changed, at most kCheckpointInterval. 0 if the terminal had bad quality.
  std::uint8_t change_offset_ms = 0;
  BlockCurrents<std::int8_t> currents;
  /// Encoded only if present.
  VoltageAngle voltage_angle;

  bool is_usable() const { return change_offset_ms != 0; }
  bool has_overcurrent() const { return currents.overcurrent_phases % kConditionUnit != 0; }
  CheckpointCondition get_condition() const {
    return static_cast<CheckpointCondition>(currents.overcurrent_phases / kConditionUnit);
  }
  void set_condition(CheckpointCondition condition) {
    currents.overcurrent_phases =
        currents.overcurrent_phases % kConditionUnit + to_underlying(condition) * kConditionUnit;
  }
  bool operator==(const Checkpoint&) const = default;
};

enum class TerminalFlag : std::uint8_t {
  breaker_closed = 1U << 0U,
  bad_quality = 1U << 1U,
  /// The bus voltage is so low that a fault may carry no current.
  undervoltage = 1U << 2U,
  /// The breaker was recently tripped for a fault on the terminal's own element. `since` is that window's start.
  tripped = 1U << 3U,
  /// `since` is the expiry of the breaker-failure timer.
  breaker_failed = 1U << 4U,
  /// The currents of the terminal's bus section do not sum to zero, and it may be faulted.
  bus_unbalanced = 1U << 5U,
  /// The substation has ruled out an instrument failure as the cause of `bus_unbalanced`.
  bus_faulted = 1U << 6U,
  /// A current or voltage transformer of the terminal's bus section has failed.
  instrument_failed = 1U << 7U,
};

enum class CoreFlag : std::uint8_t {
  /// The current of an event behind the terminal may be flowing, or may have saturated a CT.
  external = 1U << 3U,
  /// The error bound of a transformer's terminal omits inrush, because a fault in front of it has just begun.
  omits_inrush = 1U << 4U,
  recently_closed = 1U << 5U,
  /// The terminal's voltage may give events the wrong direction, so CoreFlag::external and the through bounds may be
  /// missing.
  unpolarized = 1U << 6U,
  /// A pole that may carry a DC offset has conducted for less than two cycles.
  pole_closing = 1U << 7U,
};

/// The terminal has recently measured a DC component, in any phase and of an event in either direction.
inline constexpr std::uint8_t kRecentDcBit = 1U << 6U;
/// Only with EndState::number: the cores agree, and neither has recently read more than the CT's rating. A sudden
/// larger current would have shown before it saturated them.
inline constexpr std::uint8_t kWithinRatingBit = 1U << 7U;

struct CoreEvidence {
  /// Bits 0 to 2: a core may be saturated in that phase. The others are CoreFlag.
  std::uint8_t bits = 0;
  /// Bits 0 to 2: the phase's waveform is distorted, or its reading has collapsed during a bus fault. Bits 3 to 5: the
  /// DC offset of a through current may be flowing in the phase. Bits 6 and 7: kRecentDcBit and kWithinRatingBit.
  std::uint8_t distorted_phases = 0;
  /// For each phase, the largest differential current that saturation can make out of the current that feeds an event
  /// behind the terminal.
  std::array<CompactCurrent, 3> through_bounds{};
  /// TerminalRecord::currents according to the other core, only while the cores disagree and either may be right.
  std::optional<PhaseCurrents> other_currents;
  /// The uncompensated currents, only with TerminalFlag::bus_faulted.
  std::optional<PhaseCurrents> bus_currents;

  bool operator==(const CoreEvidence&) const = default;
};

/// The CRC-24 of the ids in ZoneConfig::breakers.
using BreakerDigest = std::array<std::uint8_t, 3>;

/// Shows a master what a restart of the substation has lost.
struct MonitorState {
  /// False with TerminalFlag::breaker_failed for the stage of a zone in shadow mode, which trips nothing.
  bool has_failure_timer = false;
  /// The process has measured for less than kMaxBridgedGap, and has not replaced a running one.
  bool is_starting = false;
  /// Only with TerminalRecord::breaker_digest: a trip input from main protection started the timer that has expired.
  bool is_from_trip_input = false;

  bool operator==(const MonitorState&) const = default;
};

/// Bit `index`: the trip omits ZoneConfig::busbar_breakers[`index`], which is on a healthy busbar. In the evidence
/// of a dead-station stage, it is DeadStationReport::omitted_breakers of the record's substation.
struct OmittedBreakers {
  std::uint32_t mask = 0;

  bool operator==(const OmittedBreakers&) const = default;
};

/// One terminal's state at one tick.
struct TerminalRecord {
  TerminalId terminal{};
  Direction direction = Direction::none;
  /// Bit set of TerminalFlag.
  std::uint8_t flags = 0;
  /// The record's tick minus `since`: by default, the tick from which `direction` has pointed the same way.
  std::uint16_t since_age_ms = 0;
  /// With TerminalFlag::bus_unbalanced, the record's tick minus the start of the bus section's window. Otherwise 1 plus
  /// the ticks since the bus section was last unbalanced, degraded or unmeasured; 0 if that was over 128 ms ago.
  std::uint16_t bus_age_ms = 0;
  /// Into the element, after compensation of charging current, ratio and phase shift. Releases up to 0.5.0
  /// logged them uncompensated with TerminalFlag::bus_faulted and one core.
  PhaseCurrents currents;
  /// The latest checkpoints at or before the record's tick, newest first. A feeder terminal has none.
  StaticVector<Checkpoint, kMaxCheckpoints> checkpoints;
  BranchVoltages voltages;
  /// The recent peak of the current's change in one tick. Zero and not encoded unless has_voltage_angles().
  CompactCurrent current_step;
  /// Only at a line terminal whose charging current or reactor could be taken for a fault. Excludes
  /// CoreEvidence::bus_currents, so that a command fits.
  std::optional<LineVoltages> line_voltages;
  /// The currents of one core of the bus section's CTs have recently exceeded compute_reporting_threshold() in sum.
  /// With TerminalFlag::bus_faulted on a double busbar: those of a busbar that the trip omits do not sum to zero.
  bool has_bus_mismatch = false;
  /// Present if every CT of the terminal's bus section has two cores.
  std::optional<CoreEvidence> cores;
  /// Only at the terminal of a line between substations.
  std::optional<RisingCurrent> rising_current;
  /// With TerminalFlag::breaker_failed, of the terminal's breaker-failure zone in its substation's configuration.
  /// Otherwise, with TerminalFlag::bus_faulted, of its bus zone. Excludes `rising_current`, so that a command fits.
  std::optional<BreakerDigest> breaker_digest;
  /// 0 unless another merging unit samples the voltage that aligns the terminal's branch or, within a substation,
  /// the current of another end.
  UnitSkew unit_skew{};
  MonitorState monitor_state{};
  /// At the terminal of a line or transformer, with has_current_change().
  std::optional<CurrentSamples> samples;
  /// Encoded only if it is not the default.
  EndState end{};
  /// For the zone of `breaker_digest`. Encoded only if it is not 0.
  OmittedBreakers omitted_breakers{};

  /// Returns whether the terminal's branch ends at another substation, which has another clock.
  bool has_voltage_angles() const {
    return std::any_of(checkpoints.begin(), checkpoints.end(),
                       [](const Checkpoint& checkpoint) { return checkpoint.voltage_angle.is_present(); });
  }
  unsigned get_reverse_fault_phases() const { return currents.overcurrent_phases >> 3U & 7U; }
  bool has_flag(CoreFlag flag) const { return cores && (cores->bits & to_underlying(flag)) != 0; }
  unsigned get_offset_phases() const { return cores ? cores->distorted_phases >> 3U & 7U : 0; }
  unsigned get_nonlinear_phases() const { return cores ? cores->bits & 7U : 0; }
  /// Returns whether the cores of the CT disagree, or show a sign of saturation in any phase.
  bool may_be_saturated() const {
    return cores && (cores->other_currents || ((cores->bits | cores->distorted_phases) & 7U) != 0);
  }
  bool has_recently_closed() const {
    return has_flag(CoreFlag::recently_closed) || has_ct_evidence(kBreakerSwitchedBit);
  }
  bool has_voltages() const { return (currents.overcurrent_phases & kHasVoltagesBit) != 0; }
  bool has_ct_evidence(unsigned bit) const { return has_voltages() && (voltages.ct_evidence & bit) != 0; }
  bool is_ct_unverified() const { return (currents.overcurrent_phases & kCtUnverifiedBit) != 0; }
  /// Returns whether the CT has one core, and its bus section has an unmetered feeder.
  bool lacks_bus_sum() const { return is_ct_unverified() && !has_ct_evidence(kSaturationVisibleBit); }
  bool is_ct_unreliable() const { return is_ct_unverified() || has_ct_evidence(kExternalFaultBit); }
  bool has_flag(TerminalFlag flag) const { return (flags & to_underlying(flag)) != 0; }
  void set_flag(TerminalFlag flag, bool value = true) {
    flags = value ? flags | to_underlying(flag) : flags & ~to_underlying(flag);
  }
  Conduction get_conduction() const {
    const auto [low, high] = end.failure_sides;
    return has_flag(TerminalFlag::breaker_failed)
               ? Conduction::steady
               : static_cast<Conduction>(to_underlying(low) | to_underlying(high) << 2U);
  }
  /// Requires that TerminalFlag::breaker_failed has its final value, and discards the sides of a failure.
  void set_conduction(Conduction conduction) {
    const unsigned bits = has_flag(TerminalFlag::breaker_failed) ? 0 : to_underlying(conduction);
    end.failure_sides = {static_cast<FailureSide>(bits & 3U), static_cast<FailureSide>(bits >> 2U)};
  }
  bool is_usable() const { return !has_flag(TerminalFlag::bad_quality); }
  /// Returns whether a reading of the terminal's bus section was invalid, so that the record cannot pick up.
  /// A valid reading of bad quality has another flag or a `bus_age_ms` above 0.
  bool is_unmeasured() const {
    return flags == to_underlying(TerminalFlag::bad_quality) && bus_age_ms == 0 && direction == Direction::none;
  }
  bool is_degraded() const { return !is_usable() || has_flag(TerminalFlag::instrument_failed); }
  /// Returns whether the record shows a disturbance, so that it must be sent without delay.
  bool is_picked_up() const {
    return is_disturbed(direction) || has_flag(TerminalFlag::breaker_failed) || has_flag(TerminalFlag::bus_unbalanced);
  }
  bool operator==(const TerminalRecord&) const = default;
};

/// Returns whether a fault on the terminal's element can cause `direction`.
constexpr bool is_towards_element(Direction direction) {
  return direction == Direction::forward || direction == Direction::weak_infeed || direction == Direction::unpolarized;
}

}  // namespace wabp
