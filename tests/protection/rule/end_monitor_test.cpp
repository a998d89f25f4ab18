#include "protection/measurement/end_monitor.hpp"

#include <gtest/gtest.h>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// One end of two terminals, behind a disconnector.
class EndMonitorTest : public testing::Test {
 protected:
  static SubstationConfig make_config() {
    const std::vector ids{TerminalId{0}, TerminalId{1}};
    return {.buses = {{.base_kv = 230}},
            .terminals = {{.id = ids[0], .disconnectors = {{{"Q9"}}}}, {.id = ids[1], .disconnectors = {{{"Q9"}}}}},
            .zones = {{.ends = {{{{TerminalId{7}}, {TerminalId{7}}}, {ids, ids}}}}}};
  }

  /// Runs `tick_count` ticks, and returns the state of the first terminal.
  EndState run_ticks(int tick_count, bool reads_open, double first_pu, double second_pu) {
    measurement.terminals[0].open_disconnectors = measurement.terminals[1].open_disconnectors = reads_open ? 1 : 0;
    measurement.terminals[0].current = {first_pu};
    measurement.terminals[1].current = {second_pu};
    measurement.buses[0].voltage = scale_phasors({1, {-0.5, -0.866}, {-0.5, 0.866}}, voltage_pu);
    measurement.terminals[0].is_valid = measurement.terminals[1].is_valid = true;
    for (int count = 0; count < tick_count; ++count) {
      measurement.tick += 1ms;
      monitor.update_records(measurement, opposites, records);
    }
    return records[0].end;
  }

  OppositeTerminals opposites{make_config()};
  EndMonitor monitor{make_config()};
  Measurement measurement{.buses = std::vector<BusMeasurement>(1), .terminals = std::vector<TerminalMeasurement>(2)};
  std::array<TerminalRecord, 2> records{};
  double voltage_pu = 1;
};

TEST_F(EndMonitorTest, OpenPositionCountsOnlyAfterACycleWithoutCurrent) {
  EXPECT_EQ(run_ticks(100, false, 1, -0.5), (EndState{.number = 2, .has_through_current = true}));
  EXPECT_FALSE(run_ticks(100, true, 1, -0.5).is_isolated);
  EXPECT_FALSE(run_ticks(10, true, 1, -1).is_isolated);
  EXPECT_TRUE(run_ticks(10, true, 1, -1).is_isolated);
  EXPECT_FALSE(run_ticks(1, false, 1, -1).is_isolated);
}

TEST_F(EndMonitorTest, ThroughFaultAtANormalVoltageLeavesALoadedDisconnectorProven) {
  run_ticks(100, false, 1, -0.5);
  EXPECT_FALSE(run_ticks(200, false, 6, -5.5).is_unproven);
  EXPECT_FALSE(run_ticks(10, false, 1, -0.5).is_unproven);
  // It opens during such a fault.
  EXPECT_TRUE(run_ticks(21, true, 6, -5.8).is_isolated);
}

TEST_F(EndMonitorTest, IdleEndIsCoupledOnlyByAChangeOfItsSum) {
  EXPECT_TRUE(run_ticks(100, false, 1, -1).is_unproven);
  records[0].direction = Direction::forward;
  EXPECT_FALSE(run_ticks(10, false, 4, -4).is_coupled);
  records[0].cores = records[1].cores = CoreEvidence{};
  EXPECT_TRUE(run_ticks(1, false, 4, -3.7).is_coupled);
  records[1].cores->bits = 1;
  EXPECT_FALSE(run_ticks(1, false, 4, -1).is_coupled);
}

TEST_F(EndMonitorTest, ChangeEarlyInALongDisturbanceDoesNotMakeSaturationAnInfeed) {
  run_ticks(100, false, 1, -1);
  records[0].direction = Direction::forward;
  records[0].cores = records[1].cores = CoreEvidence{};
  EXPECT_TRUE(run_ticks(10, false, 1.2, -1).is_coupled);
  EXPECT_FALSE(run_ticks(100, false, 1.2, -1).is_coupled);
  run_ticks(3, false, 4.2, -4);
  records[1].cores->bits = 1;
  EXPECT_FALSE(run_ticks(3, false, 4.2, -1).is_coupled);
}

TEST_F(EndMonitorTest, InfeedOfLinearCtsOutlastsTheirSaturation) {
  run_ticks(100, false, 1, -1);
  records[0].direction = Direction::forward;
  records[0].cores = records[1].cores = CoreEvidence{};
  run_ticks(3, false, 2, -2);
  run_ticks(2, false, 5, 3);
  records[1].cores->bits = 1;
  EXPECT_TRUE(run_ticks(3, false, 9, 0).is_coupled);
}

TEST_F(EndMonitorTest, SaturationInAnotherPhaseHidesNoInfeed) {
  run_ticks(100, false, 1, -1);
  records[0].direction = Direction::forward;
  records[0].cores = records[1].cores = CoreEvidence{.bits = 0b010};
  run_ticks(3, false, 2, -2);
  EXPECT_TRUE(run_ticks(2, false, 5, 3).is_coupled);
}

TEST_F(EndMonitorTest, EndOfAStationWithoutOtherCurrentsIsCoupledByItsVoltage) {
  run_ticks(100, false, 0, 0);
  records[0].direction = Direction::weak_infeed;
  EXPECT_TRUE(run_ticks(1, false, 0, 0).is_coupled);
}

TEST_F(EndMonitorTest, OnlyACurrentThatOutlastsAFaultRefutesAnOpenPosition) {
  run_ticks(100, true, 1, -1);
  EXPECT_TRUE(run_ticks(900, true, 5, 5).is_isolated);
  EXPECT_FALSE(run_ticks(100, true, 5, 5).is_isolated);
}

TEST_F(EndMonitorTest, FaultThatStopsTheLoadLeavesTheDisconnectorProven) {
  records[0].set_flag(TerminalFlag::breaker_closed);
  run_ticks(100, false, 1, 1);
  voltage_pu = 0.25;
  const EndState state = run_ticks(500, false, 0, 0);
  EXPECT_FALSE(state.is_unproven);
  EXPECT_EQ(state.voltage_dip, 12);
  EXPECT_TRUE(run_ticks(600, false, 0, 0).is_unproven);
}

TEST_F(EndMonitorTest, BreakerFailureKeepsTheSideOfItsFirstTick) {
  run_ticks(100, true, 5, -5);
  records[0].set_flag(TerminalFlag::breaker_failed);
  EXPECT_EQ(run_ticks(1, true, 5, -5).failure_sides[0], FailureSide::reads_open);
  EXPECT_EQ(run_ticks(1, false, 5, 0).failure_sides[0], FailureSide::reads_open);
}

TEST_F(EndMonitorTest, BreakerFailureTripsTheFarEndThatFeedsItThroughAnOpenPosition) {
  run_ticks(100, true, 0, 0);
  records[0].direction = Direction::forward;
  records[0].set_flag(TerminalFlag::breaker_failed);
  EXPECT_EQ(run_ticks(1, true, 5, -2).failure_sides[0], FailureSide::connected);
}

}  // namespace
}  // namespace wabp
