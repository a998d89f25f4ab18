#include "decision/record_store.hpp"

#include <algorithm>
#include <map>
#include <memory>

namespace wabp {
namespace {

/// The path delays of a zone's substations may differ by this many ticks.
constexpr std::uint8_t kRemoteTickMask = 63;
/// The parts of one frame may be reordered by this many ticks.
constexpr std::uint8_t kLocalTickMask = 7;
/// Four idle frames.
constexpr Duration kSilenceTimeout = 70ms;

}  // namespace

RecordStore::RecordStore(const std::vector<ZoneConfig>& zones) {
  for (const ZoneConfig& zone : zones) {
    const std::uint8_t tick_mask = get_substations(zone.terminals).size() > 1 ? kRemoteTickMask : kLocalTickMask;
    for (const ZoneTerminal& member : zone.terminals) {
      const std::size_t id = to_underlying(member.terminal);
      indexes_.resize(std::max(indexes_.size(), id + 1), kNoIndex);
      if (indexes_[id] == kNoIndex) {
        indexes_[id] = terminals_.size();
        terminals_.push_back({.substation = member.substation});
      }
      Terminal& terminal = terminals_[indexes_[id]];
      terminal.tick_mask = std::max(terminal.tick_mask, tick_mask);
    }
  }
  for (const std::uint8_t tick_mask : {kLocalTickMask, kRemoteTickMask}) {
    std::multimap<NodeId, Terminal*> group;
    for (Terminal& terminal : terminals_) {
      if (terminal.tick_mask == tick_mask) {
        group.emplace(terminal.substation, &terminal);
      }
    }
    std::uint32_t next_slot = slots_.size();
    for (const auto& [substation, terminal] : group) {
      terminal->first_slot = next_slot++;
      terminal->slot_stride = group.size();
    }
    slots_.resize(slots_.size() + group.size() * (tick_mask + 1));
  }
}

bool RecordStore::add_record(std::uint32_t index, Tick tick, const TaggedRecord& record, bool is_forwarded,
                             Timestamp received_at) {
  Slot& slot = slots_[get_slot_index(index, tick)];
  if (find_record(index, tick) != nullptr && (is_forwarded || !slot.is_forwarded)) {
    return false;
  }
  slot.tick = tick;
  slot.is_forwarded = is_forwarded;
  // Unlike an assignment, this does not read the slot's previous sizes.
  std::construct_at(&slot.record, record);
  // The store exceeds the cache, and the next record arrives a tick later.
  const Slot& next_slot = slots_[get_slot_index(index, tick + 1ms)];
  prefetch_bytes(&next_slot, 2 * kCacheLineSize);
  __builtin_prefetch(&next_slot.record.record.voltages);
  Terminal& terminal = terminals_[index];
  terminal.newest_tick = std::max(terminal.newest_tick, tick);
  if (!is_forwarded) {
    terminal.last_received_at = received_at;
    terminal.is_degraded = record.record.is_degraded();
  }
  return true;
}

void RecordStore::discard_records() {
  for (Slot& slot : slots_) {
    slot.tick = Tick::min();
  }
}

void RecordStore::discard_records_after(Tick limit) {
  for (Terminal& terminal : terminals_) {
    if (terminal.newest_tick <= limit) {
      continue;
    }
    terminal.newest_tick = {};
    for (std::uint32_t offset = 0; offset <= terminal.tick_mask; ++offset) {
      slots_[terminal.first_slot + offset * terminal.slot_stride].tick = Tick::min();
    }
  }
}

bool RecordStore::is_silent(std::uint32_t index, Timestamp now) const {
  return std::chrono::abs(now - terminals_[index].last_received_at) > kSilenceTimeout;
}

}  // namespace wabp
