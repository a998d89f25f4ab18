// The ids and areas that an order and its reversal reach in a rollout.

#include "apps/end_to_end/station_order_test.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

class RolloutReachTest : public StationOrderTest {
 protected:
  /// Plans a rollout in which L1 stays in area 0, with a new id. Keeps the planned files in "planned".
  void plan_renewal() const {
    add_fourth_breaker();
    exchange_tie_lines("run");
    revise_plan("run");
    std::filesystem::copy(get_path("run"), get_path("planned"), std::filesystem::copy_options::recursive);
  }

  /// Restarts the nodes with the files in `source`.
  void deploy_files(const std::string& source) {
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      for (const char* file : {"config.toml", "keys.toml"}) {
        std::filesystem::copy(get_path(source + "/nodes") / node.path().filename() / file, node.path() / file,
                              std::filesystem::copy_options::overwrite_existing);
      }
    }
    restart_nodes();
  }

  void start_deployment() {
    write_plan("run");
    start_with_copy();
  }

  void run_step(const std::string& step) const { run_order("run", {"rollout", step}, 0); }

  /// Returns the inhibition that the masters in `path` give for the zone `name`, or "".
  std::string read_zone_inhibition(const std::string& name, const std::string& path = "run") const {
    const nlohmann::json status = query_run({"status"}, path);
    for (const nlohmann::json& area : status.at("areas")) {
      for (const nlohmann::json& zone : area.at("unprotected_zones")) {
        if (zone.at("zone") == name && !zone.at("inhibition").is_null()) {
          return zone.at("inhibition");
        }
      }
    }
    return "";
  }
};

TEST_F(RolloutReachTest, SavedBlockOfALineWithANewIdBindsAtOnceAndAfterAnAbort) {
  start_deployment();
  plan_renewal();
  run_step("begin");
  run_order("run", {"block", "--zone", "L1"}, 0);
  expect_zone_inhibition("L1", "rollout_awaits_files");
  run_step("abort");
  expect_zone_inhibition("L1", "operator_block");
}

TEST_F(RolloutReachTest, BlockWithAMastersFilesIsNotConfirmedButOutlastsAnAbort) {
  start_deployment();
  plan_renewal();
  run_step("begin");
  restart_nodes();
  EXPECT_THAT(run_order("run/nodes/area0-primary", {"block", "--zone", "L1"}, 1), HasSubstr("NOT confirmed: moved"));
  deploy_files("copy");
  run_step("abort");
  expect_zone_inhibition("L1", "operator_block");
}

TEST_F(RolloutReachTest, BlockThatWasLiftedAfterAnAbortStaysLiftedInTheNextCommit) {
  start_deployment();
  plan_renewal();
  run_step("begin");
  restart_nodes();
  run_order("run", {"block", "--zone", "L1"}, 0);
  run_order("run", {"shadow", "on", "--zone", "L1"}, 0);
  deploy_files("copy");
  run_step("abort");
  run_order("copy", {"unblock", "--zone", "L1"}, 0);
  deploy_files("planned");
  run_step("commit");
  expect_zone_inhibition("L1", "shadow_mode");
}

TEST_F(RolloutReachTest, SavedReversalOnANewIdEndsThePredecessorsOrderInAnAbortAndInACommit) {
  start_deployment();
  for (const std::string step : {"abort", "commit"}) {
    run_order("copy", {"shadow", "on", "--zone", "L1"}, 0);
    if (step == "abort") {
      plan_renewal();
    }
    run_step("begin");
    run_order("run", {"shadow", "off", "--zone", "L1"}, 0);
    if (step == "commit") {
      restart_nodes();
    }
    run_step(step);
    expect_zone_inhibition("L1", "");
  }
}

TEST_F(RolloutReachTest, SavedUnblockOfOneBusbarLeavesTheOtherBlockedAtTheCommit) {
  write_double_busbar(true);
  start_deployment();
  run_order("run", {"block", "--zone", "ALD_A + ALD_B"}, 0);
  separate_busbars_in_rollout();
  EXPECT_THAT(run_order("run", {"unblock", "--zone", "ALD_A"}, 1), HasSubstr("saved for `commit`"));
  run_step("commit");
  expect_zone_inhibition("ALD_A", "");
  expect_zone_inhibition("ALD_B", "operator_block");
}

TEST_F(RolloutReachTest, SavedBlockThatAnAbortWouldDropIsNotConfirmed) {
  start_deployment();
  append_rows("lines.csv", "L10,Glenholt,Farrow,,110,27.5,3.3,10.7,1,yes\n");
  revise_plan("run", {"--areas", "1"});
  run_step("begin");
  EXPECT_THAT(run_order("run", {"block", "--zone", "L10"}, 1), HasSubstr("NOT confirmed for `abort`"));
  restart_nodes();
  run_step("commit");
  expect_zone_inhibition("L10", "operator_block");
}

TEST_F(RolloutReachTest, MergeKeepsAnAreasBlockOnItsNeighborsFailureStageAndOnItsNewPlant) {
  start_deployment();
  run_order("run", {"block", "--area", "1"}, 0);
  append_rows("substations.csv", "Inwood,50.90,9.50,50,10,0,110\n");
  append_rows("lines.csv", "L10,Inwood,Farrow,,110,27.5,3.3,10.7,1,yes\n");
  append_rows("links.csv", "F10,Inwood,Farrow,fiber,0.3,1000,\nF11,Inwood,Dunmere,fiber,0.3,1000,\n");
  directory.write_file("addresses.csv",
                       directory.read_file("addresses.csv") + "Inwood,127.1.0.99:" + get_port() + "\n");
  for (const std::string master : {"area1-primary", "area1-standby"}) {
    const std::string rows = directory.read_file("addresses.csv");
    const std::size_t start = rows.find(master);
    replace_text("addresses.csv", rows.substr(start, rows.find('\n', start) + 1 - start), "");
  }
  revise_plan("run", {"--areas", "1", "--addresses", get_path("addresses.csv")});
  deploy_with_rollout();
  expect_zone_inhibition("breaker of L4 at Dunmere 220kV", "operator_block");
  expect_zone_inhibition("Inwood 110kV", "operator_block");
  expect_zone_inhibition("L4", "");
  expect_zone_inhibition("breaker of CB3", "");
}

TEST_F(RolloutReachTest, BeginReleasesTheZonesOfAnOutdatedMasterThatIsDown) {
  start_deployment();
  add_fourth_breaker();
  revise_plan("run");
  restart_nodes();
  stop_node("area0-standby");
  exchange_tie_lines("run");
  run_step("begin");
  start_node(get_path("copy/nodes/area0-standby"));
  const std::string path = "copy/nodes/area0-standby";
  ASSERT_TRUE(wait_until([&] { return read_zone_inhibition("L4", path) == "rollout_awaits_files"; }));
  // The dry runs at the substations, which have later files and have released their zones, can add `operator_block`.
  EXPECT_THAT(read_zone_inhibition("breaker of CB2", path),
              has_known_bug("`begin` does not release the zones of an outdated master that is down",
                            "rollout_awaits_files", testing::AnyOf("", "operator_block")));
}

TEST_F(RolloutReachTest, CommitFromASnapshotKeepsABlockThatWasSavedSince) {
  start_deployment();
  exchange_tie_lines("run");
  run_step("begin");
  stop_nodes();
  // A snapshot also restores the files' times of status change, which the rename of their directory preserves.
  const std::string state = directory.read_file("run/running/rollout.state");
  std::filesystem::rename(get_path("run/running/rollout.origin"), get_path("origin"));
  run_order("run", {"block", "--zone", "L4"}, 0);
  directory.write_file("run/running/rollout.state", state);
  std::filesystem::rename(get_path("origin"), get_path("run/running/rollout.origin"));
  restart_nodes();
  run_step("commit");
  ASSERT_TRUE(wait_until([&] { return read_zone_inhibition("L4") != "rollout_awaits_commit"; }));
  // A dry run from before the commit can add `operator_block` for a moment.
  std::string inhibition;
  wait_until([&] { return (inhibition = read_zone_inhibition("L4")).empty(); });
  EXPECT_THAT(inhibition, has_known_bug("a commit from a snapshot misses a later saved block", "operator_block", ""));
}

TEST_F(RolloutReachTest, AddedLineTakesTheBlockOfARemovedOneWhoseAreaWasMergedAway) {
  const std::string row = "L10,Glenholt,Farrow,,110,27.5,3.3,10.7,1,yes\n";
  append_rows("lines.csv", row);
  start_deployment();
  edit_grid(row, "");
  revise_plan("run");
  run_order("copy", {"block", "--zone", "L10"}, 0);
  restart_nodes();
  revise_plan("run", {"--areas", "1"});
  deploy_with_rollout();
  append_rows("lines.csv", "L11,Elstow,Farrow,,110,27.5,3.3,10.7,1,yes\n");
  revise_plan("run");
  restart_nodes();
  EXPECT_THAT(
      read_zone_inhibition("L11"),
      has_known_bug("a merge drops the orders on the removed plant of the area that ends", "operator_block", ""));
}

}  // namespace
}  // namespace wabp
