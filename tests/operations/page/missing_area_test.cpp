#include "apps/end_to_end/program_test.hpp"
#include "operations/monitor/master_discovery.hpp"

namespace wabp {
namespace {

using MissingArea = ProgramTest;

TEST_F(MissingArea, AnAreaWithoutItsMastersFilesIsStillListed) {
  run_program({"wabp", "plan", "--generate", "30", "--areas", "2", "--output", get_path("plan")});
  for (const std::string master : {"area1-primary", "area1-standby"}) {
    std::filesystem::remove(get_path("plan/nodes/" + master + "/config.toml"));
  }
  const OrderedJson areas = fetch_areas(find_masters(get_path("plan")))["areas"];
  ASSERT_EQ(areas.size(), 2);
  EXPECT_EQ(areas[1]["state"], "unknown");
}

}  // namespace
}  // namespace wabp
