#include <nlohmann/json.hpp>

#include "apps/end_to_end/program_test.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

using HostStallTest = ProgramTest;

TEST_F(HostStallTest, DemoIsValidOnAStallingHostAndReportsTheHeldTime) {
  // The demo must start an elastic clock of its own.
  ChildProcess demo = ChildProcess::spawn_program(
      {.arguments = {"/usr/bin/env", "--unset=LD_PRELOAD", "--unset=WABP_CLOCK_PAGE",
                     std::string(WABP_SOURCE_DIRECTORY) + "/tools/inject_stalls.py", "--cores=2", "--interval-ms=700",
                     "--", std::string(WABP_PROGRAM_DIRECTORY) + "/wabp", "demo", "--output", get_path("run")},
       .output_file = get_path("output.log")});
  expect_exit_status(demo, 0);
  const auto report = nlohmann::json::parse(directory.read_file("run/report.json"));
  EXPECT_GE(report["testbed"]["hosts"][0]["measurements"]["clock_hold_time_ms"], 490);
  EXPECT_THAT(read_output(), testing::HasSubstr("held the run's clock"));
  EXPECT_THAT(report["faults"].dump(), testing::HasSubstr(R"("outcome":"on_time")"));
}

TEST_F(HostStallTest, SecondStallOfTheGridSimulatorIsNoViolation) {
  ChildProcess launcher = start_program({"wabp", "run", write_scenario(20'000, ""), "--output", get_path("run")});
  ASSERT_TRUE(wait_until([&] { return read_output().find("is protected") != std::string::npos; })) << read_output();
  for (int count = 0; count < 2; ++count) {
    std::this_thread::sleep_for(1s);
    pause_process(find_named_process("wabp-sequencer"), 800ms);
  }
  expect_exit_status(launcher, 3);
  EXPECT_EQ(
      std::ranges::count(read_run_record(get_path("run")).events, InjectedAction::feed_stall, &InjectedEvent::action),
      2);
}

}  // namespace
}  // namespace wabp
