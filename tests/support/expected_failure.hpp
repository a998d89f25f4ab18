#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <string_view>

namespace wabp {

/// Marks an expected failure: matches a value that matches `symptom`, the wrong result of the open bug `issue`, and not
/// `expected`, the right result. Each is a matcher or a value. Replace the marker with `expected` once the bug is
/// fixed.
MATCHER_P3(has_known_bug, issue, expected, symptom,
           "shows only the known bug \"" + std::string(issue) +
               "\": " + testing::DescribeMatcher<const arg_type&>(symptom, negation)) {
  if (testing::Value(arg, expected)) {
    *result_listener << "which is the right result: remove has_known_bug() here, and the bug from the known issues";
    return false;
  }
  return testing::ExplainMatchResult(symptom, arg, result_listener);
}

/// Runs `assertions`, which state the right behavior that `issue` of docs/limits.md still breaks. The test fails
/// once they all hold. Any failure counts as the issue, so use has_known_bug() unless the assertions can fail in only
/// one way, or other assertions on the same input fix the symptom.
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
