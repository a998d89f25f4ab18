#include <gmock/gmock.h>

#include "testbed/campaign/campaign.hpp"

namespace wabp {
namespace {

class ZoneMoveCampaign : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ZoneMoveCampaign, KeepsEveryBlockAndArmsEveryZone) {
  const CampaignRun run = execute_campaign_run({.failure_class = FailureClass::zone_move}, GetParam());
  EXPECT_THAT(run.failures, testing::IsEmpty());
  EXPECT_EQ(run.zone_moves.commit_count, 2);
  EXPECT_GT(run.report.confirmed_order_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ZoneMoveCampaign, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace wabp
