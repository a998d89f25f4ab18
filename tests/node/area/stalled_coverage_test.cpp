#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

TEST(StalledCoverage, MasterQueuesNoPeriodicEntriesAndCoversTheStallAfterwards) {
  AreaHarness harness("[[event]]\nat_ms = 300\naction = 'fault'");
  const NodeId master = harness.get_holder();
  AreaHarness::Host& host = harness.get_host(master);
  const Tick stalled_at = to_tick(harness.now);
  host.disk.set_stalled(true);
  harness.run_for(3s);
  const std::uint64_t queued_count = host.log->get_status().appended_count;
  harness.run_for(5s);
  EXPECT_EQ(host.log->get_status().appended_count, queued_count);
  const Tick recovered_at = to_tick(harness.now);
  host.disk.set_stalled(false);
  harness.run_for(2s);
  EXPECT_THAT(harness.read_entries<CoverageEntry>(master),
              testing::Contains(testing::Truly([&](const CoverageEntry& entry) {
                return entry.reporter == master && entry.until >= recovered_at - 1s &&
                       std::ranges::any_of(entry.substations, [&](const CoveredSubstation& member) {
                         return member.substation == harness.area.substations[0] && member.from <= stalled_at;
                       });
              })));
}

}  // namespace
}  // namespace wabp
