#pragma once

#include "common/wire/endpoint.hpp"
#include "protocol/authority/master_authority.hpp"

namespace wabp {

/// Sends copies of a master's datagrams to substations through its peer and the witnesses.
class RelaySender {
 public:
  RelaySender(NodeId peer, Endpoint& endpoint, const MasterAuthority& authority)
      : peer_(peer), endpoint_(endpoint), authority_(authority) {}

  /// Returns a request that holds the endpoint's last datagram.
  RelayRequest make_request() const {
    const ByteSpan datagram = endpoint_.get_last_datagram();
    RelayRequest request;
    request.datagram.assign(datagram.data(), datagram.data() + datagram.size());
    return request;
  }

  /// `witness_relay_count` makes successive copies for `substation` take different witnesses.
  void send_request(const RelayRequest& request, NodeId substation, std::size_t& witness_relay_count, Timestamp now) {
    endpoint_.send_message(peer_, request, now);
    if (const WitnessList witnesses = authority_.list_relay_witnesses(substation, now); !witnesses.empty()) {
      endpoint_.send_message(witnesses[witness_relay_count++ % witnesses.size()], request, now);
    }
  }

 private:
  NodeId peer_;
  Endpoint& endpoint_;
  const MasterAuthority& authority_;
};

}  // namespace wabp
