#include "apps/end_to_end/program_test.hpp"

namespace wabp {
namespace {

using InvalidZone = ProgramTest;

TEST_F(InvalidZone, StatusReportsItAndStillQueriesTheMasters) {
  run_program({"wabp", "plan", "--generate", "30", "--areas", "2", "--output", get_path("plan")});
  // No master runs, so the exit status is 1; an input error gives 2.
  run_program({"wabp", "status", get_path("plan")}, 1);
  EXPECT_THAT(read_output(), testing::Not(testing::HasSubstr("are ignored")));

  const std::string file_name = "plan/nodes/area0-primary/config.toml";
  std::string config = directory.read_file(file_name);
  const std::string valid_kind = "kind = \"line\"";
  directory.write_file(file_name, config.replace(config.find(valid_kind), valid_kind.size(), "kind = \"lime\""));
  run_program({"wabp", "status", get_path("plan"), "--json"}, 1);
  EXPECT_THAT(read_output(), testing::AllOf(testing::HasSubstr("lime"), testing::HasSubstr("are ignored"),
                                            testing::HasSubstr("\"unknown\"")));
}

}  // namespace
}  // namespace wabp
