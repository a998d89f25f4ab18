#pragma once

#include <optional>

#include "common/wire/datagram.hpp"
#include "common/wire/replay_window.hpp"
#include "common/wire/traffic_counters.hpp"

namespace wabp {

/// Tells the processes of one peer apart by their sequence numbers, and accepts the datagrams of one of them at a time:
/// that which receives datagrams, or else the one that started last.
class PeerProcesses {
 public:
  /// `header` must be authentic. Returns nullopt, DropCause::replayed or DropCause::duplicate_sender.
  std::optional<DropCause> find_drop_cause(const DatagramHeader& header, Timestamp received_at);

 private:
  struct Process {
    ReplayWindow window;
    bool is_isolated = true;
    Timestamp first_sent_at;
    Timestamp last_sent_at;
    /// Of the highest sequence number. It is before `last_sent_at` after a backward clock step.
    Timestamp newest_sent_at;
    Timestamp first_received_at;
    Timestamp last_received_at;

    /// Returns false for a sequence number that it has seen.
    bool record_datagram(const DatagramHeader& header, Timestamp received_at);
  };

  /// Returns for how long both processes have been running, whatever their clocks and the delays of their paths.
  Duration compute_overlap() const;

  Process selected_;
  Process other_;
  /// The latest send time of a process whose window has been discarded.
  Timestamp forgotten_until_;
  /// Since this receive time, further processes have been displacing each other from `other_`.
  Timestamp displacing_since_ = kNever;
};

}  // namespace wabp
