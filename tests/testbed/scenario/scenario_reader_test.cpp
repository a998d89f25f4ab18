#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

TEST(ScenarioReader, ReadsIntegersAndDecimalsAlike) {
  const Scenario scenario = parse_scenario(R"(
    seed = 7.0
    duration_ms = 1500.5
    grid = {substations = 30.0, areas = 2}
    network = {delay_ms = [2, 8.5], jitter_ms = 1, loss_percent = 0.1, loss_burst_length = 2}
    authority = {failure_timeout_ms = 3}
    [[event]]
    at_ms = 0.25
    action = "Impair"
    area = 1
    target = "Standby"
    peer = "terminal:later"
    extra_delay_ms = 6
    [[event]]
    at_ms = 1000
    action = "fault"
    name = "later"
    type = "AG"
    repeat = 4
    every_ms = 250)",
                                           "directory/example.toml");
  EXPECT_EQ(scenario.name, "example");
  EXPECT_EQ(scenario.seed, 7);
  EXPECT_EQ(scenario.delay_range->max_ms, 8.5);
  EXPECT_EQ(scenario.network.jitter, 1ms);
  EXPECT_EQ(scenario.events[0].at, 250us);
  const auto& impairment = std::get<NodeAction>(scenario.events[0].action);
  EXPECT_EQ(impairment.target.kind, NodeSelector::Kind::standby);
  EXPECT_EQ(impairment.peer.name, "later");
  EXPECT_EQ(impairment.extra_delay, 6ms);
  EXPECT_EQ(make_plan(scenario).areas.at(1).authority.failure_timeout, 3ms);

  const std::vector<GridEvent> grid_events = make_grid_events(scenario);
  ASSERT_EQ(grid_events.size(), 3);
  EXPECT_EQ(grid_events[2].at, 1500ms);
  EXPECT_EQ(std::get<FaultAction>(grid_events[2].action).type, FaultType::ag);
}

TEST(ScenarioReader, CtsHaveTwoCoresUnlessTheGridSaysOtherwise) {
  for (const auto& [keys, expected_percent] :
       {std::pair{"", 0}, {"ct_cores = 2", 0}, {"ct_cores = 1", 100}, {"one_core_percent = 30", 30}}) {
    EXPECT_EQ(parse_scenario(std::string("duration_ms = 1\n[grid]\n") + keys, "cores.toml").one_core_percent,
              expected_percent);
  }
}

TEST(ScenarioReader, TheTripDelayAppliesToEachFirstStage) {
  const Plan plan =
      make_plan(parse_scenario("duration_ms = 1\ngrid.substations = 10\nprotection.trip_delay_ms = 80", "delay.toml"));
  ASSERT_FALSE(plan.zones.empty());
  for (const ZoneConfig& zone : plan.zones) {
    EXPECT_EQ(zone.settings.trip_delay, zone.kind == ZoneKind::breaker_failure ? 0ms : 80ms) << zone.name;
  }
}

void expect_input_error(const std::string& second_line, const std::string& expected_message) {
  EXPECT_THAT([&] { make_plan(parse_scenario("duration_ms = 100\n" + second_line, "bad.toml")); },
              testing::ThrowsMessage<InputError>(testing::StartsWith("bad.toml:2: " + expected_message)));
}

TEST(ScenarioReader, NamesLineAndValueOfInvalidSettings) {
  expect_input_error("sead = 1", "sead = 1: unknown key");
  expect_input_error("version = 2", "version = 2");
  expect_input_error("grid = {substations = 0}", "substations = 0");
  expect_input_error("grid = {substations = 4, areas = 5}", "areas = 5");
  expect_input_error("grid = {ct_cores = 3}", "ct_cores = 3");
  expect_input_error("grid = {ct_cores = 1, one_core_percent = 30}", "one_core_percent = 30");
  expect_input_error("grid = {case = 'absent.m'}", R"(case = "absent.m")");
  expect_input_error("network = {delay_ms = [9, 2]}", "delay_ms = [ 9, 2 ]");
  expect_input_error("network = {loss_percent = 101}", "loss_percent = 101");
  expect_input_error("authority = {bid_interval_ms = 0}", "bid_interval_ms = 0");
  expect_input_error("protection = {trip_delay_ms = 257}", "trip_delay_ms = 257");
  expect_input_error("[event]", "event = {...}: expected [[event]]");
}

TEST(ScenarioReader, NamesLineAndValueOfInvalidEvents) {
  for (const auto& [keys, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"action = 'explode'", R"(action = "explode": expected one of fault)"},
           {"action = 'fault', position = 1.5", "position = 1.5"},
           {"action = 'fault', target = 'holder'", R"(target = "holder": unknown key)"},
           {"action = 'fault', area = 1", "area = 1"},
           {"action = 'fault', repeat = 2", "repeat = 2: this key requires every_ms"},
           {"action = 'fault', relative_to = 'x'", R"(relative_to = "x": no fault)"},
           {"action = 'fault', element_name = 'x'", R"(element_name = "x": expected the name of a line)"},
           {"action = 'fault', element_name = ''", R"(element_name = "": expected a name)"},
           {"action = 'fault', name = 'x', relative_to = 'x', element_name = 'y'", R"(element_name = "y": this key)"},
           {"action = 'fault', stuck_breaker_name = 'x'", R"(stuck_breaker_name = "x": expected the name of a)"},
           {"action = 'fault', end_fault_breaker_name = 'x'", R"(end_fault_breaker_name = "x": expected a breaker)"},
           {"action = 'fault', end_fault_breaker_name = 'x', stuck_breaker = true",
            R"(end_fault_breaker_name = "x": this key)"},
           {"action = 'switch', name = 'x', state = 'open'", R"(name = "x": no breaker or disconnector)"},
           {"action = 'switch', name = 'x', state = 'ajar'", R"(state = "ajar": expected one of open)"},
           {"action = 'switch', name = 'x'", "state is not set"},
           {"action = 'instrument_failure', kind = 'wrong_position'", R"(target = "": wrong_position expects)"},
           {"action = 'dc_loss'", "target is not set"},
           {"action = 'dc_loss', target = 'area0-primary'", R"(target = "area0-primary": expected terminal:NAME or)"},
           {"action = 'storm', count = 1000000, repeat = 2, every_ms = 1", "event = {...}: the events up to here"},
           {"action = 'kill'", "target is not set"},
           {"action = 'kill', target = 'leader'", R"(target = "leader": expected holder)"},
           {"action = 'kill', target = 'random_substations:x'", R"(target = "random_substations:x")"},
           {"action = 'open_end', target = 'holder'", R"(target = "holder": expected terminal:NAME)"},
           {"action = 'open_end', target = 'absent'", R"(target = "absent": no terminal)"},
           {"action = 'block', target = 'absent'", R"(target = "absent": no zone or terminal)"},
           {"action = 'block', target = 'all'", R"(target = "all": expected terminal:NAME)"},
           {"action = 'block', masters = 'substations'", R"(masters = "substations": expected masters)"},
           {"action = 'shadow_off', duration_ms = 5", "duration_ms = 5: unknown key"},
           {"action = 'clock_step', target = 'holder'", "offset_ms is not set"}}) {
    expect_input_error("event = [{at_ms = 1, " + keys + "}]", expected_message);
  }
}

TEST(ScenarioReader, ReadsEveryShippedScenario) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(WABP_SOURCE_DIRECTORY "/scenarios")) {
    if (entry.path().extension() == ".toml") {
      EXPECT_FALSE(read_scenario(entry.path()).events.empty()) << entry.path();
    }
  }
}

}  // namespace
}  // namespace wabp
