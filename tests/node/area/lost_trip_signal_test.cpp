#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

// See journal/bugs/rare-wrong-trips-that-remain.md.
TEST(LostTripSignal, TripsNoBreakerFailureStageOfASoundBreaker) {
  const auto list_executed_stages = [](int lost_frame_count) {
    AreaHarness harness("[[event]]\nat_ms = 100\naction = 'fault'\nname = 'f'\ntype = 'abc'\n");
    const NodeId substation = get_terminal(harness.plan, harness.grid.find_fault_terminal("f", 0ms).value()).substation;
    harness.get_host(substation).lost_trip_frame_count = lost_frame_count;
    harness.run_for(800ms);
    EXPECT_EQ(harness.count_faults_cleared_by(TripOrigin::wabp), 1);
    std::set<int> stages;
    for (const CommandEntry& entry : harness.read_entries<CommandEntry>(substation)) {
      if (entry.verdict == Verdict::executed) {
        stages.insert(entry.decision.window.stage);
      }
    }
    return stages;
  };
  for (const int lost_frame_count : {0, 1, 4}) {
    EXPECT_THAT(list_executed_stages(lost_frame_count), testing::ElementsAre(1)) << lost_frame_count;
  }
  // A breaker that gets no frame for 126 ms has failed to open.
  EXPECT_THAT(list_executed_stages(6), testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace wabp
