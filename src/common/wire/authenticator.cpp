#include "common/wire/authenticator.hpp"

#include <sodium.h>
#include <algorithm>

#include "common/wire/key_ring_digest.hpp"

namespace wabp {

Mac compute_mac(const Key& key, ByteSpan data) {
  Mac mac;
  crypto_shorthash_siphashx24(mac.data(), data.data(), data.size(), key.data());
  return mac;
}

bool verify_mac(const PeerKey& peer_key, ByteSpan data, ByteSpan mac) {
  const auto matches_key = [&](const Key& key) {
    const Mac expected = compute_mac(key, data);
    // Both take constant time; the first compares all bytes at once.
    return (mac.size() == crypto_verify_16_BYTES ? crypto_verify_16(expected.data(), mac.data())
                                                 : sodium_memcmp(expected.data(), mac.data(), mac.size())) == 0;
  };
  return matches_key(peer_key.key) || (peer_key.alternate_key && matches_key(*peer_key.alternate_key));
}

TagAuthenticator::TagAuthenticator(NodeId node, const KeyRing& keys)
    : node_(node), key_ring_digest_(compute_key_ring_digest(keys)) {
  for (const PeerKey& key : keys) {
    keys_.emplace(key.peer, key);
  }
}

Tag TagAuthenticator::compute_input_tag(NodeId verifier, ByteSpan input) const {
  Tag tag{};
  if (const auto entry = keys_.find(verifier); entry != keys_.end()) {
    std::copy_n(compute_mac(entry->second.key, input).begin(), tag.size(), tag.begin());
  }
  return tag;
}

bool TagAuthenticator::verify_input_tag(const Tag& tag, NodeId author, ByteSpan input) const {
  const auto entry = keys_.find(author);
  return entry != keys_.end() && !input.empty() && verify_mac(entry->second, input, tag);
}

}  // namespace wabp
