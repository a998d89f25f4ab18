#pragma once

#include <memory>

#include "common/core/network_index.hpp"
#include "common/core/node.hpp"

namespace wabp {

/// A datagram as it enters the modelled network.
struct SentDatagram {
  /// The node that sends this hop.
  NodeId source{};
  NodeId destination{};
  NetworkIndex network = 0;
  TrafficClass traffic_class{};
  /// The UDP payload.
  ByteSpan bytes;
  Timestamp sent_at;
  /// During a flood: whether the original or any of its copies has been delivered.
  std::shared_ptr<bool> is_delivered;
  bool is_flood_copy = false;
};

}  // namespace wabp
