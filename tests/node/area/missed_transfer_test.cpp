#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "support/station_examples.hpp"

namespace wabp {
namespace {

/// Replaces Belmont's process after `events`, and returns the trips of a later fault of BEL400B. The open breaker
/// behind BEL-AT1 leaves CB4 without current, and the open CB1 puts enough load on the coupler to show a transfer.
std::size_t count_trips_after_replacement(std::string_view events) {
  AreaHarness harness(
      parse_scenario(fmt::format("duration_ms = 5000\ngrid.case = '{}'\nevent = [{}"
                                 "{{at_ms = 0, action = 'switch', state = 'open', name = 'BEL-AT1 at BEL230'}},"
                                 "{{at_ms = 0, action = 'switch', state = 'open', name = 'CB1'}},"
                                 "{{at_ms = 2500, action = 'fault', element_name = 'BEL400B', type = 'abc'}}]",
                                 get_station_example_path("double-busbar").string(), events),
                     "transfer.toml"));
  harness.run_for(1500ms);
  harness.replace_node(find_node(harness.plan, "Belmont").value());
  harness.run_for(1100ms);
  return harness.count_remote_trips();
}

TEST(MissedTransferTest, ReplacementStillRefusesAFaultOfTheBaysFormerBusbar) {
  ASSERT_EQ(count_trips_after_replacement(""), 3);
  EXPECT_EQ(count_trips_after_replacement(
                "{at_ms = 200, action = 'switch', state = 'closed', name = 'DS4A', position_delay_ms = 4000},"
                "{at_ms = 300, action = 'switch', state = 'open', name = 'DS4B', position_delay_ms = 4000},"),
            0);
}

}  // namespace
}  // namespace wabp
