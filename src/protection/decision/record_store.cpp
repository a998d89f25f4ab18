#include "protection/decision/record_store.hpp"

#include <algorithm>
#include <bit>
#include <memory>
#include <utility>

namespace wabp {
namespace {

/// Four idle frames.
constexpr Duration kSilenceTimeout = 70ms;

}  // namespace

RecordStore::RecordStore(const std::vector<ZoneConfig>& zones)
    : table_(zones), terminals_(table_.size()), slots_(table_.size() * kTickCount), headers_(slots_.size()) {}

bool RecordStore::update_header(std::uint32_t index, Tick tick, State state, Timestamp received_at) {
  Header& header = headers_[get_slot_index(index, tick)];
  // A delayed or repeated record must not displace one that a decision may still need.
  if (header.tick == tick + 1ms * int{kTickCount}) {
    return false;
  }
  if (header.tick != tick) {
    header = {tick, received_at, state};
    return true;
  }
  return std::exchange(header.state, std::max(header.state, state)) < state;
}

bool RecordStore::add_record(std::uint32_t index, Tick tick, const TerminalRecord& record, bool is_forwarded,
                             Timestamp received_at) {
  if (!update_header(index, tick, is_forwarded ? State::forwarded : State::from_source, received_at)) {
    return false;
  }
  // Unlike an assignment, this does not read the slot's previous sizes.
  std::construct_at(&slots_[get_slot_index(index, tick)].record, record);
  Terminal& terminal = terminals_[index];
  terminal.newest_tick = std::max(terminal.newest_tick, tick);
  if (record.is_unmeasured()) {
    terminal.last_unmeasured_tick = std::max(terminal.last_unmeasured_tick, tick);
  }
  if (!is_forwarded) {
    terminal.last_received_at = received_at;
    terminal.is_degraded = record.is_degraded();
  }
  return true;
}

void RecordStore::add_skipped_records(std::uint32_t index, Tick tick, std::uint32_t age_mask, Timestamp received_at) {
  for (; age_mask != 0; age_mask &= age_mask - 1) {
    update_header(index, tick - 1ms * std::countr_zero(age_mask), State::skipped, received_at);
  }
}

void RecordStore::prefetch_records(std::uint32_t index, Tick tick, std::uint32_t age_mask) const {
  for (; age_mask != 0; age_mask &= age_mask - 1) {
    const std::size_t slot = get_slot_index(index, tick - 1ms * std::countr_zero(age_mask));
    __builtin_prefetch(&headers_[slot]);
    prefetch_bytes(&slots_[slot], sizeof(Slot));
  }
}

void RecordStore::discard_records() { std::ranges::fill(headers_, Header{}); }

void RecordStore::discard_records_after(Tick limit) {
  for (std::uint32_t index = 0; index < terminals_.size(); ++index) {
    if (terminals_[index].newest_tick <= limit) {
      continue;
    }
    terminals_[index].newest_tick = terminals_[index].last_unmeasured_tick = {};
    std::ranges::fill(std::span(headers_).subspan(index * kTickCount, kTickCount), Header{});
  }
}

bool RecordStore::is_silent(std::uint32_t index, Timestamp now) const {
  return std::chrono::abs(now - terminals_[index].last_received_at) > kSilenceTimeout;
}

}  // namespace wabp
