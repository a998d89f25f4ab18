#include "common/wire/datagram.hpp"

namespace wabp {
namespace {

bool has_valid_size(ByteSpan datagram) {
  return datagram.size() > kHeaderSize + kMacSize && datagram.size() <= kMaxDatagramSize;
}

}  // namespace

[[gnu::flatten]] std::optional<DatagramHeader> decode_header(ByteSpan datagram) {
  Decoder decoder(datagram);
  const auto header = decoder.read_value<DatagramHeader>();
  if (!has_valid_size(datagram) || !decoder.is_valid() || header.magic != kWireMagic) {
    return std::nullopt;
  }
  return header;
}

[[gnu::noinline]] void encode_message(Encoder& encoder, const Message& message) { encoder.write(message); }

const ProvenDecision* find_decision(const Message& message) {
  if (const auto* command = std::get_if<Command>(&message)) {
    return &command->content;
  }
  const auto* staged = std::get_if<StagedDecision>(&message);
  return staged != nullptr ? &staged->content : nullptr;
}

MessageReader::MessageReader(ByteSpan datagram)
    : decoder_(has_valid_size(datagram) ? datagram.subspan(kHeaderSize, datagram.size() - kHeaderSize - kMacSize)
                                        : ByteSpan{}) {}

[[gnu::flatten]] bool MessageReader::read_message(Message& message) {
  if (decoder_.is_at_end()) {
    return false;
  }
  // A local copy cannot alias `message`, so the read position stays in a register.
  Decoder decoder = decoder_;
  decoder.read(message);
  decoder_ = decoder;
  return decoder.is_valid();
}

}  // namespace wabp
