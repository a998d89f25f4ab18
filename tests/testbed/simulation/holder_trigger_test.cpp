#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(HolderTrigger, HitsTheMasterThatHoldsAuthorityAtTheDecision) {
  for (const char* action : {"kill", "pause", "cut"}) {
    for (const bool has_handover : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, has_handover {}", action, has_handover));
      const Scenario scenario = parse_scenario(
          fmt::format("seed = 1\nduration_ms = 1200\ngrid.substations = 7\nnetwork.delay_ms = [3, 4]\nevent = ["
                      "{{at_ms = 100, action = '{}', target = 'holder', on = 'decision'}},"
                      "{{at_ms = 200, action = 'pause', target = '{}', duration_ms = 100}},"
                      "{{at_ms = 1000, action = 'fault', type = 'abc'}}]",
                      action, has_handover ? "holder" : "standby"),
          "holder_trigger.toml");
      const Plan plan = make_plan(scenario);
      const RunRecord record = simulate_scenario(scenario, plan).record;
      const auto event = std::ranges::find(record.events, 0, &InjectedEvent::event_index);
      ASSERT_NE(event, record.events.end());
      EXPECT_THAT(event->targets, testing::ElementsAre(get_area(plan, AreaId{0}).masters[has_handover ? 1 : 0]));
      EXPECT_THAT(format_violations(check_run(record, {})), testing::IsEmpty());
    }
  }
}

}  // namespace
}  // namespace wabp
