#include "platform/adapters/simulated/feed_datagram.hpp"

#include "common/wire/codec.hpp"

namespace wabp {

std::optional<FeedDatagram> decode_feed_datagram(ByteSpan bytes) {
  Decoder decoder(bytes);
  const auto version = decoder.read_value<std::uint8_t>();
  const auto message = decoder.read_value<FeedMessage>();
  if (!decoder.is_valid() || version != kFeedVersion) {
    return std::nullopt;
  }
  return FeedDatagram{message, bytes.subspan(sizeof version + get_encoded_size(message))};
}

void send_feed_datagram(const UdpSocket& socket, const SocketAddress& destination, const FeedDatagram& datagram) {
  std::array<std::uint8_t, kMaxFeedDatagramSize> buffer;
  Encoder encoder(buffer);
  encoder.write(kFeedVersion);
  encoder.write(datagram.message);
  encoder.write_bytes(datagram.payload.data(), datagram.payload.size());
  socket.send_datagram(destination, encoder.get_bytes());
}

}  // namespace wabp
