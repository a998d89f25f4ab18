#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// Faults a line after 6 s. The bay is another terminal of the bus section at one of its ends.
class FailedBay : public testing::Test, protected AreaHarness {
 protected:
  FailedBay() : AreaHarness("[[event]]\nat_ms = 6000\naction = 'fault'\nname = 'f'\ntype = 'abc'\n") {}

  std::size_t find_other_bay_index() const {
    const std::vector<TerminalConfig>& terminals = station.substation_config.terminals;
    const TerminalConfig& line = terminals.at(find_terminal_index(station.substation_config, line_terminal));
    return std::ranges::find_if(
               terminals, [&](const TerminalConfig& other) { return other.bus == line.bus && other.id != line.id; }) -
           terminals.begin();
  }

  /// Replaces the readings of both cores of the bay with `reading`.
  void set_bay_reading(const CoreMeasurement& reading) {
    station.alter_measurement = [reading, index = find_other_bay_index()](Measurement& measurement) {
      TerminalMeasurement& bay = measurement.terminals.at(index);
      static_cast<CoreMeasurement&>(bay) = reading;
      bay.second_core = reading;
    };
  }

  std::vector<RefusalReason> list_refusal_reasons(Timestamp since) {
    std::vector<RefusalReason> reasons;
    for (const RefusalEntry& entry : read_entries<RefusalEntry>(get_holder())) {
      if (entry.refusal.window.start >= since) {
        reasons.push_back(entry.refusal.reason);
      }
    }
    return reasons;
  }

  const TerminalId line_terminal = grid.find_fault_terminal("f", 0ms).value();
  Host& station = get_host(get_terminal(plan, line_terminal).substation);
};

TEST_F(FailedBay, InvalidCoresLeaveTheOtherLinesProtected) {
  run_for(5s);
  set_bay_reading({.is_valid = false});
  run_for(1500ms);
  EXPECT_EQ(count_faults_cleared_by(TripOrigin::wabp), 1);
}

TEST_F(FailedBay, CoresThatReturnUnderLoadCauseNoTripAndNoRefusal) {
  run_for(2s);
  const Timestamp failed_at = now;
  for (const Duration outage : {Duration{20ms}, Duration{130ms}, Duration{700ms}}) {
    set_bay_reading({.is_valid = false});
    run_for(outage);
    station.alter_measurement = {};
    run_for(500ms);
  }
  EXPECT_EQ(count_remote_trips(), 0);
  EXPECT_THAT(list_refusal_reasons(failed_at), testing::IsEmpty());
  run_for(2200ms);
  EXPECT_EQ(count_faults_cleared_by(TripOrigin::wabp), 1);
}

TEST_F(FailedBay, ReplacementBesideAnOpenCtAddsNoRefusal) {
  set_bay_reading({.is_valid = true});
  run_for(2s);
  const Timestamp steady_since = now;
  run_for(1s);
  ASSERT_THAT(list_refusal_reasons(steady_since), testing::IsEmpty());
  replace_node(station.id);
  run_for(2s);
  EXPECT_EQ(count_remote_trips(), 0);
  EXPECT_THAT(list_refusal_reasons(steady_since), testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
