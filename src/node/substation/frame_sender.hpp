#pragma once

#include <bitset>

#include "node/substation/local_zone.hpp"
#include "node/substation/station_services.hpp"

namespace wabp {

/// Sends the records that one area's zones require to both of its masters; see docs/internals/wire-format.md.
class FrameSender {
 public:
  FrameSender(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones);

  /// Queues or sends the records that are due once the history holds `tick`.
  void on_tick(Tick tick, Epoch epoch, Timestamp now);
  /// Sends the queued records whose priority is due.
  void send_due_frames(Timestamp now);
  /// `heartbeats` are in the order of AreaConfig::masters. They share the next datagram of frames if it has room.
  void queue_heartbeats(const std::array<SubstationHeartbeat, 2>& heartbeats, Timestamp now);
  /// Repeats each idle tick once in a sparse frame, and all ticks at a small rate, because a congested link also causes
  /// requests.
  void repeat_records(std::size_t master_index, const RecordRequest& request, Timestamp now);
  void discard_frames();
  void extend_streaming(Tick until) {
    stream_until_ = std::max(stream_until_, station_.clock_monitor.to_monotonic(until));
  }
  bool is_streaming(Tick tick) const {
    return station_.clock_monitor.to_monotonic(tick) < stream_until_ || station_.monitor.is_picked_up() ||
           station_.far_ends.is_requested(tick);
  }
  void on_heartbeat(std::size_t master_index, const MasterHeartbeat& heartbeat) {
    open_ends_[master_index] = heartbeat.open_ends;
    sparse_masters_[master_index] = heartbeat.requests_sparse_frames;
  }

  /// Returns the first tick after `tick` at which a datagram may be due.
  Tick get_next_send_tick(Tick tick) const;

 private:
  /// By index in AreaConfig::masters.
  using MasterSet = std::bitset<2>;
  static constexpr MasterSet kBothMasters{3};

  /// When a terminal's queued records are sent, in ascending order of priority.
  enum class Priority : std::uint8_t {
    /// These five are for frames only.
    sparse,
    repeated_sparse,
    urgent_sparse,
    repeated,
    /// Urgent records for which the link may have no room.
    surplus,
    periodic,
    /// Urgency::possible.
    paced,
    immediate
  };

  struct Terminal {
    const TerminalConfig* config = nullptr;
    /// In SubstationConfig::terminals.
    std::size_t index = 0;
    std::size_t max_block_size = kMaxBlockSize;
    /// The records from this tick to `last_tick_` are queued.
    Tick first_queued_tick = Tick::max();
    /// The records from this tick on have been sent only as Priority::surplus.
    Tick first_surplus_tick = Tick::max();
    Priority priority = Priority::periodic;
    /// For each master, the latest tick that a sparse frame has repeated.
    std::array<Tick, 2> last_repeated_ticks{};
  };

  bool is_area_overloaded() const { return sparse_masters_.all(); }
  bool is_open_end(TerminalId terminal) const;
  /// Queues the records from `first_tick` to `last_tick`.
  void queue_records(Tick first_tick, Tick last_tick);
  void raise_priorities(Tick tick);
  void raise_zone_priority(const LocalZone& zone, Tick tick, std::span<const TerminalRecord> records);
  /// Sends the records of Priority::immediate. A record that the link may have no room for goes without priority, and
  /// again once it has room.
  void send_urgent_records(Timestamp now);
  /// An end that is open or has no infeed does not pick up, so a short fault can have ended before its stream starts.
  void send_passive_end_history(Tick last_tick, Timestamp now);
  /// Sends the next sparse frames for the idle ticks whose periodic frames a congested link may drop.
  void replace_endangered_frames(Tick tick, Timestamp now);
  /// Sends the queued records of the terminals that have at least `priority`.
  void send_records(Priority priority, Timestamp now);
  /// Sends a sparse frame for each stored idle tick from `first_tick` to `last_tick`, with the terminals for which
  /// `is_due(terminal, tick)` returns true.
  template <class Predicate>
  void send_sparse_frames(Tick first_tick, Tick last_tick, Predicate is_due, Priority priority, Timestamp now);
  /// Adds the terminal's stored records from `first_tick` to the tick of `frame_`.
  void add_stored_records(const Terminal& terminal, Tick first_tick, Priority priority, Timestamp now);
  /// Adds the terminal's records of `tick_count` ticks to `frame_`, in as few blocks as its size limit allows.
  void add_blocks(const Terminal& terminal, Tick first_tick, std::size_t tick_count, Priority priority, Timestamp now);
  TrafficClass select_traffic_class(Priority priority, Timestamp now) const;
  /// Sends the encoded frame, with each heartbeat that is due.
  void send_to_destinations(const Encoder& frame_encoder, TrafficClass traffic_class, Timestamp now);
  void send_frame(Priority priority, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  /// The zones whose terminals are all in this substation.
  std::vector<const LocalZone*> local_zones_;
  std::vector<Terminal> terminals_;
  /// An idle frame is sent this long after its tick, so that an area's idle frames do not arrive in one burst.
  std::chrono::milliseconds idle_delay_;
  /// Monotonic.
  Duration stream_until_ = kDistantPast;
  std::array<OpenEndList, 2> open_ends_;
  /// The latest tick that was queued, and the earliest that may still be.
  Tick last_tick_;
  Tick first_queued_tick_ = Tick::max();
  Frame frame_;
  /// The receivers of `frame_`.
  MasterSet destinations_;
  MasterSet sparse_masters_;
  /// Theoretical arrival time of the generic cell rate algorithm, for the bytes of repeated records.
  Timestamp repeat_time_;
  std::array<SubstationHeartbeat, 2> heartbeats_;
  /// The masters whose item of `heartbeats_` is still to be sent.
  MasterSet heartbeat_destinations_;
  /// Every idle tick up to the first has left the link or has had a sparse frame. Those up to the second need one.
  Tick delivered_until_;
  Tick endangered_until_;
  /// In `terminals_`: the first without a sparse frame of the idle tick after `delivered_until_`.
  std::size_t next_sparse_index_ = 0;
  /// The lowest priority that send_due_frames() sends.
  Priority due_priority_ = Priority::immediate;
  /// A queued tick had Urgency::critical.
  bool is_critical_ = false;
  bool was_streaming_ = false;
};

}  // namespace wabp
