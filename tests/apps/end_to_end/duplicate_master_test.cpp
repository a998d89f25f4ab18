#include "apps/end_to_end/storm_deployment_test.hpp"

namespace wabp {
namespace {

using DuplicateMaster = StormDeploymentTest;

TEST_F(DuplicateMaster, IsNamedByStatusWhileTheLoneMasterHoldsAuthority) {
  start_storm();
  const PlanNode& master = get_node(plan, plan.areas[0].masters[0]);
  kill_daemon(plan.areas[0].masters[1]);
  MasterDaemonConfig config = read_master_config(get_config_path(master));
  config.runtime.listen_address = to_string(UdpSocket(SocketAddress{INADDR_LOOPBACK, 0}).get_local_address());
  config.runtime.data_directory = get_path("duplicate");
  config.admin = {};
  write_config_file(get_path("duplicate.toml"), config);
  const ChildProcess duplicate = start_program({"wabp-master", get_path("duplicate.toml")});

  const nlohmann::json expected_alarm{{"alarm", "duplicate_node"}, {"nodes", {master.name}}};
  EXPECT_TRUE(wait_until([&] {
    const nlohmann::json area = query_area();
    return area["holder"] == master.name && std::ranges::count(area["alarms"], expected_alarm) == 1;
  })) << query_area();
}

}  // namespace
}  // namespace wabp
