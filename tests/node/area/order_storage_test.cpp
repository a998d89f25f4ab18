#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

TEST(OrderStorage, BlockIsNotConfirmedBeforeTheSubstationOfItsBreakerHasStoredIt) {
  const auto list_unconfirmed_substations = [](bool is_disk_full) {
    AreaHarness harness("");
    AreaHarness::Host& station = harness.get_host(NodeId{0});
    station.disk.set_full(is_disk_full);
    const OperatorOrder block{.scope = OrderScope::breaker,
                              .target = to_underlying(station.substation_config.terminals.front().id)};
    EXPECT_EQ(harness.submit_order(harness.get_holder(), block), OrderResult::accepted);
    harness.run_for(1s);
    EXPECT_EQ(harness.read_entries<OrderEntry>(station.id).size(), is_disk_full ? 0 : 1);
    const OrderProgress progress = harness.get_status(harness.get_holder()).recent_orders.at(0);
    EXPECT_GE(progress.copy_count, progress.required_copy_count);
    return progress.unconfirmed_substations;
  };
  EXPECT_THAT(list_unconfirmed_substations(false), testing::IsEmpty());
  EXPECT_THAT(list_unconfirmed_substations(true), testing::ElementsAre(NodeId{0}));
}

}  // namespace
}  // namespace wabp
