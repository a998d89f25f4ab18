#include "apps/end_to_end/two_area_test.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class OrderDistributionTest : public TwoAreaTest {};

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
  exchange_tie_lines("copy");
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
  EXPECT_THAT(run_order("run/nodes/area0-primary", {"block", "--area", "0"}, 1), HasSubstr("NOT confirmed: moved"));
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
