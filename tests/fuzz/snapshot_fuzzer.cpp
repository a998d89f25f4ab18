#include "replacement/snapshot_format.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  wabp::decode_snapshot({data, size});
  return 0;
}
