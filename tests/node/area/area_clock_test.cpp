#include <fmt/core.h>
#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// Steps every clock back by 0.9 s at time 0, and returns each substation's first verdict on a line fault at
/// `fault_ms`. `restarted_node` restarts in between, and so tags its records as it did before the step.
std::map<NodeId, Verdict> collect_verdicts_after_step(int fault_ms, std::optional<NodeId> restarted_node) {
  constexpr Duration kStep = -900ms;
  AreaHarness harness(fmt::format("[[event]]\nat_ms = {}\naction = 'fault'\n", fault_ms));
  for (const auto& host : harness.hosts) {
    host->clock_offset = kStep;
    if (!is_master(harness.area, host->id)) {
      harness.equipment.get_source(host->id).set_clock_offset(kStep);
    }
    host->process->on_timer(host->read_clock(), host->read_clock().time);
  }
  harness.run_for(1s);
  if (restarted_node) {
    harness.kill_node(*restarted_node);
    harness.start_node(*restarted_node);
  }
  harness.run_for(fault_ms * 1ms - 900ms);
  std::map<NodeId, Verdict> verdicts;
  for (const NodeId substation : harness.area.substations) {
    for (const CommandEntry& entry : harness.read_entries<CommandEntry>(substation)) {
      verdicts.try_emplace(substation, entry.verdict);
    }
  }
  return verdicts;
}

TEST(ClockStepTest, SubstationRejectsARemoteRecordThatMayPrecedeItsStep) {
  const std::map<NodeId, Verdict> control = collect_verdicts_after_step(1700, std::nullopt);
  ASSERT_EQ(control.size(), 2);
  EXPECT_THAT(control, testing::Each(testing::Pair(testing::_, Verdict::executed)));
  const NodeId near_end = control.begin()->first;
  const NodeId far_end = control.rbegin()->first;
  EXPECT_EQ(collect_verdicts_after_step(1700, far_end).at(near_end), Verdict::bad_clock);
  EXPECT_EQ(collect_verdicts_after_step(2000, far_end).at(near_end), Verdict::executed);
}

TEST(HoldoverTest, AreaTripsAndHandsOverWhileNoKernelIsSynchronized) {
  AreaHarness harness("[[event]]\nat_ms = 1000\naction = 'fault'\nrepeat = 2\nevery_ms = 500\n");
  for (const auto& host : harness.hosts) {
    host->is_clock_synchronized = false;
  }
  harness.run_for(1500ms);
  const NodeId holder = harness.get_holder();
  EXPECT_TRUE(harness.get_status(holder).alarms.contains(Alarm::clock_holdover));
  harness.kill_node(holder);
  harness.run_for(300ms);
  EXPECT_EQ(harness.count_faults_cleared_by(TripOrigin::wabp), 2);
}

TEST(MasterClockTest, StatusHasTheErrorOfADistrustedStepOrStart) {
  for (const bool restarts : {false, true}) {
    AreaHarness harness("");
    for (const NodeId master : harness.area.masters) {
      harness.get_host(master).clock_offset = 60s;
      if (restarts) {
        harness.kill_node(master);
        harness.start_node(master);
      }
    }
    harness.run_for(1s);
    const MasterStatus status = harness.get_status(harness.area.masters.front());
    EXPECT_NEAR(to_milliseconds(status.time - harness.now), 60'000, 10);
    EXPECT_NEAR(to_milliseconds(status.clock_error), 60'000, 10);
  }
}

}  // namespace
}  // namespace wabp
