#include "node/master/block_store.hpp"

namespace wabp {

BlockStore::BlockStore(const std::vector<ZoneConfig>& zones) {
  for (const ZoneConfig& zone : zones) {
    for (const ZoneTerminal& member : zone.terminals) {
      const auto is_remote = [&](const ZoneTerminal& breaker) { return breaker.substation != member.substation; };
      if (std::ranges::any_of(zone.breakers, is_remote)) {
        table_.add_terminal(member);
      }
    }
  }
  terminals_.resize(table_.size());
  headers_.resize(table_.size() * kBlockCount);
  blocks_.resize(table_.size() * kBlockCount);
}

std::optional<std::size_t> BlockStore::find_slot(std::uint32_t terminal_index, Tick tick) const {
  const Terminal& terminal = terminals_[terminal_index];
  std::optional<std::size_t> forwarded_slot;
  for (std::size_t age = 0; tick <= terminal.newest_tick && age < kBlockCount; ++age) {
    const std::size_t slot = terminal_index * kBlockCount + (terminal.newest_position - age) % kBlockCount;
    const Header& header = headers_[slot];
    if (tick > header.last_tick || tick + std::chrono::milliseconds{header.tick_count} <= header.last_tick) {
      continue;
    }
    if (!header.is_forwarded) {
      return slot;
    }
    forwarded_slot = forwarded_slot.value_or(slot);
  }
  return forwarded_slot;
}

void BlockStore::add_block(std::optional<NodeId> source, Tick tick, const RecordBlock& block) {
  const std::optional<std::uint32_t> index = table_.find_index(block.terminal, source);
  if (!index) {
    return;
  }
  const Header header{block.get_last_tick(tick), block.tick_count, !source};
  if (const std::optional<std::size_t> slot = find_slot(*index, header.last_tick)) {
    const Header& stored = headers_[*slot];
    const bool is_copy = stored.last_tick == header.last_tick && stored.tick_count == header.tick_count &&
                         blocks_[*slot].bytes == block.bytes;
    if (is_copy && (header.is_forwarded || !stored.is_forwarded)) {
      return;
    }
  }
  Terminal& terminal = terminals_[*index];
  terminal.newest_tick = std::max(terminal.newest_tick, header.last_tick);
  const std::size_t slot = *index * kBlockCount + ++terminal.newest_position % kBlockCount;
  headers_[slot] = header;
  // Unlike an assignment, this does not read the slot's previous sizes.
  std::construct_at(&blocks_[slot], block);
}

void BlockStore::discard_blocks() {
  std::ranges::fill(terminals_, Terminal{});
  std::ranges::fill(headers_, Header{});
}

RecordBlock BlockStore::get_block(Tick tick, const TerminalRecord& record) const {
  const std::optional<RecordBlock> block = find_block(tick, record.terminal);
  return block ? *block : encode_block(record);
}

std::optional<RecordBlock> BlockStore::find_block(Tick tick, TerminalId terminal) const {
  const std::optional<std::uint32_t> index = table_.find_index(terminal);
  const std::optional<std::size_t> slot = index ? find_slot(*index, tick) : std::nullopt;
  if (!slot) {
    return std::nullopt;
  }
  RecordBlock block = blocks_[*slot];
  block.tick_offset = static_cast<std::int8_t>((headers_[*slot].last_tick - tick).count());
  return block;
}

}  // namespace wabp
