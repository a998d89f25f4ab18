#pragma once

#include <vector>

#include "common/wire/datagram.hpp"

namespace wabp {

/// Returns a datagram whose MAC is zero; the testbed does not authenticate.
inline std::vector<std::uint8_t> make_test_datagram(NodeId sender, NodeId receiver, const Message& message) {
  std::vector<std::uint8_t> bytes(kHeaderSize + get_encoded_size(message) + kMacSize);
  Encoder encoder(bytes);
  encoder.write(DatagramHeader{.sender = sender, .receiver = receiver});
  encoder.write(message);
  return bytes;
}

}  // namespace wabp
