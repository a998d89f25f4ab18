#pragma once

#include <variant>

#include "testbed/scenario/testbed.hpp"

namespace wabp {

struct ScenarioStart {
  static constexpr std::uint8_t kTypeCode = 1;
  Timestamp time_zero;
};

struct BreakerTrip {
  static constexpr std::uint8_t kTypeCode = 2;
  TerminalId breaker{};
  /// The breaker's opening time counts from this.
  Timestamp received_at;
};

/// Shifts the timing of the measurements of `substation` from `error.since` on.
struct ClockErrorChange {
  static constexpr std::uint8_t kTypeCode = 3;
  NodeId substation{};
  ClockError error;
};

/// See GridSimulator::cancel_pending_events().
struct EventCancellation {
  static constexpr std::uint8_t kTypeCode = 4;
};

struct BreakerLockout {
  static constexpr std::uint8_t kTypeCode = 5;
  TerminalId breaker{};
};

using InputAction = std::variant<ScenarioStart, BreakerTrip, ClockErrorChange, EventCancellation, BreakerLockout>;

/// One entry of the sequencer's log. The scenario and this log determine the state of the grid.
struct SequencedInput {
  /// Each replica applies `action` when it has simulated this tick, and before the next.
  Tick tick;
  InputAction action;
};

}  // namespace wabp
