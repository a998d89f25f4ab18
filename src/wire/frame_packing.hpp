#pragma once

#include "wire/datagram.hpp"

namespace wabp {

/// A continuation follows a frame in the same datagram. It stands for the frame of the next tick and holds only those
/// fields of each record that usually change from tick to tick. MessageReader returns it as a Frame.
inline constexpr std::uint8_t kContinuationTypeCode = 9;

/// Turns `frame` into the frame of the next tick.
void read_continuation(Decoder& decoder, Frame& frame);

/// Collects frames into the payload of one datagram.
class FramePacker {
 public:
  /// Returns false, and changes nothing, if `frame` does not fit.
  bool append_frame(const Frame& frame);
  bool is_empty() const { return size_ == 0; }
  /// Returns the payload, which is valid until the next append_frame(), and empties the packer.
  ByteSpan take_payload() { return {payload_.data(), std::exchange(size_, 0)}; }

 private:
  bool is_continuation(const Frame& frame) const;

  std::array<std::uint8_t, kMaxPayloadSize> payload_{};
  std::size_t size_ = 0;
  Frame last_frame_;
};

}  // namespace wabp
