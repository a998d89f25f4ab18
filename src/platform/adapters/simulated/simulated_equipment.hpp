#pragma once

#include "common/core/config.hpp"
#include "platform/adapters/simulated/feed_datagram.hpp"
#include "platform/adapters/simulated/feed_receiver.hpp"
#include "platform/adapters/simulated/simulated_source.hpp"
#include "platform/config/equipment_config.hpp"
#include "platform/runtime/pollable.hpp"

namespace wabp {

/// A substation's instruments and breakers in a real-time grid simulator, reached through its area's distributor.
class SimulatedEquipment final : public MeasurementSource, public BreakerDriver, public Pollable {
 public:
  SimulatedEquipment(const SubstationConfig& substation, const SimulatedEquipmentConfig& config,
                     bool is_sampled = false);

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override { return source_.get_wakeup_time(required_tick); }
  void trip_breaker(TerminalId breaker, Timestamp now) override;
  void set_lockout(TerminalId breaker, bool is_locked_out) override;
  bool has_lockout_output() const override { return true; }
  const SimulatedSource& get_source() const { return source_; }
  /// `tripped_at` is the true time at which the signal left the substation.
  void send_trip(TerminalId breaker, Timestamp tripped_at, bool is_lockout = false);

  /// The feed runs ahead of the measurements, so it is read when the substation wakes, and never wakes it.
  int get_descriptor() const override { return -1; }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override;

 private:
  void on_datagram(const FeedDatagram& datagram);

  NodeId substation_;
  SocketAddress distributor_address_;
  UdpSocket socket_;
  FeedReceiver receiver_;
  SimulatedSource source_;
  /// At most one trip and one lockout for each breaker.
  std::vector<FeedTrip> unacknowledged_trips_;
  Timestamp last_poll_at_;
  Duration poll_interval_{};
};

}  // namespace wabp
