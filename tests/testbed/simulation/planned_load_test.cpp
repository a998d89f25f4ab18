#include "planning/planner/substation_traffic.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

TEST(PlannedLoad, IsAboveWhatTheHolderReceivesInAStormAndWithinTwiceThat) {
  const Scenario scenario = parse_scenario(R"(
    seed = 4
    duration_ms = 1100
    grid = {substations = 30}
    event = [{at_ms = 0, action = "storm", count = 20, duration_ms = 1100}])",
                                           "load.toml");
  const Plan plan = make_plan(scenario);
  const AreaConfig& area = plan.areas.at(0);
  double planned_mbit_s = 0;
  for (const NodeId substation : area.substations) {
    planned_mbit_s += compute_storm_rate_mbit_s(plan, get_node(plan, substation), area);
  }
  const MasterTraffic traffic = check_run(simulate_scenario(scenario, plan).record, {}).masters.at(0);
  constexpr std::uint64_t kEthernetOverheadSize = 42;
  const double measured_mbit_s = 8e-6 * static_cast<double>(traffic.peak_bytes_per_second +
                                                            kEthernetOverheadSize * traffic.peak_datagrams_per_second);
  EXPECT_GT(planned_mbit_s, measured_mbit_s);
  EXPECT_LT(planned_mbit_s, 2 * measured_mbit_s);
}

}  // namespace
}  // namespace wabp
