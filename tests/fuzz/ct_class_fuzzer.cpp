#include <cstdint>

#include "planning/grid/ct_class.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  wabp::find_ct_class_error({reinterpret_cast<const char*>(data), size});
  return 0;
}
