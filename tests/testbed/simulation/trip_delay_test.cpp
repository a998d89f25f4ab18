#include <fmt/core.h>

#include "support/station_examples.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// One fault in a grid whose zones wait for main protection.
class TripDelay : public testing::TestWithParam<std::tuple<std::string, int>> {
 protected:
  void simulate_fault(const std::string& keys) {
    const auto& [element, delay_ms] = GetParam();
    const Scenario scenario =
        parse_scenario(fmt::format("seed = 4\nduration_ms = 1500\ngrid.substations = 8\nprotection.trip_delay_ms = {}\n"
                                   "event = [{{at_ms = 300, action = 'fault', element = '{}'{}}}]",
                                   delay_ms, element, keys),
                       "delay.toml");
    run.record = simulate_scenario(scenario, make_plan(scenario)).record;
    run.report = check_run(run.record, {.is_strict = true});
    EXPECT_THAT(run.report.violations, testing::IsEmpty());
  }

  Tick get_inception() const { return to_tick(run.record.grid.faults.at(0).periods.at(0).from); }

  template <class Entry>
  std::vector<Entry> read_entries() const {
    std::vector<Entry> entries;
    run.record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* match = std::get_if<Entry>(&entry)) {
        entries.push_back(*match);
      }
    });
    return entries;
  }

  SimulatedRun run;
};

TEST_P(TripDelay, ClearanceByMainProtectionIsTheOnlyEntryOfEachMaster) {
  simulate_fault(", local_clear_ms = 70");
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::cleared_by_main);
  EXPECT_EQ(run.count_remote_trips(), 0);
  const std::vector<RefusalEntry> entries = read_entries<RefusalEntry>();
  ASSERT_EQ(entries.size(), 2);
  for (const RefusalEntry& entry : entries) {
    EXPECT_EQ(entry.refusal.reason, RefusalReason::cleared_by_main);
    EXPECT_LE(std::chrono::abs(entry.refusal.window.start - get_inception()), 5ms);
  }
}

TEST_P(TripDelay, FaultThatOutlastsTheDelayIsTripped) {
  simulate_fault("");
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::on_time);
  EXPECT_THAT(read_entries<RefusalEntry>(), testing::IsEmpty());
}

TEST_P(TripDelay, CurrentThatRemainsOnlyInThePhasorsIsNotTripped) {
  simulate_fault(fmt::format(", local_clear_ms = {}", std::get<1>(GetParam()) - 2));
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::cleared_by_main);
  EXPECT_EQ(run.count_remote_trips(), 0);
}

INSTANTIATE_TEST_SUITE_P(Zones, TripDelay,
                         testing::Combine(testing::Values("line", "transformer", "bus"), testing::Values(100, 256)));

/// Expects no violation, and no refusal but those with the reason `cleared_by_main`.
SimulatedRun simulate_without_refusal(const std::string& text) {
  const Scenario scenario = parse_scenario(text, "delay.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {.is_strict = true});
  EXPECT_THAT(run.report.violations, testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  run.record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    if (const auto* refusal = std::get_if<RefusalEntry>(&entry)) {
      EXPECT_EQ(refusal->refusal.reason, RefusalReason::cleared_by_main) << text;
    }
  });
  return run;
}

class MainProtection : public testing::TestWithParam<std::tuple<std::string, int>> {
 protected:
  static SimulatedRun simulate_faults(const std::string& keys) {
    const auto& [layouts, delay_ms] = GetParam();
    return simulate_without_refusal(
        fmt::format("seed = 4\nduration_ms = 3000\ngrid = {{substations = 8, station_layouts = '{}'}}\n"
                    "protection.trip_delay_ms = {}\nevent = [{{at_ms = 300, action = 'fault', type = 'ag', repeat = 3, "
                    "every_ms = 1100, local_clear_ms = 70, {}}}]",
                    layouts, delay_ms, keys));
  }
};

TEST_P(MainProtection, SinglePoleClearingAndReclosingCauseNoTrip) {
  const SimulatedRun run = simulate_faults("single_pole = true, reclose_after_ms = 500");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::cleared_by_main), 3);
  EXPECT_EQ(run.count_remote_trips(), 0);
  const auto is_three_pole = [](const GridDisturbance& movement) { return movement.breaker.has_value(); };
  EXPECT_EQ(std::ranges::count_if(run.record.grid.disturbances.value(), is_three_pole), 0);
}

TEST_P(MainProtection, FastRecloseOntoTheFaultHasItsOwnDelayAndRow) {
  const SimulatedRun run = simulate_faults("single_pole = true, reclose_after_ms = 160, permanent = true");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::cleared_by_main), 3);
  EXPECT_EQ(run.count_remote_trips(), 0);
  for (const FaultReport& fault : run.report.faults) {
    EXPECT_EQ(fault.later_stages.at(0).outcome, FaultOutcome::cleared_by_main);
  }
}

TEST_P(MainProtection, RecloseThatMainProtectionMissesIsTripped) {
  const SimulatedRun run = simulate_faults("reclose_after_ms = 160, permanent = true, fails_at_reclose = true");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::cleared_by_main), 3);
  for (const FaultReport& fault : run.report.faults) {
    EXPECT_EQ(fault.later_stages.at(0).outcome, FaultOutcome::on_time);
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, MainProtection,
                         testing::Values(std::tuple("single", 100), std::tuple("single", 256),
                                         std::tuple("mixed", 100)));

TEST(TripDelayBesideALongLine, LossesOfTheThroughFaultAreNoUnexplainedDifferential) {
  const SimulatedRun run = simulate_without_refusal(
      fmt::format("seed = 3\nduration_ms = 600\ngrid.case = '{}'\nprotection.trip_delay_ms = 100\n"
                  "event = [{{at_ms = 300, action = 'fault', element_name = 'ASH-BEL-1', type = 'ag', position = 0.1, "
                  "local_clear_ms = 70}}]",
                  get_station_example_path("three-winding").string()));
  EXPECT_EQ(run.count_outcomes(FaultOutcome::cleared_by_main), 1);
}

TEST(TripDelayAfterSwitching, OlderPickupDoesNotAgeTheFault) {
  const SimulatedRun run = simulate_without_refusal(R"(
seed = 870003
duration_ms = 1400
grid = {substations = 16, station_layouts = "mixed"}
protection.trip_delay_ms = 100
event = [{at_ms = 650, action = "fault", element_name = "bus s0000 230kV B", local_clear_ms = 70},
         {at_ms = 1100, action = "fault", element_name = "line s0000-s0001 230kV #1", type = "ag", local_clear_ms = 63}]
)");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::cleared_by_main), 2);
}

TEST(TripDelayInAStorm, OnlyTheFaultsThatMainProtectionMissesAreTripped) {
  const Scenario scenario = parse_scenario(R"(
seed = 2
duration_ms = 1500
grid.substations = 30
protection.trip_delay_ms = 100
event = [{at_ms = 0, action = "storm", count = 20, duration_ms = 1500, local_clear_ms = 95, local_failure_percent = 20}]
)",
                                           "storm.toml");
  const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  const Report report = check_run(record);
  EXPECT_THAT(report.violations, testing::IsEmpty());
  for (std::size_t index = 0; index < report.faults.size(); ++index) {
    const bool is_cleared = record.grid.faults[index].periods.front().cleared_by == TripOrigin::primary_relay;
    EXPECT_EQ(report.faults[index].outcome, is_cleared ? FaultOutcome::cleared_by_main : FaultOutcome::on_time)
        << index;
  }
}

TEST(LongTripDelay, SilentStandbyCostsNoTripOfAFaultThatAnotherHasMasked) {
  const auto list_outcomes = [](std::string events) {
    for (const int at_ms : {1500, 3000, 4500}) {
      events += fmt::format(
          "{{at_ms = {0}, action = 'fault', name = 'f{0}', type = 'abc'}},"
          "{{at_ms = {1}, action = 'fault', relative_to = 'f{0}', relation = 'adjacent', type = 'abc'}},",
          at_ms, at_ms + 260);
    }
    const Scenario scenario = parse_scenario(
        "seed = 1\nduration_ms = 6000\ngrid.substations = 12\nprotection.trip_delay_ms = 256\nevent = [" + events + "]",
        "silent_standby.toml");
    const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
    EXPECT_THAT(report.violations, testing::IsEmpty());
    std::vector<FaultOutcome> outcomes;
    std::ranges::transform(report.faults, std::back_inserter(outcomes), &FaultReport::outcome);
    return outcomes;
  };
  const std::vector<FaultOutcome> expected_outcomes =
      list_outcomes("{at_ms = 100, action = 'pause', target = 'standby', duration_ms = 1},");
  EXPECT_GE(std::ranges::count(expected_outcomes, FaultOutcome::on_time), 5);
  EXPECT_EQ(list_outcomes("{at_ms = 100, action = 'kill', target = 'standby'},"), expected_outcomes);
  EXPECT_EQ(list_outcomes("{at_ms = 100, action = 'cut', target = 'standby', peer = 'holder'},"), expected_outcomes);
}

/// A line's fault at 200 ms saturates a CT of its bus, which `bus_fault_keys` then fault.
Report simulate_bus_fault_after_saturation(const std::string& bus_fault_keys) {
  const std::string text = fmt::format(R"(
seed = 39
duration_ms = 600
network.delay_ms = [2, 9]
grid = {{substations = 10, station_layouts = "mixed"}}
protection.trip_delay_ms = 256
event = [{{at_ms = 200, action = "fault", name = "f0", type = "ag", single_pole = true, reclose_after_ms = 257, local_clear_ms = 66, ct_saturation = true}},
         {{action = "fault", relative_to = "f0", relation = "adjacent", element = "bus", ct_saturation = true, {}}}]
)",
                                       bus_fault_keys);
  const Scenario scenario = parse_scenario(text, "saturation.toml");
  return check_run(simulate_scenario(scenario, make_plan(scenario)).record);
}

TEST(DelayedBus, MismatchOfASaturatedCtDoesNotStartTheDelay) {
  EXPECT_THAT(simulate_bus_fault_after_saturation("at_ms = 331").violations, testing::IsEmpty());
}

TEST(DelayedBus, MismatchOfASaturatedCtDoesNotDateAClearance) {
  const Report report = simulate_bus_fault_after_saturation("at_ms = 300, local_clear_ms = 50");
  EXPECT_THAT(report.violations, testing::IsEmpty());
  // The checker accepts no clearance that is dated over a checkpoint interval before the fault.
  EXPECT_EQ(report.faults.at(1).outcome, FaultOutcome::cleared_by_main);
}

TEST(DelayedBus, FaultThatOnlyTheCouplerFeedsTripsAfterTheDelay) {
  for (const char* events : {"local_clear_ms = 70, stuck_breaker_name = 'BC'}",
                             "local_clear_ms = 140}, {at_ms = 10, action = 'switch', name = 'CB2', state = 'open'},"
                             "{at_ms = 10, action = 'switch', name = 'CB4', state = 'open'}"}) {
    const Scenario scenario = parse_scenario(
        fmt::format("duration_ms = 900\ngrid.case = '{}'\nprotection.trip_delay_ms = 100\n"
                    "event = [{{at_ms = 500, action = 'fault', element_name = 'BEL400B', type = 'ag', {}]",
                    get_station_example_path("double-busbar").string(), events),
        "coupler.toml");
    const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
    EXPECT_THAT(format_violations(report), testing::IsEmpty());
    EXPECT_THAT(report.faults.at(0).inception_latency, testing::Optional(testing::Lt(115ms))) << events;
  }
}

TEST(DelayedLine, BoltedCloseInFaultIsNotReadAsMisaligned) {
  const std::string text = R"(
seed = 9
duration_ms = 4000
grid.substations = 8
protection.trip_delay_ms = 40
event = [{at_ms = 200, action = "fault", type = "abc", position = 0.086, local_clear_ms = 120, reclose_after_ms = 100, repeat = 10, every_ms = 400}]
)";
  const Scenario scenario = parse_scenario(text, "close_in.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record);
  EXPECT_THAT(run.report.violations, testing::IsEmpty());
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 10);
}

}  // namespace
}  // namespace wabp
