#include <algorithm>
#include <cstdlib>
#include <vector>

#include "common/wire/datagram.hpp"
#include "common/wire/frame_decoder.hpp"

/// Decodes arbitrary bytes as a datagram, and checks that a message has exactly one encoding.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const wabp::ByteSpan input(data, size);
  wabp::decode_header(input);
  wabp::Message message;
  for (wabp::MessageReader reader(input); reader.read_message(message);) {
    static wabp::FrameDecoder frame_decoder;
    if (const auto* frame = std::get_if<wabp::Frame>(&message)) {
      frame_decoder.decode_frame(*frame, [](auto...) {});
    }
  }
  wabp::Decoder decoder(input);
  decoder.read(message);
  if (decoder.is_valid()) {
    std::vector<std::uint8_t> bytes(wabp::get_encoded_size(message));
    wabp::Encoder(bytes).write(message);
    if (bytes.size() > size || !std::equal(bytes.begin(), bytes.end(), data)) {
      std::abort();
    }
  }
  return 0;
}
