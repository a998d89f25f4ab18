#include <fmt/core.h>

#include "support/station_examples.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(DcLoss, FarEndsClearAFaultOfADeadStationAndItTripsAgainAfterItsRestart) {
  const Scenario scenario = parse_scenario(fmt::format(R"(duration_ms = 3500
      grid.case = '{}'
      event = [{{at_ms = 100, action = "dc_loss", target = "terminal:first", duration_ms = 1400}},
               {{at_ms = 500, action = "fault", name = "first", element_name = "FEN230", type = "abc"}},
               {{at_ms = 3500, action = "fault", element_name = "FEN230", type = "abc"}}])",
                                                       get_station_example_path("ring").string()),
                                           "dc_loss.toml");
  const RunRecord record = simulate_scenario(scenario, make_plan(scenario)).record;
  const Report report = check_run(record, {.is_strict = true});
  EXPECT_THAT(report.violations, testing::IsEmpty());
  EXPECT_THAT(report.invalid_reasons, testing::IsEmpty());
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::refused);
  EXPECT_EQ(report.faults.at(1).outcome, FaultOutcome::on_time);
  const FaultPeriod& period = record.grid.faults[0].periods.at(0);
  EXPECT_LT(period.until.value() - period.from, 400ms);
  std::vector<std::string> opened_breakers;
  for (const BreakerOperation& operation : record.grid.breaker_operations) {
    if (operation.opened_at.value_or(kNever) <= period.until) {
      opened_breakers.push_back(record.description->topology.terminal_names[to_underlying(operation.breaker)]);
    }
  }
  EXPECT_THAT(opened_breakers, testing::UnorderedElementsAre("DAL-FEN at DAL230B", "EAS-FEN at EAS230"));
}

}  // namespace
}  // namespace wabp
