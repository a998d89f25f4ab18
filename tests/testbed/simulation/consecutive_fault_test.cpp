#include <fmt/core.h>

#include "support/station_examples.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Faults of the example grid with a ring bus, whose zones wait for main protection.
class ConsecutiveFaults : public testing::Test {
 protected:
  void simulate_events(const std::string& events, int delay_ms = 100, int seed = 1) {
    const Scenario scenario = parse_scenario(
        fmt::format("seed = {}\nduration_ms = 1200\ngrid.case = '{}'\nprotection.trip_delay_ms = {}\nevent = [{}]",
                    seed, get_station_example_path("ring").string(), delay_ms, events),
        "consecutive.toml");
    run.record = simulate_scenario(scenario, make_plan(scenario)).record;
    run.report = check_run(run.record);
    EXPECT_THAT(format_violations(run.report), IsEmpty()) << events;
    EXPECT_THAT(run.report.invalid_reasons, IsEmpty()) << events;
  }

  /// Main protection clears phase A of BEL-EAS at about 360 ms, and B and C flash over `pause_ms` later.
  static std::string format_dead_time_faults(int pause_ms, std::string_view second_keys) {
    return fmt::format(
        "{{at_ms = 300, action = 'fault', name = 'first', element_name = 'BEL-EAS', position = 0.5, type = 'ag', "
        "single_pole = true, local_clear_ms = 60, reclose_after_ms = 600}},"
        "{{at_ms = {}, action = 'fault', relative_to = 'first', position = 0.5, type = 'bc'{}}},",
        360 + pause_ms, second_keys);
  }

  /// Includes the later stages.
  std::vector<FaultOutcome> list_outcomes() const {
    std::vector<FaultOutcome> outcomes;
    for (const FaultReport& fault : run.report.faults) {
      outcomes.push_back(fault.outcome);
      std::ranges::transform(fault.later_stages, std::back_inserter(outcomes), &StageReport::outcome);
    }
    return outcomes;
  }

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

  void expect_only_clearances(std::size_t fault_count) const {
    std::vector<RefusalReason> reasons;
    for (const RefusalEntry& entry : read_entries<RefusalEntry>()) {
      reasons.push_back(entry.refusal.reason);
    }
    EXPECT_EQ(reasons, std::vector(2 * fault_count, RefusalReason::cleared_by_main));
  }

  SimulatedRun run;
};

TEST_F(ConsecutiveFaults, FaultInASinglePoleDeadTimeHasItsOwnDelayAndRow) {
  for (const int delay_ms : {100, 256}) {
    for (const int pause_ms : {3, 16, 31, 46, 90}) {
      SCOPED_TRACE(fmt::format("delay {} ms, pause {} ms", delay_ms, pause_ms));
      simulate_events(format_dead_time_faults(pause_ms, ", local_clear_ms = 60"), delay_ms);
      EXPECT_EQ(run.count_remote_trips(), 0);
      expect_only_clearances(2);
      simulate_events(format_dead_time_faults(pause_ms, ""), delay_ms);
      EXPECT_THAT(list_outcomes(), ElementsAre(FaultOutcome::cleared_by_main, FaultOutcome::on_time));
      EXPECT_LT(run.report.faults.at(1).inception_latency, (delay_ms + 25) * 1ms);
    }
  }
}

TEST_F(ConsecutiveFaults, MastersThatLoseDifferentFramesGiveTheSecondFaultOneWindow) {
  for (const int pause_ms : {10, 20, 30, 40}) {
    // The losses are random, and at some seeds leave both masters the same first tick.
    bool has_different_evidence = false;
    for (int seed = 1; seed <= 5 && !has_different_evidence; ++seed) {
      simulate_events(
          format_dead_time_faults(pause_ms, "") +
              "{at_ms = 250, action = 'impair', target = 'substations', peer = 'holder', loss_percent = 30},"
              "{at_ms = 330, action = 'cut', target = 'substations', peer = 'standby', duration_ms = 70},"
              "{at_ms = 400, action = 'cut', target = 'holder', peer = 'standby', duration_ms = 200}",
          100, seed);
      const std::vector<DecisionEntry> decisions = read_entries<DecisionEntry>();
      ASSERT_EQ(decisions.size(), 2) << pause_ms;
      EXPECT_EQ(decisions[0].decision, decisions[1].decision) << pause_ms;
      has_different_evidence = decisions[0].evidence.tick != decisions[1].evidence.tick;
    }
    EXPECT_TRUE(has_different_evidence) << pause_ms;
  }
}

TEST_F(ConsecutiveFaults, RecloseAfterAnyDeadTimeHasItsOwnDelayAndRow) {
  for (const std::string_view element : {"BEL-EAS", "BEL230"}) {
    for (const int dead_time_ms : {20, 35, 50, 80, 120}) {
      SCOPED_TRACE(fmt::format("{}, dead time {} ms", element, dead_time_ms));
      simulate_events(
          fmt::format("{{at_ms = 300, action = 'fault', element_name = '{}', type = 'ag', local_clear_ms = 60, "
                      "reclose_after_ms = {}, permanent = true, fails_at_reclose = true}}",
                      element, dead_time_ms));
      EXPECT_THAT(list_outcomes(), ElementsAre(FaultOutcome::cleared_by_main, FaultOutcome::on_time));
    }
  }
}

TEST_F(ConsecutiveFaults, FaultThatSpreadsOrMovesKeepsItsDelay) {
  for (const std::string_view type : {"abc", "bcg", "bc"}) {
    simulate_events(
        fmt::format("{{at_ms = 300, action = 'fault', element_name = 'BEL-EAS', type = 'ag', evolve_to = '{}', "
                    "evolve_after_ms = 50}}",
                    type));
    EXPECT_THAT(list_outcomes(), ElementsAre(FaultOutcome::on_time)) << type;
    EXPECT_LT(run.report.faults.at(0).inception_latency, 125ms) << type;
    expect_only_clearances(0);
  }
}

TEST_F(ConsecutiveFaults, RecloseOfALineWithADeadLoadEndIsTripped) {
  for (const std::string failure : {"", "{at_ms = 0, action = 'kill', target = 'standby'},"}) {
    simulate_events(failure +
                    "{at_ms = 300, action = 'fault', element_name = 'GRA-HAR-IRV', type = 'ag', single_pole = true, "
                    "local_clear_ms = 60, reclose_after_ms = 650, permanent = true, fails_at_reclose = true}");
    EXPECT_THAT(list_outcomes(), ElementsAre(FaultOutcome::cleared_by_main, FaultOutcome::on_time)) << failure;
  }
}

TEST_F(ConsecutiveFaults, HolderThatIsCutFromAnEndTripsOnThePeersExpiredDelay) {
  for (const std::string_view element : {"BEL-EAS", "BEL230"}) {
    simulate_events(
        fmt::format("{{at_ms = 300, action = 'fault', element_name = '{}', type = 'ag'}},"
                    "{{at_ms = 300, action = 'cut', target = 'holder', peer = 'Belmont', duration_ms = 400}}",
                    element));
    EXPECT_THAT(list_outcomes(), ElementsAre(FaultOutcome::on_time)) << element;
  }
}

TEST_F(ConsecutiveFaults, EndThatFallsSilentDuringTheDelayIsTheReasonOfTheRefusal) {
  for (const std::string_view element : {"BEL-EAS", "BEL230"}) {
    simulate_events(
        fmt::format("{{at_ms = 300, action = 'fault', element_name = '{}', type = 'abc'}},"
                    "{{at_ms = 350, action = 'cut', target = 'Belmont', duration_ms = 600}}",
                    element));
    EXPECT_EQ(run.report.faults.at(0).refusal_reason, RefusalReason::missing_frames) << element;
    EXPECT_THAT(run.report.faults.at(0).missing_substations, testing::SizeIs(1)) << element;
  }
}

TEST(CutOffHolder, RefusalOfALineThatItsPeerSawHealthyCostsNoTrip) {
  std::string events;
  for (int index = 0; index < 12; ++index) {
    const int at_ms = 900 + 1307 * index;
    events += fmt::format(
        "{{at_ms = {}, action = 'cut', target = 'holder', peer = 's0000', duration_ms = 500}},"
        "{{at_ms = {}, action = 'fault', element_name = 'line s0000-s0002 138kV #1', type = 'abc', position = 0.1}},"
        "{{at_ms = {}, action = 'fault', element_name = 'line s0000-s0001 138kV #1', type = 'ag', position = 0.5}},",
        at_ms - 35, at_ms, at_ms + 82 + index);
  }
  const Scenario scenario = parse_scenario(
      "seed = 7\nduration_ms = 16000\ngrid.substations = 6\nnetwork.delay_ms = [2, 3]\nevent = [" + events + "]",
      "cut_holder.toml");
  const SimulatedRun run{.report = check_run(simulate_scenario(scenario, make_plan(scenario)).record)};
  EXPECT_THAT(format_violations(run.report), IsEmpty());
  EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 24);
}

TEST(CutOffHolder, CandidateOfAnEarlierDisturbanceCostsNoDelayedTrip) {
  for (const int cut_ms : {90, 120, 150}) {
    const Scenario scenario = parse_scenario(
        fmt::format("duration_ms = 1200\ngrid.case = '{}'\nprotection.trip_delay_ms = 100\nevent = ["
                    "{{at_ms = 500, action = 'fault', element_name = 'EAS-FEN', type = 'abc', position = 0.1, "
                    "local_clear_ms = 70}},"
                    "{{at_ms = 510, action = 'cut', target = 'Easton', peer = 'holder', duration_ms = {}}},"
                    "{{at_ms = 575, action = 'fault', element_name = 'BEL-EAS', type = 'ag', position = 0.5}}]",
                    get_station_example_path("ring").string(), cut_ms),
        "short_cut.toml");
    const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
    EXPECT_THAT(format_violations(report), IsEmpty());
    EXPECT_EQ(report.faults.at(1).outcome, FaultOutcome::on_time) << cut_ms;
  }
}

TEST(RestartedStandby, CostsTheHolderNoTripOfOverlappingFaults) {
  for (const int restart_ms : {560, 610, 660}) {
    const Scenario scenario = parse_scenario(
        fmt::format("duration_ms = 1200\ngrid.case = '{}'\nprotection.trip_delay_ms = 100\nevent = ["
                    "{{at_ms = 500, action = 'fault', element_name = 'EAS-FEN', type = 'abc', position = 0.1}},"
                    "{{at_ms = 600, action = 'fault', element_name = 'BEL-EAS', type = 'ag', position = 0.5}},"
                    "{{at_ms = {}, action = 'restart', target = 'standby'}}]",
                    get_station_example_path("ring").string(), restart_ms),
        "restarted_standby.toml");
    const SimulatedRun run{.report = check_run(simulate_scenario(scenario, make_plan(scenario)).record)};
    EXPECT_THAT(format_violations(run.report), IsEmpty());
    EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 2) << restart_ms;
  }
}

TEST(ShortDeadTime, RecloseAfterAnOwnTripHasItsOwnTripDelay) {
  const std::string text = R"(
duration_ms = 15000
grid.substations = 6
network.delay_ms = [2, 9]
protection.trip_delay_ms = 60
event = [{at_ms = 500, action = "fault", reclose_after_ms = 20, permanent = true, repeat = 20, every_ms = 701}]
)";
  std::vector<std::string> violations;
  for (int seed = 2; seed <= 6; ++seed) {
    const Scenario scenario = parse_scenario("seed = " + std::to_string(seed) + text, "short_dead_time.toml");
    const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
    EXPECT_THAT(report.invalid_reasons, testing::IsEmpty()) << "seed " << seed;
    std::ranges::copy(format_violations(report), std::back_inserter(violations));
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST(ConsecutiveFaultsCampaign, KeepsEveryPromise) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const CampaignRun run =
        execute_campaign_run({.failure_class = FailureClass::consecutive_faults, .one_core_percent = 0}, seed);
    EXPECT_THAT(run.failures, IsEmpty()) << seed;
    EXPECT_GE(run.report.faults.size(), 8) << seed;
  }
}

}  // namespace
}  // namespace wabp
