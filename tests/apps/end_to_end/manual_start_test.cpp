#include "apps/end_to_end/local_grid.hpp"
#include "apps/end_to_end/program_test.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "platform/storage/log_directory.hpp"
#include "testbed/launcher/placement.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

using ManualStartTest = ProgramTest;

TEST_F(ManualStartTest, DaemonsTripAFaultWithoutTheLauncher) {
  const Scenario scenario = read_scenario(
      write_scenario(60'000, R"({at_ms = 500, action = "fault", area = 0, repeat = 100, every_ms = 500})"));
  const Plan plan = make_plan(scenario);
  const UdpSocket port_reservation{SocketAddress{}};
  const Placement placement = place_on_one_machine(plan, port_reservation.get_local_address().port);
  const SocketAddress distributor_address = placement.distributors[0].address;
  write_deployment(plan, make_key_rings(plan), directory.get_path(),
                   {.get_listen_address = [&](NodeId node) { return to_string(placement.get_location(node).address); },
                    .customize_substation =
                        [&](SubstationDaemonConfig& config) {
                          config.equipment.simulated = {.distributor_address = to_string(distributor_address)};
                        }});
  std::vector<ChildProcess> daemons;
  daemons.reserve(plan.nodes.size());
  for (const PlanNode& node : plan.nodes) {
    daemons.push_back(start_program({node.is_master ? "wabp-master" : "wabp-substation", "--config",
                                     get_node_config_path(directory.get_path(), node)}));
  }

  LocalGrid grid(scenario, plan, placement);
  grid.feed.start_scenario(read_system_time());
  std::optional<TerminalId> breaker;
  const auto find_tripped_breaker = [&] {
    const std::vector<BreakerOperation> operations = grid.feed.copy_grid_record().breaker_operations;
    const auto trip = std::ranges::find(operations, TripOrigin::wabp, &BreakerOperation::origin);
    breaker = trip != operations.end() ? std::optional(trip->breaker) : std::nullopt;
    return breaker.has_value();
  };
  ASSERT_TRUE(wait_until(find_tripped_breaker)) << read_output();

  for (ChildProcess& daemon : daemons) {
    daemon.send_signal(SIGTERM);
    expect_exit_status(daemon, 0);
  }
  const PlanNode& substation = get_node(plan, get_terminal(plan, *breaker).substation);
  EXPECT_THAT(
      read_log(get_node_directory(directory.get_path(), substation) / "data").entries,
      testing::Contains(testing::VariantWith<CommandEntry>(testing::Field(&CommandEntry::verdict, Verdict::executed))));
}

TEST_F(ManualStartTest, DaemonsNameABadConfigurationFile) {
  for (const std::string program : {"wabp-master", "wabp-substation"}) {
    run_program({program, "--config", directory.write_file(program + ".toml", "\nversion = \n")}, 2);
    EXPECT_THAT(read_output(), testing::HasSubstr(program + ".toml:2"));
  }
}

}  // namespace
}  // namespace wabp
