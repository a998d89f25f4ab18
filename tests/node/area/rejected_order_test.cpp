#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "protocol/orders/rejection_limiter.hpp"

namespace wabp {
namespace {

/// Logs a rejected order at `master`, restarts it with an empty disk 100 ms later, and returns the entry.
RejectedOrderEntry reject_order_before_disk_loss(AreaHarness& harness, NodeId master) {
  RejectedOrderEntry rejection{.master = master, .time = harness.now};
  const auto copy_entry = [&](const RejectedOrderEntry& entry) { harness.get_master(master).copy_rejection(entry); };
  RejectionLimiter(*harness.get_host(master).log, copy_entry).add_rejection(rejection);
  harness.run_for(100ms);
  harness.kill_node(master);
  harness.get_host(master).disk = {};
  harness.start_node(master);
  harness.run_for(1s);
  return rejection;
}

TEST(RejectedOrder, SurvivesTheDiskOfAMasterThatIsCutFromItsPeer) {
  AreaHarness harness("");
  const NodeId primary = harness.area.masters[0];
  const NodeId standby = harness.area.masters[1];
  harness.extra_delays[{primary, standby}] = harness.extra_delays[{standby, primary}] = 1h;
  const RejectedOrderEntry rejection = reject_order_before_disk_loss(harness, primary);
  for (const NodeId master : harness.area.masters) {
    EXPECT_THAT(harness.read_entries<RejectedOrderEntry>(master), testing::ElementsAre(rejection));
  }
}

TEST(RejectedOrder, IsCopiedAfterTheIsolationOfAMasterWithAFullDisk) {
  AreaHarness harness("");
  const auto [primary, standby] = harness.area.masters;
  harness.get_host(primary).disk.set_full(true);
  for (const PlanNode& node : harness.plan.nodes) {
    harness.extra_delays[{primary, node.id}] = 1h;
  }
  const RejectedOrderEntry rejection{.master = primary, .time = harness.now};
  harness.get_host(primary).log->append_entry(rejection);
  harness.get_master(primary).copy_rejection(rejection);
  harness.run_for(2s);
  ASSERT_THAT(harness.read_entries<RejectedOrderEntry>(standby), testing::IsEmpty());
  harness.extra_delays.clear();
  harness.run_for(1s);
  EXPECT_THAT(harness.read_entries<RejectedOrderEntry>(standby), testing::ElementsAre(rejection));
}

}  // namespace
}  // namespace wabp
