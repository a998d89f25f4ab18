#include <nlohmann/json.hpp>

#include "apps/end_to_end/program_test.hpp"
#include "platform/storage/log_directory.hpp"

namespace wabp {
namespace {

using ReplacementTest = ProgramTest;

TEST_F(ReplacementTest, ReplacedSubstationsKeepTripping) {
  const auto scenario = write_scenario(6000, R"({at_ms = 100, action = "fault", repeat = 28, every_ms = 200})");
  ChildProcess launcher = start_program({"wabp", "run", scenario, "--output", get_path("run")});
  ASSERT_TRUE(wait_until([&] { return read_output().find("is protected") != std::string::npos; })) << read_output();
  std::vector<ChildProcess> replacements;
  for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
    if (!node.path().filename().string().starts_with("area")) {
      replacements.push_back(start_program({"wabp-substation", "--replace", node.path() / "config.toml"}));
      std::this_thread::sleep_for(150ms);
    }
  }
  launcher.wait_for_exit();
  for (ChildProcess& replacement : replacements) {
    replacement.send_signal(SIGTERM);
    expect_exit_status(replacement, 0);
  }

  const auto report = nlohmann::json::parse(directory.read_file("run/report.json"));
  // The launcher does not expect its daemons to exit, so it reports each one that was replaced, and nothing else.
  EXPECT_EQ(report["violations"].size(), replacements.size());
  for (const auto& violation : report["violations"]) {
    EXPECT_THAT(violation["detail"].dump(), testing::HasSubstr("exited with status 0"));
  }
  EXPECT_THAT(report["invalid_reasons"], testing::IsEmpty());
  // A plain restart refuses faults for bad quality; a host stall makes them late or loses frames.
  for (const auto& fault : report["faults"]) {
    EXPECT_NE(fault["refusal_reason"], "bad_quality") << fault;
  }
  EXPECT_TRUE(std::any_of(report["faults"].end() - 10, report["faults"].end(), [](const auto& fault) {
    return fault["cleared_by"] == "wabp";
  })) << read_output();
}

TEST_F(ReplacementTest, ReplacementWaitsUntilAFullDiskHasTakenTheQueuedEntries) {
  const auto scenario =
      write_scenario(4500, R"({at_ms = 0, action = "disk_full", target = "substations", duration_ms = 3000},
      {at_ms = 100, action = "fault", repeat = 5, every_ms = 200})");
  ChildProcess launcher = start_program({"wabp", "run", scenario, "--output", get_path("run")});
  ASSERT_TRUE(wait_until([&] { return read_output().find("is protected") != std::string::npos; })) << read_output();
  std::this_thread::sleep_for(1500ms);
  std::map<std::filesystem::path, ChildProcess> replacements;
  for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
    if (!node.path().filename().string().starts_with("area")) {
      replacements.emplace(node, start_program({"wabp-substation", "--replace", node.path() / "config.toml"}));
    }
  }
  launcher.wait_for_exit();
  std::ptrdiff_t command_count = 0;
  for (auto& [node_directory, replacement] : replacements) {
    replacement.send_signal(SIGTERM);
    replacement.wait_for_exit();
    command_count += std::ranges::count_if(read_log(node_directory / "data").entries, [](const LogEntry& entry) {
      return std::holds_alternative<CommandEntry>(entry);
    });
  }
  EXPECT_GT(command_count, 0) << read_output();
}

}  // namespace
}  // namespace wabp
