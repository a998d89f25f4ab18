#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/core/keys.hpp"
#include "common/wire/datagram.hpp"

namespace wabp {

using Mac = std::array<std::uint8_t, kMacSize>;

/// First byte of the input of each tag. It differs from kWireMagic, so that no tag is valid for another purpose.
enum class TagDomain : std::uint8_t {
  terminal_record = 1,
  grant = 2,
  witness_membership_lease = 3,
  peer_grant = 4,
  /// A terminal record whose source has just stepped its clock back.
  record_after_step = 6
};

/// SipHash-2-4 with a 128-bit result.
Mac compute_mac(const Key& key, ByteSpan data);

/// Compares `mac`, which may be truncated, in constant time with the MAC of `data` under each key of `peer_key`.
bool verify_mac(const PeerKey& peer_key, ByteSpan data, ByteSpan mac);

/// Computes and verifies the tags on values that reach their verifier through a master.
class TagAuthenticator {
 public:
  TagAuthenticator(NodeId node, const KeyRing& keys);

  /// See compute_key_ring_digest().
  std::uint32_t get_key_ring_digest() const { return key_ring_digest_; }

  /// Returns a zero tag if there is no key for `verifier`.
  template <class... Values>
  Tag compute_tag(TagDomain domain, NodeId verifier, const Values&... values) const {
    Buffer buffer;
    return compute_input_tag(verifier, encode_input(buffer, domain, node_, values...));
  }

  template <class... Values>
  bool verify_tag(const Tag& tag, TagDomain domain, NodeId author, const Values&... values) const {
    Buffer buffer;
    return verify_input_tag(tag, author, encode_input(buffer, domain, author, values...));
  }

  /// `tick` is that of the block's message. The tag covers the block's own ticks, its terminal and its bytes.
  Tag compute_block_tag(TagDomain domain, NodeId verifier, Tick tick, const RecordBlock& block) const {
    return compute_tag(domain, verifier, block.get_last_tick(tick), block.terminal, block.tick_count, block.bytes);
  }

  /// Returns whether `block` has a valid tag of `author` for this node.
  bool verify_block_tag(TagDomain domain, NodeId author, Tick tick, const RecordBlock& block) const {
    return std::ranges::any_of(as_span(block.tags), [&](const VerifierTag& tag) {
      return tag.verifier == node_ && verify_tag(tag.tag, domain, author, block.get_last_tick(tick), block.terminal,
                                                 block.tick_count, block.bytes);
    });
  }

 private:
  using Buffer = std::array<std::uint8_t, kMaxDatagramSize>;

  template <class... Values>
  static ByteSpan encode_input(Buffer& buffer, const Values&... values) {
    Encoder encoder(buffer);
    (encoder.write(values), ...);
    return encoder.get_bytes();
  }

  Tag compute_input_tag(NodeId verifier, ByteSpan input) const;
  bool verify_input_tag(const Tag& tag, NodeId author, ByteSpan input) const;

  NodeId node_;
  std::uint32_t key_ring_digest_;
  boost::unordered_flat_map<NodeId, PeerKey> keys_;
};

}  // namespace wabp
