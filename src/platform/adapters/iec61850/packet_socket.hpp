#pragma once

#include <memory>
#include <string>

#include "platform/adapters/iec61850/ethernet_frame.hpp"
#include "platform/adapters/iec61850/frame_handler.hpp"
#include "platform/runtime/file_descriptor.hpp"
#include "platform/runtime/pollable.hpp"

namespace wabp {

/// A non-blocking socket for Ethernet frames on one interface. Needs CAP_NET_RAW.
class PacketSocket {
 public:
  /// Receives the multicast frames of `received_type`, or none. Throws InputError for an unknown interface, and
  /// std::system_error.
  PacketSocket(const std::string& interface, std::optional<EtherType> received_type);

  int get_descriptor() const { return descriptor_.get(); }
  MacAddress get_local_address() const;

  /// Binds the socket again if its interface has been created anew, as by a reload of its driver. Returns whether it
  /// did.
  bool rebind_interface() const;
  /// Can follow a loss of the carrier up to 1 s late; see CarrierMonitor.
  bool has_carrier() const;
  /// Returns false if the kernel did not take the frame, or if the interface has no carrier.
  bool send_frame(ByteSpan frame) const;
  /// Fills `frame` and returns its kernel receive time, or returns nothing if no frame is queued.
  std::optional<Timestamp> receive_frame(FrameBuffer& frame) const;

 private:
  /// Returns false, with errno set, on failure.
  bool bind_interface(int interface_index) const;

  std::string interface_;
  std::optional<EtherType> received_type_;
  FileDescriptor descriptor_;
};

/// Passes the frames of one EtherType to a handler.
class FrameReceiver final : public Pollable {
 public:
  FrameReceiver(const std::string& interface, EtherType ether_type, std::shared_ptr<FrameHandler> handler)
      : socket_(interface, ether_type), handler_(std::move(handler)) {}

  int get_descriptor() const override { return socket_.get_descriptor(); }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override;

 private:
  PacketSocket socket_;
  std::shared_ptr<FrameHandler> handler_;
  /// On the monotonic clock.
  Duration next_interface_check_{};
};

}  // namespace wabp
