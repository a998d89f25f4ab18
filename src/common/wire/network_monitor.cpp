#include "common/wire/network_monitor.hpp"

namespace wabp {
namespace {

constexpr Duration kNetworkTimeout = 8 * kHeartbeatInterval;
/// Seven intervals of the path probes.
constexpr Duration kLargestDatagramTimeout = 15s;
/// A path is lossy in a period of at least this duration and count if it delivers 15% fewer datagrams than the other.
/// With 30% loss, one period in 2,500 reads sound.
constexpr Duration kMinCountingPeriod = 1s;
constexpr int kMinComparedCount = 100;
constexpr int kMinDeliveredPercent = 85;
/// An outage that is shorter than kNetworkTimeout falls into at most two periods.
constexpr int kMinLossyPeriodCount = 3;
constexpr std::array<Alarm, kMaxNetworkCount> kNetworkAlarms{Alarm::network_a_failed, Alarm::network_b_failed};

}  // namespace

NetworkMonitor::NetworkMonitor(NodeId node, const AreaConfig& area, const Transport& transport)
    : command_deadline_(area.timing.command_deadline) {
  const auto add_peers = [&](std::span<const NodeId> peers) {
    for (const NodeId peer : peers) {
      if (peer != node && transport.has_second_network(peer)) {
        peers_[peer] = {};
      }
    }
  };
  add_peers(area.masters);
  if (is_master(area, node)) {
    add_peers(area.substations);
    add_peers(area.tie_substations);
  }
}

void NetworkMonitor::on_datagram(ByteSpan datagram, NetworkIndex network, Timestamp received_at) {
  const std::optional<DatagramHeader> header = peers_.empty() ? std::nullopt : decode_header(datagram);
  const auto entry = header && !header->is_from_watchdog() ? peers_.find(header->sender) : peers_.end();
  if (entry == peers_.end()) {
    return;
  }
  Peer& peer = entry->second;
  const Duration delay = received_at - header->sent_at;
  // After a start, an outage of both networks or a clock step, each network gets a new timeout.
  if (std::chrono::abs(received_at - std::exchange(peer.heard_at, received_at)) > kNetworkTimeout) {
    peer.paths.fill({delay, received_at, received_at});
  }
  Path& path = peer.paths[network];
  const Path& other = peer.paths[1 - network];
  path.delay = delay;
  // A delay that both networks share may be a clock error, and is a failure of neither alone.
  if (delay > command_deadline_ && other.delay <= command_deadline_) {
    return;
  }
  if (received_at - path.delivered_at > kNetworkTimeout) {
    // The outage has had its own alarm, which ends now.
    path.delivered_count = other.delivered_count;
    path.lossy_period_count = 0;
  }
  ++path.delivered_count;
  compare_counts(peer, received_at);
  if (datagram.size() == kMaxDatagramSize) {
    path.delivered_largest_at = received_at;
  } else if (received_at - path.delivered_at > kNetworkTimeout) {
    // A returning path has proved no more than the other. Some peers, such as the masters, send no largest datagram.
    path.delivered_largest_at = other.delivered_largest_at;
  }
  path.delivered_at = received_at;
}

void NetworkMonitor::compare_counts(Peer& peer, Timestamp now) {
  const int highest_count = std::max(peer.paths[0].delivered_count, peer.paths[1].delivered_count);
  if (highest_count < kMinComparedCount || std::chrono::abs(now - peer.counted_from) < kMinCountingPeriod) {
    return;
  }
  peer.counted_from = now;
  for (Path& path : peer.paths) {
    const bool is_lossy = 100 * std::exchange(path.delivered_count, 0) < kMinDeliveredPercent * highest_count;
    path.lossy_period_count = is_lossy ? std::min(path.lossy_period_count + 1, kMinLossyPeriodCount) : 0;
  }
}

void NetworkMonitor::raise_alarms(NodeId peer, Timestamp now, AlarmSet& alarms) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end() || std::chrono::abs(now - entry->second.heard_at) > kNetworkTimeout) {
    return;
  }
  const auto& [paths, heard_at, counted_from] = entry->second;
  for (NetworkIndex network = 0; network < kMaxNetworkCount; ++network) {
    const Duration largest_lag = paths[1 - network].delivered_largest_at - paths[network].delivered_largest_at;
    alarms.raise_if(kNetworkAlarms[network], heard_at - paths[network].delivered_at > kNetworkTimeout ||
                                                 largest_lag > kLargestDatagramTimeout ||
                                                 paths[network].lossy_period_count == kMinLossyPeriodCount);
  }
}

}  // namespace wabp
