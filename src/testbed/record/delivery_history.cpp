#include "testbed/record/delivery_history.hpp"

#include <algorithm>

namespace wabp {
namespace {

std::int64_t get_delivery_offset_us(Tick tick, const std::optional<Timestamp>& delivered_at) {
  return delivered_at ? std::chrono::floor<std::chrono::microseconds>(*delivered_at - tick).count()
                      : FrameTrace::kDropped;
}

}  // namespace

bool DeliveryHistory::add_datagram(Tick tick, const DatagramObservation& datagram, Duration sender_clock_offset) {
  Slot& slot = slots_[get_index(tick)];
  if (slot.tick > tick) {
    displaced_offsets_us_[slot.tick] = slot.offset_us;
  }
  if (const auto displaced = displaced_offsets_us_.find(tick);
      slot.tick != tick && displaced != displaced_offsets_us_.end()) {
    slot = {tick, displaced->second};
  }
  // A substation that restarts after a backward clock step measures a tick again.
  const Timestamp measured_at = tick - sender_clock_offset;
  if (slot.tick != tick || slot.offset_us < get_delivery_offset_us(tick, measured_at - FrameTrace::kMaxTickLead)) {
    slot = {tick, FrameTrace::kDropped};
  }
  const bool is_first_delivery = datagram.delivered_at && slot.offset_us == FrameTrace::kDropped;
  slot.offset_us = std::min(slot.offset_us, get_delivery_offset_us(tick, datagram.delivered_at));
  return is_first_delivery;
}

std::optional<std::int64_t> DeliveryHistory::find_offset_us(Tick tick) const {
  const Slot& slot = slots_[get_index(tick)];
  if (slot.tick >= tick) {
    return slot.tick == tick ? std::optional(slot.offset_us) : std::nullopt;
  }
  const auto displaced = displaced_offsets_us_.find(tick);
  return displaced == displaced_offsets_us_.end() ? FrameTrace::kNotSent : displaced->second;
}

}  // namespace wabp
