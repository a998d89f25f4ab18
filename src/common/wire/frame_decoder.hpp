#pragma once

#include <bit>
#include <vector>

#include "common/wire/protection_messages.hpp"

namespace wabp {

/// Bit `age` stands for the tick that is `age` before Frame::tick.
using TickMask = std::uint32_t;
static_assert(kMaxFrameTickCount == 8 * sizeof(TickMask));
inline constexpr TickMask kAllTicks = ~TickMask{};

/// Returns the ticks of `block`; 0 if it is outside the frame's kMaxFrameTickCount ticks.
constexpr TickMask get_tick_mask(const RecordBlock& block) {
  const bool is_in_frame = block.tick_offset <= 0 && block.tick_count <= kMaxBlockTickCount &&
                           block.tick_count - block.tick_offset <= int{kMaxFrameTickCount};
  return is_in_frame ? static_cast<TickMask>(((std::uint64_t{1} << block.tick_count) - 1) << -block.tick_offset) : 0;
}

/// Turns the blocks of a frame into the records of each tick. It allocates only on construction.
class FrameDecoder {
 public:
  /// Returns false if a block is malformed or outside the frame's kMaxFrameTickCount ticks. Otherwise calls
  /// `handler(tick, records)` for each tick with a record and for Frame::tick, oldest first. `selections` is empty, or
  /// has the ticks to pass on for each block. A block without such a tick is not decoded.
  template <class Handler>
  bool decode_frame(const Frame& frame, Handler handler, std::span<const TickMask> selections = {}) {
    if (!decode_blocks(frame, selections)) {
      return false;
    }
    for (TickMask ticks = decoded_ticks_ | 1U; ticks != 0;) {
      const std::size_t age = std::bit_width(ticks) - 1;
      ticks ^= TickMask{1} << age;
      handler(frame.tick - std::chrono::milliseconds(age),
              std::span<const TaggedRecord>(&records_[age * kMaxFrameBlocks], record_counts_[age]));
    }
    return true;
  }

 private:
  bool decode_blocks(const Frame& frame, std::span<const TickMask> selections);

  /// By the tick's age, then in the order of the blocks.
  std::vector<TaggedRecord> records_{kMaxFrameTickCount * kMaxFrameBlocks};
  std::array<std::uint8_t, kMaxFrameTickCount> record_counts_{};
  TickMask decoded_ticks_ = 0;
};

}  // namespace wabp
