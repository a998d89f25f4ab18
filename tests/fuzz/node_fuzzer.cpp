#include <cstdlib>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// Exclusive-ors `mask` into the payload at `offset` and authenticates the result, as a compromised sender could.
void corrupt_datagram(AreaHarness& harness, std::vector<std::uint8_t>& datagram, std::size_t offset, ByteSpan mask) {
  const std::optional<DatagramHeader> header = decode_header(datagram);
  const std::size_t content_size = datagram.size() - kMacSize;
  // An offset of one byte reaches every part of a long payload.
  offset *= (content_size - kHeaderSize) / (UINT8_MAX + 1) + 1;
  for (const std::uint8_t byte : mask) {
    datagram[kHeaderSize + offset++ % (content_size - kHeaderSize)] ^= byte;
  }
  const Key& key = std::ranges::find(harness.get_host(header->sender).keys, header->receiver, &PeerKey::peer)->key;
  std::ranges::copy(compute_mac(key, ByteSpan(datagram).first(content_size)), datagram.data() + content_size);
}

/// With `has_dead_station`, one substation is silent, so its far ends report each fault to the dead-station stage.
void start_area(std::optional<AreaHarness>& harness, bool has_dead_station) {
  const std::string faults = "[[event]]\nat_ms = 50\naction = 'fault'\nrepeat = 10\nevery_ms = 200\n";
  harness.emplace((has_dead_station ? "[protection]\ndead_station_delay_ms = 50\n" : "") + faults);
  if (has_dead_station) {
    const ZoneConfig& zone = *std::ranges::max_element(harness->plan.zones, {}, [](const ZoneConfig& candidate) {
      return candidate.dead_station ? candidate.breakers.size() : 0;
    });
    harness->kill_node(zone.dead_station.value().substation);
  }
}

}  // namespace
}  // namespace wabp

/// Corrupts the authentic messages of one type in a running area. The input is a type code, an offset and a mask.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace wabp;
  constexpr int kInputsPerArea = 2000;
  static std::optional<AreaHarness> harness;
  static int input_count = 0;
  if (size < 3) {
    return 0;
  }
  if (input_count++ % kInputsPerArea == 0) {
    start_area(harness, /*has_dead_station=*/input_count / kInputsPerArea % 2 == 1);
  }
  harness->alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    if (datagram[kHeaderSize] == data[0]) {
      corrupt_datagram(*harness, datagram, data[1], {data + 2, size - 2});
    }
  };
  harness->run_for(1ms);
  return 0;
}
