#include "apps/end_to_end/two_area_test.hpp"
#include "operations/history/text_formats.hpp"
#include "platform/config/config_file.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/storage/sqlite_log_store.hpp"
#include "protocol/replication/deterministic_log_service.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

/// The nodes run from the plan's directory, so restart_nodes() deploys the planned files.
class RolloutTest : public TwoAreaTest {
 protected:
  void start_deployment() {
    write_plan("run");
    restart_nodes();
  }

  std::string run_rollout(const std::string& step, int expected_exit_status = 0) const {
    return run_order("run", {"rollout", step}, expected_exit_status);
  }

  void exchange_running_and_planned_files() const {
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      for (const std::string file : {"/config.toml", "/keys.toml"}) {
        const std::string name = node.path().filename().string() + file;
        const std::string planned = directory.read_file("run/nodes/" + name);
        directory.write_file("run/nodes/" + name, directory.read_file("run/running/nodes/" + name));
        directory.write_file("run/running/nodes/" + name, planned);
      }
    }
  }

  void restore_running_files_in_place() const {
    std::filesystem::copy(get_path("run/running/nodes"), get_path("run/nodes"),
                          std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing);
  }

  /// Lists the planner's key in each area, and with `lists_guest` that of guest.key.
  void write_operators(bool lists_guest) const {
    nlohmann::json plan = nlohmann::json::parse(directory.read_file("run/plan.json"));
    const OperatorKey guest{.name = "guest", .seed = {7}};
    write_operator_key(get_path("guest.key"), guest);
    for (nlohmann::json& area : plan["areas"]) {
      area["operators"] = nlohmann::json::array();
      for (const OperatorKey& key : {read_operator_key(get_path("run/operator.key")), guest}) {
        if (lists_guest || key.name != guest.name) {
          area["operators"].push_back({{"name", key.name}, {"public_key", make_operator_config(key).public_key}});
        }
      }
    }
    directory.write_file("run/plan.json", plan.dump());
    run_program({"wabp", "plan", "--verify", get_path("run"), "--output", get_path("run")});
  }

  void expect_failed_guest_unblock(const std::string& zone) const {
    run_program({"wabp", "unblock", get_path("run"), "--zone", zone, "--key", get_path("guest.key")}, 1);
  }

  void copy_release_060_directory() const {
    std::filesystem::copy(WABP_SOURCE_DIRECTORY "/tests/apps/end_to_end/data/release-0.6.0-moved", directory.get_path(),
                          std::filesystem::copy_options::recursive);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_path("run"))) {
      // Git does not keep the mode of the key files.
      std::filesystem::permissions(entry.path(), std::filesystem::perms::owner_all);
      if (entry.path().filename() == "config.toml") {
        replace_text(entry.path(), ":45871", ":" + get_port());
      }
    }
  }

  void remove_logs(const std::vector<std::string>& nodes) {
    stop_nodes();
    for (const std::string& node : nodes) {
      std::filesystem::remove_all(get_path("run/nodes/" + node + "/data"));
    }
  }

  /// The substations measure nothing, so this adds to the stopped `master`'s log that it covered all of them.
  void log_coverage(const std::string& master, TickInterval ticks) const {
    const MasterDaemonConfig config = read_master_config(get_path("run/nodes/" + master + "/config.toml"));
    CoverageEntry entry{config.master.id, config.master.area.id, ticks.until};
    for (std::uint16_t node = 0; node < 12; ++node) {
      if (!is_master(config.master.area, NodeId{node})) {
        entry.substations.push_back({NodeId{node}, ticks.from});
      }
    }
    SqliteLogStore store(config.runtime.data_directory, AccessMode::read_write);
    const auto log = make_deterministic_log_service(config.master, store, Incarnation{}, {});
    log->append_entry(entry);
    log->flush_entries();
  }

  nlohmann::json query_decisions(const std::string& zone, TickInterval ticks) const {
    return query_run(
        {"decisions", "--zone", zone, "--from", format_time(ticks.from), "--until", format_time(ticks.until - 1ms)});
  }
};

TEST_F(RolloutTest, BlocksFromBeforeAndDuringARolloutFollowTheirZones) {
  start_deployment();
  run_order("run", {"block", "--zone", "L4", "--reason", "CT work"}, 0);
  exchange_tie_lines("run");
  EXPECT_THAT(run_rollout("commit", 1), HasSubstr("runs the files that give it the zone"));
  run_rollout("begin");
  run_rollout("begin");
  EXPECT_THAT(run_order("run/nodes/area0-primary", {"block", "--zone", "L6"}, 1), HasSubstr("unknown_target"));
  EXPECT_THAT(run_order("run", {"block", "--zone", "L6"}, 0), HasSubstr("Saved for the rollout"));
  EXPECT_THAT(run_order("run", {"block", "--breaker", "Aldwick/L4"}, 0), HasSubstr("Saved for the rollout"));
  remove_logs({"Aldwick", "Dunmere", "area0-primary", "area1-standby"});
  restart_nodes();
  expect_zone_inhibition("L4", "rollout_awaits_commit");
  EXPECT_THAT(run_order("run/nodes/area1-primary", {"block", "--zone", "L4"}, 1), HasSubstr("NOT confirmed: moved"));
  run_rollout("commit");
  EXPECT_FALSE(std::filesystem::exists(get_path("run/running")));
  expect_blocks(testing::IsSupersetOf({"1 L4", "0 L6", "1 Aldwick/9"}));
  EXPECT_THAT(query_run({"audit"}).dump(), HasSubstr(R"("action":"adopt")"));
  EXPECT_THAT(run_rollout("commit"), HasSubstr("No zone awaits"));
  EXPECT_THAT(run_order("run/nodes/area0-primary", {"unblock", "--zone", "id:4"}, 1),
              HasSubstr("area 1 may now have this zone"));
  for (const auto& [option, target] : {std::pair("--zone", "L4"), {"--zone", "L6"}, {"--breaker", "Aldwick/L4"}}) {
    run_order("run", {"unblock", option, target}, 0);
  }
  expect_blocks(IsEmpty());
  expect_zone_inhibition("L4", "");
}

TEST_F(RolloutTest, AreaOrdersBecomeZoneOrders) {
  start_deployment();
  copy_plan();
  exchange_tie_lines("run");
  connect_copy();
  run_order("copy", {"shadow", "on", "--area", "0"}, 0);
  run_order("copy", {"block", "--area", "1"}, 0);
  run_rollout("begin");
  restart_nodes();
  run_rollout("commit");
  run_order("run", {"unblock", "--area", "1"}, 0);
  expect_zone_inhibition("L4", "shadow_mode");
  run_order("run", {"shadow", "off", "--area", "1"}, 0);
  run_order("run", {"shadow", "off", "--area", "0"}, 0);
  expect_zone_inhibition("L4", "");
  expect_zone_inhibition("L6", "operator_block");
  EXPECT_THAT(query_run({"status"}).dump(), HasSubstr("from operator: block of area 1"));
}

TEST_F(RolloutTest, AreaBlockDuringASplitFollowsTheZonesThatItsMastersNoLongerRun) {
  const std::string addresses = directory.read_file("addresses.csv");
  directory.write_file("one_area.csv", addresses.substr(0, addresses.find("area1-primary")));
  revise_plan("run", {"--addresses", get_path("one_area.csv"), "--min-master-distance-km", "10"});
  restart_nodes();
  copy_plan();
  connect_copy();
  revise_plan("run", {"--addresses", get_path("addresses.csv"), "--areas", "2", "--min-area-size", "3"});
  run_rollout("begin");
  restart_nodes();
  EXPECT_THAT(run_order("copy", {"block", "--area", "0"}, 1), HasSubstr("has left area 0"));
  EXPECT_THAT(run_order("run", {"block", "--area", "0"}, 0), HasSubstr("Saved for the rollout"));
  run_rollout("commit");
  for (const char* zone : {"L1", "L7"}) {
    expect_zone_inhibition(zone, "operator_block");
  }
}

TEST_F(RolloutTest, AbortNeedsTheRunningFilesAndKeepsABlockFromTheNewArea) {
  start_deployment();
  exchange_tie_lines("run");
  run_rollout("begin");
  restart_nodes();
  run_order("run", {"block", "--zone", "L4"}, 0);
  EXPECT_THAT(run_rollout("abort", 1), HasSubstr("running/nodes"));
  exchange_running_and_planned_files();
  restart_nodes();
  exchange_running_and_planned_files();
  run_rollout("abort");
  expect_blocks(Contains("0 L4"));
  expect_zone_inhibition("L6", "");
  exchange_tie_lines("run");
  EXPECT_FALSE(std::filesystem::exists(get_path("run/running")));
}

TEST_F(RolloutTest, MergeTakesBlocksFromTheRemovedAreaAtEveryStep) {
  start_deployment();
  revise_plan("run", {"--areas", "1"});
  EXPECT_THAT(run_order("run", {"shadow", "on", "--area", "0"}, 1), HasSubstr("NOT confirmed: moved"));
  run_order("run", {"shadow", "off", "--area", "0"}, 0);
  run_order("run", {"block", "--zone", "L7"}, 0);
  run_rollout("begin");
  run_order("run", {"block", "--zone", "L3"}, 0);
  remove_logs({"Dunmere", "Farrow"});
  run_order("run", {"block", "--zone", "L6"}, 0);
  restart_nodes();
  run_rollout("commit");
  expect_blocks(UnorderedElementsAre("0 L7", "0 L3", "0 L6"));
}

TEST_F(RolloutTest, HistoryOfAMergedZoneIsIncompleteBeforeTheMerge) {
  start_deployment();
  const Tick now = to_tick(read_system_time());
  const TickInterval ticks{now, now + 10ms};
  stop_nodes();
  log_coverage("area0-primary", ticks);
  log_coverage("area1-primary", ticks);
  restart_nodes();
  ASSERT_TRUE(wait_until([&] { return query_decisions("L7", ticks)["complete"] == true; }));
  revise_plan("run", {"--areas", "1"});
  run_rollout("begin");
  restart_nodes();
  run_rollout("commit");
  // Area 0 has always owned L4.
  ASSERT_TRUE(wait_until([&] { return query_decisions("L4", ticks)["complete"] == true; }));
  const nlohmann::json answer = query_decisions("L7", ticks);
  EXPECT_EQ(answer["complete"], false);
  ASSERT_EQ(answer["gaps"].size(), 1);
  EXPECT_EQ(answer["gaps"][0]["from"], format_time(ticks.from));
  EXPECT_THAT(answer["gaps"][0]["substations"].dump(), HasSubstr("Farrow"));
  EXPECT_EQ(
      query_run({"decisions", "--from", format_time(ticks.from), "--until", format_time(ticks.from + 9ms)})["gaps"]
          .size(),
      1);
}

TEST_F(RolloutTest, PlanThatHasNeverRunNeedsSkipBlockCheck) {
  write_plan("run");
  revise_plan("run", {"--areas", "1"});
  restart_nodes();
  EXPECT_THAT(run_rollout("commit", 1), HasSubstr("no master of area 1 answers"));
  run_order("run", {"rollout", "commit", "--skip-block-check"}, 0);
  expect_zone_inhibition("L7", "");

  // The `adopt` is lost with all logs.
  remove_logs({"Aldwick", "Brenmoor", "Calder", "Dunmere", "Elstow", "Farrow", "Glenholt", "Höllental", "area0-primary",
               "area0-standby"});
  restart_nodes();
  expect_zone_inhibition("L7", "rollout_awaits_commit");
  EXPECT_THAT(run_rollout("commit", 1), HasSubstr("--skip-block-check"));
  run_order("run", {"rollout", "commit", "--skip-block-check"}, 0);
  expect_zone_inhibition("L7", "");
}

TEST_F(RolloutTest, RejectedOrUnlistedKeySavesNoOrder) {
  write_plan("run");
  write_operators(/*lists_guest=*/false);
  restart_nodes();
  run_order("run", {"block", "--zone", "L4"}, 0);
  exchange_tie_lines("run");
  run_rollout("begin");
  stop_nodes();
  expect_failed_guest_unblock("L4");
  restart_nodes();
  // Only the masters know that the key is not valid yet.
  write_operators(/*lists_guest=*/true);
  expect_failed_guest_unblock("L4");
  EXPECT_THAT(read_output(), testing::Not(HasSubstr("Saved for the rollout")));
  run_rollout("commit");
  expect_blocks(Contains("1 L4"));
}

TEST_F(RolloutTest, AbortRestoresNoRevokedOperator) {
  write_plan("run");
  write_operators(/*lists_guest=*/true);
  restart_nodes();
  run_order("run", {"block", "--zone", "L1"}, 0);
  exchange_tie_lines("run");
  run_rollout("begin");
  write_operators(/*lists_guest=*/false);
  restore_running_files_in_place();
  restart_nodes();
  run_rollout("abort");
  expect_failed_guest_unblock("L1");
  expect_blocks(ElementsAre("0 L1"));
}

TEST_F(RolloutTest, AbortArmsTheZonesAfterTheRunningFilesReplacedThePlannedOnes) {
  start_deployment();
  exchange_tie_lines("run");
  run_rollout("begin");
  stop_nodes();
  run_order("run", {"block", "--zone", "L6"}, 0);
  restore_running_files_in_place();
  restart_nodes();
  run_rollout("commit", 1);
  EXPECT_THAT(run_rollout("abort"), testing::Not(HasSubstr("Aborted: 0 zones")));
  expect_zone_inhibition("L4", "");
  expect_zone_inhibition("L6", "operator_block");
}

TEST_F(RolloutTest, DirectoryFromBeforeTheRevisionArmsReleasedZonesOnlyWithSkipBlockCheck) {
  start_deployment();
  run_order("run", {"block", "--zone", "L6"}, 0);
  copy_plan();
  connect_copy();
  exchange_tie_lines("run");
  run_rollout("begin");
  expect_zone_inhibition("L4", "rollout_awaits_files");
  EXPECT_THAT(run_order("copy", {"rollout", "abort"}, 1), HasSubstr("is released"));
  run_order("copy", {"rollout", "abort", "--skip-block-check"}, 0);
  expect_zone_inhibition("L4", "");
  expect_zone_inhibition("L6", "operator_block");
  restart_nodes();
  EXPECT_THAT(run_order("copy", {"rollout", "commit"}, 1), HasSubstr("has other files"));
}

TEST_F(RolloutTest, CopyFromAfterBeginSavesNoOrderAndArmsNothing) {
  start_deployment();
  exchange_tie_lines("run");
  run_rollout("begin");
  stop_nodes();
  copy_plan();
  connect_copy();
  run_order("run", {"block", "--zone", "L4"}, 0);
  EXPECT_THAT(run_order("copy", {"block", "--zone", "L6"}, 1), HasSubstr("is a copy of the directory"));
  restart_nodes();
  EXPECT_THAT(run_order("copy", {"rollout", "commit"}, 1), HasSubstr("began in another copy"));
  run_rollout("commit");
  run_order("copy", {"rollout", "commit"}, 0);
  expect_blocks(ElementsAre("1 L4"));
}

TEST_F(RolloutTest, RestoredStateFileArmsNothing) {
  start_deployment();
  exchange_tie_lines("run");
  run_rollout("begin");
  stop_nodes();
  const std::string earlier_state = directory.read_file("run/running/rollout.state");
  run_order("run", {"block", "--zone", "L4"}, 0);
  directory.write_file("run/running/rollout.state", earlier_state);
  restart_nodes();
  EXPECT_THAT(run_rollout("commit", 1), HasSubstr("began in another copy"));
  expect_zone_inhibition("L4", "rollout_awaits_commit");
}

/// Area 7 stands for one that release 0.6.0 merged into area 1.
TEST_F(RolloutTest, CommitNeedsTheOrdersOfAnAreaThatRelease060Removed) {
  copy_release_060_directory();
  restart_nodes();
  copy_plan();
  connect_copy();
  for (const std::string master : {"area1-primary", "area1-standby"}) {
    replace_text("copy/nodes/" + master + "/config.toml", "area = 0, until_revision", "area = 7, until_revision");
  }
  EXPECT_THAT(run_order("copy", {"rollout", "commit"}, 1), HasSubstr("may have blocks in its former area 7"));
  expect_zone_inhibition("L4", "rollout_awaits_commit");
  EXPECT_THAT(run_order("copy", {"rollout", "commit", "--skip-block-check"}, 0), HasSubstr("Adopted 10 zones"));
}

TEST_F(RolloutTest, DamagedStateIsAnError) {
  start_deployment();
  exchange_tie_lines("run");
  run_rollout("begin");
  std::string state = directory.read_file("run/running/rollout.state");
  state[1] ^= 2;
  directory.write_file("run/running/rollout.state", state);
  EXPECT_THAT(run_rollout("commit", 2), HasSubstr("rollout.state is unreadable or damaged"));
}

/// Release 0.6.0 wrote the directory. Area 0 had blocks of L1 and L4, and was in shadow mode, when it gave L4 to area 1
/// for L2 and L6. Never regenerate these files.
TEST_F(RolloutTest, CommitSignsTheOrdersThatRelease060Inherited) {
  copy_release_060_directory();
  const nlohmann::json audit = nlohmann::json::parse(directory.read_file("expected/audit.json"));
  EXPECT_EQ(query_run({"audit"})["orders"], audit.at("orders"));
  run_program({"wabp", "plan", "--verify", get_path("run")});
  restart_nodes();
  expect_zone_inhibition("L1", "operator_block");
  expect_zone_inhibition("L4", "rollout_awaits_commit");
  expect_zone_inhibition("L6", "rollout_awaits_commit");
  EXPECT_THAT(run_rollout("commit"), HasSubstr("Adopted 10 zones"));
  EXPECT_THAT(run_rollout("commit"), testing::Not(HasSubstr("Adopted")));
  run_order("run", {"shadow", "off", "--area", "0"}, 0);
  expect_zone_inhibition("L6", "");
  expect_zone_inhibition("L4", "operator_block");
  run_order("run", {"unblock", "--zone", "L4"}, 0);
  expect_zone_inhibition("L4", "shadow_mode");
  run_order("run", {"shadow", "off", "--area", "1"}, 0);
  expect_blocks(ElementsAre("0 L1"));
}

}  // namespace
}  // namespace wabp
