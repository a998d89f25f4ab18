#pragma once

#include "common/wire/message.hpp"
#include "protection/decision/terminal_table.hpp"

namespace wabp {

/// Requests the records of each gap in a stream that is long enough to hide a fault, before it causes a refusal. See
/// journal/urgent-records.md.
class GapDetector {
 public:
  /// `sender` must outlive the detector. No other member function allocates.
  GapDetector(const std::vector<ZoneConfig>& zones, MessageSender& sender);

  /// Takes each frame on arrival.
  void on_frame(const Envelope& envelope, const Frame& frame, Timestamp now);
  /// Requests the records of the streams that had fallen silent by `drained_until`.
  void on_timer(Timestamp now, Timestamp drained_until);

 private:
  struct Terminal {
    TerminalId id{};
    Tick newest_tick{};
    /// When the record of `newest_tick` arrived.
    Timestamp received_at{};
    bool is_streamed = false;
    /// The stream is not sparse.
    bool has_every_tick = false;
  };

  MessageSender& sender_;
  TerminalTable table_;
  /// In the order of `table_`, in which those of one substation are adjacent.
  std::vector<Terminal> terminals_;
  Timestamp last_scan_at_;
};

}  // namespace wabp
