#pragma once

#include <map>

#include "common/core/random.hpp"
#include "platform/adapters/simulated/feed_datagram.hpp"

namespace wabp {

/// Forwards datagrams between one server and its latest client, with 20% loss, duplication and 0 to 4 ms of delay.
class LossyProxy {
 public:
  LossyProxy(const SocketAddress& server, std::uint64_t seed) : server_(server), random_(seed) {}

  SocketAddress get_address() const { return socket_.get_local_address(); }

  void forward_datagrams(Timestamp now) {
    receive_feed_datagrams(socket_, [&](const FeedDatagram& /*datagram*/, const ReceivedDatagram& received) {
      const bool is_from_server = received.source == server_;
      client_ = is_from_server ? client_ : received.source;
      for (const double probability : {0.8, 0.05}) {
        if (!is_cut && random_.draw_bernoulli(probability)) {
          in_flight_.insert({now + added_delay + from_milliseconds(random_.draw_uniform(0, 4)),
                             {is_from_server ? client_ : server_, {received.bytes.begin(), received.bytes.end()}}});
        }
      }
    });
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      const auto node = in_flight_.extract(in_flight_.begin());
      socket_.send_datagram(node.mapped().first, node.mapped().second);
    }
  }

  bool is_cut = false;
  /// In each direction.
  Duration added_delay{};

 private:
  SocketAddress server_;
  SocketAddress client_;
  UdpSocket socket_{SocketAddress{}, kFeedSocketOptions};
  Random random_;
  std::multimap<Timestamp, std::pair<SocketAddress, std::vector<std::uint8_t>>> in_flight_;
};

}  // namespace wabp
