#include "support/ct_cores_test.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::Each;
using testing::Field;

struct OnTimeCase {
  std::string scenario_name;
  std::size_t fault_count = 0;
  /// Not checked if absent.
  std::optional<std::size_t> handover_count;
  CtCores cores = CtCores::two;
  /// How many of the faults only a second core can prove.
  std::size_t one_core_refusal_count = 0;
};

void PrintTo(const OnTimeCase& test_case, std::ostream* stream) { *stream << test_case.scenario_name; }

class ShippedScenario : public testing::TestWithParam<OnTimeCase> {};

void expect_outcomes(const SimulatedRun& run, const OnTimeCase& test_case, std::size_t refusal_count) {
  EXPECT_EQ(run.report.faults.size(), test_case.fault_count);
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), test_case.fault_count - refusal_count);
  EXPECT_EQ(run.count_outcomes(FaultOutcome::refused), refusal_count);
  if (test_case.handover_count) {
    EXPECT_EQ(run.report.handovers.size(), test_case.handover_count);
  }
}

TEST_P(ShippedScenario, ClearsEveryFaultOnTime) {
  const auto expect_no_refusal = [] {
    expect_outcomes(simulate_shipped_scenario(GetParam().scenario_name, GetParam().cores), GetParam(), 0);
  };
  if (GetParam().cores == CtCores::two || GetParam().one_core_refusal_count == 0) {
    expect_no_refusal();
    return;
  }
  expect_known_failure(kOneCoreRefusalIssue, expect_no_refusal);
  Scenario scenario = read_shipped_scenario(GetParam().scenario_name);
  scenario.one_core_percent = get_one_core_percent(CtCores::one);
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {});
  EXPECT_THAT(run.report.violations, testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  expect_outcomes(run, GetParam(), GetParam().one_core_refusal_count);
}

std::string get_case_name(const testing::TestParamInfo<OnTimeCase>& info) {
  const std::string name = std::filesystem::path(info.param.scenario_name).filename();
  return info.param.cores == CtCores::one ? name + "_one_core" : name;
}

std::vector<OnTimeCase> add_one_core_cases(const std::vector<OnTimeCase>& two_core_cases) {
  std::vector<OnTimeCase> cases = two_core_cases;
  for (const OnTimeCase& test_case : two_core_cases) {
    cases.emplace_back(test_case).cores = CtCores::one;
  }
  return cases;
}

INSTANTIATE_TEST_SUITE_P(Misoperations, ShippedScenario,
                         testing::ValuesIn(add_one_core_cases({
                             {"misoperations/power_swing", 1, 0},
                             {"misoperations/overload", 1, 0},
                             {"misoperations/current_reversal", 3, 0},
                             {"misoperations/ct_saturation", 6, 0, CtCores::two, 4},
                             {"misoperations/weak_infeed", 3, 0},
                             {"misoperations/high_resistance", 10, 0, CtCores::two, 1},
                             {"misoperations/open_end", 1, 0},
                             {"misoperations/ct_open", 2, 0},
                             {"misoperations/ct_reversed", 2, 0},
                             {"misoperations/vt_fuse", 2, 0},
                             {"misoperations/evolving_fault", 3, 0},
                             {"misoperations/simultaneous_faults", 2, 0},
                             {"misoperations/second_fault_on_one_line", 2, 0},
                             {"misoperations/primary_relays_clear", 1, 0},
                         })),
                         get_case_name);

INSTANTIATE_TEST_SUITE_P(Failures, ShippedScenario,
                         testing::ValuesIn(std::vector<OnTimeCase>{
                             {"failures/witnesses_switch_alone", 8, 0},
                             {"failures/standby_restart_without_witnesses", 5},
                             {"failures/holder_inbound_cut", 5, 1},
                             {"failures/split_witnesses", 4},
                             {"failures/staged_decision_after_grants", 1, 1},
                             {"failures/slow_standby", 8, 1},
                             {"failures/lone_master_late_grants", 5, 0},
                             {"failures/lost_acknowledgements", 1, 0},
                             {"failures/holder_cut_from_one_end", 1},
                             {"failures/holder_paused", 1, 1},
                             {"failures/holder_isolated", 1, 1},
                             {"failures/holder_clock_step", 5, 1},
                             {"failures/holder_clock_drift", 5, 1},
                             {"failures/flooding_substation", 10, 0},
                         }),
                         get_case_name);

TEST(MainScenarios, StormStreamsTheWholeArea) {
  const SimulatedRun run = simulate_shipped_scenario("storm");
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 20);
  EXPECT_EQ(run.report.process_count, 122);
  EXPECT_GE(run.report.peak_frames_per_second, 118'000);
}

TEST(MainScenarios, SlowStandbyTripsOnTimeAfterCrashMidDecision) {
  const SimulatedRun run = simulate_shipped_scenario("crash_mid_decision");
  const FaultReport& fault = run.report.faults.at(0);
  EXPECT_EQ(fault.outcome, FaultOutcome::on_time);
  EXPECT_TRUE(fault.was_staged);
  EXPECT_EQ(fault.epoch, run.report.handovers.at(0).epoch);
  EXPECT_GE(fault.path_delay, 8ms);
  EXPECT_TRUE(fault.is_saved);
}

TEST(MainScenarios, CutLinkLengthensThePath) {
  const SimulatedRun run = simulate_shipped_scenario("link_cut_detour");
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::on_time);
  EXPECT_TRUE(std::ranges::any_of(run.record.traffic.paths, [&](const PathTraffic& path) {
    return path.source == run.record.events.at(0).targets.at(0) &&
           path.segments.back().conditions.delay > path.segments.front().conditions.delay;
  }));
}

TEST(MainScenarios, FaultAtAnUnreachableSubstationIsLeftToLocalRelays) {
  for (const char* name : {"required_end_cut", "hidden_external_fault"}) {
    SCOPED_TRACE(name);
    const SimulatedRun run = simulate_shipped_scenario(name);
    EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::refused);
    EXPECT_THAT(run.report.faults.at(0).missing_substations, Contains(run.record.events.at(0).targets.at(0)));
    EXPECT_EQ(run.count_remote_trips(), 0);
    EXPECT_EQ(run.record.grid.faults.at(0).periods.at(0).cleared_by, TripOrigin::backup_relay);
  }
}

TEST(FailureScenarios, EveryDecisionIsSavedAfterRecovery) {
  for (const char* name :
       {"both_masters_restart", "failures/replaced_disks", "failures/masters_cut", "failures/disk_failures"}) {
    SCOPED_TRACE(name);
    const SimulatedRun run = simulate_shipped_scenario(name);
    EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), run.report.faults.size());
    EXPECT_THAT(run.report.faults, Each(Field(&FaultReport::is_saved, true)));
  }
}

TEST(FailureScenarios, FaultThatNoSubstationMeasuresIsRefusedAfterTheRestart) {
  const SimulatedRun run = simulate_shipped_scenario("failures/all_substations_down");
  EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::refused);
  EXPECT_THAT(run.report.notes, testing::IsEmpty());
  EXPECT_EQ(run.report.faults.at(1).outcome, FaultOutcome::on_time);
}

TEST(FailureScenarios, FaultThatNoSubstationMeasuresIsNotedOnlyIfNoNodeCanRefuseIt) {
  Scenario scenario = read_shipped_scenario("failures/all_substations_down");
  scenario.events.resize(2);
  const Report refused = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {});
  EXPECT_EQ(refused.faults.at(0).outcome, FaultOutcome::refused);
  EXPECT_THAT(refused.notes, testing::IsEmpty());

  scenario.events.push_back(scenario.events.front());
  std::get<NodeAction>(scenario.events.back().action).target.kind = NodeSelector::Kind::masters;
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {});
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::refused);
  EXPECT_THAT(report.notes, Contains(testing::HasSubstr("every substation that could measure it was down")));
}

TEST(FailureScenarios, AuthorityReturnsToTheCloserMaster) {
  const SimulatedRun run = simulate_shipped_scenario("failures/return_to_closer_master");
  ASSERT_EQ(run.report.handovers.size(), 2);
  EXPECT_EQ(run.report.handovers[1].cause, HandoverCause::planned);
  EXPECT_EQ(run.report.faults.at(0).master, run.record.events.at(1).targets.at(0));
}

TEST(FailureScenarios, OnlyFaultsAtTheFailedSubstationsAreRefused) {
  for (const char* name : {"failures/witness_majority_lost", "failures/substation_clock_step"}) {
    SCOPED_TRACE(name);
    const SimulatedRun run = simulate_shipped_scenario(name);
    const std::vector<NodeId>& failed_nodes = run.record.events.at(0).targets;
    for (std::size_t index = 0; index < run.report.faults.size(); ++index) {
      const ZoneId zone = run.record.grid.faults[index].zone;
      const bool has_failed_end = std::ranges::any_of(
          run.record.description->topology.zones[to_underlying(zone)].terminals,
          [&](const ZoneTerminal& end) { return std::ranges::count(failed_nodes, end.substation); });
      EXPECT_EQ(run.report.faults[index].outcome, has_failed_end ? FaultOutcome::refused : FaultOutcome::on_time);
    }
    EXPECT_GT(run.count_outcomes(FaultOutcome::on_time), 0);
  }
}

using MisoperationScenarios = CtCoresTest;

INSTANTIATE_TEST_SUITE_P(Cores, MisoperationScenarios, list_core_counts(), get_cores_name);

TEST_P(MisoperationScenarios, LaterStageTripsOnTime) {
  for (const auto& [name, kind] : {std::pair{"misoperations/reclose_onto_fault", DemandKind::reclose},
                                   {"misoperations/stuck_breaker_tie_line", DemandKind::breaker_failure}}) {
    SCOPED_TRACE(name);
    const SimulatedRun run = simulate_shipped_scenario(name, GetParam());
    const StageReport& stage = run.report.faults.at(0).later_stages.at(0);
    EXPECT_EQ(stage.kind, kind);
    EXPECT_EQ(stage.outcome, FaultOutcome::on_time);
    EXPECT_EQ(run.record.grid.faults.at(0).periods.back().cleared_by, TripOrigin::wabp);
  }
}

}  // namespace
}  // namespace wabp
