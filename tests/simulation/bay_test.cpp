#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>

#include "simulation/simulated_run.hpp"
#include "support/expected_failure.hpp"
#include "support/station_examples.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

/// One fault at 600 ms in the breaker-and-a-half example, after one switch has opened.
class BayFault : public testing::Test {
 protected:
  void simulate_fault(const std::string& switch_keys, const std::string& fault_keys, int one_core_percent = 0) {
    const Scenario scenario =
        parse_scenario(fmt::format("seed = 1\nduration_ms = 1400\ngrid = {{case = '{}', one_core_percent = {}}}\n"
                                   "event = [{{at_ms = 100, action = 'switch', state = 'open', {}}},\n"
                                   "{{at_ms = 600, action = 'fault', {}}}]",
                                   grid_path.string(), one_core_percent, switch_keys, fault_keys),
                       "bay.toml");
    const Plan plan = make_plan(scenario);
    const Report report = check_run(simulate_scenario(scenario, plan).record);
    outcome = report.faults.at(0).outcome;
    std::ranges::transform(report.faults.at(0).tripped_breakers, std::back_inserter(tripped_breakers),
                           [&](TerminalId breaker) { return get_terminal(plan, breaker).config.name; });
    std::ranges::transform(report.violations, std::back_inserter(violations), &Violation::detail);
  }

  std::filesystem::path grid_path = get_station_example_path("breaker-and-a-half");
  FaultOutcome outcome = FaultOutcome::unreported;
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

}  // namespace
}  // namespace wabp
