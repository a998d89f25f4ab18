#pragma once

#include <boost/container/flat_map.hpp>
#include <list>
#include <map>

#include "runtime/udp_socket.hpp"
#include "testbed/emulator/delay_queue.hpp"
#include "testbed/emulator/emulator_messages.hpp"
#include "testbed/network/flood.hpp"
#include "testbed/process/control_channel.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

inline constexpr UdpSocketOptions kShardSocketOptions{.batch_size = 32, .buffer_size = 32 << 20};

struct ShardSettings {
  /// The nodes, all of one area and in ascending order, that send their datagrams to this shard.
  std::vector<NodeId> sources;
  /// Indexed by NodeId. A source's datagrams come from its entry.
  std::span<const SocketAddress> node_addresses;
  /// The shard wakes for deliveries at most once in each such interval.
  Duration min_wake_interval = 1us;
};

/// Forwards the datagrams of its sources through the network model in real time, and records them.
class EmulatorShard {
 public:
  /// The arguments that are references must outlive the shard.
  EmulatorShard(const Scenario& scenario, const Plan& plan, const Topology& topology, ShardSettings settings,
                UdpSocket& socket, ControlChannel& channel);

  /// Serves ShardRequest messages and sends ShardReport messages until the time of a StopRun.
  TrafficRecord run_until_stopped();

 private:
  void handle_request(const BeginScenario& request);
  void handle_request(const StopRun& request);
  void handle_request(const NetworkChange& change);
  void handle_request(const DecisionTrigger& trigger);
  void handle_request(const SetFloodRate& request);
  void handle_request(const UnsentDatagram& datagram);

  /// Returns true if more datagrams may be queued.
  bool receive_datagrams();
  void accept_datagram(NodeId source, NodeId destination, const ReceivedDatagram& datagram);
  void check_triggers(NodeId source, const ReceivedDatagram& datagram);
  Transmission transmit_datagram(NodeId source, NodeId destination, ByteSpan bytes, Timestamp sent_at);
  void generate_floods(Timestamp now);
  void deliver_due_datagrams();
  void report_activity(Timestamp now);
  void wait_for_work(Timestamp woke_at, bool has_backlog);

  ShardSettings settings_;
  const AreaConfig& area_;
  UdpSocket& socket_;
  ControlChannel& channel_;
  NetworkModel network_;
  TrafficRecorder recorder_;
  boost::container::flat_map<SocketAddress, NodeId> sources_by_address_;
  Duration min_path_delay_ = Duration::max();
  DelayQueue queue_;
  std::list<DecisionDetector> detectors_;
  std::map<NodeId, Flood> floods_;
  /// For the sources' own area, and for each area that owns one of their tie lines.
  std::map<AreaId, Epoch> reported_epochs_;
  Timestamp next_activity_check_;
  Timestamp next_activity_report_;
  bool is_starting_ = true;
  Timestamp stop_at_ = kNever;
  ShardSummary summary_;
};

}  // namespace wabp
