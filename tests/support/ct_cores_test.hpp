#pragma once

#include <gtest/gtest.h>

#include "protection/closed_loop/harness/ct_cores.hpp"
#include "support/expected_failure.hpp"

namespace wabp {

/// The base of the tests that run with one CT core and with two.
using CtCoresTest = testing::TestWithParam<CtCores>;

inline constexpr std::string_view kOneCoreRefusalIssue = "one core refuses the faults that a wrong CT could imitate";

/// Runs `assertions`, which need faults to trip that only a second core can prove.
template <class Assertions>
void expect_with_two_cores(CtCores cores, Assertions assertions) {
  if (cores == CtCores::one) {
    expect_known_failure(kOneCoreRefusalIssue, assertions);
  } else {
    assertions();
  }
}

inline auto list_core_counts() { return testing::Values(CtCores::one, CtCores::two); }

inline std::string get_cores_name(const testing::TestParamInfo<CtCores>& parameter) {
  return std::string(get_name(parameter.param));
}

}  // namespace wabp
