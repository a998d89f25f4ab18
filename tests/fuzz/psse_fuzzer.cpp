#include "common/core/errors.hpp"
#include "planning/grid/link_design.hpp"
#include "planning/grid/psse_reader.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    wabp::GridModel grid =
        wabp::complete_grid(wabp::parse_psse_case({reinterpret_cast<const char*>(data), size}, "fuzz.raw"));
    wabp::derive_links(grid);
  } catch (const wabp::InputError&) {
  }
  return 0;
}
