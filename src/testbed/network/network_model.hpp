#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "common/core/random.hpp"
#include "planning/planner/path_model.hpp"
#include "planning/planner/storm_traffic.hpp"
#include "testbed/network/network_change.hpp"
#include "testbed/record/traffic_record.hpp"

namespace wabp {

constexpr double to_nanoseconds_per_byte(double rate_mbit_s) { return 8000 / rate_mbit_s; }

/// Counts the Ethernet, IPv4 and UDP headers beside `payload_size`.
Duration compute_serialization_time(double nanoseconds_per_byte, std::size_t payload_size);

struct Transmission {
  /// In ascending order: none for a dropped datagram, two for a duplicated one.
  StaticVector<Timestamp, 2> delivery_times;
  /// Those of the better network.
  InjectedConditions conditions;
  Duration queue_wait{};
  bool is_queue_drop = false;
  bool is_cut_drop = false;
  /// The shared links of the route, in order. Valid until the next call of the NetworkModel.
  std::span<const LinkDirection> shared_links;

  std::optional<Timestamp> get_first_delivery() const {
    return delivery_times.empty() ? std::nullopt : std::optional(delivery_times.front());
  }
};

/// Returns whether `node` has an address on the second network.
bool is_on_second_network(const NetworkSettings& settings, std::uint64_t seed, NodeId node);

/// Computes when each datagram arrives. Does no I/O, is deterministic for a seed and is not thread-safe. Directed paths
/// share no state, so they can be divided among several models that all receive every NetworkChange.
class NetworkModel {
 public:
  /// A datagram that would wait longer for the path's bandwidth is dropped.
  static constexpr Duration kMaxQueueDelay = 20ms;

  /// `plan` must outlive the model. Each model of one run needs a `shard_index` of its own.
  NetworkModel(const Plan& plan, const NetworkSettings& settings, std::uint64_t seed, std::uint64_t shard_index = 0);

  /// `shared_links` is indexed by LinkIndex. Those links have SharedQueues, and so do not limit a path's own rate.
  /// Call this before the first use of a path.
  void set_shared_links(std::vector<bool> shared_links) { shared_links_ = std::move(shared_links); }

  /// Returns the number of networks that both nodes are on.
  NetworkIndex count_networks(NodeId source, NodeId destination) const {
    return std::min(network_counts_[to_underlying(source)], network_counts_[to_underlying(destination)]);
  }

  /// `change.from` may be in the past or in the future.
  void add_change(const NetworkChange& change);
  /// Restores every path at once.
  void clear_changes();

  /// `source` is the node that sends this hop, and `size` the UDP payload size.
  Transmission transmit_datagram(NodeId source, NodeId destination, std::size_t size, Timestamp now,
                                 NetworkIndex network = 0);

  /// Returns those of the better network. The first use of a path takes a route search; call this beforehand to keep
  /// that search off a real-time thread.
  InjectedConditions get_conditions(NodeId source, NodeId destination, Timestamp now);

  /// Returns the delay of one network's path, with its largest jitter.
  Duration get_max_delay(NodeId source, NodeId destination, NetworkIndex network, Timestamp now) {
    return get_path(source, destination, network, now).conditions.delay + settings_.jitter;
  }

 private:
  struct PathState {
    NetworkIndex network = 0;
    InjectedConditions conditions;
    /// `conditions` hold until this time, unless `change_count` differs from the model's.
    Timestamp valid_until;
    std::uint64_t change_count = 0;
    double nanoseconds_per_byte = 0;
    Timestamp busy_until;
    bool is_in_loss_burst = false;
    std::optional<NodePath> intact_route;
    std::vector<LinkDirection> shared_links;
  };

  PathState& get_path(NodeId source, NodeId destination, NetworkIndex network, Timestamp now);
  void update_path(PathState& path, NodeId source, NodeId destination, Timestamp now);
  void update_route(PathState& path, NodeId source, NodeId destination, Timestamp now);
  void update_links(PathState& path, NodeId source, const NodePath& route) const;
  Timestamp find_next_transition(Timestamp now) const;
  bool draw_loss(PathState& path);
  Duration draw_jitter();

  const Plan* plan_;
  NetworkSettings settings_;
  PathModel path_model_;
  std::vector<bool> shared_links_;
  Random random_;
  std::vector<NetworkChange> changes_;
  std::uint64_t change_count_ = 0;
  /// Indexed by NodeId.
  std::vector<NetworkIndex> network_counts_;
  boost::unordered_flat_map<std::uint64_t, PathState> paths_;
};

}  // namespace wabp
