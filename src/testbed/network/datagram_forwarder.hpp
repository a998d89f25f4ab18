#pragma once

#include <functional>
#include <memory>

#include "testbed/network/shared_queues.hpp"
#include "testbed/record/traffic_recorder.hpp"

namespace wabp {

/// Takes datagrams through the network model and the shared queues, schedules their delivery, and records them in the
/// order of their sending. The simulator has one, and the emulator one for each shard. Not thread-safe.
class DatagramForwarder {
 public:
  /// Gets each datagram once its delivery times are known, and may postpone them.
  using DeliveryHandler = std::function<void(const SentDatagram&, Transmission&)>;

  /// The arguments must outlive the forwarder. `queues` may be null.
  DatagramForwarder(NetworkModel& network, SharedQueues* queues, TrafficRecorder& recorder, DeliveryHandler deliver);

  void forward_datagram(const SentDatagram& datagram);
  /// Records a datagram whose sender was stopped before it left.
  void record_unsent_datagram(const SentDatagram& datagram);

  /// See SharedQueues::advance_to(). kNever empties the queues.
  void advance_to(Timestamp now);
  Timestamp get_next_event_time() const { return queues_ != nullptr ? queues_->get_next_event_time() : kNever; }
  bool has_queued_datagrams() const { return !pending_.empty(); }

 private:
  struct PendingDatagram : SharedQueues::Transit {
    std::vector<std::uint8_t> bytes;
    bool is_finished = false;
  };

  PendingDatagram& append_pending(const SentDatagram& datagram, const Transmission& transmission);
  void record_finished_datagrams();
  void record_datagram(const SentDatagram& datagram, const Transmission& transmission);

  NetworkModel& network_;
  /// Null if no queue is shared.
  SharedQueues* queues_;
  TrafficRecorder& recorder_;
  DeliveryHandler deliver_;
  /// In the order of sending, from the oldest that is still in a queue.
  std::deque<PendingDatagram> pending_;
  /// See SharedQueues::Transit::finished.
  std::vector<SharedQueues::Transit*> finished_;
  std::vector<SharedQueues::Transit*> deliverable_;
};

}  // namespace wabp
