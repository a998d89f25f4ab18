#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// `events` are inline tables, each followed by a comma. Four faults of `element` in each area follow from `at_ms`.
SimulatedRun simulate_offset_case(int area_count, std::string events, int at_ms, std::string_view element) {
  for (int area = 0; area < area_count; ++area) {
    events += fmt::format(
        "{{at_ms = {}, area = {}, action = 'fault', element = '{}', type = 'abc', repeat = 4, every_ms = 1200, "
        "local_clear_ms = 80, reclose_after_ms = 300}},",
        at_ms + 600 * area, area, element);
  }
  const Scenario scenario = parse_scenario(
      fmt::format("seed = 1\nduration_ms = {}\ngrid = {{substations = 8, areas = {}}}\nnetwork.delay_ms = [2, 4]\n"
                  "event = [{}]",
                  at_ms + 4800, area_count, events),
      "clock_offset.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {});
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  return run;
}

std::string format_drift(std::string_view target, int drift_ppm) {
  return fmt::format("{{at_ms = 500, action = 'clock_drift', target = '{}', drift_ppm = {}, duration_ms = {}}},",
                     target, drift_ppm, 16'667'000 / std::abs(drift_ppm));
}

TEST(ClockOffset, AreaThatStepsByWholeCyclesTripsItsBusesAndNoTieLine) {
  for (const double offset_ms : {16.667, -33.333, 50.0}) {
    const std::string events = fmt::format(
        "{{at_ms = 500, action = 'clock_step', target = 'masters', offset_ms = {0}}},"
        "{{at_ms = 500, action = 'clock_step', target = 'substations', offset_ms = {0}}},",
        offset_ms);
    EXPECT_GE(simulate_offset_case(2, events, 4500, "bus").count_outcomes(FaultOutcome::on_time), 4) << offset_ms;
  }
}

TEST(ClockOffset, HalfAnAreaThatDriftsByACycleTripsNoHealthyLine) {
  std::string events;
  for (const char* target : {"area0-standby", "s0001", "s0003", "s0005", "s0007"}) {
    events += format_drift(target, 4000);
  }
  EXPECT_GT(simulate_offset_case(1, events, 7000, "bus").count_remote_trips(), 0);
}

TEST(ClockOffset, MastersThatAreTwoCyclesApartCauseNoViolation) {
  std::string events =
      "{at_ms = 1200, action = 'fault', element = 'bus', local_clear_ms = 80, reclose_after_ms = 150, "
      "repeat = 6, every_ms = 450}";
  for (const char* target : {"area0-primary", "s0001", "s0003", "s0004"}) {
    events += fmt::format(", {{at_ms = 300, action = 'clock_step', target = '{}', offset_ms = 37.3}}", target);
  }
  const Scenario scenario = parse_scenario(
      fmt::format("duration_ms = 3500\ngrid.substations = 6\nnetwork.delay_ms = [2, 4]\nevent = [{}]", events),
      "clock_offset.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  EXPECT_THAT(format_violations(check_run(run.record)), testing::IsEmpty());
  EXPECT_GT(run.count_remote_trips(), 0);
}

TEST(ClockOffset, NoDetourHidesADriftOfACycle) {
  for (const char* detour :
       {"target = 's0001', peer = 'masters', extra_delay_ms = 15", "target = 's0001', extra_delay_ms = 15",
        "target = 's0001', one_way = true, extra_delay_ms = 33"}) {
    const std::string events =
        fmt::format("{{at_ms = 200, action = 'impair', {}}},", detour) + format_drift("s0001", 1000);
    EXPECT_GT(simulate_offset_case(1, events, 19'000, "bus").count_remote_trips(), 0) << detour;
  }
}

TEST(ClockOffset, RightClocksStayProvenWithoutAShortPathBetweenTheEnds) {
  for (const char* action : {"action = 'cut'", "action = 'impair', extra_delay_ms = 25"}) {
    const std::string events = fmt::format("{{at_ms = 0, {}, target = 'substations', peer = 'substations'}},", action);
    EXPECT_THAT(simulate_offset_case(1, events, 10'000, "line").report.faults,
                testing::Each(testing::Field(&FaultReport::outcome, testing::Ne(FaultOutcome::refused))))
        << action;
  }
}

}  // namespace
}  // namespace wabp
