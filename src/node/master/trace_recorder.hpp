#pragma once

#include <boost/circular_buffer.hpp>

#include "protection/decision/terminal_table.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// A trace ends at least this long after a decision's evidence, and at most this long before a refusal.
inline constexpr Duration kTraceMargin = 16ms;

/// Keeps the recent currents of an area's terminals, and logs those around each decision and refusal.
class TraceRecorder {
 public:
  TraceRecorder(const std::vector<ZoneConfig>& zones, const TimingSettings& timing, LogService& log);

  /// Ignores the records of a terminal that `source` does not own.
  void add_records(NodeId source, Tick tick, std::span<const TaggedRecord> records);
  /// Logs the zone's records from before the start of `window` until at least `until`, once they have arrived.
  void request_trace(const ZoneConfig& zone, const Window& window, Timestamp until);
  /// Logs at most one entry.
  void on_timer(Timestamp drained_until);

 private:
  struct Request {
    Window window;
    TerminalId terminal{};
    Tick first_tick;
  };

  struct Slot {
    Tick tick;
    TraceSample sample;
  };

  Slot& get_slot(std::uint32_t terminal_index, Tick tick);

  LogService& log_;
  TerminalTable terminals_;
  std::size_t slot_count_;
  /// A ring buffer of `slot_count_` for each terminal.
  std::vector<Slot> slots_;
  boost::circular_buffer<Request> requests_;
};

}  // namespace wabp
