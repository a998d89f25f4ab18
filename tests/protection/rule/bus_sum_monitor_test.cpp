#include "protection/measurement/bus_sum_monitor.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

/// The bus section has two CTs, and the first reads `inflow_pu` in phase A of both cores.
class BusSumMonitorTest : public testing::Test {
 protected:
  /// Returns the result of the last tick of `duration`.
  bool add_readings(std::chrono::milliseconds duration, double inflow_pu, double first_outflow_pu,
                    double second_outflow_pu) {
    const TerminalMeasurement inflow{{.current = {-inflow_pu}, .is_valid = true}};
    TerminalMeasurement outflow{{.current = {first_outflow_pu}, .is_valid = true}};
    outflow.second_core = {.current = {second_outflow_pu}, .is_valid = true};
    bool has_mismatch = false;
    for (const Tick end_tick = tick + duration; tick < end_tick; tick += 1ms) {
      has_mismatch = monitor.add_readings(tick, std::array<const TerminalMeasurement*, 2>{&inflow, &outflow});
    }
    return has_mismatch;
  }

  BusSumMonitor monitor{kDefaultBusSettings};
  Tick tick{1s};
};

TEST_F(BusSumMonitorTest, MismatchMustExceedThePickupAndTheSlope) {
  EXPECT_FALSE(add_readings(20ms, 0.33, 0, 0));
  EXPECT_FALSE(add_readings(20ms, 10, 9.2, 9.2));
  EXPECT_TRUE(add_readings(20ms, 10, 9.1, 9.1));
}

TEST_F(BusSumMonitorTest, MismatchCountsAfter10MsAndOutlastsTwoIdleFrames) {
  EXPECT_FALSE(add_readings(10ms, 0.35, 0, 0));
  EXPECT_TRUE(add_readings(1ms, 0.35, 0, 0));
  EXPECT_TRUE(add_readings(40ms, 0, 0, 0));
  EXPECT_FALSE(add_readings(20ms, 0, 0, 0));
}

TEST_F(BusSumMonitorTest, OpenCoreNeitherHidesNorCausesAMismatch) {
  EXPECT_FALSE(add_readings(20ms, 1, 1, 0));
  EXPECT_FALSE(add_readings(20ms, 1, 0, 1));
  EXPECT_TRUE(add_readings(20ms, 0, 0, -1));
}

TEST_F(BusSumMonitorTest, ReversedCoreDoesNotHideEqualInfeeds) {
  EXPECT_TRUE(add_readings(20ms, 1, 1, -1));
  EXPECT_FALSE(add_readings(100ms, 1, 1, 1));
  EXPECT_TRUE(add_readings(20ms, 1, -1, 1));
}

}  // namespace
}  // namespace wabp
