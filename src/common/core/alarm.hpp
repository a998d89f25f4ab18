#pragma once

#include <cstdint>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// Each value is a bit position in AlarmSet, which is part of the wire format. docs/runbook.md explains each.
BOOST_DEFINE_FIXED_ENUM_CLASS(Alarm, std::uint8_t, clock_fault, no_holder, standby_unavailable, witness_unreachable,
                              substation_unreachable, bad_measurement, config_mismatch, disk_stalled, disk_failed,
                              history_incomplete, decision_conflict, datagrams_rejected, invalid_command,
                              operator_block, shadow_mode, orders_unknown, clock_unsynchronized, clock_offset,
                              line_misaligned, duplicate_node, trip_output_failed, standing_differential,
                              watchdog_failed, small_path_mtu, clock_holdover, rollout_awaits_files,
                              rollout_awaits_commit, network_a_failed, network_b_failed, disk_low, far_end_unreachable,
                              invariant_violated, capacity_exceeded)

/// How long an alarm stays raised after a momentary cause. The cause can outlast a failure by seconds, and the alarm
/// must end within a minute of the failure.
inline constexpr Duration kAlarmHoldTime = 55s;

struct AlarmSet {
  std::uint64_t bits = 0;

  void raise_if(Alarm alarm, bool condition) { bits |= static_cast<std::uint64_t>(condition) << to_underlying(alarm); }
  bool contains(Alarm alarm) const { return (bits >> to_underlying(alarm) & 1U) != 0; }
  bool operator==(const AlarmSet&) const = default;
};
static_assert(kEnumeratorCount<Alarm> <= 8 * sizeof(AlarmSet::bits));

}  // namespace wabp
