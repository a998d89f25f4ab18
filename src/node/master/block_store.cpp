#include "node/master/block_store.hpp"

namespace wabp {

BlockStore::BlockStore(const std::vector<ZoneConfig>& zones) {
  std::vector<NodeId> substations;
  for (const ZoneConfig& zone : zones) {
    for (const ZoneTerminal& member : zone.terminals) {
      const auto is_remote = [&](const ZoneTerminal& breaker) { return breaker.substation != member.substation; };
      if (std::ranges::any_of(zone.breakers, is_remote) && indexes_.emplace(member.terminal, indexes_.size()).second) {
        substations.push_back(member.substation);
      }
    }
  }
  terminals_.resize(substations.size());
  for (std::size_t index = 0; index < substations.size(); ++index) {
    terminals_[index].substation = substations[index];
  }
}

std::optional<std::size_t> BlockStore::Terminal::find_index(Tick tick) const {
  std::optional<std::size_t> forwarded_index;
  for (std::size_t age = 0; tick <= newest_tick && age < kBlockCount; ++age) {
    const std::size_t index = (newest_index + kBlockCount - age) % kBlockCount;
    const Header& header = headers[index];
    if (tick > header.last_tick || tick + std::chrono::milliseconds{header.tick_count} <= header.last_tick) {
      continue;
    }
    if (!header.is_forwarded) {
      return index;
    }
    forwarded_index = forwarded_index.value_or(index);
  }
  return forwarded_index;
}

void BlockStore::add_block(std::optional<NodeId> source, Tick tick, const RecordBlock& block) {
  const auto entry = indexes_.find(block.terminal);
  if (entry == indexes_.end()) {
    return;
  }
  Terminal& terminal = terminals_[entry->second];
  if (source && source != terminal.substation) {
    return;
  }
  const Header header{block.get_last_tick(tick), block.tick_count, !source};
  if (const std::optional<std::size_t> index = terminal.find_index(header.last_tick)) {
    const Header& stored = terminal.headers[*index];
    const bool is_copy = stored.last_tick == header.last_tick && stored.tick_count == header.tick_count &&
                         terminal.blocks[*index].bytes == block.bytes;
    if (is_copy && (header.is_forwarded || !stored.is_forwarded)) {
      return;
    }
  }
  terminal.newest_index = (terminal.newest_index + 1) % kBlockCount;
  terminal.newest_tick = std::max(terminal.newest_tick, header.last_tick);
  terminal.headers[terminal.newest_index] = header;
  terminal.blocks[terminal.newest_index] = block;
}

void BlockStore::discard_blocks() {
  for (Terminal& terminal : terminals_) {
    terminal.newest_tick = Tick::min();
    terminal.headers.fill({});
  }
}

RecordBlock BlockStore::get_block(Tick tick, const TerminalRecord& record) const {
  if (const auto entry = indexes_.find(record.terminal); entry != indexes_.end()) {
    const Terminal& terminal = terminals_[entry->second];
    if (const std::optional<std::size_t> index = terminal.find_index(tick)) {
      RecordBlock block = terminal.blocks[*index];
      block.tick_offset = static_cast<std::int8_t>((terminal.headers[*index].last_tick - tick).count());
      return block;
    }
  }
  return encode_block(record);
}

}  // namespace wabp
