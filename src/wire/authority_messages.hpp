#pragma once

#include <variant>

#include "core/identifiers.hpp"
#include "core/static_vector.hpp"
#include "core/time.hpp"

namespace wabp {

// Type codes 32 to 63.

struct Bid {
  static constexpr std::uint8_t kTypeCode = 32;
  AreaId area{};
  Epoch epoch{};
  Timestamp from;
  Timestamp until;
  /// True if the sender held `epoch` when it sent the datagram.
  bool holds_authority = false;
  Duration witness_delay{};
};

struct Grant {
  static constexpr std::uint8_t kTypeCode = 33;
  AreaId area{};
  NodeId witness{};
  Epoch epoch{};
  Timestamp from;
  Timestamp until;
};

/// Shows a substation that a master holds an epoch.
struct EpochProof {
  StaticVector<Grant, 5> grants;
};

/// Every alternative has the field `area`.
using AuthorityMessage = std::variant<Bid, Grant>;

}  // namespace wabp
