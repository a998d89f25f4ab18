#pragma once

#include <gtest/gtest.h>

#include "closed_loop/harness/ct_cores.hpp"

namespace wabp {

/// The base of the tests that run with one CT core and with two.
using CtCoresTest = testing::TestWithParam<CtCores>;

inline auto list_core_counts() { return testing::Values(CtCores::one, CtCores::two); }

inline std::string get_cores_name(const testing::TestParamInfo<CtCores>& parameter) {
  return std::string(get_name(parameter.param));
}

}  // namespace wabp
