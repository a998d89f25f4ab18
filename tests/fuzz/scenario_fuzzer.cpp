#include "common/core/errors.hpp"
#include "testbed/scenario/scenario.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    wabp::make_grid_events(wabp::parse_scenario({reinterpret_cast<const char*>(data), size}, "fuzz.toml"));
  } catch (const wabp::InputError&) {
  }
  return 0;
}
