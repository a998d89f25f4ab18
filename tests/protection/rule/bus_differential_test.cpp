#include "protection/measurement/two_cores/bus_differential.hpp"

#include <gtest/gtest.h>

namespace wabp {
namespace {

/// A bus section that passes a current in phase A from its first CT to its second.
class BusDifferentialTest : public testing::Test {
 protected:
  /// `false_increment_pu` is measured by both cores of the first CT only.
  void run_ticks(int tick_count, double current_pu, double increment_pu, double false_increment_pu = 0) {
    for (int index = 0; index < tick_count; ++index) {
      tick_ += 1ms;
      voltage_.add_sample(tick_, {.voltage = {1, 1, 1}, .is_valid = true}, 0, false, false);
      add_reading(cts_[0], current_pu, increment_pu + false_increment_pu);
      add_reading(cts_[1], -current_pu, -increment_pu);
      differential_.add_sample(cts_, voltage_);
    }
  }

  void run_through_fault(std::chrono::milliseconds duration) {
    run_ticks(200, kLoadPu, 0);
    run_ticks(17, kFaultPu, kFaultPu);
    run_ticks(static_cast<int>(duration.count()), kFaultPu, 0);
  }

  bool is_operating() const { return differential_.get_operating_phases().any(); }

  static constexpr double kLoadPu = 0.5;
  static constexpr double kFaultPu = 3;

 private:
  void add_reading(CtMonitor& ct, double current_pu, double increment_pu) {
    const CoreMeasurement core{
        .current = {current_pu}, .is_valid = true, .tick_current = {current_pu}, .increment = {increment_pu}};
    TerminalMeasurement measurement{core};
    measurement.second_core = core;
    ct.add_measurement(measurement, voltage_, {.has_overcurrent = std::abs(current_pu) > kLoadPu});
  }

  Tick tick_{1000s};
  VoltageMonitor voltage_;
  std::vector<CtMonitor> cts_{2, CtMonitor({.pickup = 0.02})};
  BusDifferential differential_{kDefaultBusSettings, 0};
};

TEST_F(BusDifferentialTest, IgnoresSaturationLateInAThroughFault) {
  run_through_fault(300ms);
  run_ticks(3, kFaultPu, 0, kFaultPu);
  EXPECT_FALSE(is_operating());
}

TEST_F(BusDifferentialTest, OperatesOnTheSameIncrementAfterTheThroughFault) {
  run_through_fault(300ms);
  run_ticks(150, kLoadPu, 0);
  run_ticks(3, kLoadPu, 0, kFaultPu);
  EXPECT_TRUE(is_operating());
}

}  // namespace
}  // namespace wabp
