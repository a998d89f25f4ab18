#pragma once

#include <vector>

#include "common/wire/record_block.hpp"
#include "protection/decision/terminal_table.hpp"

namespace wabp {

/// The latest blocks of each terminal whose records another substation verifies, with their tags.
class BlockStore {
 public:
  explicit BlockStore(const std::vector<ZoneConfig>& zones);

  /// `tick` is that of the block's message. `source` is the authenticated sender, or nullopt if the peer forwarded it.
  void add_block(std::optional<NodeId> source, Tick tick, const RecordBlock& block);
  void discard_blocks();

  /// Returns a block with the terminal's record of `tick`, for a message of that tick. It prefers a block from the
  /// source to a forwarded one.
  std::optional<RecordBlock> find_block(Tick tick, TerminalId terminal) const;
  /// The same for `record` of `tick`. If no block is stored, the result has that record alone, and no tag.
  RecordBlock get_block(Tick tick, const TerminalRecord& record) const;

 private:
  /// Each block has a tick, so a terminal's blocks reach back as far as its records in RecordStore.
  static constexpr std::size_t kBlockCount = 64;

  struct Header {
    Tick last_tick = Tick::min();
    std::uint8_t tick_count = 0;
    bool is_forwarded = false;
  };

  struct Terminal {
    std::size_t newest_position = 0;
    Tick newest_tick = Tick::min();
  };

  /// Returns the index in `headers_` and `blocks_` of a block that holds `tick`.
  std::optional<std::size_t> find_slot(std::uint32_t terminal_index, Tick tick) const;

  TerminalTable table_;
  std::vector<Terminal> terminals_;
  /// A ring buffer of kBlockCount for each terminal. These exceed the cache, so adding a new block reads neither.
  std::vector<Header> headers_;
  std::vector<RecordBlock> blocks_;
};

}  // namespace wabp
