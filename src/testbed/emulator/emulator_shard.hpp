#pragma once

#include <boost/container/flat_map.hpp>
#include <list>
#include <map>

#include "testbed/emulator/delivery_queue.hpp"
#include "testbed/network/flood.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

inline constexpr UdpSocketOptions kShardSocketOptions{
    .batch_size = 32, .buffer_size = 32 << 20, .reads_traffic_class = true};

/// Returns a node's address on `network`, given its loopback address on the first.
inline SocketAddress to_network_address(SocketAddress address, NetworkIndex network) {
  constexpr std::uint32_t kSecondNetworkBit = 1U << 23U;
  address.host |= network == 0 ? 0 : kSecondNetworkBit;
  return address;
}

/// What all shards of a host share. It must outlive them.
struct ShardContext {
  const Scenario& scenario;
  const Plan& plan;
  const Topology& topology;
  /// Indexed by NodeId. A source's datagrams come from its entry.
  std::vector<SocketAddress> node_addresses;
  /// Indexed by NodeId: the DelayLine of the node's host, if that is another host. Empty with DelayMode::added.
  std::vector<std::optional<SocketAddress>> delay_lines;
  /// Each shard sends a TrafficReport every kChunkInterval.
  bool streams_record = false;
  /// May be null. Otherwise all shards of the run must be in one process.
  SharedQueues* shared_queues = nullptr;
};

struct ShardSettings {
  /// The nodes, all of one area and in ascending order, that send their datagrams to this shard.
  std::vector<NodeId> sources;
  /// The primary thread wakes for the shard's deliveries at most once in each such interval.
  Duration min_wake_interval = 1us;
  /// Of the primary thread.
  std::size_t thread_index = 0;
  /// Absent if every other thread is a backup.
  std::optional<std::size_t> backup_thread_index;
};

/// Forwards the datagrams of its sources through the network model, and records them. Thread-safe.
class EmulatorShard {
 public:
  EmulatorShard(const ShardContext& context, ShardSettings settings, UdpSocket socket);

  /// Ignores a request for a node that is not one of the sources.
  void apply_request(const EmulatorRequest& request);

  /// Receives one batch and appends any reports to `reports`. Does nothing while another thread is receiving, or within
  /// `min_interval` of draining the socket. Returns true if more datagrams may be queued.
  bool poll_socket(Timestamp now, Duration min_interval, std::vector<EmulatorReport>& reports);
  /// Sends one batch from each queue. Returns false if it sent nothing.
  bool send_due_datagrams(Timestamp now, DeliveryLog& log);

  const ShardSettings& get_settings() const { return settings_; }
  int get_descriptor() const { return socket_.get_descriptor(); }
  Duration get_min_path_delay() const { return min_path_delay_; }
  /// Returns kNever if no datagram is in flight.
  Timestamp get_next_due_time() const;

  /// These four require that no other thread uses the shard.
  void flush_shared_queues() { forwarder_.advance_to(kNever); }
  std::uint64_t count_overflows() const;
  std::optional<TrafficReport> make_final_traffic_report(Timestamp now);
  TrafficRecord take_record() { return recorder_.take_record(); }

 private:
  using Interface = std::pair<NodeId, NetworkIndex>;

  struct FloodBatch {
    std::vector<std::uint8_t> bytes;
    std::size_t copy_count = 0;
  };

  void create_queues();
  void prepare_paths(NodeId source, std::span<const NodeId> destinations);
  DeliveryQueue& select_queue(Interface destination);
  SocketAddress get_address(Interface node) const {
    return to_network_address(context_.node_addresses[to_underlying(node.first)], node.second);
  }
  std::optional<SocketAddress> find_delay_line(NodeId destination) const;
  /// Delivers at `due_at`, or sends at `sent_at` to the delay line of `destination`, which then does.
  void queue_datagram(DeliveryQueue& queue, Interface destination, Timestamp sent_at, Timestamp due_at,
                      Delivery delivery, ByteSpan bytes) const;
  bool has_source(NodeId node) const { return std::ranges::binary_search(settings_.sources, node); }

  void handle_request(const BeginScenario& request);
  void handle_request(const StopRun& /*request*/) {}
  void handle_request(const NetworkChange& change);
  void handle_request(const DecisionTrigger& trigger);
  void handle_request(const SetFloodRate& request);
  void handle_request(const UnsentDatagram& datagram);

  bool is_overloaded(Timestamp now) const;
  bool receive_datagrams();
  void accept_datagram(Interface source, NodeId destination, const ReceivedDatagram& datagram);
  void check_triggers(NodeId source, const ReceivedDatagram& datagram);
  void queue_flood_copies(Timestamp now, Timestamp due_at, Interface destination, ByteSpan bytes,
                          std::size_t copy_count);
  void schedule_delivery(const SentDatagram& datagram, Transmission& transmission);
  void queue_flood_batches(Timestamp now);
  void report_activity(Timestamp now);
  void report_traffic(Timestamp now);

  const ShardContext& context_;
  ShardSettings settings_;
  const AreaConfig& area_;
  UdpSocket socket_;
  boost::container::flat_map<SocketAddress, Interface> sources_by_address_;
  Duration min_path_delay_ = Duration::max();
  /// The first `shared_queue_count_` serve the destinations that are not in `exclusive_queues_`. The last ones hold the
  /// copies of floods.
  std::vector<std::unique_ptr<DeliveryQueue>> queues_;
  std::size_t shared_queue_count_ = 1;
  /// Bids and grants never wait behind the broadcasts of a handover, which would cause the next handover.
  boost::container::flat_map<Interface, DeliveryQueue*> exclusive_queues_;
  alignas(64) std::atomic<Timestamp> drained_at_{};
  /// When to look for the datagrams that have left the shared queues.
  std::atomic<Timestamp> next_queue_check_{kNever};

  /// Guards the receive buffers of `socket_` and the members below.
  std::mutex receive_mutex_;
  NetworkModel network_;
  TrafficRecorder recorder_;
  DatagramForwarder forwarder_;
  TrafficChangeTracker change_tracker_;
  Timestamp next_traffic_report_;
  std::uint32_t traffic_report_count_ = 0;
  std::list<DecisionDetector> detectors_;
  std::map<NodeId, Flood> floods_;
  /// By due time, and by source and destination.
  std::map<std::pair<Timestamp, std::pair<NodeId, Interface>>, FloodBatch> flood_batches_;
  std::vector<EmulatorReport> reports_;
  /// For the sources' own area, and for each area that owns one of their tie lines.
  std::map<AreaId, Epoch> reported_epochs_;
  Timestamp next_activity_check_;
  Timestamp next_activity_report_;
  bool is_starting_ = true;
  std::uint64_t flood_batch_count_ = 0;
  std::uint64_t dropped_copy_count_ = 0;
  std::uint64_t startup_overflow_count_ = 0;
};

}  // namespace wabp
