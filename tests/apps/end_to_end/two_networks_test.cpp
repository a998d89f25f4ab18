#include "apps/end_to_end/program_test.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

using TwoNetworksRun = ProgramTest;

TEST_F(TwoNetworksRun, EitherNetworkCarriesTripsAndTheWatchdogsGrant) {
  const auto scenario = write_scenario(1200, R"(
      {at_ms = 100, action = "cut_network", network = 1, duration_ms = 300},
      {at_ms = 500, action = "cut_network", network = 0},
      {at_ms = 200, action = "fault", repeat = 3, every_ms = 450},
      {at_ms = 1100, action = "kill", scope = "process", target = "holder", on = "decision"})");
  std::ofstream(scenario, std::ios::app) << "network_count = 2\n";
  run_program({"wabp", "run", scenario, "--output", get_path("run")});
  const RunRecord record = read_run_record(get_path("run"));
  const Report report = check_run(record, {});
  ASSERT_EQ(report.faults.size(), 3);
  for (const FaultReport& fault : report.faults) {
    EXPECT_THAT(fault.tripped_breakers, testing::Not(testing::IsEmpty()));
  }
  EXPECT_TRUE(std::ranges::any_of(record.traffic.peer_grants, [&](const PeerGrantInterval& grant) {
    return grant.granter == record.events.back().targets.at(0);
  }));
}

}  // namespace
}  // namespace wabp
