#include <gmock/gmock.h>

#include "support/expected_failure.hpp"
#include "testbed/campaign/campaign.hpp"

namespace wabp {
namespace {

TEST(KnownViolations, OneCoreBusHasNoRefusalLongAfterTheTripOfItsLine) {
  const CampaignRun run = execute_campaign_run(
      {.failure_class = FailureClass::backup_duty, .area_sizes = std::array{5, 8}, .one_core_percent = 100}, 850195);
  expect_known_failure("a one-core bus can be refused for 0.4 s after the trip of its line",
                       [&] { EXPECT_THAT(run.failures, testing::IsEmpty()); });
}

}  // namespace
}  // namespace wabp
