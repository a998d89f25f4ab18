#include <gmock/gmock.h>

#include "area_harness/area_harness.hpp"
#include "control/rejection_limiter.hpp"

namespace wabp {
namespace {

TEST(RejectedOrder, SurvivesTheDiskOfAMasterThatIsCutFromItsPeer) {
  AreaHarness harness("");
  const NodeId primary = harness.area.masters[0];
  const NodeId standby = harness.area.masters[1];
  harness.extra_delays[{primary, standby}] = harness.extra_delays[{standby, primary}] = 1h;
  const RejectedOrderEntry rejection{.master = primary, .time = harness.now};
  const auto copy_entry = [&](const RejectedOrderEntry& entry) { harness.get_master(primary).copy_rejection(entry); };
  RejectionLimiter(*harness.get_host(primary).log, copy_entry).add_rejection(rejection);
  harness.run_for(100ms);
  harness.kill_node(primary);
  harness.get_host(primary).disk = {};
  harness.start_node(primary);
  harness.run_for(1s);
  for (const NodeId master : harness.area.masters) {
    EXPECT_THAT(harness.read_entries<RejectedOrderEntry>(master), testing::ElementsAre(rejection));
  }
}

}  // namespace
}  // namespace wabp
