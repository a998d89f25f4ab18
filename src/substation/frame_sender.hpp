#pragma once

#include "substation/local_zone.hpp"
#include "substation/station_services.hpp"
#include "substation/urgency_detector.hpp"
#include "wire/frame_packing.hpp"

namespace wabp {

/// Sends the records that one area's zones require to both of its masters.
class FrameSender {
 public:
  FrameSender(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones);

  /// Queues the frame that is due once the history holds `tick`, if there is one.
  void on_tick(Tick tick, Urgency urgency, Epoch epoch, Timestamp now);
  /// Sends the queued frames if one of them is urgent or idle, or has waited long enough.
  void send_due_frames(Timestamp now);
  /// `heartbeats` are in the order of AreaConfig::masters. They share the next datagram of frames if it has room.
  void queue_heartbeats(const std::array<SubstationHeartbeat, 2>& heartbeats, Timestamp now);
  void discard_frames() { packer_.take_payload(); }
  void extend_streaming(Tick until) { stream_until_ = std::max(stream_until_, until); }

  /// Returns the first tick after `tick` at which a datagram may be due.
  Tick get_next_send_tick(Tick tick) const;

 private:
  bool is_streaming(Tick tick) const { return tick < stream_until_ || station_.monitor.is_picked_up(); }
  void flush_frames(Timestamp now);
  void send_frames(ByteSpan frames, TrafficClass traffic_class, Timestamp now);
  void queue_frame(Tick tick, Urgency urgency, Epoch epoch, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  /// Indices in SubstationConfig::terminals.
  std::vector<std::size_t> terminal_indices_;
  /// An idle frame is sent this long after its tick, so that an area's idle frames do not arrive in one burst.
  std::chrono::milliseconds idle_delay_;
  Tick stream_until_;
  std::vector<TaggedRecord> tagged_records_;
  Frame frame_;
  FramePacker packer_;
  std::optional<std::array<SubstationHeartbeat, 2>> heartbeats_;
  Tick oldest_queued_tick_;
  /// The highest of the queued frames.
  Urgency urgency_ = Urgency::none;
  bool is_send_due_ = false;
};

}  // namespace wabp
