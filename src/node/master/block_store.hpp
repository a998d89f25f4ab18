#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "common/core/config.hpp"
#include "common/wire/record_block.hpp"

namespace wabp {

/// The latest blocks of each terminal whose records another substation verifies, with their tags.
class BlockStore {
 public:
  explicit BlockStore(const std::vector<ZoneConfig>& zones);

  /// `tick` is that of the block's message. `source` is the authenticated sender, or nullopt if the peer forwarded it.
  void add_block(std::optional<NodeId> source, Tick tick, const RecordBlock& block);
  void discard_blocks();

  /// Returns a block with `record` for a message of `tick`, the record's tick. It prefers a block from the source to a
  /// forwarded one. If none is stored, it has that record alone, and no tag.
  RecordBlock get_block(Tick tick, const TerminalRecord& record) const;

 private:
  /// Each block has a tick, so a terminal's blocks reach back as far as its records in RecordStore.
  static constexpr std::size_t kBlockCount = 64;

  struct Header {
    Tick last_tick = Tick::min();
    std::uint8_t tick_count = 0;
    bool is_forwarded = false;
  };

  /// A ring buffer.
  struct Terminal {
    NodeId substation{};
    std::size_t newest_index = 0;
    Tick newest_tick = Tick::min();
    std::array<Header, kBlockCount> headers;
    std::array<RecordBlock, kBlockCount> blocks;

    std::optional<std::size_t> find_index(Tick tick) const;
  };

  boost::unordered_flat_map<TerminalId, std::size_t> indexes_;
  std::vector<Terminal> terminals_;
};

}  // namespace wabp
