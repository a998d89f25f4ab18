#pragma once

#include <optional>
#include <variant>

#include "core/enum_names.hpp"
#include "core/identifiers.hpp"
#include "core/keys.hpp"
#include "core/static_vector.hpp"
#include "core/time.hpp"

namespace wabp {

// Type codes 32 to 63. docs/authority.md describes the protocol.

inline constexpr std::size_t kMaxWitnesses = 5;

/// Orders the witness sets of one area. 0 is AreaConfig::witnesses.
enum class Generation : std::uint64_t {};

struct WitnessSet {
  Generation generation{};
  StaticVector<NodeId, kMaxWitnesses> members;

  bool operator==(const WitnessSet&) const = default;
};

/// Why an epoch started.
enum class HandoverCause : std::uint8_t { startup, holder_silent, no_holder, planned, lease_lapsed };
BOOST_DESCRIBE_ENUM(HandoverCause, startup, holder_silent, no_holder, planned, lease_lapsed)

/// From a fit master to each witness.
struct Bid {
  static constexpr std::uint8_t kTypeCode = 32;
  AreaId area{};
  Epoch epoch{};
  Timestamp from;
  Timestamp until;
  /// True if the sender held `epoch` when it sent the datagram.
  bool holds_authority = false;
  /// With `holds_authority`: the end of the sender's authority if no further grant reaches it.
  Timestamp held_until;
  Duration witness_delay{};
};

/// From a witness to a master or a substation: the master of `epoch` may hold it in [from, until).
struct Grant {
  static constexpr std::uint8_t kTypeCode = 33;
  AreaId area{};
  /// Only grants of one witness set add up to a majority.
  WitnessSet witnesses;
  Epoch epoch{};
  Timestamp from;
  Timestamp until;
  HandoverCause cause = HandoverCause::startup;
};

/// Shows a substation that a master holds an epoch.
struct EpochProof {
  StaticVector<Tag, kMaxWitnesses> tags;
};

/// Every alternative has the field `area`.
using AuthorityMessage = std::variant<Bid, Grant>;

}  // namespace wabp
