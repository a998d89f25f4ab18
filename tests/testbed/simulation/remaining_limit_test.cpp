#include "support/expected_failure.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

SimulatedRun simulate_remaining_limit(const std::string& text, const std::function<void(Plan&)>& alter_plan = {}) {
  const Scenario scenario = parse_scenario(text, "remaining_limit.toml");
  Plan plan = make_plan(scenario);
  if (alter_plan) {
    alter_plan(plan);
  }
  SimulatedRun run{.record = simulate_scenario(scenario, plan).record};
  run.report = check_run(run.record);
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  return run;
}

// See journal/bugs/rare-wrong-trips-that-remain.md.
TEST(RemainingLimits, CommandThatIsDelayedByTheSizeOfABackwardStepDoesNotExecute) {
  // The line is faulted again when the clocks repeat the time of its first fault.
  const SimulatedRun run = simulate_remaining_limit(R"(
seed = 3
duration_ms = 2500
grid.substations = 6
network.delay_ms = [2, 4]
event = [
  {at_ms = 500, action = "impair", target = "masters", peer = "substations", one_way = true, extra_delay_ms = 2000, duration_ms = 30},
  {at_ms = 500, action = "fault", name = "first", type = "abc", local_clear_ms = 60, reclose_after_ms = 100},
  {at_ms = 900, action = "clock_step", target = "masters", offset_ms = -2000},
  {at_ms = 900, action = "clock_step", target = "substations", offset_ms = -2000},
  {at_ms = 1000, action = "restart", target = "masters", disk = "empty"},
  {at_ms = 1000, action = "restart", target = "substations", disk = "empty"},
  {at_ms = 2500, action = "fault", relative_to = "first", type = "abc"}]
)");
  // Without any log, the epoch may fall and the first fault has no row. The checker confuses the two faults.
  EXPECT_THAT(format_violations(run.report),
              testing::Each(testing::ContainsRegex(
                  "^P1: .* on records that differ|^P5: .* after the higher epoch|"
                  "^P4: .*(as late, although|counted the deadline|logs lack the fault|neither decided nor refused)")));
  EXPECT_EQ(run.report.faults.at(0).latency, std::nullopt);
}

TEST(RemainingLimits, HolderThatIsCutFromARestartedSubstationStillCommandsItThroughItsPeer) {
  // Whichever master holds authority knows only the former process of one substation.
  const SimulatedRun run = simulate_remaining_limit(R"(
seed = 3
duration_ms = 1500
grid.substations = 8
network.delay_ms = [2, 3]
event = [
  {at_ms = 0, action = "cut", target = "area0-primary", peer = "s0001"},
  {at_ms = 0, action = "cut", target = "area0-standby", peer = "s0002"},
  {at_ms = 300, action = "restart", target = "s0001"},
  {at_ms = 300, action = "restart", target = "s0002"},
  {at_ms = 1300, action = "fault", element_name = "bus s0001 138kV", type = "abc"},
  {at_ms = 1500, action = "fault", element_name = "bus s0002 138kV", type = "abc"}]
)");
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 2);
}

// See journal/bugs/faults-that-one-live-master-does-not-trip.md.
TEST(RemainingLimits, LateSubstationFollowsAHandoverAfterMostWitnessesWereReplaced) {
  const auto simulate_handover = [](bool is_late) {
    std::string text =
        "seed = 3\nduration_ms = 6000\ngrid = {substations = 24, one_core_percent = 0}\nnetwork.delay_ms = [2, 4]\n";
    const Plan plan = make_plan(parse_scenario(text, "remaining_limit.toml"));
    const AreaConfig& area = plan.areas.front();
    const auto is_witness = [&](NodeId node) { return std::ranges::count(area.witnesses, node) > 0; };
    const NodeId spare_witness = *std::ranges::find_if_not(area.substations, is_witness);
    const NodeId late_substation = *std::find_if_not(area.substations.rbegin(), area.substations.rend(), is_witness);
    std::vector<NodeId> failed_nodes(area.witnesses.begin(), area.witnesses.end());
    failed_nodes.push_back(spare_witness);
    text += "event = [";
    for (std::size_t index = 0; index < failed_nodes.size(); ++index) {
      text += fmt::format("{{at_ms = {}, action = 'kill', target = '{}'}},", 800 * index,
                          get_node(plan, failed_nodes[index]).name);
    }
    text += fmt::format(
        "{{at_ms = 5500, action = 'kill', target = 'holder', scope = 'host'}},"
        "{{at_ms = 6000, action = 'fault', type = 'abc', element_name = 'bus {} 138kV'}}]",
        get_node(plan, late_substation).name);
    const SimulatedRun run = simulate_remaining_limit(text, [&](Plan& altered_plan) {
      altered_plan.late_substations.at(0).assign(is_late ? 1 : 0, late_substation);
    });
    EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
    return run.report.faults.at(0).outcome;
  };
  EXPECT_EQ(simulate_handover(false), FaultOutcome::on_time);
  EXPECT_THAT(simulate_handover(true), has_known_bug("a late substation follows no handover without its witnesses",
                                                     FaultOutcome::on_time, FaultOutcome::late));
}

// See journal/bugs/refusals-and-misses-that-remain.md.
TEST(RemainingLimits, ResistiveFaultOfADoubleBusbarTripsAfterTwoBreakersOpenedElsewhere) {
  const auto simulate_fault = [](std::string_view second_switch_event) {
    const SimulatedRun run = simulate_remaining_limit(fmt::format(R"(
seed = 49500
duration_ms = 1690
grid = {{areas = 2, substations = 30, station_layouts = "mixed"}}
event = [{{at_ms = 300, action = "switch", name = "feeder at bus s0002 230kV", state = "open"}}, {}
         {{at_ms = 1690, action = "fault", element_name = "node s0001 230kV S3", type = "ag", resistance_ohm = 27}}]
)",
                                                                  second_switch_event));
    EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
    return std::pair(run.report.faults.at(0).outcome, run.report.faults.at(0).refusal_reason);
  };
  const auto is_on_time = testing::Pair(FaultOutcome::on_time, std::nullopt);
  EXPECT_THAT(simulate_fault(""), is_on_time);
  EXPECT_THAT(simulate_fault(R"({at_ms = 600, action = "switch", name = "s0001 345kV CB3", state = "open"},)"),
              has_known_bug("a double busbar's fault is refused after switching elsewhere", is_on_time,
                            testing::Pair(FaultOutcome::refused, RefusalReason::contradictory_evidence)));
}

}  // namespace
}  // namespace wabp
