#include "support/station_examples.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// The parameter is the seed, which also shifts the inception.
class SinglePoleReclose : public testing::TestWithParam<int> {};

TEST_P(SinglePoleReclose, OntoAPermanentFaultTripsFromWaveforms) {
  const Scenario scenario = parse_scenario(
      fmt::format("seed = {}\nduration_ms = 1000\ngrid = {{case = '{}', waveforms = true}}\n"
                  "protection.trip_delay_ms = 256\nevent = [{{at_ms = {}, action = 'fault', "
                  "element_name = 'ASH-BEL-1', type = 'ag', local_clear_ms = 70, single_pole = true, "
                  "reclose_after_ms = 250, obeys_lockout = true, permanent = true, fails_at_reclose = true}}]",
                  GetParam(), get_station_example_path("breaker-and-a-half").string(), 100 + GetParam()),
      "single_pole_reclose.toml");
  const Report report = check_run(simulate_scenario(scenario, make_plan(scenario)).record, {});
  EXPECT_THAT(format_violations(report), testing::IsEmpty());
  EXPECT_EQ(report.faults.at(0).outcome, FaultOutcome::cleared_by_main);
  EXPECT_EQ(report.faults.at(0).later_stages.at(0).outcome, FaultOutcome::on_time);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SinglePoleReclose, testing::Values(14, 26, 82));

}  // namespace
}  // namespace wabp
