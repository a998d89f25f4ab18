#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/core/alarm.hpp"
#include "common/core/config.hpp"
#include "common/wire/datagram.hpp"

namespace wabp {

/// Supervises each network of the peers that a node reaches over two. Every datagram takes both, so a network has
/// failed if it does not deliver what the other does.
class NetworkMonitor {
 public:
  /// Supervises the paths from the masters of `area` and, if `node` is one of them, from its substations.
  NetworkMonitor(NodeId node, const AreaConfig& area, const Transport& transport);

  /// `datagram` must be authentic, and may be a second copy.
  void on_datagram(ByteSpan datagram, NetworkIndex network, Timestamp received_at);

  bool has_second_network(NodeId peer) const { return peers_.contains(peer); }
  /// Raises the alarm of a network that has failed in the direction from `peer`, unless both have.
  void raise_alarms(NodeId peer, Timestamp now, AlarmSet& alarms) const;

 private:
  struct Path {
    /// Of the latest datagram, with the clocks' offset.
    Duration delay{};
    /// When the path last delivered a datagram in time, and one of kMaxDatagramSize.
    Timestamp delivered_at;
    Timestamp delivered_largest_at;
    /// The datagrams that it has delivered in time since Peer::counted_from.
    int delivered_count = 0;
    /// The consecutive periods in which it delivered clearly fewer than the other path.
    int lossy_period_count = 0;
  };

  struct Peer {
    std::array<Path, kMaxNetworkCount> paths;
    Timestamp heard_at;
    Timestamp counted_from;
  };

  /// Ends the period of the paths' counts once it is long enough.
  static void compare_counts(Peer& peer, Timestamp now);

  Duration command_deadline_;
  boost::unordered_flat_map<NodeId, Peer> peers_;
};

}  // namespace wabp
