#include "end_to_end/program_test.hpp"

namespace wabp {
namespace {

using DecisionThreadTest = ProgramTest;
using testing::HasSubstr;

TEST_F(DecisionThreadTest, NeverAllocatesLocksOrWritesFiles) {
  const auto scenario = write_scenario(2500, R"(
      {at_ms = 100, action = "fault", repeat = 9, every_ms = 200},
      {at_ms = 200, action = "fault", element = "bus", stuck_breaker = true},
      {at_ms = 300, action = "block", repeat = 8, every_ms = 200, duration_ms = 500},
      {at_ms = 400, action = "cut", target = "random_substations:1", duration_ms = 500},
      {at_ms = 800, action = "kill", target = "holder"},
      {at_ms = 1300, action = "restart", target = "killed", disk = "empty"})");
  ChildProcess launcher = ChildProcess::spawn_program(
      {.arguments = {std::string(WABP_PROGRAM_DIRECTORY) + "/wabp", "run", scenario, "--output", get_path("run")},
       .environment = {"LD_PRELOAD=" WABP_PROGRAM_DIRECTORY "/../tests/libdecision_thread_audit.so"},
       .output_file = get_path("output.log")});
  expect_exit_status(launcher, 0);
  for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
    const std::string output = directory.read_file(node.path() / "output.log");
    EXPECT_THAT(output, HasSubstr("audit: started")) << node.path();
    EXPECT_THAT(output, testing::Not(HasSubstr("forbidden"))) << node.path();
  }
}

}  // namespace
}  // namespace wabp
