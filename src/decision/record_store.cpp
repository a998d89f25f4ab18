#include "decision/record_store.hpp"

#include <algorithm>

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
  std::uint32_t slot_count = 0;
  for (Terminal& terminal : terminals_) {
    terminal.first_slot = slot_count;
    slot_count += terminal.tick_mask + 1;
  }
  slots_.resize(slot_count);
}

bool RecordStore::add_record(std::uint32_t index, Tick tick, const TaggedRecord& record, bool is_forwarded,
                             Timestamp received_at) {
  Slot& slot = slots_[get_slot_index(index, tick)];
  if (slot.tick == tick && (is_forwarded || !slot.is_forwarded)) {
    return false;
  }
  slot.tick = tick;
  slot.is_forwarded = is_forwarded;
  slot.record = record;
  if (!is_forwarded) {
    Terminal& terminal = terminals_[index];
    terminal.last_received_at = received_at;
    terminal.is_degraded = record.record.is_degraded();
  }
  return true;
}

bool RecordStore::is_silent(std::uint32_t index, Timestamp now) const {
  return std::chrono::abs(now - terminals_[index].last_received_at) > kSilenceTimeout;
}

}  // namespace wabp
