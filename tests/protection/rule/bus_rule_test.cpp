#include <gmock/gmock.h>

#include "protection/rule/line_model.hpp"

namespace wabp {
namespace {

TEST(BusRuleTest, OpenCtWithASmallLoadDoesNotPassForALoadWhileTheVoltageRemains) {
  for (const auto lead_time : {0ms, 1ms}) {
    LineModel model(kDefaultLineSettings, {.fault_position = 0.01, .load_angle_radians = 0.004});
    model.state.line_ct_gain = 0;
    model.advance_time(lead_time);
    model.state.line_fault_pu = {6, 6, 6};
    EXPECT_THAT(model.collect_trips(kBusZones[0], 100ms), testing::IsEmpty());
  }
}

TEST(BusRuleTest, SaturationWithinFourMillisecondsOfASecondFaultDoesNotHideAReversedCt) {
  for (int delay_ms = 0; delay_ms < 4; ++delay_ms) {
    for (const double initial_loss : {0.03, 0.06, 0.1, 0.3, 0.55}) {
      SCOPED_TRACE(testing::Message() << "delay " << delay_ms << " ms, loss " << initial_loss);
      LineModel model(kDefaultLineSettings, {.fault_position = 0});
      model.state.external_fault_pu = kBoltedGroundFault;
      model.advance_time(50ms);
      model.state.external_fault_pu = {};
      model.advance_time(50ms);
      model.state.line_fault_pu = kBoltedThreePhaseFault;
      model.state.line_ct_gain = -1;
      for (int time_ms = 0; time_ms < 90; ++time_ms) {
        const double loss = time_ms < delay_ms ? 0 : initial_loss * std::exp(-time_ms / 50.0);
        model.state.feeder_ct_gain = std::polar(1 - loss, 1.11 * loss);
        ASSERT_THAT(model.collect_trips(kBusZones[0], 1ms), testing::IsEmpty()) << time_ms << " ms";
      }
    }
  }
}

}  // namespace
}  // namespace wabp
