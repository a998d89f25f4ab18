#pragma once

#include <optional>

#include "wire/codec.hpp"
#include "wire/message.hpp"

namespace wabp {

inline constexpr std::uint8_t kWireMagic = 0xB7;
inline constexpr std::uint8_t kWireVersion = 1;
inline constexpr std::size_t kHeaderSize = 22;
inline constexpr std::size_t kMacSize = 16;
inline constexpr std::size_t kMaxPayloadSize = kMaxDatagramSize - kHeaderSize - kMacSize;

/// A datagram is this header, one or more messages, and a MAC of both.
struct DatagramHeader {
  std::uint8_t magic = kWireMagic;
  std::uint8_t version = kWireVersion;
  NodeId sender{};
  NodeId receiver{};
  std::uint64_t sequence = 0;
  Timestamp sent_at;
};

/// Does not authenticate. Returns nullopt if the size, the magic byte or the send time is invalid.
std::optional<DatagramHeader> decode_header(ByteSpan datagram);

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
