#include "node/substation/packed_measurement.hpp"
#include "platform/adapters/test_station.hpp"
#include "platform/replacement/snapshot_format.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace wabp;
  decode_snapshot({data, size});
  Measurement measurement = make_empty_measurement(get_layout(make_test_station()));
  unpack_measurement({.readings = {data, data + size}}, measurement);
  return 0;
}
