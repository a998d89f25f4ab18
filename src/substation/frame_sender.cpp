#include "substation/frame_sender.hpp"

#include <set>

namespace wabp {
namespace {

constexpr std::int64_t kIdleFramesPerSecond = 60;
constexpr std::int64_t kTicksPerSecond = 1000;
/// Each further copy halves the loss of a frame to bursts of mean length 2; see journal/handover-limit.md.
constexpr int kCriticalCopyCount = 4;

/// Returns the first of the 60 idle ticks a second that is after `tick`.
Tick get_next_idle_tick(Tick tick) {
  const std::int64_t frame_number = tick.time_since_epoch().count() * kIdleFramesPerSecond / kTicksPerSecond + 1;
  return Tick{
      std::chrono::milliseconds{(frame_number * kTicksPerSecond + kIdleFramesPerSecond - 1) / kIdleFramesPerSecond}};
}

std::vector<std::size_t> get_required_terminal_indices(const std::vector<LocalZone>& zones) {
  std::set<std::size_t> indices;
  for (const LocalZone& zone : zones) {
    for (const std::optional<std::size_t>& index : zone.terminal_indices) {
      if (index) {
        indices.insert(*index);
      }
    }
  }
  return {indices.begin(), indices.end()};
}

}  // namespace

FrameSender::FrameSender(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones)
    : station_(station),
      area_(area),
      terminal_indices_(get_required_terminal_indices(zones)),
      idle_delay_(to_underlying(station.config.id) % (kTicksPerSecond / kIdleFramesPerSecond)),
      tagged_records_(terminal_indices_.size()) {}

Tick FrameSender::get_next_send_tick(Tick tick) const {
  return is_streaming(tick + 1ms) ? tick + 1ms : get_next_idle_tick(tick - idle_delay_) + idle_delay_;
}

void FrameSender::on_tick(Tick tick, Urgency urgency, Epoch epoch, Timestamp now) {
  if (is_streaming(tick)) {
    // Only the idle ticks complete a zone's records while another of its substations is idle.
    if (const Tick idle_tick = get_next_idle_tick(std::max(tick - 1ms - idle_delay_, frame_.tick)); idle_tick < tick) {
      queue_frame(idle_tick, Urgency::none, epoch, now);
    }
    queue_frame(tick, urgency, epoch, now);
    is_send_due_ |= urgency != Urgency::none || tick >= oldest_queued_tick_ + area_.timing.max_frame_hold;
    return;
  }
  if (get_next_send_tick(tick - 1ms) == tick) {
    queue_frame(tick - idle_delay_, Urgency::none, epoch, now);
  }
  is_send_due_ = true;
}

void FrameSender::queue_frame(Tick tick, Urgency urgency, Epoch epoch, Timestamp now) {
  const std::span<const TerminalRecord> records = station_.history.find_records(tick);
  if (records.empty()) {
    return;
  }
  const TagDomain tag_domain = station_.clock_monitor.get_step_overlap().get_tag_domain(tick);
  for (std::size_t index = 0; index < terminal_indices_.size(); ++index) {
    TaggedRecord& tagged = tagged_records_[index];
    tagged.record = records[terminal_indices_[index]];
    tagged.tags.clear();
    for (const NodeId verifier : station_.config.terminals[terminal_indices_[index]].remote_substations) {
      tagged.tags.push_back(station_.authenticator.compute_tag(tag_domain, verifier, tick, tagged.record));
    }
  }
  frame_.tick = tick;
  frame_.epoch = epoch;
  frame_.part_index = 0;
  // A substation that has only breakers in the area sends empty frames, which keep its links supervised.
  for (std::span<const TaggedRecord> remaining = tagged_records_; frame_.part_index == 0 || !remaining.empty();
       ++frame_.part_index) {
    remaining = fill_records(frame_, remaining);
    if (packer_.is_empty() || !packer_.append_frame(frame_)) {
      flush_frames(now);
      packer_.append_frame(frame_);
      oldest_queued_tick_ = tick;
    }
    // The next part may flush this one.
    urgency_ = std::max(urgency_, urgency);
  }
}

void FrameSender::send_due_frames(Timestamp now) {
  if (is_send_due_) {
    flush_frames(now);
  }
}

void FrameSender::flush_frames(Timestamp now) {
  const Urgency urgency = std::exchange(urgency_, Urgency::none);
  is_send_due_ = false;
  const ByteSpan frames = packer_.take_payload();
  if (frames.empty()) {
    return;
  }
  send_frames(frames, urgency == Urgency::none ? TrafficClass::routine : TrafficClass::urgent, now);
  for (int count = 1; urgency == Urgency::critical && count < kCriticalCopyCount; ++count) {
    send_frames(frames, TrafficClass::urgent, now);
  }
}

void FrameSender::send_frames(ByteSpan frames, TrafficClass traffic_class, Timestamp now) {
  for (std::size_t index = 0; index < area_.masters.size(); ++index) {
    std::array<std::uint8_t, kMaxPayloadSize> buffer;
    Encoder encoder(buffer);
    if (heartbeats_) {
      encoder.write_bytes(frames.data(), frames.size());
      encoder.write_with_type_code((*heartbeats_)[index]);
    }
    const ByteSpan payload = encoder.get_bytes();
    station_.endpoint.send_payload(area_.masters[index], payload.empty() ? frames : payload, traffic_class, now);
    if (!encoder.is_valid()) {
      station_.endpoint.send_message(area_.masters[index], (*heartbeats_)[index], now);
    }
  }
  heartbeats_.reset();
}

void FrameSender::queue_heartbeats(const std::array<SubstationHeartbeat, 2>& heartbeats, Timestamp now) {
  // No frame has taken the previous heartbeats, so the measurement source is silent.
  for (std::size_t index = 0; heartbeats_ && index < heartbeats.size(); ++index) {
    station_.endpoint.send_message(area_.masters[index], heartbeats[index], now);
  }
  heartbeats_ = heartbeats;
}

}  // namespace wabp
