#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// wabp has tripped a line, which stays open for 2 s.
class LockoutTest : public testing::Test {
 protected:
  LockoutTest() { harness.run_for(700ms); }

  TerminalId get_breaker() const { return harness.grid.get_record().faults.at(0).necessary_breakers.at(0); }
  AreaHarness::Host& get_station() { return harness.get_host(get_terminal(harness.plan, get_breaker()).substation); }

  std::vector<TerminalId> list_lockouts() {
    std::vector<TerminalId> breakers;
    for (const auto& [breaker, is_locked_out] : get_station().lockouts) {
      if (is_locked_out) {
        breakers.push_back(breaker);
      }
    }
    return breakers;
  }

  AreaHarness harness{"[[event]]\nat_ms = 300\naction = 'fault'\nreclose_after_ms = 2000"};
};

TEST_F(LockoutTest, EndsOnceTheBreakerHasBeenClosedForTheResetTime) {
  EXPECT_THAT(list_lockouts(), testing::ElementsAre(get_breaker()));
  harness.run_for(4500ms);
  EXPECT_THAT(list_lockouts(), testing::ElementsAre(get_breaker()));
  harness.run_for(300ms);
  EXPECT_THAT(list_lockouts(), testing::IsEmpty());
}

TEST_F(LockoutTest, OutlastsARestartAndAReplacement) {
  AreaHarness::Host& station = get_station();
  harness.kill_node(station.id);
  station.lockouts.clear();
  harness.start_node(station.id);
  harness.run_for(100ms);
  EXPECT_THAT(station.lockouts, testing::IsEmpty());
  harness.run_for(400ms);
  EXPECT_THAT(list_lockouts(), testing::ElementsAre(get_breaker()));
  station.lockouts.clear();
  harness.replace_node(station.id);
  harness.run_for(300ms);
  EXPECT_THAT(list_lockouts(), testing::ElementsAre(get_breaker()));
}

TEST_F(LockoutTest, RestartIsNeverReportedAsAReset) {
  const NodeId substation = get_station().id;
  const std::vector<TerminalId> terminals = list_reported_terminals(harness.plan.zones, harness.area.id, substation);
  const auto terminal_index = std::ranges::find(terminals, get_breaker()) - terminals.begin();
  harness.kill_node(substation);
  harness.start_node(substation);
  for (Duration elapsed{}; elapsed < 500ms; elapsed += 10ms) {
    harness.run_for(10ms);
    const MasterStatus status = harness.get_status(harness.area.masters[0]);
    ASSERT_TRUE(std::ranges::find(status.substations, substation, &SubstationLinkStatus::substation)
                    ->cores.has_condition(CoreCondition::locked_out, terminal_index, terminals.size()))
        << to_milliseconds(elapsed) << " ms";
  }
}

TEST_F(LockoutTest, ReplacementNeitherInterruptsNorShortensIt) {
  AreaHarness::Host& station = get_station();
  const Timestamp start = harness.now;
  for (const Duration time : {0ms, 3100ms}) {
    // The breaker is open at the first replacement, and has been closed for 1.4 s at the second.
    harness.run_for(start + time - harness.now);
    station.lockouts.clear();
    harness.replace_node(station.id);
    EXPECT_THAT(list_lockouts(), testing::ElementsAre(get_breaker()));
  }
  harness.run_for(start + 4500ms - harness.now);
  EXPECT_THAT(list_lockouts(), testing::ElementsAre(get_breaker()));
  harness.run_for(300ms);
  EXPECT_THAT(list_lockouts(), testing::IsEmpty());
}

TEST_F(LockoutTest, WithoutAPositionOnlyACurrentEndsIt) {
  get_station().alter_measurement = [](Measurement& measurement) {
    for (TerminalMeasurement& terminal : measurement.terminals) {
      terminal.has_position = false;
      terminal.is_breaker_closed = true;
    }
  };
  harness.run_for(4500ms);
  EXPECT_THAT(list_lockouts(), testing::ElementsAre(get_breaker()));
  harness.run_for(400ms);
  EXPECT_THAT(list_lockouts(), testing::IsEmpty());
}

TEST_F(LockoutTest, WithoutAPositionTheSecondCoreEndsItToo) {
  get_station().alter_measurement = [](Measurement& measurement) {
    for (TerminalMeasurement& terminal : measurement.terminals) {
      terminal.has_position = terminal.is_valid = false;
    }
  };
  harness.run_for(4900ms);
  EXPECT_THAT(list_lockouts(), testing::IsEmpty());
}

TEST_F(LockoutTest, CurrentOfAStuckPoleDoesNotEndIt) {
  get_station().alter_measurement = [](Measurement& measurement) {
    for (TerminalMeasurement& terminal : measurement.terminals) {
      terminal.has_position = false;
      if (!std::exchange(terminal.is_breaker_closed, true)) {
        terminal.current[0] = 1;
      }
    }
  };
  harness.run_for(4500ms);
  EXPECT_THAT(list_lockouts(), testing::ElementsAre(get_breaker()));
}

}  // namespace
}  // namespace wabp
