#pragma once

#include "platform/adapters/iec61850/ber.hpp"

namespace wabp {

using MacAddress = std::array<std::uint8_t, 6>;

enum class EtherType : std::uint16_t { goose = 0x88B8, sampled_values = 0x88BA };

/// Everything in front of the APDU of a GOOSE or Sampled Values frame.
struct EthernetHeader {
  MacAddress destination{};
  MacAddress source{};
  /// The priority and the identifier of the innermost VLAN tag.
  std::optional<std::uint16_t> vlan_tci;
  EtherType ether_type = EtherType::goose;
  std::uint16_t appid = 0;
  bool is_simulated = false;
};

struct EthernetFrame {
  EthernetHeader header;
  ByteSpan apdu;
};

/// Returns nothing for a malformed frame or another EtherType. Padding and a redundancy trailer are ignored.
std::optional<EthernetFrame> decode_ethernet_frame(ByteSpan bytes, EtherType ether_type);

FrameBuffer encode_ethernet_frame(const EthernetFrame& frame);

}  // namespace wabp
