#include "common/wire/frame_decoder.hpp"

namespace wabp {

bool FrameDecoder::decode_blocks(const Frame& frame, std::span<const TickMask> selections) {
  record_counts_ = {};
  decoded_ticks_ = 0;
  for (std::size_t index = 0; index < frame.blocks.size(); ++index) {
    const RecordBlock& block = frame.blocks[index];
    const TickMask ticks = get_tick_mask(block);
    if (ticks == 0) {
      return false;
    }
    const TickMask selected_ticks = ticks & (selections.empty() ? kAllTicks : selections[index]);
    if (selected_ticks == 0) {
      continue;
    }
    decoded_ticks_ |= selected_ticks;
    std::array<TerminalRecord*, kMaxBlockTickCount> records;
    for (std::size_t position = 0, age = std::bit_width(ticks) - 1; position < block.tick_count; ++position, --age) {
      // The next block overwrites a record that is not selected.
      records[position] = &records_[age * kMaxFrameBlocks + record_counts_[age]].record;
      record_counts_[age] += selected_ticks >> age & 1U;
    }
    if (!decode_block(block, {records.data(), block.tick_count})) {
      return false;
    }
  }
  return true;
}

}  // namespace wabp
