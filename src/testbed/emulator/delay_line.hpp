#pragma once

#include "testbed/emulator/delivery_queue.hpp"
#include "testbed/process/control_channel.hpp"

namespace wabp {

inline constexpr UdpSocketOptions kDelayLineSocketOptions{.max_datagram_size = kMaxEmulatorDatagramSize,
                                                          .buffer_size = 32 << 20};

using HeldDatagram = StaticVector<std::uint8_t, kMaxEmulatorDatagramSize>;

/// Returns `datagram` in the form in which a DelayLine takes it. The times are on the sending host's clock.
HeldDatagram make_held_datagram(ByteSpan datagram, Timestamp sent_at, Timestamp due_at);

/// The receiving end of DelayMode::total: holds each datagram from another host until it is due, and then delivers it
/// to its node on this host.
class DelayLine {
 public:
  /// `socket` must have kDelayLineSocketOptions. `local_addresses` is indexed by NodeId, and absent for other hosts.
  DelayLine(UdpSocket socket, std::vector<std::optional<SocketAddress>> local_addresses);

  /// Takes EmulatorRequests from `channel`, and sends it an EmulatorSummary at the time of a StopRun.
  void run_until_stopped(ControlChannel& channel);

 private:
  void receive_datagrams();

  UdpSocket socket_;
  std::vector<std::optional<SocketAddress>> local_addresses_;
  DeliveryQueue queue_;
};

}  // namespace wabp
