#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string_view>

namespace wabp {

/// Runs `assertions`, which state the right behavior that `issue` of docs/limits.md still breaks. The test fails
/// once they all hold. Set-up and its assertions belong outside, so that their failure is not taken for the issue.
template <class Assertions>
void expect_known_failure(std::string_view issue, Assertions assertions) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    assertions();
  }
  for (int index = 0; index < results.size(); ++index) {
    if (results.GetTestPartResult(index).failed()) {
      return;
    }
  }
  ADD_FAILURE() << "the known issue \"" << issue << "\" no longer shows; remove it here and from docs/limits.md";
}

}  // namespace wabp
