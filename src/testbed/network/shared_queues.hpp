#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <mutex>
#include <queue>

#include "testbed/network/network_model.hpp"
#include "testbed/network/sent_datagram.hpp"

namespace wabp {

/// The queues that several paths share: the nodes' access links, and the links that are too small for a storm. Each
/// serves the traffic classes by strict priority, without preemption. Does no I/O. Thread-safe.
///
/// A datagram passes its sender's access link, the shared links of its route, its whole path delay, and then its
/// receiver's access link.
class SharedQueues {
 public:
  /// One datagram's way through the queues. It must keep its address until it is among the `finished`.
  struct Transit {
    SentDatagram datagram;
    /// The path's own result at first, and the final one once it is finished.
    Transmission transmission;
    /// Where the transit is appended once it is finished. Guarded by the mutex of the SharedQueues.
    std::vector<Transit*>* finished = nullptr;
    /// The queues still ahead, last first.
    boost::container::small_vector<std::uint32_t, 4> queue_indices;
    /// The arrival at the current queue.
    Timestamp queued_at;
  };

  /// No path may be shorter than `lookahead`. The queues at the receivers run that far ahead of advance_to().
  SharedQueues(const Plan& plan, const NetworkSettings& settings, Duration lookahead);

  /// Returns whether the network has no shared queue.
  bool is_empty() const { return is_empty_; }
  /// Indexed by LinkIndex.
  const std::vector<bool>& get_shared_links() const { return shared_links_; }

  /// Returns false, and does not keep `transit`, if it meets no queue.
  bool add_transit(Transit& transit);
  /// Every datagram that was sent before `now` must have been added. Swaps `finished` with the empty `output`.
  void advance_to(Timestamp now, std::vector<Transit*>& finished, std::vector<Transit*>& output);
  /// Returns the earliest time at which advance_to() has work, or kNever.
  Timestamp get_next_event_time() const;

 private:
  struct Queue {
    /// 0 for a queue that does not exist.
    double nanoseconds_per_byte = 0;
    Timestamp busy_until;
    bool is_service_scheduled = false;
    /// These two are indexed by TrafficClass. The first is allocated on demand.
    std::vector<std::deque<Transit*>> waiting;
    std::array<Duration, kTrafficClassCount> backlogs{};

    Duration get_serialization_time(const Transit& transit) const;
    Transit& pop_transit(std::size_t class_index);
  };

  /// The arrival of `transit` at a queue, or without one the end of that queue's current transmission.
  struct Event {
    /// The time, less the lookahead for a queue at a receiver.
    Timestamp due_at;
    std::uint64_t sequence = 0;
    std::uint32_t queue_index = 0;
    Transit* transit = nullptr;

    bool operator>(const Event& other) const {
      return std::tie(due_at, sequence) > std::tie(other.due_at, other.sequence);
    }
  };

  std::uint32_t get_egress_index(NodeId node, NetworkIndex network) const;
  bool is_link(std::uint32_t queue_index) const { return queue_index < first_egress_index_; }
  bool is_ingress(std::uint32_t queue_index) const { return queue_index >= first_ingress_index_; }

  void schedule_event(Timestamp time, std::uint32_t queue_index, Transit* transit);
  /// Passes `transit`, which has left its previous queue, to the next one or finishes it.
  void route_transit(Transit& transit);
  void enqueue_transit(std::uint32_t queue_index, Transit& transit);
  void serve_queue(std::uint32_t queue_index);
  void start_transmission(std::uint32_t queue_index, Transit& transit, Timestamp now);
  static void drop_transit(Transit& transit);

  Duration lookahead_;
  std::vector<bool> shared_links_;
  /// The LinkDirections come first, then the senders' access links, and then the receivers'.
  std::uint32_t first_egress_index_;
  std::uint32_t first_ingress_index_;
  bool is_empty_ = true;

  /// Guards the members below.
  mutable std::mutex mutex_;
  std::vector<Queue> queues_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::uint64_t event_count_ = 0;
};

}  // namespace wabp
