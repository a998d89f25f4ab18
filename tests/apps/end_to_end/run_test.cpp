// The checker's verdict, which is the exit status, holds at any speed. No test here asserts a real-time deadline.

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "apps/end_to_end/program_test.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kFaults = R"({at_ms = 100, action = "fault", area = 0, repeat = 4, every_ms = 150},)";

std::size_t count_decisions(const NodeLog& log) {
  std::size_t decision_count = 0;
  log.for_each_entry(
      [&](const LogEntry& entry, ByteSpan) { decision_count += std::holds_alternative<DecisionEntry>(entry); });
  return decision_count;
}

class RunTest : public ProgramTest {
 protected:
  ChildProcess start_run(const std::string& output_name = "run") const {
    return start_program({"wabp", "run", get_path("scenario.toml"), "--output", get_path(output_name)});
  }

  json read_report(const std::string& output_name = "run") const {
    return json::parse(directory.read_file(output_name + "/report.json"));
  }

  json run_scenario(int duration_ms, const std::string& events, int expected_exit_status = 0) const {
    run_program({"wabp", "run", write_scenario(duration_ms, events), "--output", get_path("run")},
                expected_exit_status);
    return read_report();
  }

  ChildProcess start_protected_run(int duration_ms, const std::string& events = "") const {
    write_scenario(duration_ms, events);
    ChildProcess launcher = start_run();
    EXPECT_TRUE(wait_until([&] { return read_output().find("is protected") != std::string::npos; })) << read_output();
    return launcher;
  }
};

TEST_F(RunTest, ScenarioGivesOrdersToBothMasters) {
  const json report = run_scenario(3500, R"({at_ms = 0, action = "shadow_on"}, {at_ms = 3200, action = "fault"})");
  const json& order = report["orders"].at(0);
  EXPECT_FALSE(order["confirmed_ms"].is_null()) << order;
  EXPECT_FALSE(order["masters"].at(1)["accepted_ms"].is_null()) << order;
  EXPECT_EQ(report["trip_count"], 0);
}

TEST_F(RunTest, HandsOverWhenTheHolderIsKilledInMidDecision) {
  const json report = run_scenario(
      800, kFaults + std::string(R"({at_ms = 0, action = "kill", area = 0, target = "holder", on = "decision"})"));
  EXPECT_EQ(report["process_count"], 14);
  EXPECT_EQ(report["faults"].size(), 4);
  EXPECT_FALSE(report["handovers"].empty());
  run_program({"wabp", "check", get_path("run")});
  EXPECT_EQ(read_report(), report);
}

TEST_F(RunTest, RefusesAFaultWhoseEndIsCutOff) {
  const json report = run_scenario(800, R"({at_ms = 0, action = "cut", area = 0, target = "terminal:hidden"},
      {at_ms = 300, action = "fault", area = 0, element = "parallel_line", type = "abc", name = "hidden"})");
  EXPECT_EQ(report["faults"].at(0)["outcome"], "refused");
}

TEST_F(RunTest, PowerLossKeepsOnlySyncedDecisionsAndThePeerRestoresTheRest) {
  run_scenario(2500, kFaults + std::string(R"(
      {at_ms = 0, action = "disk_stall", area = 0, target = "area0-standby", duration_ms = 1150},
      {at_ms = 1100, action = "kill", area = 0, target = "area0-primary"},
      {at_ms = 1100, action = "kill", area = 0, target = "area0-standby"},
      {at_ms = 1200, action = "restart", area = 0, target = "killed", disk = "power_loss", repeat = 2, every_ms = 10})"));
  const RunRecord record = read_run_record(get_path("run"));
  const AreaConfig& area = record.description->topology.areas[0];
  ASSERT_EQ(record.archived_logs.size(), 2);
  for (const ArchivedLog& archive : record.archived_logs) {
    EXPECT_EQ(count_decisions(archive.log) > 0, archive.log.node == area.masters[0]);
  }
  for (const NodeLog& log : record.final_logs) {
    EXPECT_TRUE(!is_master(area, log.node) || count_decisions(log) > 0);
  }
}

TEST_F(RunTest, KeepsThePromisesThroughEveryKindOfFailure) {
  run_scenario(3000, R"(
      {at_ms = 100, action = "fault", area = 0, repeat = 8, every_ms = 300},
      {at_ms = 0, action = "pause", area = 0, target = "holder", on = "decision", duration_ms = 50},
      {at_ms = 300, action = "cut", area = 0, target = "holder", on = "decision", duration_ms = 100},
      {at_ms = 600, action = "cut_link", area = 0, target = "random_substations:1", duration_ms = 200},
      {at_ms = 600, action = "flood", area = 0, target = "random_substations:1", datagrams_per_second = 2000, duration_ms = 200},
      {at_ms = 900, action = "impair", area = 0, target = "standby", extra_delay_ms = 6, duration_ms = 200},
      {at_ms = 900, action = "disk_full", area = 0, target = "holder", duration_ms = 200},
      {at_ms = 1200, action = "kill", area = 0, target = "area0-standby", repeat = 3, every_ms = 400},
      {at_ms = 1210, action = "restart", area = 0, target = "killed", disk = "old"},
      {at_ms = 1610, action = "restart", area = 0, target = "killed", disk = "empty"},
      {at_ms = 2010, action = "restart", area = 0, target = "killed", disk = "corrupt"},
      {at_ms = 2600, action = "clock_step", area = 0, target = "holder", offset_ms = 30})");
  EXPECT_EQ(read_run_record(get_path("run")).archived_logs.size(), 3);
}

TEST_F(RunTest, ProtectsATieLineBetweenTwoAreas) {
  directory.write_file("scenario.toml", R"(duration_ms = 500
      grid = {substations = 24, areas = 2}
      event = [{at_ms = 100, action = "fault", area = 0, element = "tie_line"}])");
  ChildProcess launcher = start_run();
  expect_exit_status(launcher, 0);
  EXPECT_EQ(read_report()["process_count"], 28);
}

TEST_F(RunTest, IsInvalidIfAnEventNeverFires) {
  run_scenario(100, R"({at_ms = 0, action = "kill", area = 0, target = "holder", on = "decision"})", 3);
}

TEST_F(RunTest, IsInvalidWithoutAViolationIfTheGridSimulatorStalls) {
  ChildProcess launcher =
      start_protected_run(20'000, R"({at_ms = 0, action = "fault", area = 0, repeat = 130, every_ms = 150})");
  std::this_thread::sleep_for(400ms);
  pause_process(find_named_process("wabp-sequencer"), 800ms);
  expect_exit_status(launcher, 3);
  EXPECT_THAT(read_report()["invalid_reasons"].dump(), HasSubstr("behind real time"));
}

TEST_F(RunTest, MeasurementsDoNotDependOnTheControlPlane) {
  ChildProcess launcher = start_protected_run(1500, R"({at_ms = 0, action = "fault", repeat = 10, every_ms = 150})");
  std::this_thread::sleep_for(400ms);
  pause_process(launcher.get_id(), 800ms);
  expect_exit_status(launcher, 0);
  EXPECT_EQ(read_report()["faults"].size(), 10);
}

TEST_F(RunTest, DividesTheLatencyOfEachCommandAmongItsStages) {
  const json report = run_scenario(800, kFaults);
  const json timing = json::parse(directory.read_file("run/command_timing.json"));
  std::vector<double> latencies_ms;
  for (const json& command : timing["commands"]) {
    double& latency_ms = latencies_ms.emplace_back();
    for (const char* key : {"master_ms", "network_ms", "emulator_ms", "substation_ms"}) {
      latency_ms += command[key].get<double>();
    }
  }
  for (const json& fault : report["faults"]) {
    if (fault["outcome"] == "on_time") {
      EXPECT_THAT(latencies_ms, testing::Contains(testing::DoubleNear(fault["latency_ms"], 0.01)));
    }
  }
}

TEST_F(RunTest, RejectsAnUnknownKeyBeforeItWritesAnything) {
  const auto scenario_file = write_scenario(100, R"({at_ms = 0, action = "fault", area = 0, positon = 0.5})");
  run_program({"wabp", "run", scenario_file, "--output", get_path("run")}, 2);
  EXPECT_THAT(read_output(), HasSubstr("positon"));
  EXPECT_FALSE(std::filesystem::exists(get_path("run")));
}

TEST_F(RunTest, SharesTheMachineWithAnotherRun) {
  write_scenario(700, kFaults);
  std::array launchers{start_run("first"), start_run("second")};
  for (ChildProcess& launcher : launchers) {
    expect_exit_status(launcher, 0);
  }
}

TEST_F(RunTest, EndsEveryProcessBeforeItExitsOnSigint) {
  ChildProcess launcher = start_protected_run(600'000);
  EXPECT_GT(find_processes().size(), 14);
  launcher.send_signal(SIGINT);
  EXPECT_EQ(launcher.wait_for_exit(), SIGINT);
  EXPECT_TRUE(find_processes().empty());
}

TEST_F(RunTest, LeavesNoProcessAfterSigkill) {
  start_protected_run(600'000).send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return find_processes().empty(); }));
}

TEST_F(RunTest, ReportsADaemonThatEndsByItself) {
  ChildProcess launcher = start_protected_run(2000);
  ::kill(find_processes("run/nodes/area0-standby/").at(0), SIGKILL);
  expect_exit_status(launcher, 1);
  EXPECT_THAT(read_report()["violations"].dump(), HasSubstr("area0-standby ended by signal 9"));
}

TEST_F(RunTest, RunsOnThreeHostsAndRefusesAHostWithAnotherSeed) {
  const auto scenario_file = write_scenario(700, kFaults);
  // The process identifier makes the loopback addresses unique on this machine.
  const auto hosts_file = directory.write_file(
      "hosts",
      fmt::format("a 127.2.{0}.{1}\nb 127.3.{0}.{1}\nc 127.4.{0}.{1}\n", ::getpid() / 256 % 256, ::getpid() % 256));
  const auto start_host = [&](const std::string& name, const std::string& seed) {
    return start_program({"wabp", "run", scenario_file, "--output", get_path("run/" + name), "--hosts", hosts_file,
                          "--host", name, "--seed", seed});
  };
  ChildProcess coordinator = start_host("a", "3");
  ChildProcess mismatched_host = start_host("b", "4");
  expect_exit_status(mismatched_host, 2);
  for (ChildProcess& host : std::array{std::move(coordinator), start_host("b", "3"), start_host("c", "3")}) {
    expect_exit_status(host, 0);
  }
  run_program({"wabp", "check", get_path("run")});
  EXPECT_EQ(read_report()["process_count"], 14);
  EXPECT_THAT(read_report().dump(), HasSubstr("udp_probe_sent_count"));
  EXPECT_EQ(read_report()["delay_mode"], "added");
}

}  // namespace
}  // namespace wabp
