#include <sstream>

#include "apps/end_to_end/program_test.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class DecisionThreadTest : public ProgramTest {
 protected:
  /// Runs `scenario` with `library` preloaded. Returns each node's output by its name.
  std::map<std::string, std::string> run_audit(const std::filesystem::path& scenario, const std::string& library) {
    ChildProcess launcher = ChildProcess::spawn_program(
        {.arguments = {std::string(WABP_PROGRAM_DIRECTORY) + "/wabp", "run", scenario, "--output", get_path("run")},
         .environment = {"LD_PRELOAD=" WABP_PROGRAM_DIRECTORY "/../tests/" + library},
         .output_file = get_path("output.log")});
    expect_exit_status(launcher, 0);
    std::map<std::string, std::string> outputs;
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      const std::string& output = outputs[node.path().filename()] = directory.read_file(node.path() / "output.log");
      EXPECT_THAT(output, HasSubstr("audit: started")) << node.path();
    }
    return outputs;
  }
};

std::vector<Timestamp> parse_slow_iteration_times(const std::string& output) {
  constexpr std::string_view kPrefix = "audit: slow iteration at ";
  std::vector<Timestamp> times;
  std::istringstream stream(output);
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with(kPrefix)) {
      times.emplace_back(Duration{std::stoll(line.substr(kPrefix.size()))});
    }
  }
  return times;
}

TEST_F(DecisionThreadTest, NeverAllocatesLocksOrWritesFiles) {
  const auto scenario = write_scenario(2500, R"(
      {at_ms = 100, action = "fault", repeat = 9, every_ms = 200},
      {at_ms = 200, action = "fault", element = "bus", stuck_breaker = true},
      {at_ms = 300, action = "block", repeat = 8, every_ms = 200, duration_ms = 500},
      {at_ms = 400, action = "cut", target = "random_substations:1", duration_ms = 500},
      {at_ms = 800, action = "kill", target = "holder"},
      {at_ms = 1300, action = "restart", target = "killed", disk = "empty"})");
  for (const auto& [node, output] : run_audit(scenario, "libdecision_thread_audit.so")) {
    EXPECT_THAT(output, testing::Not(HasSubstr("forbidden"))) << node;
  }
}

/// The elastic clock hides a slow decision thread from the deadline. A stalled host can make any iteration look slow,
/// but a slow code path recurs with each repetition of a fault.
TEST_F(DecisionThreadTest, NeitherBlocksNorExceedsItsCpuTimeLimitDuringFaults) {
  const auto scenario = write_scenario(4200, R"(
      {at_ms = 100, action = "fault", name = "first", reclose_after_ms = 100},
      {at_ms = 600, action = "fault", relative_to = "first", reclose_after_ms = 100, repeat = 7, every_ms = 500})");
  const auto outputs = run_audit(scenario, "libiteration_audit.so");
  const GridRecord grid = read_run_record(get_path("run")).grid;
  ASSERT_EQ(grid.faults.size(), 8);
  ASSERT_EQ(std::ranges::count(grid.breaker_operations, TripOrigin::wabp, &BreakerOperation::origin), 16);
  for (const auto& [node, output] : outputs) {
    const std::vector<Timestamp> times = parse_slow_iteration_times(output);
    const auto has_slow_iteration = [&](const InjectedFault& fault) {
      const Timestamp inception = fault.periods.front().from;
      return std::ranges::any_of(times, [&](Timestamp time) { return inception <= time && time < inception + 50ms; });
    };
    EXPECT_LT(std::ranges::count_if(grid.faults, has_slow_iteration), 6) << node << ":\n" << output;
  }
}

}  // namespace
}  // namespace wabp
