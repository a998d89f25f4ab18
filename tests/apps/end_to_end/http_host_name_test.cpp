#include "apps/end_to_end/storm_deployment_test.hpp"
#include "operations/admin/address_file.hpp"

namespace wabp {
namespace {

/// The first lookup of the primary's HTTP host name fails.
using HttpHostName = StormDeploymentTest;

TEST_F(HttpHostName, MasterStartsWithoutItsNameServerAndListensLater) {
  const std::filesystem::path config_file = get_config_path(get_node(plan, plan.areas[0].masters[0]));
  MasterDaemonConfig config = read_master_config(config_file);
  config.admin.listen_address = "127.0.0.1.late.invalid:0";
  const std::filesystem::path edited_file = config_file.parent_path() / "edited.toml";
  write_config_file(edited_file, config);
  ChildProcess master = ChildProcess::spawn_program(
      {.arguments = {std::string(WABP_PROGRAM_DIRECTORY) + "/wabp-master", edited_file},
       .environment = make_preload_environment(WABP_PROGRAM_DIRECTORY "/../tests/libfailing_lookup.so"),
       .output_file = get_path("output.log")});
  ASSERT_TRUE(wait_until([&] { return master.poll_exit() || read_published_address(config.runtime.data_directory); }));
  ASSERT_EQ(master.poll_exit(), std::nullopt) << read_output();
  EXPECT_TRUE(wait_until([&] { return query_area()["errors"].size() == 1; })) << "only the standby is stopped";
}

}  // namespace
}  // namespace wabp
