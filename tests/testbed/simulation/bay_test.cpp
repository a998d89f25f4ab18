#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>

#include "support/expected_failure.hpp"
#include "support/station_examples.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

/// One fault at 600 ms in the example at `grid_path`, after a switch has moved.
class BayFault : public testing::Test {
 protected:
  /// Opens the switch of `switch_keys` at 100 ms.
  void simulate_fault(const std::string& switch_keys, const std::string& fault_keys, int one_core_percent = 0) {
    simulate_fault_after(fmt::format("{{at_ms = 100, action = 'switch', state = 'open', {}}}", switch_keys), fault_keys,
                         one_core_percent);
  }

  /// `events` are inline TOML tables, separated by commas.
  void simulate_fault_after(const std::string& events, const std::string& fault_keys, int one_core_percent = 0) {
    const Scenario scenario =
        parse_scenario(fmt::format("seed = 1\nduration_ms = 1400\ngrid = {{case = '{}', one_core_percent = {}}}\n"
                                   "event = [{},\n{{at_ms = 600, action = 'fault', {}}}]",
                                   grid_path.string(), one_core_percent, events, fault_keys),
                       "bay.toml");
    const Plan plan = make_plan(scenario);
    const Report report = check_run(simulate_scenario(scenario, plan).record);
    const auto get_breaker_name = [&](TerminalId breaker) { return get_terminal(plan, breaker).config.name; };
    outcome = report.faults.at(0).outcome;
    std::ranges::transform(report.faults.at(0).necessary_breakers, std::back_inserter(necessary_breakers),
                           get_breaker_name);
    std::ranges::transform(report.faults.at(0).tripped_breakers, std::back_inserter(tripped_breakers),
                           get_breaker_name);
    std::ranges::transform(report.violations, std::back_inserter(violations), &Violation::detail);
  }

  std::filesystem::path grid_path = get_station_example_path("breaker-and-a-half");
  FaultOutcome outcome = FaultOutcome::unreported;
  std::vector<std::string> necessary_breakers;
  std::vector<std::string> tripped_breakers;
  std::vector<std::string> violations;
};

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
  // Gives the far end of ASH-CAR two breakers and a disconnector.
  const TemporaryDirectory directory;
  std::filesystem::copy(grid_path, directory.get_path());
  grid_path = directory.get_path();
  directory.write_file("lines.csv", boost::replace_first_copy(directory.read_file(grid_path / "lines.csv"),
                                                              "ASH_N1,CAR400", "ASH_N1,CAR_L"));
  directory.write_file("buses.csv", directory.read_file(grid_path / "buses.csv") +
                                        "CAR_N,Carver,400,0,0\nCAR_L,Carver,400,0,0\nCAR400B,Carver,400,50,10\n");
  directory.write_file(
      "breakers.csv",
      directory.read_file(grid_path / "breakers.csv") +
          "CB31,CAR400,CAR_N,breaker,,\nCB32,CAR_N,CAR400B,breaker,,\nDS31,CAR_N,CAR_L,disconnector,,\n");
  simulate_fault("name = 'DS31'", "element_name = 'ASH-BEL-1', stuck_breaker_name = 'CB02'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  EXPECT_THAT(tripped_breakers, UnorderedElementsAre("CB01", "CB02", "ASH-BEL-1 at BEL400", "CB03"));
  EXPECT_THAT(violations, IsEmpty());
}

TEST_F(BayFault, BreakerFailureBesideAnOpenDisconnectorThatReadsClosed) {
  simulate_fault("name = 'DS01', position_delay_ms = 1000", "element_name = 'ASH-CAR', stuck_breaker_name = 'CB02'");
  EXPECT_EQ(outcome, FaultOutcome::on_time);
  expect_known_failure("the stage trips the far end of the isolated line", [&] { EXPECT_THAT(violations, IsEmpty()); });
}

TEST_F(BayFault, IdleLineWithAClosedDisconnectorThatReadsOpen) {
  // Shortens ASH-BEL-1 to 5 km, so that its charging current does not contradict the position input of DS01.
  const TemporaryDirectory directory;
  std::filesystem::copy(grid_path, directory.get_path());
  grid_path = directory.get_path();
  directory.write_file("lines.csv", boost::replace_first_copy(directory.read_file(grid_path / "lines.csv"),
                                                              "ASH_L0,BEL400,,400,115,3.2,37,520,30,110",
                                                              "ASH_L0,BEL400,,400,5,0.14,1.6,23,1.3,4.8"));
  // The three open breakers leave BEL400 without load and infeed.
  simulate_fault_after(
      "{at_ms = 100, action = 'switch', state = 'open', name = 'ASH-BEL-2 at BEL400'},"
      "{at_ms = 100, action = 'switch', state = 'open', name = 'BEL-CAR at BEL400'},"
      "{at_ms = 100, action = 'switch', state = 'open', name = 'BEL-AT1 at BEL400'},"
      "{at_ms = 200, action = 'instrument_failure', kind = 'wrong_position', target = 'DS01'}",
      "element_name = 'ASH-BEL-1'");
  ASSERT_THAT(necessary_breakers, UnorderedElementsAre("CB01", "CB02", "ASH-BEL-1 at BEL400"));
  expect_known_failure("an idle line's disconnector that reads open omits an end without infeed",
                       [&] { EXPECT_THAT(violations, IsEmpty()); });
}

TEST_F(BayFault, BusbarTieWithoutCurrentThatReadsOpen) {
  // With CB4 open, the parallel circuits of CB1 and CB2 carry equal currents, so DS1B carries none.
  grid_path = get_station_example_path("double-busbar");
  simulate_fault_after(
      "{at_ms = 100, action = 'switch', state = 'open', name = 'CB4'},"
      "{at_ms = 100, action = 'switch', state = 'closed', name = 'DS1B', position_delay_ms = 2000}",
      "element_name = 'BEL400A'");
  ASSERT_THAT(necessary_breakers, UnorderedElementsAre("CB1", "CB2", "CB3"));
  expect_known_failure("a tie without current that reads open omits the other busbar's breakers",
                       [&] { EXPECT_THAT(violations, IsEmpty()); });
}

TEST_F(BayFault, BusbarTieThatOpened10MsBeforeAndReadsClosed) {
  grid_path = get_station_example_path("double-busbar");
  simulate_fault_after(
      "{at_ms = 100, action = 'switch', state = 'closed', name = 'DS3B'},"
      "{at_ms = 590, action = 'switch', state = 'open', name = 'DS3A', position_delay_ms = 1000}",
      "element_name = 'BEL400A'");
  ASSERT_THAT(necessary_breakers, UnorderedElementsAre("BC", "CB1"));
  expect_known_failure("a tie that opened under 30 ms before the fault and reads closed trips both busbars",
                       [&] { EXPECT_THAT(violations, IsEmpty()); });
}

}  // namespace
}  // namespace wabp
