#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>
#include <thread>

#include "end_to_end/operator_test.hpp"
#include "runtime/udp_socket.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Runs the example grid in two areas, without measurements. Area 0 owns the tie line L4, whose breaker Dunmere/8 is on
/// a bus of area 1, beside Dunmere/7 of L3.
class OrderDistributionTest : public OperatorTest {
 protected:
  void SetUp() override {
    std::filesystem::copy(WABP_SOURCE_DIRECTORY "/examples/small-grid", get_path("grid"));
    std::string addresses = "node,address\n";
    int host_number = 0;
    for (const char* node : {"Aldwick", "Brenmoor", "Calder", "Dunmere", "Elstow", "Farrow", "Glenholt", "Höllental",
                             "area0-primary", "area0-standby", "area1-primary", "area1-standby"}) {
      addresses += fmt::format("{},127.1.0.{}:{}\n", node, ++host_number, port_reservation_.get_local_address().port);
    }
    directory.write_file("addresses.csv", addresses);
  }

  void replace_text(const std::string& file, const std::string& text, const std::string& replacement) const {
    directory.write_file(file, boost::replace_all_copy(directory.read_file(file), text, replacement));
  }

  void edit_grid(const std::string& text, const std::string& replacement) const {
    for (const auto& table : std::filesystem::directory_iterator(get_path("grid"))) {
      replace_text(table.path(), text, replacement);
    }
  }

  void write_plan(const std::string& name) const {
    run_program({"wabp", "plan", get_path("grid"), "--output", get_path(name), "--addresses", get_path("addresses.csv"),
                 "--areas", "2", "--min-area-size", "3", "--min-master-distance-km", "10"});
  }

  void revise_plan(const std::string& name, std::vector<std::string> arguments = {}) const {
    arguments.insert(arguments.begin(), {"wabp", "plan", get_path("grid"), "--output", get_path(name)});
    run_program(arguments);
  }

  void copy_plan() const {
    std::filesystem::copy(get_path("run"), get_path("copy"), std::filesystem::copy_options::recursive);
  }

  void exchange_tie_lines_in_copy() const {
    nlohmann::json plan = nlohmann::json::parse(directory.read_file("copy/plan.json"));
    std::swap(plan["areas"][0]["tie_lines"], plan["areas"][1]["tie_lines"]);
    directory.write_file("copy/plan.json", plan.dump());
    run_program({"wabp", "plan", "--verify", get_path("copy"), "--output", get_path("copy")});
  }

  void install_configs_from_copy() const {
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      for (const char* file : {"config.toml", "keys.toml"}) {
        std::filesystem::rename(get_path("copy/nodes") / node.path().filename() / file, node.path() / file);
      }
    }
  }

  /// Lets the plan in "copy" find the running masters.
  void connect_copy() const {
    for (const std::string master : {"area0-primary", "area0-standby", "area1-primary", "area1-standby"}) {
      const std::string data_directory = "/nodes/" + master + "/data";
      std::filesystem::remove_all(get_path("copy" + data_directory));
      std::filesystem::create_symlink(get_path("run" + data_directory), get_path("copy" + data_directory));
    }
  }

  void stop_nodes() { daemons_.clear(); }

  void restart_nodes() {
    stop_nodes();
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      const std::filesystem::path file = node.path() / "config.toml";
      replace_text(file, R"(polling = "automatic")", R"(polling = "sleep")");
      const bool is_master = node.path().filename().string().starts_with("area");
      daemons_.push_back(start_program({is_master ? "wabp-master" : "wabp-substation", "--config", file}));
    }
    const auto are_areas_ready = [&] {
      const nlohmann::json status = query_run({"status"});
      return status.is_object() && std::ranges::all_of(status["areas"], [](const nlohmann::json& area) {
               return area["standby_fit"] == nlohmann::json(true) &&
                      area["alarms"].dump().find("orders_unknown") == std::string::npos && area["errors"].empty();
             });
    };
    ASSERT_TRUE(wait_until(are_areas_ready)) << read_output();
  }

  /// Returns the command's output.
  std::string run_order(const std::string& path, std::vector<std::string> arguments, int expected_exit_status) const {
    const std::size_t offset = read_output().size();
    arguments.insert(arguments.begin(), "wabp");
    arguments.insert(arguments.end(),
                     {get_path(path), "--key", get_path("run/operator.key"), "--timeout-ms", timeout_ms});
    run_program(arguments, expected_exit_status);
    return read_output().substr(offset);
  }

  /// Waits until the orders in force, each as "AREA TARGET", satisfy `matcher`.
  void expect_blocks(const testing::Matcher<std::vector<std::string>>& matcher) const {
    std::vector<std::string> blocks;
    wait_until([&] {
      blocks.clear();
      const nlohmann::json status = query_run({"status"});
      for (const nlohmann::json& area : status.at("areas")) {
        for (const nlohmann::json& order : area["active_orders"]) {
          blocks.push_back(area["area"].dump() + " " + order["target"].get<std::string>());
        }
      }
      return matcher.Matches(blocks);
    });
    EXPECT_THAT(blocks, matcher);
  }

  /// Gives an order with the running files, stops the nodes and installs the plan in "copy".
  void order_before_rollout(const std::vector<std::string>& arguments) {
    restart_nodes();
    run_order("run", arguments, 0);
    stop_nodes();
    for (const std::string master :
         {"/nodes/area1-primary", "/nodes/area1-standby", "/nodes/area0-primary", "/nodes/area0-standby"}) {
      if (!std::filesystem::exists(get_path("copy" + master))) {
        std::filesystem::remove_all(get_path("run" + master));
      }
    }
    std::filesystem::rename(get_path("copy/plan.json"), get_path("run/plan.json"));
    install_configs_from_copy();
  }

  /// Polls for 2 s, which is 20 times as long as the transfer of a block takes.
  bool is_zone_blocked(const std::string& name) const {
    for (int attempt = 0; attempt < 10; ++attempt) {
      const nlohmann::json status = query_run({"status"});
      for (const nlohmann::json& area : status.at("areas")) {
        for (const nlohmann::json& zone : area["unprotected_zones"]) {
          if (zone["zone"] == name && zone["reason"] == "operator_block") {
            return true;
          }
        }
      }
      std::this_thread::sleep_for(200ms);
    }
    return false;
  }

  void pause_substations() const {
    std::size_t index = 0;
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      if (const ChildProcess& daemon = daemons_.at(index++); !node.path().filename().string().starts_with("area")) {
        daemon.send_signal(SIGSTOP);
      }
    }
  }

  std::string timeout_ms = "60000";

 private:
  UdpSocket port_reservation_{SocketAddress{}};
  std::vector<ChildProcess> daemons_;
};

TEST_F(OrderDistributionTest, BreakerOrderBindsEveryAreaOrNamesTheOneThatItMissed) {
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--breaker", "Dunmere/L4"}, 0);
  expect_blocks(ElementsAre("0 Dunmere/8", "1 Dunmere/8"));
  EXPECT_THAT(run_order("run/nodes/area1-primary", {"unblock", "--breaker", "Dunmere/8"}, 1),
              HasSubstr("area 0 may trip this breaker too"));
  run_order("run", {"unblock", "--breaker", "Dunmere/L4"}, 0);
  expect_blocks(IsEmpty());

  EXPECT_THAT(run_order("run/nodes/area1-primary", {"block", "--breaker", "Dunmere/L3"}, 1),
              HasSubstr("area 0 may trip this breaker too"))
      << "through the breaker-failure stage of L4";
  EXPECT_THAT(run_order("run/nodes/area0-primary", {"block", "--breaker", "Dunmere/L4"}, 1),
              HasSubstr("area 1 may trip this breaker too"));
  // The other bus of that substation has no tie line.
  run_order("run/nodes/area1-primary", {"block", "--breaker", "Dunmere/L7"}, 0);
}

TEST_F(OrderDistributionTest, BlockReachesTheRunningOwnerWhileARevisionAwaitsItsRollout) {
  write_plan("run");
  copy_plan();
  exchange_tie_lines_in_copy();
  connect_copy();
  restart_nodes();
  run_order("copy", {"block", "--breaker", "Dunmere/8"}, 0);
  expect_blocks(ElementsAre("0 Dunmere/8", "1 Dunmere/8"));
  run_order("copy", {"unblock", "--breaker", "Dunmere/L4"}, 0);
  run_order("copy", {"block", "--zone", "L4"}, 0);
  expect_blocks(ElementsAre("0 L4"));
  run_order("copy", {"unblock", "--zone", "L4"}, 0);
  expect_blocks(IsEmpty());
  for (const char* area : {"0", "1"}) {
    EXPECT_THAT(run_order("copy", {"block", "--area", area}, 1), HasSubstr("but the given files have it in area"));
    run_order("run", {"block", "--area", area}, 0);
  }
}

TEST_F(OrderDistributionTest, ZoneBlockThroughOutdatedFilesSurvivesThePendingRollout) {
  write_plan("run");
  copy_plan();
  exchange_tie_lines_in_copy();
  order_before_rollout({"block", "--zone", "L4"});
  restart_nodes();
  expect_blocks(ElementsAre(testing::StartsWith("0 "), "1 L4"));
  EXPECT_TRUE(wait_until([&] { return is_zone_blocked("L4"); }));
  run_order("run", {"unblock", "--zone", "L4"}, 0);
  expect_blocks(IsEmpty());
}

TEST_F(OrderDistributionTest, AreaBlockThroughOutdatedFilesCoversAZoneThatLeavesTheArea) {
  write_plan("run");
  copy_plan();
  exchange_tie_lines_in_copy();
  order_before_rollout({"block", "--area", "0"});
  restart_nodes();
  EXPECT_TRUE(is_zone_blocked("L4"));
}

TEST_F(OrderDistributionTest, ShadowModeCoversAMovedZoneOnlyIfItPrecedesTheRollout) {
  write_plan("run");
  copy_plan();
  exchange_tie_lines_in_copy();
  run_program({"wabp", "plan", "--verify", get_path("copy")});
  order_before_rollout({"shadow", "on", "--area", "0"});
  restart_nodes();
  expect_blocks(ElementsAre("0 ", "1 zones from area 0"));
  run_order("run", {"shadow", "off", "--area", "1"}, 0);
  expect_blocks(ElementsAre("0 "));
  run_order("run", {"block", "--area", "0"}, 0);
  EXPECT_FALSE(is_zone_blocked("L4"));
}

TEST_F(OrderDistributionTest, AreaOrderIsNotConfirmedWhileTheFormerAreaStillRunsAZone) {
  edit_grid("\nL9,", "\nTwin,Dunmere,Aldwick,,220,66.1,4.0,20.0,1,yes\nL9,");
  write_plan("run");
  const auto assign_tie_lines = [&](const std::string& name, const nlohmann::json& first,
                                    const nlohmann::json& second) {
    nlohmann::json plan = nlohmann::json::parse(directory.read_file(name + "/plan.json"));
    for (nlohmann::json& area : plan["areas"]) {
      std::erase_if(area["tie_lines"].get_ref<nlohmann::json::array_t&>(),
                    [](const nlohmann::json& line) { return line == "L4" || line == "Twin"; });
      std::ranges::copy(area["id"] == 0 ? first : second, std::back_inserter(area["tie_lines"]));
    }
    directory.write_file(name + "/plan.json", plan.dump());
    run_program({"wabp", "plan", "--verify", get_path(name), "--output", get_path(name)});
  };
  assign_tie_lines("run", nlohmann::json::array({"L4"}), nlohmann::json::array({"Twin"}));
  copy_plan();
  assign_tie_lines("copy", nlohmann::json::array({"L4", "Twin"}), nlohmann::json::array());
  for (const std::string file : {"/nodes/area0-primary/config.toml", "/nodes/area0-standby/config.toml"}) {
    directory.write_file("run" + file, directory.read_file("copy" + file));
  }
  connect_copy();
  restart_nodes();
  EXPECT_THAT(run_order("copy", {"shadow", "on", "--area", "0"}, 1), HasSubstr(R"("Twin" runs in area 1)"));
  EXPECT_THAT(run_order("run/nodes/area0-primary", {"block", "--area", "0"}, 1),
              HasSubstr("area 1 may still run a zone"));
}

TEST_F(OrderDistributionTest, AreaOrderIsNotConfirmedBeforeTheRolloutOfAMerge) {
  write_plan("run");
  copy_plan();
  revise_plan("copy", {"--areas", "1"});
  for (const std::string master : {"area0-primary", "area0-standby", "area1-primary", "area1-standby"}) {
    std::filesystem::create_directories(get_path("copy/nodes/" + master));
  }
  connect_copy();
  restart_nodes();
  EXPECT_THAT(run_order("copy", {"shadow", "on"}, 1), HasSubstr("but the given files have it in area"));
  const nlohmann::json plan = nlohmann::json::parse(directory.read_file("copy/plan.json"));
  const std::string moved_zone = "id:" + plan["ids"]["zone_moves"][0]["zones"][0].dump();
  EXPECT_THAT(run_order("copy", {"block", "--zone", moved_zone}, 1), HasSubstr("may still run this zone"));
}

TEST_F(OrderDistributionTest, SubstationThatLeftAnAreaEarlierRevivesNoBlockAtAMerge) {
  write_plan("run");
  copy_plan();
  exchange_tie_lines_in_copy();
  // Dunmere leaves area 0 with this block in its log.
  order_before_rollout({"block", "--zone", "L1"});
  // No later order verifies after these logs are gone, as if the unblock's operator had been removed.
  for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
    if (node.path().filename() != "Dunmere") {
      std::filesystem::remove_all(node.path() / "data");
    }
  }
  nlohmann::json plan = nlohmann::json::parse(directory.read_file("run/plan.json"));
  std::ranges::copy(plan["areas"][0]["substations"], std::back_inserter(plan["areas"][1]["substations"]));
  plan["areas"].erase(0);
  plan["areas"][0]["tie_lines"].clear();
  plan["constraints"]["max_area_size"] = 8;
  directory.write_file("run/plan.json", plan.dump());
  run_program({"wabp", "plan", "--verify", get_path("run"), "--output", get_path("run")});
  restart_nodes();
  EXPECT_FALSE(is_zone_blocked("L1"));
}

TEST_F(OrderDistributionTest, RevisionWithoutNodeFilesNeedsSkipBlockCheckAndRecordsItsMoves) {
  write_plan("run");
  std::filesystem::remove_all(get_path("run/nodes"));
  revise_plan("run");
  EXPECT_THAT(read_output(), HasSubstr("every node gets new keys"));
  std::filesystem::remove_all(get_path("run/nodes"));
  edit_grid("L7", "North");
  run_program({"wabp", "plan", get_path("grid"), "--output", get_path("run")}, 2);
  EXPECT_THAT(read_output(), HasSubstr("--skip-block-check"));
  revise_plan("run", {"--skip-block-check", "--areas", "1"});
  EXPECT_THAT(directory.read_file("run/plan.json"), HasSubstr("zone_moves"));
}

TEST_F(OrderDistributionTest, UnblockThroughTheFormerOwnersDirectoryNamesTheAreaThatItMissed) {
  write_plan("run");
  copy_plan();
  exchange_tie_lines_in_copy();
  order_before_rollout({"block", "--zone", "L4"});
  restart_nodes();
  run_order("run", {"block", "--zone", "L4"}, 0);
  EXPECT_THAT(run_order("run/nodes/area0-primary", {"unblock", "--zone", "id:4"}, 1),
              HasSubstr("area 1 may now have this zone"));
  expect_blocks(ElementsAre("1 L4"));
  run_order("run", {"unblock", "--zone", "L4"}, 0);
  expect_blocks(IsEmpty());
}

TEST_F(OrderDistributionTest, BlockThroughOutdatedFilesSurvivesAMergeWithNewDisks) {
  write_plan("run");
  copy_plan();
  revise_plan("copy", {"--areas", "1"});
  order_before_rollout({"block", "--zone", "L7"});
  for (const std::string node : {"Dunmere", "Farrow"}) {
    std::filesystem::remove_all(get_path("run/nodes/" + node + "/data"));
  }
  restart_nodes();
  EXPECT_TRUE(is_zone_blocked("L7"));
}

TEST_F(OrderDistributionTest, SubstationThatWasRenamedInThePlanMustStillConfirm) {
  write_plan("run");
  copy_plan();
  edit_grid("Farrow", "Farrow_North");
  revise_plan("copy", {"--rename", "Farrow", "Farrow_North"});
  connect_copy();
  restart_nodes();
  run_order("copy", {"test-trip", "--breaker", "Farrow_North/L6"}, 0);
  run_order("copy", {"block", "--breaker", "Farrow_North/L6"}, 0);
  pause_substations();
  timeout_ms = "500";
  EXPECT_THAT(run_order("copy", {"block", "--breaker", "Farrow_North/L7"}, 1), HasSubstr("NOT confirmed by Farrow"));
}

TEST_F(OrderDistributionTest, UnblockReachesAnAreaThatNoLongerHasTheTarget) {
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--breaker", "Dunmere/7"}, 0);
  run_order("run", {"block", "--breaker", "Aldwick/L4"}, 0);
  run_order("run", {"block", "--zone", "L4"}, 0);
  edit_grid("66.1,4.0,20.0,1,yes", "66.1,4.0,20.0,1,no");
  revise_plan("run", {"--skip-block-check"});
  restart_nodes();
  expect_blocks(testing::UnorderedElementsAre("0 unknown/7", "0 unknown/9", "0 4", "1 Dunmere/7"));
  run_order("run/nodes/area1-primary", {"unblock", "--breaker", "Dunmere/7"}, 0);
  edit_grid("66.1,4.0,20.0,1,no", "66.1,4.0,20.0,1,yes");
  run_program({"wabp", "plan", get_path("grid"), "--output", get_path("run")}, 2);
  EXPECT_THAT(read_output(), HasSubstr("the new plan would put it in force again"));
  run_order("run", {"unblock", "--breaker", "Dunmere/7"}, 0);
  run_order("run", {"unblock", "--breaker", "unknown/9"}, 0);
  run_order("run", {"unblock", "--zone", "4"}, 0);
  expect_blocks(IsEmpty());
  EXPECT_THAT(run_order("run", {"unblock", "--zone", "999"}, 2), HasSubstr("no such zone"));
  revise_plan("run");
}

TEST_F(OrderDistributionTest, OrderFromAnotherPlanIsRefused) {
  write_plan("run");
  edit_grid("\nL1,", "\nL0,Aldwick,Brenmoor,,220,56.2,3.4,17.1,1,yes\nL1,");
  write_plan("copy");
  connect_copy();
  restart_nodes();
  for (const auto& [option, target] : {std::pair("--zone", "L5"), {"--breaker", "Farrow/L7"}, {"--area", "0"}}) {
    EXPECT_THAT(run_order("copy", {"block", option, target}, 1), HasSubstr("it runs another plan"));
  }
  expect_blocks(IsEmpty());
}

TEST_F(OrderDistributionTest, OrderFromADivergedCopyIsRefusedAndALoggedOneBlocksNothing) {
  write_plan("run");
  copy_plan();
  edit_grid("\nL9,", "\nNorth,Aldwick,Brenmoor,,220,75.0,4.5,22.7,1,yes\nTwin,Calder,Dunmere,,220,9,1,4,1,yes\nL9,");
  revise_plan("run");
  edit_grid("North,Aldwick,Brenmoor,,220", "North,Elstow,Brenmoor,,110");
  edit_grid("Twin", "Triplet");
  revise_plan("copy");
  connect_copy();
  restart_nodes();
  EXPECT_THAT(run_order("copy", {"block", "--zone", "North"}, 1), HasSubstr("is other plant"));
  EXPECT_THAT(run_order("copy", {"block", "--zone", "Triplet"}, 1), HasSubstr(R"(but "Twin" in those)"));
  run_order("copy", {"block", "--zone", "L1"}, 0);
  run_order("run", {"block", "--zone", "North"}, 0);
  expect_blocks(ElementsAre("0 L1", "0 North"));

  stop_nodes();
  install_configs_from_copy();
  // These know the zone in both copies, and may refuse their logs.
  for (const std::string node : {"area0-primary", "area0-standby", "Brenmoor"}) {
    std::filesystem::remove_all(get_path("run/nodes/" + node + "/data"));
  }
  restart_nodes();
  expect_blocks(testing::UnorderedElementsAre("0 L1", testing::MatchesRegex("0 [0-9]+")));
}

TEST_F(OrderDistributionTest, LoggedOrderOfADivergedCopyBlocksNoParallelCircuit) {
  write_plan("run");
  copy_plan();
  edit_grid("\nL9,", "\nTwin,Calder,Dunmere,,220,9,1,4,1,yes\nL9,");
  revise_plan("run");
  edit_grid("Twin", "Triplet");
  revise_plan("copy");
  restart_nodes();
  run_order("run", {"block", "--zone", "Twin"}, 0);
  install_configs_from_copy();
  restart_nodes();
  const std::string status = query_run({"status"}).dump();
  EXPECT_THAT(status, testing::Not(HasSubstr(R"("target":"Triplet")")));
}

TEST_F(OrderDistributionTest, NamesMayResembleIdsAndMasters) {
  edit_grid("\nL7,", "\n13,");
  edit_grid("Farrow", "Farrow-primary");
  replace_text("addresses.csv", "Farrow", "Farrow-primary");
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--zone", "13"}, 0);
  run_order("run", {"block", "--zone", "id:13"}, 0);
  EXPECT_THAT(run_order("run", {"block", "--zone", "3"}, 2), HasSubstr(R"(For "L3", write id:3)"));
  EXPECT_THAT(run_order("run", {"block", "--breaker", "Farrow-primary/13"}, 2),
              HasSubstr(R"(use one of Farrow-primary/id:13, Farrow-primary/id:15 ("13"))"));
  run_order("run", {"block", "--breaker", "Farrow-primary/name:13"}, 0);
  run_order("run", {"block", "--breaker", "Farrow-primary/id:13"}, 0);
  expect_blocks(ElementsAre("1 13", "1 Calder 220kV", "1 Farrow-primary/15", "1 Farrow-primary/13"));
}

}  // namespace
}  // namespace wabp
