#pragma once

#include <map>

#include "adapters/simulated/feed_receiver.hpp"
#include "runtime/pollable.hpp"
#include "testbed/feed/feed_sender.hpp"

namespace wabp {

/// Relays one area's feed from the grid service to its substations, which subscribe to it, and their trips back.
class Distributor final : public Pollable {
 public:
  /// `socket` must have kFeedSocketOptions.
  Distributor(AreaId area, UdpSocket socket, const SocketAddress& service_address);

  int get_descriptor() const override { return socket_.get_descriptor(); }
  void process_events(Timestamp now) override;
  Timestamp get_next_deadline() const override { return next_deadline_; }

 private:
  struct StoredBatch {
    FeedBatch batch;
    std::vector<std::uint8_t> payload;
  };

  void on_batch(const FeedBatch& batch, ByteSpan payload);
  void on_datagram(const FeedDatagram& datagram, const SocketAddress& source);

  UdpSocket socket_;
  SocketAddress service_address_;
  FeedReceiver receiver_;
  /// The batches that follow a gap, by their first sequence number.
  std::map<std::uint64_t, StoredBatch> early_batches_;
  std::map<NodeId, FeedSender> senders_;
  std::map<NodeId, SocketAddress> trip_sources_;
  Timestamp next_deadline_;
};

}  // namespace wabp
