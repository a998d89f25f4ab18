#include <nlohmann/json.hpp>

#include "apps/end_to_end/program_test.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

using WatchdogProcessTest = ProgramTest;

TEST_F(WatchdogProcessTest, GrantsWhenTheProcessFailsAndNotWhenTheHostDoes) {
  const auto scenario = write_scenario(1500, R"(
      {at_ms = 100, action = "fault", repeat = 3, every_ms = 600},
      {at_ms = 100, action = "pause", scope = "process", target = "holder", on = "decision", duration_ms = 50},
      {at_ms = 700, action = "kill", scope = "process", target = "holder", on = "decision"},
      {at_ms = 800, action = "restart", target = "killed"},
      {at_ms = 1300, action = "kill", scope = "host", target = "holder", on = "decision"})");
  run_program({"wabp", "run", scenario, "--output", get_path("run")});
  const RunRecord record = read_run_record(get_path("run"));
  std::vector<bool> has_grants;
  for (const InjectedEvent& event : record.events) {
    has_grants.push_back(std::ranges::any_of(record.traffic.peer_grants, [&](const PeerGrantInterval& grant) {
      return grant.granter == event.targets.at(0) && grant.cause == HandoverCause::holder_silent &&
             grant.first_sent_at >= event.at && grant.first_sent_at < event.at + 50ms;
    }));
  }
  EXPECT_THAT(has_grants, testing::ElementsAre(true, true, false, false));
}

TEST_F(WatchdogProcessTest, ItsFailureRaisesAnAlarmAndTheMasterContinues) {
  const auto scenario = write_scenario(60'000, "");
  const ChildProcess launcher = start_program({"wabp", "run", scenario, "--output", get_path("run")});
  const auto read_status = [&] {
    std::filesystem::remove(get_path("status.log"));
    ChildProcess::spawn_program({.arguments = {WABP_PROGRAM_DIRECTORY "/wabp", "status", get_path("run"), "--json"},
                                 .output_file = get_path("status.log")})
        .wait_for_exit();
    return nlohmann::json::parse(directory.read_file("status.log"), nullptr, false);
  };
  const auto has_holder = [&] {
    const nlohmann::json status = read_status();
    return status.is_object() && !status["areas"].at(0)["holder"].is_null();
  };
  const auto has_alarm = [&] { return read_status().dump().find("watchdog_failed") != std::string::npos; };
  ASSERT_TRUE(wait_until(has_holder));
  EXPECT_FALSE(has_alarm());

  const std::vector<pid_t> master_ids = find_processes("run/nodes/area0-primary");
  ASSERT_EQ(master_ids.size(), 1);
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t process_id = 0;
    pid_t parent_id = 0;
    std::string name;
    char state = 0;
    std::ifstream(entry.path() / "stat") >> process_id >> name >> state >> parent_id;
    if (parent_id == master_ids[0] && name == "(wabp-watchdog)") {
      ::kill(process_id, SIGKILL);
    }
  }
  EXPECT_TRUE(wait_until(has_alarm));
  EXPECT_TRUE(wait_until(has_holder));
  EXPECT_EQ(find_processes("run/nodes/area0-primary"), master_ids);
}

}  // namespace
}  // namespace wabp
