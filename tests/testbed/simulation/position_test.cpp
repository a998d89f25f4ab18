#include "support/expected_failure.hpp"
#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/bay_fault.hpp"

// Positions that are unknown, late or wrong, and plant behind an open switch.

namespace wabp {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class PositionFault : public BayFault {
 protected:
  static std::string format_switching(int at_ms, const std::string& name, const std::string& state, int delay_ms = 0) {
    return fmt::format("{{at_ms = {}, action = 'switch', name = '{}', state = '{}', position_delay_ms = {}}}", at_ms,
                       name, state, delay_ms);
  }
  static std::string format_failure(const std::string& kind, const std::string& target) {
    return fmt::format("{{at_ms = 300, action = 'instrument_failure', kind = '{}', target = '{}'}}", kind, target);
  }

  void simulate_events(const std::vector<std::string>& events, const std::string& fault_keys) {
    tripped_breakers.clear();
    later_outcomes.clear();
    simulate_fault_after(fmt::format("{}", fmt::join(events, ",")), fault_keys);
  }

  void expect_refusal() const {
    EXPECT_EQ(outcome, FaultOutcome::refused);
    EXPECT_THAT(tripped_breakers, IsEmpty());
    EXPECT_THAT(violations, IsEmpty());
  }
};

class DoubleBusbarPosition : public PositionFault {
 protected:
  DoubleBusbarPosition() { grid_path = get_station_example_path("double-busbar"); }
};

TEST_F(DoubleBusbarPosition, FaultIsRefusedBeforeThePositionsHaveArrived) {
  simulate_events({format_failure("missing_position", "Belmont")}, "element_name = 'BEL400A'");
  expect_refusal();
}

TEST_F(DoubleBusbarPosition, FaultIsRefusedWithAnUnknownSelectorInEachOfTwoBays) {
  simulate_events({format_failure("missing_position", "DS1B"), format_failure("missing_position", "DS2A")},
                  "element_name = 'BEL400A'");
  expect_refusal();
}

TEST_F(DoubleBusbarPosition, CurrentsReplaceTheUnknownSelectorsOfOneBay) {
  simulate_events({format_failure("missing_position", "DS3A"), format_failure("missing_position", "DS3B")},
                  "element_name = 'BEL400A'");
  EXPECT_THAT(tripped_breakers, UnorderedElementsAre("BC", "CB1", "CB3"));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(DoubleBusbarPosition, WrongSelectorDoesNotConfirmAnUnknownOneAsATie) {
  simulate_events({format_failure("missing_position", "DS1B"), format_failure("wrong_position", "DS4A")},
                  "element_name = 'BEL400A'");
  expect_refusal();
}

TEST_F(DoubleBusbarPosition, EndFaultOfAnOpenCouplerTripsTheBusbarThatFeedsIt) {
  for (const char* keys : {"", "grid.waveforms = true"}) {
    scenario_keys = keys;
    simulate_events({format_switching(100, "BC", "open")}, "element_name = 'BEL400B', end_fault_breaker_name = 'BC'");
    EXPECT_THAT(tripped_breakers, UnorderedElementsAre("BC", "CB2", "CB4"));
    simulate_events({format_switching(100, "BC", "open")}, "element_name = 'BEL400A', end_fault_breaker_name = 'BC'");
    EXPECT_THAT(tripped_breakers, UnorderedElementsAre("BC", "CB1", "CB3"));
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(DoubleBusbarPosition, EndFaultIsRefusedUnlessTheCouplerReadsOpen) {
  for (const char* kind : {"wrong_position", "missing_position"}) {
    simulate_events({format_switching(100, "BC", "open"), format_failure(kind, "BC")},
                    "element_name = 'BEL400B', end_fault_breaker_name = 'BC'");
    expect_refusal();
  }
}

TEST_F(DoubleBusbarPosition, EndFaultOfAClosedCouplerTripsOneBusbarAfterTheOther) {
  simulate_events({format_switching(100, "BC", "closed")}, "element_name = 'BEL400B', end_fault_breaker_name = 'BC'");
  EXPECT_THAT(tripped_breakers, UnorderedElementsAre("BC", "CB1", "CB2", "CB3", "CB4"));
  EXPECT_THAT(later_outcomes, ElementsAre(FaultOutcome::on_time));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(DoubleBusbarPosition, CouplerThatClosesOntoAFaultWithALatePositionSparesTheFeedingBusbar) {
  simulate_events({format_switching(100, "BC", "open"), format_switching(100, "CB1", "open"),
                   format_switching(100, "CB3", "open"), format_switching(600, "BC", "closed", 35)},
                  "element_name = 'BEL400A', type = 'ag'");
  EXPECT_THAT(tripped_breakers, UnorderedElementsAre("BC", "CB1", "CB3"));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, EndFaultOfAnOpenBreakerSparesTheLineInFrontOfIt) {
  // The CT of each breaker is on the side of the first name.
  for (const auto& [element, breaker] : {std::pair("BEL400", "BEL-CAR at BEL400"), std::pair("ASH400", "CB01"),
                                         std::pair("ASH_N1", "CB02"), std::pair("ASH_N0", "CB01")}) {
    SCOPED_TRACE(breaker);
    simulate_events({format_switching(100, breaker, "open")},
                    fmt::format("element_name = '{}', end_fault_breaker_name = '{}'", element, breaker));
    expect_refusal();
  }
}

TEST_F(PositionFault, ResistiveEndFaultJustBeforeACheckpointSparesALoadedLine) {
  const Scenario scenario = parse_scenario(
      fmt::format("seed = 1\nduration_ms = 7000\ngrid.case = '{}'\nevent = [{}, {{at_ms = 489, action = 'fault', "
                  "element_name = 'ASH_N0', end_fault_breaker_name = 'CB02', type = 'ag', resistance_ohm = 250, "
                  "repeat = 6, every_ms = 1121}}]",
                  grid_path.string(), format_switching(10, "CB02", "open")),
      "end_fault.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record);
  EXPECT_THAT(
      report.faults,
      testing::AllOf(testing::SizeIs(6), testing::Each(testing::Field(&FaultReport::outcome, FaultOutcome::refused))));
  EXPECT_THAT(format_violations(report), IsEmpty());
}

TEST_F(PositionFault, EndFaultOfAMiddleBreakerThatDoesNotReadOpenSparesTheLine) {
  for (const char* kind : {"wrong_position", "missing_position"}) {
    simulate_events({format_switching(100, "CB02", "open"), format_failure(kind, "CB02")},
                    "element_name = 'ASH_N1', end_fault_breaker_name = 'CB02'");
    expect_refusal();
  }
}

TEST_F(PositionFault, EndFaultOfABreakerThatDoesNotReadOpenSparesALoadedBus) {
  for (const char* keys : {"", "grid.waveforms = true"}) {
    for (const char* kind : {"wrong_position", "missing_position"}) {
      SCOPED_TRACE(fmt::format("{}, {}", kind, keys));
      scenario_keys = keys;
      simulate_events({format_switching(100, "CB01", "open"), format_failure(kind, "CB01")},
                      "element_name = 'ASH_N0', end_fault_breaker_name = 'CB01'");
      expect_refusal();
    }
  }
}

TEST_F(PositionFault, EndFaultWithinACycleOfTheOpeningSparesTheBus) {
  for (const char* keys : {"", "grid.waveforms = true"}) {
    for (const int at_ms : {580, 588, 594}) {
      SCOPED_TRACE(fmt::format("opening at {} ms, {}", at_ms, keys));
      scenario_keys = keys;
      simulate_events({format_switching(at_ms, "CB01", "open", 60)},
                      "element_name = 'ASH_N0', end_fault_breaker_name = 'CB01'");
      expect_refusal();
    }
  }
}

TEST_F(PositionFault, EndFaultSoonAfterATripSparesTheLineThatItsFarEndHasReclosed) {
  simulate_events({"{at_ms = 130, action = 'fault', element_name = 'BEL-CAR', type = 'ag', reclose_after_ms = 330}",
                   format_switching(250, "BEL-CAR at BEL400", "open")},
                  "element_name = 'BEL400', end_fault_breaker_name = 'BEL-CAR at BEL400'");
  EXPECT_EQ(std::ranges::count(record.grid.breaker_operations, TripOrigin::wabp, &BreakerOperation::origin), 2);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, EndFaultOfALineOutOfServiceIsClearedByTheBreakerFailureStage) {
  simulate_events(
      {format_switching(100, "BEL-CAR at BEL400", "open"), format_switching(100, "BEL-CAR at CAR400", "open")},
      "element_name = 'BEL400', end_fault_breaker_name = 'BEL-CAR at BEL400'");
  EXPECT_THAT(later_outcomes, ElementsAre(FaultOutcome::on_time));
  EXPECT_EQ(record.grid.faults.at(0).periods.at(0).cleared_by, TripOrigin::wabp);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, EndFaultOfASingleBreakerWithoutAPositionSparesTheFarEnd) {
  for (const char* keys : {"", "grid.waveforms = true", "protection.trip_delay_ms = 100"}) {
    for (const auto& [bus, breaker] :
         {std::pair("BEL400", "BEL-CAR at BEL400"), std::pair("EAS230", "BEL-EAS at EAS230"),
          std::pair("BEL400", "ASH-BEL-2 at BEL400"), std::pair("BEL400", "BEL-AT1 at BEL400")}) {
      SCOPED_TRACE(fmt::format("{}, {}", breaker, keys));
      scenario_keys = keys;
      simulate_events({format_switching(100, breaker, "open"), format_failure("missing_position", breaker)},
                      fmt::format("element_name = '{}', end_fault_breaker_name = '{}'", bus, breaker));
      expect_refusal();
    }
  }
}

class ShortLineWithoutPositions : public PositionFault {
 protected:
  ShortLineWithoutPositions() { edit_grid("lines.csv", "LIN230,,230,58,3.2,27,190", "LIN230,,230,58,3.2,27,19"); }

  void simulate_without_positions(std::vector<std::string> events, const std::string& fault_keys) {
    events.push_back(format_failure("missing_position", kNearBreaker));
    events.push_back(format_failure("missing_position", kFarBreaker));
    simulate_events(events, fault_keys);
  }

  static constexpr const char* kNearBreaker = "BEL-LIN at BEL230";
  static constexpr const char* kFarBreaker = "BEL-LIN at LIN230";
};

TEST_F(ShortLineWithoutPositions, EndFaultSparesTheFarEndInBothStages) {
  for (const char* keys : {"", "grid.waveforms = true", "protection.trip_delay_ms = 100"}) {
    for (const char* type : {"abc", "ag", "bc"}) {
      SCOPED_TRACE(fmt::format("{}, {}", type, keys));
      scenario_keys = keys;
      simulate_without_positions(
          {format_switching(100, kNearBreaker, "open")},
          fmt::format("element_name = 'BEL230', end_fault_breaker_name = '{}', type = '{}'", kNearBreaker, type));
      EXPECT_THAT(tripped_breakers,
                  UnorderedElementsAre(kNearBreaker, "BEL-EAS at BEL230", "BEL-AT1 at BEL230", "feeder at BEL230"));
      EXPECT_THAT(later_outcomes, ElementsAre(FaultOutcome::on_time));
      EXPECT_THAT(violations, IsEmpty());
    }
  }
}

TEST_F(ShortLineWithoutPositions, FaultWithTheFarEndOpenTripsTheNearEnd) {
  simulate_without_positions({format_switching(100, kFarBreaker, "open")}, "element_name = 'BEL-LIN'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(tripped_breakers, Contains(kNearBreaker));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(ShortLineWithoutPositions, FaultWithBothEndsClosedTripsBoth) {
  simulate_without_positions({}, "element_name = 'BEL-LIN'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(tripped_breakers, UnorderedElementsAre(kNearBreaker, kFarBreaker));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, LineWhoseOpenFarEndDoesNotReadOpenTrips) {
  const std::string far_opening = format_switching(100, "BEL-CAR at CAR400", "open");
  for (const char* kind : {"wrong_position", "missing_position"}) {
    simulate_events({far_opening, format_failure(kind, "BEL-CAR at CAR400")}, "element_name = 'BEL-CAR'");
    EXPECT_EQ(outcome, FaultOutcome::on_time) << kind;
  }
  // Closed onto the fault, in a grid without position inputs.
  simulate_events(
      {far_opening, format_failure("missing_position", "BEL-CAR at CAR400"),
       format_switching(100, "BEL-CAR at BEL400", "open"), format_failure("missing_position", "BEL-CAR at BEL400"),
       format_switching(600, "BEL-CAR at BEL400", "closed")},
      "element_name = 'BEL-CAR'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, EndFaultJustAfterTheOpeningSparesTheFarEnd) {
  for (const char* keys : {"", "grid.waveforms = true"}) {
    for (const int at_ms : {500, 575, 590}) {
      for (const int position_delay_ms : {5, 60}) {
        SCOPED_TRACE(fmt::format("opening at {} ms, position after {} ms, {}", at_ms, position_delay_ms, keys));
        scenario_keys = keys;
        simulate_events({format_switching(at_ms, "BEL-CAR at BEL400", "open", position_delay_ms)},
                        "element_name = 'BEL400', end_fault_breaker_name = 'BEL-CAR at BEL400'");
        expect_refusal();
      }
    }
  }
}

TEST_F(PositionFault, LightlyLoadedLineWithOneInfeedTripsBehindABreakerThatWronglyReadsOpen) {
  edit_grid("generators.csv", "KES115,80,70,0.9,0.1\n", "");
  edit_grid("buses.csv", "KES115,Kestrel,115,0,0", "KES115,Kestrel,115,5,0");
  simulate_events({format_switching(100, "EAS-KES at EAS115", "closed")}, "element_name = 'EAS-KES', type = 'ag'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  simulate_events({format_failure("wrong_position", "EAS-KES at EAS115")}, "element_name = 'EAS-KES', type = 'ag'");
  EXPECT_THAT(outcome, has_known_bug("an open position blocks the trip of a line with one infeed and 0.05 pu of load",
                                     FaultOutcome::on_time, FaultOutcome::refused));
  EXPECT_THAT(violations, IsEmpty());
  edit_grid("buses.csv", "KES115,Kestrel,115,5,0", "KES115,Kestrel,115,12,0");
  simulate_events({format_failure("wrong_position", "EAS-KES at EAS115")}, "element_name = 'EAS-KES', type = 'ag'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, FaultThatReturnsThroughOneEndTripsAfterATripDelay) {
  scenario_keys = "protection.trip_delay_ms = 100\ngrid.waveforms = true";
  const auto simulate_reclose = [&](int dead_time_ms) {
    simulate_events({format_switching(641, "BEL-EAS at EAS230", "open", 5)},
                    fmt::format("element_name = 'BEL-EAS', type = 'ag', local_clear_ms = 40, reclose_after_ms = {}, "
                                "permanent = true, fails_at_reclose = true",
                                dead_time_ms));
  };
  for (const int dead_time_ms : {40, 46, 58, 70}) {
    simulate_reclose(dead_time_ms);
    EXPECT_THAT(later_outcomes, ElementsAre(FaultOutcome::on_time)) << dead_time_ms;
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, LineFaultTripsBehindABreakerThatWronglyReadsOpen) {
  for (const auto& [line, breaker] :
       {std::pair("BEL-CAR", "BEL-CAR at BEL400"), std::pair("EAS-KES", "EAS-KES at EAS115")}) {
    simulate_events({format_failure("wrong_position", breaker)},
                    fmt::format("element_name = '{}', type = 'abc'", line));
    EXPECT_EQ(outcome, FaultOutcome::on_time) << line;
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, RadialLineThatClosesOntoAFaultTripsOnceItsPositionHasArrived) {
  simulate_events(
      {format_switching(100, "EAS-KES at EAS115", "open"), format_switching(600, "EAS-KES at EAS115", "closed", 30)},
      "element_name = 'EAS-KES', type = 'abc'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(PositionFault, StuckBreakerThatReadsOpenFailsAfterATripDelay) {
  for (const char* waveforms : {"false", "true"}) {
    scenario_keys = fmt::format("protection.trip_delay_ms = 100\ngrid.waveforms = {}", waveforms);
    // The trip inputs would start the timer while the position still reads closed.
    simulate_events({format_failure("trip_input_lost", "CB02"),
                     "{at_ms = 650, action = 'instrument_failure', kind = 'wrong_position', target = 'CB02'}"},
                    "element_name = 'ASH-CAR', type = 'ag', local_clear_ms = 50, stuck_breaker_name = 'CB02'");
    EXPECT_EQ(outcome, FaultOutcome::on_time);
    EXPECT_THAT(later_outcomes, ElementsAre(FaultOutcome::on_time));
    EXPECT_THAT(tripped_breakers, Contains("CB01"));
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(DoubleBusbarPosition, BreakerWithAFailedPositionThatReclosesOntoABusFaultHasNotFailed) {
  for (const char* kind : {"wrong_position", "missing_position"}) {
    simulate_events(
        {format_failure(kind, "CB1")},
        "element_name = 'BEL400A', type = 'abc', resistance_ohm = 12, reclose_after_ms = 200, permanent = true");
    EXPECT_THAT(tripped_breakers, UnorderedElementsAre("BC", "CB1", "CB3"));
    EXPECT_THAT(later_outcomes, ElementsAre(FaultOutcome::on_time)) << kind;
  }
  EXPECT_THAT(violations, IsEmpty());
}

/// ASH-BEL-1 is out of service, its bay at Ashford is closed again, and Belmont has lost its DC supply.
class IsolatedBay : public PositionFault {
 protected:
  IsolatedBay() { scenario_keys = "protection.dead_station_delay_ms = 250"; }

  void simulate_dead_station(const std::string& element, int position_delay_ms) {
    simulate_events({format_switching(0, "ASH-BEL-1 at BEL400", "open"),
                     format_switching(100, "DS01", "open", position_delay_ms), kDcLossEvent},
                    fmt::format("element_name = '{}', type = 'abc'", element));
  }

  static constexpr const char* kDcLossEvent =
      "{at_ms = 300, action = 'dc_loss', target = 'Belmont', duration_ms = 1000}";
};

TEST_F(IsolatedBay, DeadStationStageSparesItWhateverItsPositionReads) {
  for (const int position_delay_ms : {0, 2000}) {
    simulate_dead_station("BEL400", position_delay_ms);
    EXPECT_THAT(tripped_breakers,
                UnorderedElementsAre("CB21", "CB22", "BEL-CAR at CAR400", "BEL-EAS at EAS230", "BEL-LIN at LIN230"));
    EXPECT_THAT(later_outcomes, ElementsAre(FaultOutcome::on_time));
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(IsolatedBay, ItsFaultIsNoneOfTheDeadStation) {
  for (const int position_delay_ms : {0, 2000}) {
    simulate_dead_station("ASH_N0", position_delay_ms);
    EXPECT_EQ(std::ranges::count(record.grid.breaker_operations, TripOrigin::wabp, &BreakerOperation::origin), 0);
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(IsolatedBay, EndFaultOfAnOpenFarBreakerIsNoneOfTheDeadStation) {
  simulate_events({format_switching(100, "BEL-CAR at CAR400", "open"), kDcLossEvent},
                  "element_name = 'CAR400', type = 'abc', end_fault_breaker_name = 'BEL-CAR at CAR400'");
  EXPECT_EQ(std::ranges::count(record.grid.breaker_operations, TripOrigin::wabp, &BreakerOperation::origin), 0);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(IsolatedBay, BayThatFeedsTheFaultTripsAlthoughItsDisconnectorReadsOpen) {
  shorten_line();
  edit_grid("lines.csv", "0.14,1.6,23", "0.14,1.6,4");
  simulate_events({format_switching(0, "ASH-BEL-1 at BEL400", "open"), format_failure("wrong_position", "DS01"),
                   format_switching(599, "ASH-BEL-1 at BEL400", "closed"),
                   "{at_ms = 601, action = 'dc_loss', target = 'Belmont', duration_ms = 700}",
                   "{at_ms = 300, action = 'cut', target = 'Belmont', duration_ms = 400}",
                   "{at_ms = 100, action = 'block', target = 'BEL400'}"},
                  "element_name = 'BEL400', type = 'abc'");
  EXPECT_THAT(tripped_breakers, testing::IsSupersetOf({"CB01", "CB02", "CB21", "CB22"}));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(IsolatedBay, CheckerDerivesTheFarEndsFromTheDisconnectors) {
  const auto check_with_disconnector = [&](bool is_open) {
    std::vector<GridDisturbance>& movements = record.grid.disturbances.value();
    std::erase_if(movements, [](const GridDisturbance& movement) { return movement.disconnector.has_value(); });
    if (is_open) {
      // The only disconnector is the last switch.
      movements.push_back({.disconnector = 6});
    }
    return format_violations(check_run(record));
  };
  simulate_dead_station("BEL400", 0);
  EXPECT_THAT(check_with_disconnector(false), Contains(testing::HasSubstr("without breaker CB01, which is at a far")));
  simulate_events({kDcLossEvent}, "element_name = 'BEL400', type = 'abc'");
  EXPECT_THAT(check_with_disconnector(true),
              Contains(testing::HasSubstr("CB01, whose line to that station is isolated")));
}

TEST(PositionCampaign, EndFaultThatSaturatesTheOtherCtsSparesTheBus) {
  EXPECT_THAT(execute_campaign_run({.failure_class = FailureClass::station_positions}, 87).failures, IsEmpty());
}

TEST(PositionCampaign, KeepsEveryPromise) {
  for (const std::uint64_t seed : {3, 4}) {
    const CampaignOptions options{.failure_class = FailureClass::station_positions, .one_core_percent = 0};
    EXPECT_THAT(execute_campaign_run(options, seed).failures, IsEmpty());
  }
}

}  // namespace
}  // namespace wabp
