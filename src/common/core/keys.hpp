#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/core/identifiers.hpp"

namespace wabp {

using Key = std::array<std::uint8_t, 16>;
/// A MAC that a third node carries from its author to its verifier.
using Tag = std::array<std::uint8_t, 8>;

struct PeerKey {
  NodeId peer{};
  /// Authenticates outgoing and incoming data.
  Key key{};
  /// Also accepted on incoming data, so that a key can be rotated one node at a time.
  std::optional<Key> alternate_key;

  bool operator==(const PeerKey&) const = default;
};

/// The pairwise keys of one node.
using KeyRing = std::vector<PeerKey>;

}  // namespace wabp
