#pragma once

#include <array>
#include <cstdint>

#include "core/enum_names.hpp"
#include "core/identifiers.hpp"

namespace wabp {

enum class Direction : std::uint8_t { none, forward, reverse, weak_infeed, open, blocked };
BOOST_DESCRIBE_ENUM(Direction, none, forward, reverse, weak_infeed, open, blocked)

/// Three current phasors in block floating point: each part is `mantissa << exponent`, in units of 1/4096 pu.
struct PhaseCurrents {
  std::uint8_t exponent = 0;
  /// Real and imaginary parts of phases A, B and C.
  std::array<std::int16_t, 6> mantissas{};

  bool operator==(const PhaseCurrents&) const = default;
};

enum class TerminalFlag : std::uint8_t {
  breaker_closed = 1U << 0U,
  bad_quality = 1U << 1U,
  voltage_disturbed = 1U << 2U,
  tripped = 1U << 3U,
  breaker_failed = 1U << 4U,
};

/// One terminal's state at one tick.
struct TerminalRecord {
  TerminalId terminal{};
  Direction direction = Direction::none;
  /// Bit set of TerminalFlag.
  std::uint8_t flags = 0;
  /// The record's tick minus `since`, saturated.
  std::uint16_t since_age_ms = 0;
  PhaseCurrents currents;

  bool has_flag(TerminalFlag flag) const { return (flags & to_underlying(flag)) != 0; }
  bool is_usable() const { return !has_flag(TerminalFlag::bad_quality); }
  /// Returns whether the record may complete a decision, so that it must be sent without delay.
  bool is_picked_up() const {
    return has_flag(TerminalFlag::voltage_disturbed) || has_flag(TerminalFlag::breaker_failed);
  }
  bool operator==(const TerminalRecord&) const = default;
};

}  // namespace wabp
