#include "common/core/errors.hpp"
#include "planning/grid/link_design.hpp"
#include "planning/grid/matpower_reader.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    wabp::GridModel grid =
        wabp::complete_grid(wabp::parse_matpower_case({reinterpret_cast<const char*>(data), size}, "fuzz.m"));
    wabp::derive_links(grid);
  } catch (const wabp::InputError&) {
  }
  return 0;
}
