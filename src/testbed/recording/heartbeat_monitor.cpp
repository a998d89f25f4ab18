#include "testbed/recording/heartbeat_monitor.hpp"

#include "common/wire/codec.hpp"

namespace wabp {
namespace {

struct HostHeartbeat {
  std::uint64_t run_id = 0;
  std::uint32_t host_index = 0;
  Timestamp sent_at;
};

}  // namespace

HeartbeatMonitor::HeartbeatMonitor(std::uint64_t run_id, std::uint32_t host_index, const SocketAddress& bind_address,
                                   const std::map<std::uint32_t, SocketAddress>& peers, Timestamp now)
    : run_id_(run_id), host_index_(host_index), socket_(bind_address), exchanged_at_(now) {
  for (const auto& [peer_index, address] : peers) {
    peers_[peer_index] = {address, now};
  }
}

std::vector<HostSilence> HeartbeatMonitor::exchange_heartbeats(Timestamp now) {
  std::vector<HostSilence> silences;
  if (now - exchanged_at_ > kMinSilence) {
    silences.push_back({host_index_, exchanged_at_, now});
  }
  exchanged_at_ = now;
  for (auto batch = socket_.receive_batch(); !batch.empty(); batch = socket_.receive_batch()) {
    for (const ReceivedDatagram& datagram : batch) {
      receive_heartbeat(datagram, silences);
    }
  }
  std::array<std::uint8_t, sizeof(HostHeartbeat)> buffer{};
  Encoder encoder(buffer);
  encoder.write(HostHeartbeat{run_id_, host_index_, now});
  for (auto& [peer_index, peer] : peers_) {
    socket_.send_datagram(peer.address, encoder.get_bytes());
    if (now - peer.heard_at > kMinSilence && !std::exchange(peer.is_silent, true)) {
      silences.push_back({peer_index, peer.heard_at});
    }
  }
  return silences;
}

void HeartbeatMonitor::receive_heartbeat(const ReceivedDatagram& datagram, std::vector<HostSilence>& silences) {
  Decoder decoder(datagram.bytes);
  const auto heartbeat = decoder.read_value<HostHeartbeat>();
  const auto entry = peers_.find(heartbeat.host_index);
  if (!decoder.is_valid() || heartbeat.run_id != run_id_ || entry == peers_.end() ||
      datagram.received_at - heartbeat.sent_at > kMinSilence) {
    return;
  }
  Peer& peer = entry->second;
  if (std::exchange(peer.is_silent, false) || datagram.received_at - peer.heard_at > kMinSilence) {
    silences.push_back({heartbeat.host_index, peer.heard_at, datagram.received_at});
  }
  peer.heard_at = std::min(heartbeat.sent_at, datagram.received_at);
}

}  // namespace wabp
