#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

namespace wabp {

/// What the substation of a failed breaker knows about its own disconnectors of the line or transformer on one side.
enum class FailureSide : std::uint8_t {
  /// There is none, or a current has proven them closed.
  connected,
  /// They read closed or open, and no current has passed them.
  reads_closed,
  reads_open,
  /// The stage omits the ZoneConfig::far_breakers of that side, whose separation the substation has proven.
  omitted,
};

/// What the CT of a branch's terminal shows about its breaker. "Recently" is the time that the checkpoints span.
enum class Conduction : std::uint8_t {
  /// A current has flowed without a recent pause. Also in the records of releases up to 0.7.0, and of an open breaker.
  steady,
  /// The same, and the element's shunts can explain that current or its change.
  passive,
  /// No current flows, but a valid position reads closed at a bus that was live, and no fault current has just ended.
  idle_and_closed,
  /// No current flows, so the breaker may be open although it does not read so.
  idle,
  /// The current has recently begun.
  resumed,
  /// The same, too recently for the voltages' phasors to be compared.
  rising,
  /// The same, while the phasors of all ends still hold the load that preceded the pause.
  resumed_after_load,
  /// It has recently begun again, after the breaker interrupted the current of a fault in front of it.
  resumed_after_fault,
  /// It has begun again after wabp's trip. Only that sets TerminalFlag::breaker_closed, as the position reads open.
  resumed_while_open,
  /// Like `idle_and_closed`, but the breaker has no valid position.
  idle_without_position,
};

/// A terminal's relation to the switchgear at its end of a line or transformer.
struct EndState {
  static constexpr double kChangeUnitsPerPu = 200;
  static constexpr double kDipUnitsPerPu = 16;
  static constexpr std::uint8_t kMaxDip = 15;

  /// 1 plus the index in ZoneConfig::ends, or 0 if the zone has none.
  std::uint8_t number = 0;
  /// A disconnector between the terminal and its element reads open, and no current has contradicted that.
  bool is_isolated = false;
  /// The end's disconnectors read closed, but no current has recently passed them.
  bool is_unproven = false;
  /// The end takes part in the present disturbance: the sum of its currents has changed, or its element is the only
  /// source of its voltage.
  bool is_coupled = false;
  /// The element has two ends, and this one passes more than the element's shunts can take.
  bool has_through_current = false;
  /// While the terminal is disturbed: the change of its voltage, without zero sequence. Unless `is_coupled`, it is
  /// a bound for the whole element, if that is connected. Without `number`, it is 0 with Conduction::steady.
  std::uint8_t voltage_change = 0;
  /// How far the positive sequence is under 1 pu. Without TerminalFlag::breaker_failed, it is such a bound too.
  std::uint8_t voltage_dip = 0;
  /// With TerminalFlag::breaker_failed: for this terminal, and for the opposite one. Otherwise their four bits hold
  /// TerminalRecord::get_conduction(), because a further field would change the format of stored records.
  std::array<FailureSide, 2> failure_sides{};

  bool operator==(const EndState&) const = default;
};

/// Returns whether `passive` is too little disturbed to be connected to a fault that `feeding` feeds. Without an infeed
/// it would have the fault's own voltage, which changes the most.
constexpr bool is_voltage_change_smaller(const EndState& passive, const EndState& feeding) {
  // The errors of two class 3P VTs, and of a clock in the filter's ramp.
  constexpr int kMaxPercent = 88;
  // An undisturbed terminal has a change of up to 0.02 pu.
  constexpr int kPickup = 4;
  return !passive.is_coupled &&
         100 * (std::max<int>(passive.voltage_change, kPickup) + 1) < kMaxPercent * feeding.voltage_change;
}

enum class FarConnection : std::uint8_t { connected, unknown, separated };

/// Returns whether a breaker of the end `far` bounds the plant beside a failed breaker. `side` and `failed` are from
/// that breaker's record. One position input alone never decides, unless the far breaker is open.
constexpr FarConnection find_connection(FailureSide side, const EndState& failed, const EndState& far,
                                        bool is_far_closed, bool has_two_ends) {
  // With the rounding, this covers the errors of two class 3P VTs.
  constexpr int kDipMargin = 1;
  const bool do_voltages_differ = far.voltage_dip + kDipMargin < failed.voltage_dip;
  const bool is_near_open = side == FailureSide::reads_open;
  if (far.has_through_current) {
    return FarConnection::connected;
  }
  if (is_near_open || far.is_isolated) {
    return (is_near_open && far.is_isolated) || !is_far_closed || do_voltages_differ ? FarConnection::separated
                                                                                     : FarConnection::unknown;
  }
  const bool is_proven = (side == FailureSide::connected && !far.is_unproven) ||
                         (far.is_coupled && !do_voltages_differ && (has_two_ends || side == FailureSide::connected));
  return is_proven || !is_far_closed ? FarConnection::connected : FarConnection::unknown;
}

/// Combines the connections of breakers that can only trip together.
class FarConnections {
 public:
  constexpr void add_breaker(FarConnection connection, bool is_closed) {
    std::optional<FarConnection>& common = is_closed ? closed_ : open_;
    const FarConnection mixed = is_closed ? FarConnection::unknown : FarConnection::connected;
    common = common.value_or(connection) == connection ? connection : mixed;
  }
  /// The open breakers count only if there are no others.
  constexpr FarConnection get_common() const { return closed_.value_or(open_.value_or(FarConnection::connected)); }

 private:
  std::optional<FarConnection> closed_;
  std::optional<FarConnection> open_;
};

}  // namespace wabp
