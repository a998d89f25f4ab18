#include "record/frame_recorder.hpp"

#include <algorithm>

namespace wabp {
namespace {

std::int64_t get_delivery_offset_us(Tick tick, const std::optional<Timestamp>& delivered_at) {
  return delivered_at ? std::chrono::floor<std::chrono::microseconds>(*delivered_at - tick).count()
                      : FrameTrace::kDropped;
}

}  // namespace

void FrameRecorder::record_frame(const DatagramObservation& datagram, const DatagramHeader& header,
                                 const Frame& frame) {
  const NodeId master = header.receiver;
  std::unique_ptr<PathHistory>& history = histories_[{datagram.source, master}];
  if (!history) {
    history = std::make_unique<PathHistory>();
  }
  history->latest_sent_at = datagram.sent_at;
  history->is_ready = (frame.part_index == 0 || history->is_ready) && frame.epoch != Epoch{} &&
                      std::all_of(frame.records.begin(), frame.records.end(),
                                  [](const TaggedRecord& tagged) { return tagged.record.is_usable(); });

  Slot& slot = history->get_slot(frame.tick);
  if (slot.tick > frame.tick) {
    history->displaced_offsets_us[slot.tick] = slot.delivery_offset_us;
  }
  if (const auto displaced = history->displaced_offsets_us.find(frame.tick);
      slot.tick != frame.tick && displaced != history->displaced_offsets_us.end()) {
    slot = {frame.tick, displaced->second};
  }
  // A substation that restarts after a backward clock step measures a tick again.
  const Timestamp measured_at = frame.tick - (header.sent_at - datagram.sent_at);
  if (slot.tick != frame.tick ||
      (slot.delivery_offset_us != FrameTrace::kMultipart &&
       slot.delivery_offset_us < get_delivery_offset_us(frame.tick, measured_at - FrameTrace::kMaxTickLead))) {
    slot = {frame.tick, FrameTrace::kDropped};
  }
  if (frame.part_index > 0) {
    slot.delivery_offset_us = FrameTrace::kMultipart;
    return;
  }
  if (datagram.delivered_at && slot.delivery_offset_us == FrameTrace::kDropped) {
    count_frame(master, datagram.sent_at, *datagram.delivered_at);
  }
  slot.delivery_offset_us =
      std::min(slot.delivery_offset_us, get_delivery_offset_us(frame.tick, datagram.delivered_at));
}

void FrameRecorder::count_frame(NodeId master, Timestamp sent_at, Timestamp delivered_at) {
  FrameCounts*& frame_counts = counts_[master];
  // A streamed record repeats an item whenever it changes, so items must stay short.
  constexpr Duration kMaxItemDuration = 10s;
  if (frame_counts == nullptr || sent_at >= frame_counts->from + kMaxItemDuration) {
    const Tick tick = to_tick(sent_at);
    frame_counts = &record_.frame_counts.emplace_back(
        FrameCounts{.master = master, .from = tick - tick.time_since_epoch() % FrameCounts::kInterval});
  }
  const auto index =
      static_cast<std::size_t>(std::max(delivered_at - frame_counts->from, Duration{}) / FrameCounts::kInterval);
  if (index >= frame_counts->counts.size()) {
    frame_counts->counts.resize(index + 1);
  }
  ++frame_counts->counts[index];
}

void FrameRecorder::store_trace(NodeId substation, NodeId master, Tick first_tick, Tick last_tick) {
  const auto history = histories_.find({substation, master});
  if (history == histories_.end()) {
    return;
  }
  FrameTrace trace{substation, master, std::max(first_tick, last_tick - kHistoryLength + 1ms)};
  for (Tick tick = trace.first_tick; tick <= last_tick; tick += 1ms) {
    const Slot& slot = history->second->get_slot(tick);
    if (slot.tick > tick) {
      trace.first_tick = tick + 1ms;
      trace.delivery_offsets_us.clear();
    } else if (slot.tick < tick && history->second->displaced_offsets_us.contains(tick)) {
      trace.delivery_offsets_us.push_back(history->second->displaced_offsets_us.at(tick));
    } else {
      trace.delivery_offsets_us.push_back(slot.tick == tick ? slot.delivery_offset_us : FrameTrace::kNotSent);
    }
  }
  // The newest ticks of a range may still be queued in the substation.
  while (first_tick < last_tick && !trace.delivery_offsets_us.empty() &&
         trace.delivery_offsets_us.back() == FrameTrace::kNotSent) {
    trace.delivery_offsets_us.pop_back();
  }
  record_.frame_traces.push_back(std::move(trace));
}

bool FrameRecorder::is_ready(NodeId substation, NodeId master, Timestamp since) const {
  const auto history = histories_.find({substation, master});
  return history != histories_.end() && history->second->is_ready && history->second->latest_sent_at > since;
}

}  // namespace wabp
