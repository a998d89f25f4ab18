#include "node/master/trace_recorder.hpp"

#include <bit>

#include "common/core/capacity.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxRequests = 2048;
/// Contains an idle frame, even if the window starts just after the inception.
constexpr std::chrono::milliseconds kPreTriggerTime{20};
constexpr std::chrono::milliseconds kTraceLength{kMaxTraceSamples};
/// Time for the last frame of a trace to arrive.
constexpr Duration kArrivalTime = 30ms;
/// Covers the refusal of a window with the longest trip delay.
constexpr std::chrono::milliseconds kHistoryLength{512};

/// Returns a power of two.
std::size_t count_history_slots(const std::vector<ZoneConfig>& zones, const TimingSettings& timing) {
  // From the end of a window until its refusal's trace is logged, during a handover.
  constexpr Duration kMaxLoggingDelay = 140ms;
  Duration trip_delay{};
  for (const ZoneConfig& zone : zones) {
    trip_delay = std::max(trip_delay, zone.settings.trip_delay);
  }
  const Duration length = kPreTriggerTime + trip_delay + timing.window_length + kMaxLoggingDelay;
  return std::bit_ceil(static_cast<std::size_t>(std::min<Duration>(length, kHistoryLength) / 1ms));
}

}  // namespace

TraceRecorder::TraceRecorder(const std::vector<ZoneConfig>& zones, const TimingSettings& timing, LogService& log)
    : log_(log),
      terminals_(zones),
      slot_count_(count_history_slots(zones, timing)),
      slots_(terminals_.size() * slot_count_),
      requests_(kMaxRequests) {}

TraceRecorder::Slot& TraceRecorder::get_slot(std::uint32_t terminal_index, Tick tick) {
  return slots_[terminal_index * slot_count_ +
                (static_cast<std::size_t>(tick.time_since_epoch().count()) & (slot_count_ - 1))];
}

void TraceRecorder::add_records(NodeId source, Tick tick, std::span<const TaggedRecord> records) {
  for (const TaggedRecord& tagged : records) {
    const TerminalRecord& record = tagged.record;
    if (const std::optional<std::uint32_t> index = terminals_.find_index(record.terminal, source)) {
      get_slot(*index, tick) = {tick, {0, record.direction, record.flags, record.currents}};
    }
  }
}

void TraceRecorder::request_trace(const ZoneConfig& zone, const Window& window, Timestamp until) {
  const Tick start = window.start - kPreTriggerTime;
  for (Tick tick = start; tick < std::min<Timestamp>(until, start + kHistoryLength); tick += kTraceLength) {
    for (const ZoneTerminal& member : zone.terminals) {
      check_capacity(requests_, Capacity::trace_requests);
      requests_.push_back({window, member.terminal, tick});
    }
  }
}

void TraceRecorder::on_timer(Timestamp drained_until) {
  if (requests_.empty()) {
    return;
  }
  const Request& request = requests_.front();
  // A request from before a backward clock step must not hold up the others.
  if (const Duration wait_time = request.first_tick + kTraceLength + kArrivalTime - drained_until;
      wait_time > 0ms && wait_time < kHistoryLength) {
    return;
  }
  TraceEntry entry{request.window, request.terminal, request.first_tick};
  const std::uint32_t index = *terminals_.find_index(request.terminal);
  for (std::chrono::milliseconds offset{}; offset < kTraceLength; ++offset) {
    if (const Slot& slot = get_slot(index, entry.first_tick + offset); slot.tick == entry.first_tick + offset) {
      entry.samples.emplace_back(slot.sample).offset_ms = static_cast<std::uint8_t>(offset.count());
    }
  }
  if (!entry.samples.empty()) {
    log_.append_entry(entry);
  }
  requests_.pop_front();
}

}  // namespace wabp
