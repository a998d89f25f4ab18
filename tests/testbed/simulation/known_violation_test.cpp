#include <gmock/gmock.h>

#include "support/expected_failure.hpp"
#include "testbed/campaign/campaign.hpp"

namespace wabp {
namespace {

/// Runs one seed with two CT cores. It must keep every promise, which `issue` of docs/limits.md still breaks.
void expect_known_violation(std::string_view issue, FailureClass failure_class, std::uint64_t seed) {
  std::vector<std::string> failures;
  run_campaign({.failure_class = failure_class, .one_core_percent = 0, .first_seed = seed},
               [&](const CampaignRun& run, const auto& /*statistics*/) { failures = run.failures; });
  expect_known_failure(issue, [&] { EXPECT_THAT(failures, testing::IsEmpty()); });
}

TEST(KnownViolations, SpuriousTripInputAdvancesNoStage) {
  expect_known_violation("a spurious trip input can advance the stage", FailureClass::backup_duty, 9021);
}

TEST(KnownViolations, FaultThatOutlastsTheDelayIsNotClearedByMain) {
  expect_known_violation("a fault that outlasts the delay can read cleared_by_main", FailureClass::backup_duty, 9026);
}

}  // namespace
}  // namespace wabp
