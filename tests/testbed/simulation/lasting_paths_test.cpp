#include <gmock/gmock.h>

#include "testbed/campaign/campaign.hpp"

namespace wabp {
namespace {

class LastingPaths : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LastingPaths, LeaveNoAreaWithoutProtection) {
  const CampaignRun run = execute_campaign_run({.failure_class = FailureClass::lasting_paths}, GetParam());
  EXPECT_THAT(run.failures, testing::IsEmpty()) << run.scenario_text;
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastingPaths, testing::Values(1, 2, 3, 86, 1087), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
