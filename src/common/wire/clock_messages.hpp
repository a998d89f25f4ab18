#pragma once

#include <optional>

#include "common/core/alignment_fields.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// From one end of a line or transformer to another, to bound the offset of their clocks.
struct ClockProbe {
  static constexpr std::uint8_t kTypeCode = 27;
  /// The sender's DriftAccumulator::get_total().
  Duration drift_total{};
  /// The master or witness that carries a copy of the probe, and of its answer.
  std::optional<NodeId> relay;
};

/// The voltage angle of one end of a branch at a checkpoint.
struct BranchAngle {
  ZoneId zone{};
  Tick checkpoint_tick;
  VoltageAngle angle;
};

struct ClockAnswer {
  static constexpr std::uint8_t kTypeCode = 28;
  ClockProbe probe;
  /// The probe's receive time minus its send time.
  Duration probe_delay{};
  /// Of a branch that the two substations share.
  std::optional<BranchAngle> branch_angle;
};

constexpr bool is_clock_message(std::uint8_t type_code) {
  return type_code == ClockProbe::kTypeCode || type_code == ClockAnswer::kTypeCode;
}

}  // namespace wabp
