#pragma once

#include "core/identifiers.hpp"
#include "core/static_vector.hpp"

namespace wabp {

/// Lets a master compare the keys that two substations have for each other, without learning them.
struct KeyFingerprint {
  NodeId peer{};
  /// Hashes of PeerKey::key and PeerKey::alternate_key, or 0 for an absent one.
  std::uint32_t key = 0;
  std::uint32_t alternate_key = 0;

  bool accepts_key_of(const KeyFingerprint& author) const {
    return author.key != 0 && (author.key == key || author.key == alternate_key);
  }
};

using KeyFingerprintList = StaticVector<KeyFingerprint, 2>;

}  // namespace wabp
