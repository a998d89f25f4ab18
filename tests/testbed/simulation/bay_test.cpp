#include <fmt/core.h>

#include "testbed/campaign/campaign.hpp"
#include "testbed/simulation/bay_fault.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST_F(BayFault, LineTripsWhileOneBreakerOfItsEndIsOpen) {
  simulate_fault("name = 'CB01'", "element_name = 'ASH-BEL-1'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(tripped_breakers, UnorderedElementsAre("CB01", "CB02", "ASH-BEL-1 at BEL400"));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, LineWithOneCoreIsRefused) {
  simulate_fault("name = 'CB21'", "element_name = 'ASH-BEL-1'", 100);
  EXPECT_EQ(outcome, FaultOutcome::refused);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, StubIsRefusedWhileItsOpenDisconnectorReadsClosed) {
  simulate_fault("name = 'DS01', position_delay_ms = 1000", "element_name = 'ASH_N0'");
  EXPECT_EQ(outcome, FaultOutcome::refused);
  EXPECT_THAT(tripped_breakers, IsEmpty());
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BreakerFailureSparesAFarEndBehindItsOpenDisconnector) {
  add_far_disconnector();
  simulate_fault("name = 'DS31'", "element_name = 'ASH-BEL-1', stuck_breaker_name = 'CB02'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(tripped_breakers, UnorderedElementsAre("CB01", "CB02", "ASH-BEL-1 at BEL400", "CB03"));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BreakerFailureTripsAFarEndThatGetsTheCommandBeforeItsOwnRecords) {
  for (const bool has_far_disconnector : {false, true}) {
    if (has_far_disconnector) {
      add_far_disconnector();
    }
    for (int pause_ms = 720; pause_ms <= 732; pause_ms += 3) {
      later_outcomes.clear();
      simulate_fault_after(
          fmt::format("{{at_ms = {}, action = 'pause', target = 'Carver', duration_ms = 8}}", pause_ms),
          "element_name = 'ASH-BEL-1', type = 'ag', stuck_breaker_name = 'CB02'");
      EXPECT_THAT(later_outcomes, testing::ElementsAre(FaultOutcome::on_time))
          << has_far_disconnector << " " << pause_ms;
    }
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BreakerFailureBesideAnOpenDisconnectorThatReadsClosed) {
  simulate_fault("name = 'DS01', position_delay_ms = 1000", "element_name = 'ASH-CAR', stuck_breaker_name = 'CB02'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(tripped_breakers, UnorderedElementsAre("CB02", "CB03", "ASH-CAR at CAR400", "CB01"));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, IdleLineWithAClosedDisconnectorThatReadsOpen) {
  shorten_line();
  simulate_fault_after(fmt::format("{}, {}", kUnloadingEvents, kWrongPositionEvent), "element_name = 'ASH-BEL-1'");
  ASSERT_THAT(necessary_breakers, UnorderedElementsAre("CB01", "CB02", "ASH-BEL-1 at BEL400"));
  EXPECT_EQ(outcome, FaultOutcome::refused);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, StubBesideAnIdleParallelLineIsRefusedWhileItsOpenDisconnectorReadsClosed) {
  shorten_line();
  edit_grid("lines.csv", "ASH_N2,BEL400,,400,115,3.2,37,520,30,110", "ASH_N2,BEL400,,400,1,0.03,0.3,4,0.3,1");
  edit_grid("lines.csv", "0.14,1.6,23", "0.14,1.6,4");
  simulate_fault_after(
      "{at_ms = 100, action = 'switch', state = 'open', name = 'BEL-CAR at BEL400'},"
      "{at_ms = 100, action = 'switch', state = 'open', name = 'BEL-AT1 at BEL400'},"
      "{at_ms = 100, action = 'switch', state = 'open', name = 'DS01', position_delay_ms = 2000}",
      "element_name = 'ASH_N0'");
  EXPECT_EQ(outcome, FaultOutcome::refused);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BreakerFailureTripsTheFarEndOfAnIdleLine) {
  shorten_line();
  simulate_fault_after(std::string(kUnloadingEvents), "element_name = 'ASH-CAR', stuck_breaker_name = 'CB02'");
  EXPECT_THAT(tripped_breakers, testing::Contains("ASH-BEL-1 at BEL400"));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BreakerFailureIsLateBesideAnIdleLineWhoseClosedDisconnectorReadsOpen) {
  shorten_line();
  simulate_fault_after(fmt::format("{}, {}", kUnloadingEvents, kWrongPositionEvent),
                       "element_name = 'ASH-CAR', stuck_breaker_name = 'CB02'");
  EXPECT_THAT(later_outcomes, testing::ElementsAre(FaultOutcome::late));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BreakerFailureTripsALocalFarEndOnlyThroughAClosedDisconnector) {
  edit_grid("transformers.csv", "ASH_N3", "ASH_T");
  edit_grid("buses.csv", "ASH_L0", "ASH_T,Ashford,400,0,0\nASH_L0");
  edit_grid("breakers.csv", "DS01", "DS23,ASH_N3,ASH_T,disconnector,,\nDS01");
  const std::string fault = "element_name = 'ASH-BEL-2', stuck_breaker_name = 'CB22', type = 'abc'";
  simulate_fault("name = 'CB01'", fault);
  EXPECT_THAT(std::exchange(tripped_breakers, {}), testing::Contains("ASH-AT1 at ASH230"));
  for (const int delay_ms : {0, 1000}) {
    simulate_fault(fmt::format("name = 'DS23', position_delay_ms = {}", delay_ms), fault);
    EXPECT_THAT(std::exchange(tripped_breakers, {}), testing::Not(testing::Contains("ASH-AT1 at ASH230")));
  }
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, IdleBayWhoseTransferNeitherPositionShows) {
  // The open breaker behind BEL-AT1 leaves CB4 without current.
  grid_path = get_station_example_path("double-busbar");
  simulate_fault_after(
      "{at_ms = 0, action = 'switch', state = 'open', name = 'BEL-AT1 at BEL230'},"
      "{at_ms = 200, action = 'switch', state = 'closed', name = 'DS4A', position_delay_ms = 2000},"
      "{at_ms = 300, action = 'switch', state = 'open', name = 'DS4B', position_delay_ms = 2000}",
      "element_name = 'BEL400B', type = 'abc'");
  ASSERT_THAT(necessary_breakers, UnorderedElementsAre("BC", "CB2"));
  EXPECT_EQ(outcome, FaultOutcome::refused);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BusbarTieWithoutCurrentThatReadsOpen) {
  // With CB4 open, the parallel circuits of CB1 and CB2 carry currents in the ratio of the impedances of the
  // coupler and of a selector, so DS1B carries none.
  grid_path = get_station_example_path("double-busbar");
  edit_grid("lines.csv", "BEL_N2,,400,115,3.2,37,520,30,110", "BEL_N2,,400,115,9.6,111,173,90,330");
  simulate_fault_after(
      "{at_ms = 100, action = 'switch', state = 'open', name = 'CB4'},"
      "{at_ms = 100, action = 'switch', state = 'closed', name = 'DS1B', position_delay_ms = 2000}",
      "element_name = 'BEL400A'");
  ASSERT_THAT(necessary_breakers, UnorderedElementsAre("CB1", "CB2", "CB3"));
  EXPECT_EQ(outcome, FaultOutcome::refused);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BusbarTieThatClosed2MsBeforeAndReadsOpen) {
  // As above, but CB4 feeds a passive load, which would show the tie within a cycle.
  grid_path = get_station_example_path("double-busbar");
  edit_grid("lines.csv", "BEL_N2,,400,115,3.2,37,520,30,110", "BEL_N2,,400,115,9.6,111,173,90,330");
  edit_grid("buses.csv", "BEL230,Belmont,230,150,40", "BEL230,Belmont,230,30,0");
  simulate_fault_after(
      "{at_ms = 100, action = 'switch', state = 'open', name = 'BEL-EAS at BEL230'},"
      "{at_ms = 100, action = 'switch', state = 'open', name = 'BEL-LIN at BEL230'},"
      "{at_ms = 598, action = 'switch', state = 'closed', name = 'DS1B', position_delay_ms = 2000}",
      "element_name = 'BEL400A', type = 'bc'");
  EXPECT_EQ(outcome, FaultOutcome::refused);
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BusbarTieThatOpened10MsBeforeAndReadsClosed) {
  grid_path = get_station_example_path("double-busbar");
  simulate_fault_after(
      "{at_ms = 100, action = 'switch', state = 'closed', name = 'DS1B'},"
      "{at_ms = 590, action = 'switch', state = 'open', name = 'DS1A', position_delay_ms = 1000}",
      "element_name = 'BEL400A'");
  ASSERT_THAT(necessary_breakers, UnorderedElementsAre("BC", "CB3"));
  EXPECT_EQ(outcome, FaultOutcome::refused);
  EXPECT_THAT(violations, IsEmpty());
}

/// Returns the violations of one run of the campaign class `station_failures`.
std::vector<std::string> find_station_violations(std::uint64_t seed) {
  return execute_campaign_run({.failure_class = FailureClass::station_failures, .one_core_percent = 0}, seed).failures;
}

TEST(StationCampaign, StuckCouplerWhoseCurrentAnotherFaultHasTakenIsReported) {
  EXPECT_THAT(find_station_violations(3700125), IsEmpty());
}

TEST(StationCampaign, StuckBreakerWhoseCurrentReturnsBetweenTwoPhasesIsReported) {
  EXPECT_THAT(find_station_violations(4100827), IsEmpty());
}

TEST(StationCampaign, StuckBreakerWhoseCurrentReturnsBehindAFailedVtIsReported) {
  EXPECT_THAT(find_station_violations(5200157), IsEmpty());
}

TEST(StationCampaign, HealthyPhaseOfASaturatedCouplerProvesNoTie) {
  EXPECT_THAT(find_station_violations(5200168), IsEmpty());
}

}  // namespace
}  // namespace wabp
