#pragma once

#include <vector>

#include "common/wire/protection_messages.hpp"

namespace wabp {

/// Turns the blocks of a frame into the records of each tick. It allocates only on construction.
class FrameDecoder {
 public:
  /// Returns false if a block is malformed or outside the frame's kMaxFrameTickCount ticks. Otherwise calls
  /// `handler(tick, records)` for each tick with a record and for Frame::tick, oldest first.
  template <class Handler>
  bool decode_frame(const Frame& frame, Handler handler) {
    if (!decode_blocks(frame)) {
      return false;
    }
    for (std::size_t age = kMaxFrameTickCount; age-- > 0;) {
      if (record_counts_[age] > 0 || age == 0) {
        handler(frame.tick - std::chrono::milliseconds(age),
                std::span<const TaggedRecord>(&records_[age * kMaxFrameBlocks], record_counts_[age]));
      }
    }
    return true;
  }

 private:
  bool decode_blocks(const Frame& frame);

  /// By the tick's age, then in the order of the blocks.
  std::vector<TaggedRecord> records_{kMaxFrameTickCount * kMaxFrameBlocks};
  std::array<std::uint8_t, kMaxFrameTickCount> record_counts_{};
};

}  // namespace wabp
