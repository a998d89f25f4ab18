#pragma once

#include <compare>
#include <cstdint>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/keys.hpp"
#include "common/core/static_vector.hpp"
#include "common/core/terminal_record.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// Most terminals on one bus section.
inline constexpr std::size_t kMaxZoneTerminals = 64;
/// Most ends of one line or transformer, and so the most substations that one zone involves.
inline constexpr std::size_t kMaxZoneSubstations = 4;
/// Most substations that one decision commands: those at the far ends of a dead station's lines.
inline constexpr std::size_t kMaxTargetSubstations = 8;
/// Most terminals of one line or transformer.
inline constexpr std::size_t kMaxBranchTerminals = 8;
/// Most terminals of a zone outside the substation of any of its breakers. A command carries their records.
inline constexpr std::size_t kMaxRemoteTerminals = 4;
inline constexpr std::size_t kMaxZoneBreakers = kMaxZoneTerminals + kMaxZoneSubstations;

using SubstationSet = StaticVector<NodeId, kMaxTargetSubstations>;

inline constexpr std::uint8_t kDeadStationStage = 3;

struct Window {
  ZoneId zone{};
  /// 1 for a fault in the zone, 2 for a breaker failure, or kDeadStationStage.
  std::uint8_t stage = 1;
  Tick start;

  auto operator<=>(const Window&) const = default;  // NOLINT(modernize-use-nullptr): false positive on <=>
};

struct Decision {
  Window window;
  StaticVector<TerminalId, kMaxZoneBreakers> breakers;

  bool operator==(const Decision&) const = default;
};

/// A record as logs store it. Only those of releases up to 0.6.0 have tags; a tag now covers a whole RecordBlock.
struct TaggedRecord {
  TerminalRecord record;
  StaticVector<Tag, kMaxZoneSubstations - 1> tags;

  bool operator==(const TaggedRecord&) const = default;
};

/// The records of one tick that a decision rests on, in the order of ZoneConfig::terminals.
struct Evidence {
  Tick tick;
  StaticVector<TaggedRecord, kMaxZoneTerminals> records;

  bool operator==(const Evidence&) const = default;
};

/// A substation's judgement of one command.
enum class Verdict : std::uint8_t {
  executed,
  duplicate,
  past_deadline,
  window_closed,
  stale_epoch,
  unproven_epoch,
  config_mismatch,
  incomplete_evidence,
  forged_evidence,
  rule_not_satisfied,
  bad_clock,
  /// The command was valid, but an operator has blocked all or some of the substation's breakers in it.
  blocked,
  partly_blocked,
  /// The command was valid, but the area is in shadow mode.
  shadow,
  /// The command was valid, but the substation has not recovered the operators' orders since its start.
  orders_unknown,
  /// The command was valid, but a trip signal could not be sent.
  trip_output_failed,
  /// The deadline passed while the substation sent the trip signals. One may have left late; any others were withheld.
  interrupted,
  /// The command was valid, but the persistence interlock did not confirm the fault before the deadline.
  not_persistent,
  /// The command was valid, but an open switch separates the substation's breakers from the fault. None was tripped.
  isolated,
  /// The same, but neither the currents nor the voltages prove whether a disconnector separates them.
  position_unproven,
};
BOOST_DESCRIBE_ENUM(Verdict, executed, duplicate, past_deadline, window_closed, stale_epoch, unproven_epoch,
                    config_mismatch, incomplete_evidence, forged_evidence, rule_not_satisfied, bad_clock, blocked,
                    partly_blocked, shadow, orders_unknown, trip_output_failed, interrupted, not_persistent, isolated,
                    position_unproven)

/// A duration that earlier releases did not store. Unless it is 0, it is encoded after kMarker, which is no Verdict.
/// The next field must therefore be a Verdict.
struct MarkedDuration {
  static constexpr std::uint8_t kMarker = 0xFF;
  Duration value{};

  bool operator==(const MarkedDuration&) const = default;
};

/// Returns whether some breakers may have been tripped, although not all of them are known to have been in time.
constexpr bool is_incomplete_execution(Verdict verdict) {
  return verdict == Verdict::trip_output_failed || verdict == Verdict::interrupted;
}

constexpr bool is_inhibited(Verdict verdict) {
  return verdict == Verdict::blocked || verdict == Verdict::partly_blocked || verdict == Verdict::shadow;
}

/// Returns whether the substation has done all that the command and its orders require.
constexpr bool is_accepted(Verdict verdict) {
  return verdict == Verdict::executed || verdict == Verdict::isolated || is_inhibited(verdict);
}

}  // namespace wabp
