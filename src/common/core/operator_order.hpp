#pragma once

#include <array>
#include <boost/describe/class.hpp>
#include <optional>
#include <string>

#include "common/core/decision.hpp"
#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/static_vector.hpp"
#include "common/core/time.hpp"

namespace wabp {

struct OperatorConfig {
  std::string name;
  /// An Ed25519 public key in hexadecimal.
  std::string public_key;
};
BOOST_DESCRIBE_STRUCT(OperatorConfig, (), (name, public_key))

BOOST_DEFINE_FIXED_ENUM_CLASS(OrderAction, std::uint8_t, block, unblock, shadow_on, shadow_off, handover, trip_test,
                              release, adopt, revoke)
BOOST_DEFINE_FIXED_ENUM_CLASS(OrderScope, std::uint8_t, area, zone, breaker)

/// A master's answer to an order.
BOOST_DEFINE_FIXED_ENUM_CLASS(OrderResult, std::uint8_t, accepted, unknown_operator, expired, unknown_target,
                              superseded, not_holder, standby_unavailable)

/// A master takes an order from an operator only within this time of its issue.
inline constexpr Duration kOrderLifetime = 10s;

/// How long a client waits for the effect of an order.
inline constexpr Duration kDefaultOrderTimeout = 3s;

/// A master tracks the effect of this many settings, and of as many handovers and trip tests.
inline constexpr std::size_t kTrackedOrderCount = 256;

/// Where an order's target is. Two copies of a plan that were revised separately give one id to different plant.
struct TargetLocation {
  /// A zone's ZoneKind, or 0 for a breaker.
  std::uint8_t zone_kind = 0;
  /// That of a breaker, or of a zone that is neither a line nor a transformer.
  NodeId substation{};
  /// The ends of the line or transformer that the target belongs to, in ascending order. Empty if none is known, and
  /// after release 0.7.0 for a breaker of ZoneConfig::terminal_names.
  SubstationSet branch_substations;
  /// The target's ZoneConfig::plant_tag, 0 if it has none, or nullopt if that is not known.
  std::optional<std::uint32_t> plant_tag;

  bool operator==(const TargetLocation&) const = default;
};

struct OperatorOrder {
  AreaId area{};
  OrderAction action = OrderAction::block;
  OrderScope scope = OrderScope::area;
  /// The ZoneId or TerminalId of the scope, or 0. For a handover, the NodeId of the master that gives up authority.
  std::uint32_t target = 0;
  /// Of two orders on one setting, the later one holds.
  Timestamp issued_at;
  StaticVector<char, 32> operator_name;
  StaticVector<char, 120> reason;
  /// Absent for an area, and in the orders of releases up to 0.5.0.
  std::optional<TargetLocation> location;
  /// In an area's setting of release 0.6.0: the AreaConfig::revision that its masters ran. In a zone's inhibition:
  /// kInheritedRevision if a rollout derived it from an area's.
  std::uint32_t revision = 0;
  /// If sets_ownership() holds, and in a rollout's copy of a block: the zone's ZoneConfig::ownership_id, or 0.
  std::uint32_t ownership_id = 0;
  /// In a block, a shadow mode or their reversal: the generation of its zone or breaker. Each is a setting of its own.
  std::uint32_t zone_generation = 0;

  bool operator==(const OperatorOrder&) const = default;
};

inline constexpr std::uint32_t kInheritedRevision = 1;

/// Returns whether no master would accept `order` at `now`, because it is dated too far ahead.
inline bool is_postdated(const OperatorOrder& order, Timestamp now) { return order.issued_at > now + kOrderLifetime; }

/// Returns whether `action` sets a block, a shadow mode or the ownership of a zone.
constexpr bool is_setting(OrderAction action) {
  return action != OrderAction::handover && action != OrderAction::trip_test;
}

/// An area gives up a zone with `release`, takes one with `adopt`, and undoes that with `revoke`.
constexpr bool sets_ownership(OrderAction action) {
  return action == OrderAction::release || action == OrderAction::adopt || action == OrderAction::revoke;
}

/// Returns whether `action` begins a block or a shadow mode.
constexpr bool is_inhibiting(OrderAction action) {
  return action == OrderAction::block || action == OrderAction::shadow_on;
}

/// Returns whether `action` ends a block or a shadow mode.
constexpr bool is_reversal(OrderAction action) {
  return action == OrderAction::unblock || action == OrderAction::shadow_off;
}

/// Returns the action that lifts one for which is_inhibiting() holds.
constexpr OrderAction get_reversal(OrderAction action) {
  return action == OrderAction::block ? OrderAction::unblock : OrderAction::shadow_off;
}

struct SignedOrder {
  OperatorOrder order;
  /// Ed25519 signature of the encoded order.
  std::array<std::uint8_t, 64> signature{};

  bool operator==(const SignedOrder&) const = default;
};

}  // namespace wabp
