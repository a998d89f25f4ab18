#pragma once

#include <vector>

#include "common/core/node.hpp"

namespace wabp {

/// Keeps every datagram instead of sending it.
struct RecordingTransport final : Transport {
  Timestamp send_datagram(NodeId /*destination*/, ByteSpan datagram, TrafficClass /*traffic_class*/) override {
    datagrams.emplace_back(datagram.begin(), datagram.end());
    return {};
  }

  std::vector<std::vector<std::uint8_t>> datagrams;
};

}  // namespace wabp
