#include "platform/adapters/iec61850/ethernet_frame.hpp"

#include <linux/if_ether.h>
#include <algorithm>

namespace wabp {
namespace {

constexpr std::size_t kVlanTagSize = 4;
/// APPID, Length and the two reserved words.
constexpr std::size_t kApplicationHeaderSize = 8;
constexpr std::uint16_t kSimulatedBit = 0x8000;

}  // namespace

std::optional<EthernetFrame> decode_ethernet_frame(ByteSpan bytes, EtherType ether_type) {
  EthernetHeader header{.ether_type = ether_type};
  for (std::size_t offset = 2 * sizeof(MacAddress); offset + ETH_TLEN + kApplicationHeaderSize <= bytes.size();
       offset += kVlanTagSize) {
    const auto type = load_big_endian<std::uint16_t>(bytes, offset);
    const ByteSpan payload = bytes.subspan(offset + ETH_TLEN);
    if (type == ETH_P_8021Q || type == ETH_P_8021AD) {
      header.vlan_tci = load_big_endian<std::uint16_t>(payload, 0);
      continue;
    }
    const auto length = load_big_endian<std::uint16_t>(payload, 2);
    if (type != to_underlying(ether_type) || length < kApplicationHeaderSize || length > payload.size()) {
      break;
    }
    std::ranges::copy(bytes.first(ETH_ALEN), header.destination.begin());
    std::ranges::copy(bytes.subspan(ETH_ALEN, ETH_ALEN), header.source.begin());
    header.appid = load_big_endian<std::uint16_t>(payload, 0);
    header.is_simulated = (load_big_endian<std::uint16_t>(payload, 4) & kSimulatedBit) != 0;
    return EthernetFrame{header, payload.first(length).subspan(kApplicationHeaderSize)};
  }
  return std::nullopt;
}

FrameBuffer encode_ethernet_frame(const EthernetFrame& frame) {
  FrameBuffer buffer;
  const auto append_word = [&](std::uint16_t word) { append_bytes(buffer, to_big_endian(word)); };
  append_bytes(buffer, frame.header.destination);
  append_bytes(buffer, frame.header.source);
  if (frame.header.vlan_tci) {
    append_word(ETH_P_8021Q);
    append_word(*frame.header.vlan_tci);
  }
  append_word(to_underlying(frame.header.ether_type));
  append_word(frame.header.appid);
  append_word(kApplicationHeaderSize + frame.apdu.size());
  append_word(frame.header.is_simulated ? kSimulatedBit : 0);
  append_word(0);
  append_bytes(buffer, frame.apdu);
  return buffer;
}

}  // namespace wabp
