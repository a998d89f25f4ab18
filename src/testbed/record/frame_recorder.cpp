#include "testbed/record/frame_recorder.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// A substation that has sent no record of a terminal for this long no longer has that terminal.
constexpr Duration kTerminalTimeout = 40ms;
/// Decoding every block would cost the emulator as much as it costs a master.
constexpr Duration kDecodeInterval = 100ms;

}  // namespace

void FrameRecorder::record_frame(const DatagramObservation& datagram, const DatagramHeader& header,
                                 const Frame& frame) {
  std::unique_ptr<PathHistory>& history = histories_[{datagram.source, header.receiver}];
  if (!history) {
    history = std::make_unique<PathHistory>();
  }
  history->latest_sent_at = datagram.sent_at;
  history->has_epoch = frame.epoch != Epoch{};
  // A stall between a sender's reading of its clock and the send looks like a clock that is behind.
  history->has_stepped_back |= std::exchange(history->latest_stated_time, header.sent_at) > header.sent_at + 1ms;
  const Duration clock_offset =
      std::max(header.sent_at - datagram.sent_at, history->has_stepped_back ? Duration::min() : Duration{});
  Tick first_tick = frame.tick;
  for (const RecordBlock& block : frame.blocks) {
    TerminalHistory& terminal = history->terminals[block.terminal];
    for (Tick tick = block.get_first_tick(frame.tick); tick <= block.get_last_tick(frame.tick); tick += 1ms) {
      terminal.deliveries.add_datagram(tick, datagram, clock_offset);
      first_tick = std::min(first_tick, tick);
    }
    terminal.latest_sent_at = datagram.sent_at;
    if (block.tick_offset == 0 && (!terminal.is_usable || datagram.sent_at >= terminal.next_decode_at)) {
      const std::optional<TerminalRecord> record = decode_record(block);
      terminal.is_usable = record && record->is_usable();
      terminal.next_decode_at = datagram.sent_at + kDecodeInterval;
    }
  }
  for (Tick tick = first_tick; tick <= frame.tick; tick += 1ms) {
    if (history->deliveries.add_datagram(tick, datagram, clock_offset)) {
      count_frame(header.receiver, datagram.sent_at, *datagram.delivered_at);
    }
  }
}

bool FrameRecorder::PathHistory::is_current(const TerminalHistory& terminal) const {
  return latest_sent_at < terminal.latest_sent_at + kTerminalTimeout;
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

std::optional<std::int64_t> FrameRecorder::PathHistory::find_offset_us(const ZoneConfig& zone, NodeId substation,
                                                                       Tick tick) const {
  std::optional<std::int64_t> last_offset_us = deliveries.find_offset_us(tick);
  for (const ZoneTerminal& member : zone.terminals) {
    if (const auto terminal = terminals.find(member.terminal); last_offset_us && member.substation == substation &&
                                                               terminal != terminals.end() &&
                                                               is_current(terminal->second)) {
      const std::optional<std::int64_t> offset_us = terminal->second.deliveries.find_offset_us(tick);
      if (!offset_us || offset_us == FrameTrace::kNotSent) {
        return offset_us;
      }
      last_offset_us = std::max(last_offset_us, offset_us);
    }
  }
  return last_offset_us;
}

void FrameRecorder::store_trace(const ZoneConfig& zone, NodeId substation, NodeId master, Tick first_tick,
                                Tick last_tick) {
  const auto history = histories_.find({substation, master});
  if (history == histories_.end()) {
    return;
  }
  FrameTrace trace{substation, master, std::max(first_tick, last_tick - DeliveryHistory::kLength + 1ms), {}, zone.id};
  for (Tick tick = trace.first_tick; tick <= last_tick; tick += 1ms) {
    if (const std::optional<std::int64_t> offset_us = history->second->find_offset_us(zone, substation, tick)) {
      trace.delivery_offsets_us.push_back(*offset_us);
    } else {
      trace.first_tick = tick + 1ms;
      trace.delivery_offsets_us.clear();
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
  const auto entry = histories_.find({substation, master});
  if (entry == histories_.end()) {
    return false;
  }
  const PathHistory& history = *entry->second;
  return history.has_epoch && history.latest_sent_at > since &&
         std::ranges::all_of(history.terminals, [&](const auto& terminal) {
           return terminal.second.is_usable || !history.is_current(terminal.second);
         });
}

}  // namespace wabp
