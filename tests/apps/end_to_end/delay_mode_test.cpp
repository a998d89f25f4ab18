#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "apps/end_to_end/program_test.hpp"

namespace wabp {
namespace {

using DelayModeTest = ProgramTest;

TEST_F(DelayModeTest, TotalModeKeepsTheScenariosDelayAndIsReportedWithThePairedProbe) {
  const auto scenario_file = write_scenario(700, R"({at_ms = 100, action = "fault", repeat = 4, every_ms = 150})");
  // The process identifier makes the loopback addresses unique on this machine.
  const auto hosts_file = directory.write_file(
      "hosts",
      fmt::format("a 127.2.{0}.{1}\nb 127.3.{0}.{1}\nc 127.4.{0}.{1}\n", ::getpid() / 256 % 256, ::getpid() % 256));
  const auto start_host = [&](const std::string& name, const std::string& delay_mode) {
    return start_program({"wabp", "run", scenario_file, "--output", get_path("run/" + name), "--hosts", hosts_file,
                          "--host", name, "--delay-mode", delay_mode});
  };
  ChildProcess coordinator = start_host("a", "total");
  ChildProcess mismatched_host = start_host("b", "added");
  expect_exit_status(mismatched_host, 2);
  for (ChildProcess& host : std::array{std::move(coordinator), start_host("b", "total"), start_host("c", "total")}) {
    expect_exit_status(host, 0);
  }
  run_program({"wabp", "check", get_path("run")});
  EXPECT_THAT(read_output(), testing::HasSubstr("with delay mode total"));
  const auto report = nlohmann::json::parse(directory.read_file("run/report.json"));
  EXPECT_EQ(report["delay_mode"], "total");
  EXPECT_GT(report["areas"][0]["probe"]["pair_count"], 0);
  EXPECT_GT(report["summary"]["on_time"], 0);
  for (const nlohmann::json& fault : report["faults"]) {
    EXPECT_TRUE(fault["outcome"] != "on_time" || fault["latency_ms"] >= fault["path_delay_ms"]) << fault;
  }
}

}  // namespace
}  // namespace wabp
