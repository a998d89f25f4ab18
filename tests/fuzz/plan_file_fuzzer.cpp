#include "common/core/errors.hpp"
#include "planning/planner/assessment/assessment.hpp"
#include "planning/planner/plan_file.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    wabp::assess_plan(wabp::parse_plan({reinterpret_cast<const char*>(data), size}, "fuzz.json"));
  } catch (const wabp::InputError&) {
  }
  return 0;
}
