#include <fmt/core.h>

#include "support/station_examples.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

using testing::UnorderedElementsAre;

/// A fault at 500 ms in or beside a station of the example grid with a ring bus.
class DeadStation : public testing::Test {
 protected:
  void simulate_events(const std::string& events, const std::string& keys = "protection.dead_station_delay_ms = 250") {
    const Scenario scenario = parse_scenario(fmt::format("duration_ms = 1300\ngrid.case = '{}'\n{}\nevent = [{}]",
                                                         get_station_example_path("ring").string(), keys, events),
                                             "dead_station.toml");
    run.record = simulate_scenario(scenario, make_plan(scenario)).record;
    run.report = check_run(run.record, {.is_strict = true});
    EXPECT_THAT(run.report.violations, testing::IsEmpty());
    EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  }

  static std::string make_dead_fault(const std::string& station, const std::string& element) {
    return fmt::format(
        "{{at_ms = 100, action = 'dc_loss', target = '{}', duration_ms = 1200}},"
        "{{at_ms = 500, action = 'fault', element_name = '{}', type = 'ag'}},",
        station, element);
  }

  std::vector<std::string> list_tripped_breakers() const {
    std::vector<std::string> names;
    for (const BreakerOperation& operation : run.record.grid.breaker_operations) {
      if (operation.origin == TripOrigin::wabp) {
        names.push_back(run.record.description->topology.terminal_names[to_underlying(operation.breaker)]);
      }
    }
    return names;
  }

  const StageReport& get_stage() const { return run.report.faults.at(0).later_stages.at(0); }
  Duration get_fault_duration() const {
    const FaultPeriod& period = run.record.grid.faults.at(0).periods.at(0);
    return period.until.value() - period.from;
  }
  std::string get_violations() const {
    std::string text;
    for (const Violation& violation : check_run(run.record, {}).violations) {
      text += violation.detail + "\n";
    }
    return text;
  }

  SimulatedRun run;
};

TEST_F(DeadStation, BusFaultIsClearedBesideABlownFuseAtOneFarEnd) {
  simulate_events(make_dead_fault("Fenwick", "FEN230") +
                  "{at_ms = 0, action = 'instrument_failure', kind = 'vt_fuse', target = 'EAS-FEN at EAS230'}");
  EXPECT_THAT(list_tripped_breakers(), UnorderedElementsAre("DAL-FEN at DAL230B", "EAS-FEN at EAS230"));
}

TEST(DeadStationCampaign, SaturatedCtAtAFarEndIsNoFailedVt) {
  const Report report =
      execute_campaign_run({.failure_class = FailureClass::dead_station, .area_sizes = std::array{7, 9}}, 480002)
          .report;
  EXPECT_EQ(report.faults.at(4).later_stages.at(0).outcome, FaultOutcome::on_time);
}

TEST_F(DeadStation, BusFaultIsClearedAtEveryFarEnd) {
  simulate_events(make_dead_fault("Fenwick", "FEN230"));
  EXPECT_THAT(list_tripped_breakers(), UnorderedElementsAre("DAL-FEN at DAL230B", "EAS-FEN at EAS230"));
  EXPECT_EQ(get_stage().kind, DemandKind::dead_station);
  EXPECT_EQ(get_stage().outcome, FaultOutcome::on_time);
  EXPECT_GT(get_fault_duration(), 250ms);
  EXPECT_LT(get_fault_duration(), 350ms);
}

TEST_F(DeadStation, FarEndInARingBusTripsBothOfItsBreakers) {
  simulate_events(make_dead_fault("Carver", "ASH-CAR"));
  EXPECT_THAT(list_tripped_breakers(), UnorderedElementsAre("RB0", "RB1", "ASH-CAR at ASH400"));
  EXPECT_EQ(get_stage().outcome, FaultOutcome::on_time);
}

TEST_F(DeadStation, StageIsOffByDefault) {
  simulate_events(make_dead_fault("Fenwick", "FEN230"), "");
  EXPECT_THAT(list_tripped_breakers(), testing::IsEmpty());
  EXPECT_THAT(run.report.faults.at(0).later_stages, testing::IsEmpty());
}

TEST_F(DeadStation, BlockOfItsZoneInhibitsTheStage) {
  simulate_events(make_dead_fault("Fenwick", "FEN230") +
                  "{at_ms = 0, action = 'block', target = 'dead station Fenwick'}");
  EXPECT_THAT(list_tripped_breakers(), testing::IsEmpty());
  EXPECT_EQ(get_stage().inhibition, Verdict::blocked);
}

TEST_F(DeadStation, StandbyTripsAfterTheHoldersCrash) {
  simulate_events(make_dead_fault("Fenwick", "FEN230") + "{at_ms = 700, action = 'kill', target = 'holder'}");
  EXPECT_EQ(get_stage().outcome, FaultOutcome::on_time);
}

TEST_F(DeadStation, StandbyForwardsTheReportsOfAFarEndThatIsCutFromTheHolder) {
  simulate_events(make_dead_fault("Fenwick", "FEN230") +
                  "{at_ms = 730, action = 'cut', target = 'Easton', peer = 'holder', duration_ms = 300}");
  EXPECT_EQ(get_stage().outcome, FaultOutcome::on_time);
  std::set<NodeId> deciding_masters;
  run.record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
    if (const auto* decision = std::get_if<DecisionEntry>(&entry)) {
      deciding_masters.insert(decision->master);
    }
  });
  EXPECT_EQ(deciding_masters.size(), 2);
}

TEST_F(DeadStation, DelaySetsTheClearingTime) {
  simulate_events(make_dead_fault("Fenwick", "FEN230"), "protection.dead_station_delay_ms = 50");
  EXPECT_LT(get_fault_duration(), 150ms);
  simulate_events(make_dead_fault("Fenwick", "DAL-FEN"), "protection.dead_station_delay_ms = 1000");
  EXPECT_THAT(list_tripped_breakers(), testing::IsEmpty());
}

TEST_F(DeadStation, SilentFarEndRefusesTheStage) {
  simulate_events(make_dead_fault("Fenwick", "FEN230") +
                  "{at_ms = 600, action = 'cut', target = 'Easton', duration_ms = 500}");
  EXPECT_THAT(list_tripped_breakers(), testing::IsEmpty());
  EXPECT_EQ(get_stage().refusal_reason, RefusalReason::missing_frames);
}

TEST_F(DeadStation, FarEndsThatCannotReachEachOtherVerifyNothing) {
  simulate_events(make_dead_fault("Fenwick", "FEN230") +
                  "{at_ms = 600, action = 'cut', target = 'Easton', peer = 'Dalton', duration_ms = 500}");
  EXPECT_THAT(list_tripped_breakers(), testing::IsEmpty());
  EXPECT_EQ(get_stage().outcome, FaultOutcome::late);
}

TEST_F(DeadStation, StationThatItsRelaysClearAtTheEndOfTheDelayIsNotTripped) {
  for (const int at_ms : {500, 502, 504, 506}) {
    simulate_events(
        fmt::format("{{at_ms = 100, action = 'cut', target = 'Fenwick', duration_ms = 1200}},"
                    "{{at_ms = {}, action = 'fault', element_name = 'FEN230', local_clear_ms = 250}}",
                    at_ms));
    EXPECT_THAT(list_tripped_breakers(), testing::IsEmpty());
  }
}

TEST_F(DeadStation, CutOffStationIsNotTrippedByTwoFaultsThatItsRelaysEachClearWithinTheDelay) {
  for (const auto& [first_ms, lag_ms, second_ms] :
       {std::tuple{200, 200, 100}, {200, 210, 100}, {200, 120, 200}, {40, 25, 250}, {245, 240, 245}}) {
    simulate_events(
        fmt::format("{{at_ms = 100, action = 'cut', target = 'Easton'}},"
                    "{{at_ms = 500, action = 'fault', element_name = 'EAS-FEN', type = 'abc', local_clear_ms = {}}},"
                    "{{at_ms = {}, action = 'fault', element_name = 'LIN-EAS', type = 'abc', local_clear_ms = {}}}",
                    first_ms, 500 + lag_ms, second_ms));
    ASSERT_EQ(run.record.grid.faults.size(), 2);
    EXPECT_THAT(list_tripped_breakers(), testing::IsEmpty()) << first_ms << ", " << lag_ms;
  }
}

TEST_F(DeadStation, DelayRestartsWhenAFarEndOpensOrTheFaultEvolves) {
  for (const std::string keys : {"local_clear_ms = 70", "evolve_to = 'abc', evolve_after_ms = 60"}) {
    simulate_events(
        "{at_ms = 100, action = 'dc_loss', target = 'Fenwick', duration_ms = 1200},"
        "{at_ms = 500, action = 'fault', element_name = 'DAL-FEN', type = 'ag', " +
        keys + "}");
    EXPECT_EQ(get_stage().outcome, FaultOutcome::on_time) << keys;
    EXPECT_GT(get_fault_duration(), 60ms + 250ms) << keys;
    run.record.final_logs.back().for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      const auto* refusal = std::get_if<RefusalEntry>(&entry);
      EXPECT_FALSE(refusal != nullptr && refusal->refusal.window.stage == kDeadStationStage) << keys;
    });
  }
}

TEST_F(DeadStation, StationThatAnyOneNodeHearsIsNotTripped) {
  const std::array<std::string, 4> nodes{"holder", "standby", "Dalton", "Easton"};
  for (const std::string& listener : nodes) {
    SCOPED_TRACE(listener);
    std::string events =
        "{at_ms = 0, action = 'block', target = 'FEN230'},"
        "{at_ms = 500, action = 'fault', element_name = 'FEN230', type = 'ag'}";
    for (const std::string& node : nodes) {
      if (node != listener) {
        events +=
            fmt::format(",{{at_ms = 200, action = 'cut', target = 'Fenwick', peer = '{}', duration_ms = 1000}}", node);
      }
    }
    simulate_events(events);
    EXPECT_GT(get_fault_duration(), 350ms);
    EXPECT_THAT(list_tripped_breakers(), testing::IsEmpty());
  }
}

TEST_F(DeadStation, CheckerRejectsATripOfAShortFaultOrOfAStationThatWasHeard) {
  simulate_events(make_dead_fault("Fenwick", "FEN230"));
  FaultPeriod& period = run.record.grid.faults[0].periods[0];
  period.until = period.from + 240ms;
  EXPECT_THAT(get_violations(), testing::HasSubstr("but no fault of that station had lasted for 250 ms"));
  run.record.events.clear();
  EXPECT_THAT(get_violations(), testing::HasSubstr("heard that station"));
}

TEST_F(DeadStation, CheckerRejectsATripOfTwoShortFaultsThatOverlap) {
  simulate_events(make_dead_fault("Fenwick", "FEN230") +
                  "{at_ms = 500, action = 'fault', element_name = 'DAL-FEN', type = 'ag', position = 0.5}");
  std::vector<InjectedFault>& faults = run.record.grid.faults;
  ASSERT_EQ(faults.size(), 2);
  faults[0].periods[0].until = faults[0].periods[0].from + 200ms;
  faults[1].periods[0].from += 150ms;
  EXPECT_THAT(get_violations(), testing::HasSubstr("but no fault of that station had lasted for 250 ms"));
}

TEST_F(DeadStation, CheckerDerivesTheFarEndsFromThePlant) {
  simulate_events(make_dead_fault("Fenwick", "FEN230"));
  Topology& topology = run.record.description->topology;
  const auto find_breaker = [&](const std::string& name) {
    const auto index = std::ranges::find(topology.terminal_names, name) - topology.terminal_names.begin();
    return std::ranges::find(topology.plant.connections, static_cast<TerminalId>(index), &Connection::breaker);
  };
  std::swap(find_breaker("EAS-FEN at EAS230")->breaker, find_breaker("feeder at EAS230")->breaker);
  EXPECT_THAT(get_violations(), testing::AllOf(testing::HasSubstr("EAS-FEN at EAS230, which is at no far end"),
                                               testing::HasSubstr("without breaker feeder at EAS230"),
                                               testing::HasSubstr("without a record of feeder at EAS230")));
}

TEST(DeadStationCampaign, FailedVtHidesNoStepBetweenTwoFaults) {
  const CampaignOptions options{.failure_class = FailureClass::silent_station, .one_core_percent = 0};
  EXPECT_THAT(execute_campaign_run(options, 860012).failures, testing::IsEmpty());
}

TEST(DeadStationCampaign, StageTripsDeadStationsAndNoSilentOnes) {
  CampaignOptions options{.failure_class = FailureClass::dead_station, .area_sizes = std::array{8, 8}};
  const CampaignRun dead = execute_campaign_run(options, 1);
  EXPECT_THAT(dead.failures, testing::IsEmpty());
  EXPECT_GE(dead.dead_stations.isolated_count, 8);
  options.failure_class = FailureClass::silent_station;
  const CampaignRun silent = execute_campaign_run(options, 1);
  EXPECT_THAT(silent.failures, testing::IsEmpty());
  EXPECT_EQ(silent.dead_stations.fault_count, 0);
}

}  // namespace
}  // namespace wabp
