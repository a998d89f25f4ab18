#pragma once

#include <limits>
#include <optional>

#include "common/wire/codec.hpp"
#include "common/wire/message.hpp"

namespace wabp {

inline constexpr std::uint8_t kWireMagic = 0xB7;
inline constexpr std::uint8_t kWireVersion = 5;
inline constexpr std::size_t kHeaderSize = 22;
inline constexpr std::size_t kMacSize = 16;
inline constexpr std::size_t kMaxPayloadSize = kMaxDatagramSize - kHeaderSize - kMacSize;
static_assert(sizeof PathProbe::kTypeCode + sizeof(PathProbe) == kMaxPayloadSize);

/// In DatagramHeader::flagged_sequence: no datagram has recently reached the sending process.
inline constexpr std::uint64_t kIsolatedSenderFlag = std::uint64_t{1} << 63U;

/// As DatagramHeader::flagged_sequence: the datagram is from the watchdog of its sender, and holds one PeerGrant.
inline constexpr std::uint64_t kWatchdogSequence = std::numeric_limits<std::uint64_t>::max();

/// A datagram is this header, one or more messages, and a MAC of both.
struct DatagramHeader {
  std::uint8_t magic = kWireMagic;
  std::uint8_t version = kWireVersion;
  NodeId sender{};
  NodeId receiver{};
  std::uint64_t flagged_sequence = 0;
  Timestamp sent_at;

  std::uint64_t get_sequence() const { return flagged_sequence & ~kIsolatedSenderFlag; }
  bool is_from_watchdog() const { return flagged_sequence == kWatchdogSequence; }
  bool is_sender_isolated() const { return (flagged_sequence & kIsolatedSenderFlag) != 0; }
};

/// Does not authenticate. Returns nullopt if the size, the magic byte or the send time is invalid.
std::optional<DatagramHeader> decode_header(ByteSpan datagram);

void encode_message(Encoder& encoder, const Message& message);

/// Returns the content of a Command or a StagedDecision, and otherwise nullptr.
const ProvenDecision* find_decision(const Message& message);

/// Appends `block` to `message.blocks`. Returns false, and changes nothing, if they would exceed one datagram.
template <class BlockMessage>
bool try_add_block(BlockMessage& message, const RecordBlock& block) {
  const bool has_room =
      message.blocks.size() < message.blocks.capacity() &&
      sizeof BlockMessage::kTypeCode + get_encoded_size(message) + get_encoded_size(block) <= kMaxPayloadSize;
  if (has_room) {
    message.blocks.push_back(block);
  }
  return has_room;
}

/// Iterates over the messages of a datagram. Does not authenticate.
class MessageReader {
 public:
  explicit MessageReader(ByteSpan datagram);

  /// Returns false after the last message, and at a malformed one.
  bool read_message(Message& message);
  bool is_malformed() const { return !decoder_.is_valid(); }

 private:
  Decoder decoder_;
};

}  // namespace wabp
