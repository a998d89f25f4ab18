#include "common/wire/frame_decoder.hpp"

namespace wabp {

bool FrameDecoder::decode_blocks(const Frame& frame) {
  record_counts_ = {};
  return std::ranges::all_of(as_span(frame.blocks), [this](const RecordBlock& block) {
    const int end_age = block.tick_count - block.tick_offset;
    if (block.tick_offset > 0 || block.tick_count > kMaxBlockTickCount || end_age > int{kMaxFrameTickCount}) {
      return false;
    }
    StaticVector<TerminalRecord*, kMaxBlockTickCount> records;
    for (int age = end_age - 1; records.size() < block.tick_count; --age) {
      records.push_back(&records_[age * kMaxFrameBlocks + record_counts_[age]++].record);
    }
    return decode_block(block, as_span(records));
  });
}

}  // namespace wabp
