#include "master/trace_recorder.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxRequests = 1024;
constexpr std::chrono::milliseconds kPreTriggerTime{16};
constexpr std::chrono::milliseconds kTraceLength{kMaxTraceSamples};
/// Time for the last frame of a trace to arrive. With kTraceLength, it is within the 64 ticks that the engine keeps.
constexpr Duration kArrivalTime = 15ms;

}  // namespace

TraceRecorder::TraceRecorder(const DecisionEngine& engine, LogService& log)
    : engine_(engine), log_(log), requests_(kMaxRequests) {}

void TraceRecorder::request_trace(const ZoneConfig& zone, const Window& window, Tick evidence_tick) {
  for (const ZoneTerminal& member : zone.terminals) {
    requests_.push_back({window, member.terminal, evidence_tick - kPreTriggerTime});
  }
}

void TraceRecorder::request_latest_trace(const ZoneConfig& zone, const Window& window, Timestamp now) {
  request_trace(zone, window, to_tick(now - kArrivalTime) - kTraceLength + kPreTriggerTime);
}

void TraceRecorder::on_timer(Timestamp drained_until) {
  if (requests_.empty() || drained_until < requests_.front().first_tick + kTraceLength + kArrivalTime) {
    return;
  }
  const Request& request = requests_.front();
  TraceEntry entry{request.window, request.terminal, request.first_tick};
  for (std::chrono::milliseconds offset{}; offset < kTraceLength; ++offset) {
    if (const TerminalRecord* record = engine_.find_record(request.terminal, request.first_tick + offset)) {
      entry.samples.push_back(
          {static_cast<std::uint8_t>(offset.count()), record->direction, record->flags, record->currents});
    }
  }
  log_.append_entry(entry);
  requests_.pop_front();
}

}  // namespace wabp
