#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// One `wabp run` process of a host, from the start of its daemons.
struct HostSession {
  /// When the coordinator ordered that start.
  Timestamp started_at;
  /// The run had not waited for this session.
  bool is_late = false;
  /// The host reported that the session had ended normally.
  bool has_finished = false;
};

/// What the coordinator knows of one line of the hosts file.
struct HostEntry {
  std::string name;
  std::vector<NodeId> nodes;
  /// The substations whose measurements come from this host.
  std::vector<NodeId> fed_substations;
  /// The hosts with which it exchanges heartbeats, in ascending order.
  std::vector<std::uint32_t> peer_indices;
  /// The bound on its clock's error when it last joined.
  std::optional<Duration> clock_error;
  /// Empty if the host was absent throughout.
  std::vector<HostSession> sessions;
};

enum class OutageKind : std::uint8_t {
  /// The host was absent or dead, or its record ends.
  host_loss,
  /// None of the host's processes ran.
  host_stall,
  /// Nothing from the peer host reached the host.
  network,
  /// The network failed, in either direction, between substations and the source of their measurements.
  feed,
  /// The host applied a scenario's action at the end of the outage instead of at its start.
  late_action
};
BOOST_DESCRIBE_ENUM(OutageKind, host_loss, host_stall, network, feed, late_action)

/// A failure of the testbed's machines that no scenario event caused.
struct Outage {
  OutageKind kind = OutageKind::host_loss;
  std::uint32_t host_index = 0;
  /// For `network` and `feed`.
  std::optional<std::uint32_t> peer_index;
  std::vector<NodeId> nodes;
  Timestamp from;
  /// kNever if it did not end.
  Timestamp until = kNever;
  /// From `from` until this time, `nodes` may have affected other nodes, and no record shows how.
  Timestamp unobserved_until;
  /// For `host_loss`: the host did not return, or returned without its files.
  bool is_disk_lost = false;
  /// For `host_loss`: the step of the host's clock that ended its session.
  Duration clock_step{};
};

/// The hosts of a run on several machines, and their real failures.
struct HostFailureRecord {
  /// Equals that of the run's stream files.
  std::optional<std::uint64_t> run_id;
  /// In the order of the hosts file.
  std::vector<HostEntry> hosts;
  std::vector<Outage> outages;
};

}  // namespace wabp
