#include "protection/decision/record_store.hpp"

#include <algorithm>
#include <bit>
#include <memory>

namespace wabp {
namespace {

/// Four idle frames.
constexpr Duration kSilenceTimeout = 70ms;

}  // namespace

RecordStore::RecordStore(const std::vector<ZoneConfig>& zones)
    : table_(zones), terminals_(table_.size()), slots_(table_.size() * kTickCount), skipped_records_(slots_.size()) {}

bool RecordStore::add_record(std::uint32_t index, Tick tick, const TaggedRecord& record, bool is_forwarded,
                             Timestamp received_at) {
  Slot& slot = slots_[get_slot_index(index, tick)];
  if (find_record(index, tick) != nullptr && (is_forwarded || !slot.is_forwarded)) {
    return false;
  }
  slot.tick = tick;
  slot.received_at = received_at;
  slot.is_forwarded = is_forwarded;
  // Unlike an assignment, this does not read the slot's previous sizes.
  std::construct_at(&slot.record, record);
  Terminal& terminal = terminals_[index];
  terminal.newest_tick = std::max(terminal.newest_tick, tick);
  if (!is_forwarded) {
    terminal.last_received_at = received_at;
    terminal.is_degraded = record.record.is_degraded();
  }
  return true;
}

void RecordStore::add_skipped_records(std::uint32_t index, Tick tick, std::uint32_t age_mask, Timestamp received_at) {
  for (; age_mask != 0; age_mask &= age_mask - 1) {
    const Tick skipped_tick = tick - 1ms * std::countr_zero(age_mask);
    skipped_records_[get_slot_index(index, skipped_tick)] = {
        skipped_tick, std::min(received_at, get_skipped_time(index, skipped_tick))};
  }
}

void RecordStore::prefetch_records(std::uint32_t index, Tick tick, std::uint32_t age_mask) const {
  for (; age_mask != 0; age_mask &= age_mask - 1) {
    prefetch_bytes(&slots_[get_slot_index(index, tick - 1ms * std::countr_zero(age_mask))], sizeof(Slot));
  }
}

void RecordStore::discard_records() {
  std::ranges::fill(skipped_records_, SkippedRecord{});
  for (Slot& slot : slots_) {
    slot.tick = Tick::min();
  }
}

void RecordStore::discard_records_after(Tick limit) {
  for (std::uint32_t index = 0; index < terminals_.size(); ++index) {
    if (terminals_[index].newest_tick <= limit) {
      continue;
    }
    terminals_[index].newest_tick = {};
    for (Slot& slot : std::span(slots_).subspan(index * kTickCount, kTickCount)) {
      slot.tick = Tick::min();
    }
  }
}

bool RecordStore::is_silent(std::uint32_t index, Timestamp now) const {
  return std::chrono::abs(now - terminals_[index].last_received_at) > kSilenceTimeout;
}

}  // namespace wabp
