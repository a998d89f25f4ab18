#pragma once

#include <boost/describe/class.hpp>
#include <optional>
#include <vector>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/network_index.hpp"
#include "common/core/time.hpp"
#include "planning/grid/communication_graph.hpp"

namespace wabp {

/// A scenario's [network] table, without `delay_ms`, which is part of the plan.
struct NetworkSettings {
  /// Each datagram gets a uniform extra delay from 0 to this.
  Duration jitter{};
  double loss_percent = 0;
  /// Mean number of consecutive lost datagrams on one directed path.
  double loss_burst_length = 1;
  double duplicate_percent = 0;
  /// Rate of each directed path. Default: that of the path's slowest link.
  std::optional<double> bandwidth_mbit_s;
  /// Time from the cut of a link until its routes detour.
  Duration reroute = 50ms;
  /// Rate of the queue that all of a node's traffic in one direction of one network shares.
  std::optional<double> substation_access_mbit_s;
  std::optional<double> master_access_mbit_s;
  std::uint32_t network_count = 1;
  /// With two networks: the share of the nodes that are only on the first.
  double one_network_percent = 0;
};
BOOST_DESCRIBE_STRUCT(NetworkSettings, (),
                      (jitter, loss_percent, loss_burst_length, duplicate_percent, bandwidth_mbit_s, reroute,
                       substation_access_mbit_s, master_access_mbit_s, network_count, one_network_percent))

enum class NetworkChangeKind : std::uint8_t { cut, impair, cut_link, cut_network };
BOOST_DESCRIBE_ENUM(NetworkChangeKind, cut, impair, cut_link, cut_network)

/// Applies to the datagrams that are sent in [from, from + duration).
struct NetworkChange {
  NetworkChangeKind kind = NetworkChangeKind::cut;
  Timestamp from;
  /// Lasts to the end of the run if absent.
  std::optional<Duration> duration;
  /// For all kinds but `cut_link`, in ascending order. Empty `peers` means all nodes.
  std::vector<NodeId> targets;
  std::vector<NodeId> peers;
  /// Affects only the datagrams from a target to a peer.
  bool is_one_way = false;
  /// For `impair`.
  Duration extra_delay{};
  double loss_percent = 0;
  /// For `cut_link`.
  std::vector<LinkIndex> links;
  /// For `cut_network`. `cut_link` affects network 0, and the other kinds both.
  NetworkIndex network = 0;
};
BOOST_DESCRIBE_STRUCT(NetworkChange, (),
                      (kind, from, duration, targets, peers, is_one_way, extra_delay, loss_percent, links, network))

}  // namespace wabp
