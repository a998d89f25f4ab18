#include "apps/end_to_end/station_order_test.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST_F(StationOrderTest, MiddleBreakerKeepsItsBlockInARolloutAndTakesOrdersBetweenTwoAreas) {
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--breaker", "CB2"}, 0);
  run_order("run", {"block", "--zone", "breaker of CB2"}, 0);
  exchange_tie_lines("run");
  deploy_with_rollout();
  expect_blocks(testing::IsSupersetOf({"0 Aldwick/CB2", "1 Aldwick/CB2"}));
  expect_zone_inhibition("L4", "operator_block");
  run_order("run", {"unblock", "--breaker", "CB2"}, 0);
  expect_zone_inhibition("L4", "");
  for (const char* zone : {"breaker of CB2", "breaker of CB2 (reverse)"}) {
    expect_zone_inhibition(zone, "operator_block");
  }
  run_order("run", {"unblock", "--zone", "breaker of CB2"}, 0);
  expect_blocks(IsEmpty());
  run_order("run", {"test-trip", "--breaker", "CB2"}, 0);
  run_order("run", {"block", "--breaker", "CB2"}, 0);
  expect_blocks(ElementsAre("0 Aldwick/CB2", "1 Aldwick/CB2"));
}

TEST_F(StationOrderTest, OrderOnABreakersFailureCoversBothDirectionsOrNamesTheMissingArea) {
  write_plan("run");
  restart_nodes();
  exchange_tie_lines("run");
  deploy_with_rollout();
  run_order("run", {"shadow", "on", "--zone", "breaker of CB2 (reverse)"}, 0);
  expect_blocks(UnorderedElementsAre("0 breaker of CB2 (reverse)", "1 breaker of CB2"));
  run_order("run", {"shadow", "off", "--zone", "breaker of CB2"}, 0);
  expect_blocks(IsEmpty());
  EXPECT_THAT(run_order("run/nodes/area1-primary", {"block", "--zone", "breaker of CB2"}, 1),
              HasSubstr("area 0 may have the other direction"));
}

TEST_F(StationOrderTest, SingleStoredOrderOnABreakersFailureCoversBothDirections) {
  write_plan("run");
  start_with_copy();
  hide_opposite_zone_in_copy();
  run_order("copy", {"block", "--zone", "breaker of CB2"}, 0);
  expect_zone_inhibition("breaker of CB2", "operator_block");
  expect_zone_inhibition("breaker of CB2 (reverse)", "operator_block");
  EXPECT_EQ(count_blocked_zones(), 2);
  run_order("run", {"unblock", "--zone", "breaker of CB2 (reverse)"}, 0);
  expect_blocks(IsEmpty());
  run_order("copy", {"shadow", "on", "--zone", "breaker of CB2"}, 0);
  expect_zone_inhibition("breaker of CB2 (reverse)", "shadow_mode");
  run_order("copy", {"shadow", "off", "--zone", "breaker of CB2"}, 0);
  expect_zone_inhibition("breaker of CB2 (reverse)", "");
}

TEST_F(StationOrderTest, SingleStoredOrderOnABreakersFailureCoversItsDirectionInAnotherArea) {
  write_plan("run");
  restart_nodes();
  exchange_tie_lines("run");
  deploy_with_rollout();
  start_with_copy();
  hide_opposite_zone_in_copy();
  run_order("copy", {"block", "--zone", "breaker of CB2"}, 0);
  expect_zone_inhibition("breaker of CB2", "operator_block");
  EXPECT_THAT(count_blocked_zones(),
              has_known_bug("a block of a breaker's failure from 0.7.0 binds one of its two areas", 1, 0));
}

TEST_F(StationOrderTest, BlockBetweenThePlanAndItsDeploymentFollowsTheBreaker) {
  write_plan("run");
  start_with_copy();
  add_fourth_breaker();
  revise_plan("run");
  EXPECT_THAT(run_order("run", {"block", "--breaker", "CB1"}, 1), HasSubstr("runs earlier files"));
  run_order("copy", {"block", "--breaker", "CB1"}, 0);
  restart_nodes();
  expect_blocks(ElementsAre("0 Aldwick/CB1"));
  expect_zone_inhibition("ALD_A", "operator_block");
  expect_zone_inhibition("ALD_C", "");
  run_order("run", {"unblock", "--breaker", "CB1"}, 0);
  expect_blocks(IsEmpty());

  run_order("copy", {"block", "--breaker", "CB1"}, 0);
  expect_zone_inhibition("ALD_A", "operator_block");
  run_order("run", {"block", "--breaker", "CB1"}, 0);
  EXPECT_THAT(run_order("copy", {"unblock", "--breaker", "CB1"}, 1), HasSubstr("from a later revision"));
  expect_zone_inhibition("ALD_A", "operator_block");
}

TEST_F(StationOrderTest, BlockedBreakerMayBeRenamedWhileItGetsANewId) {
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--breaker", "CB1"}, 0);
  add_fourth_breaker();
  edit_grid("CB1", "Q1");
  revise_plan("run", {"--rename", "CB1", "Q1"});
  restart_nodes();
  expect_blocks(ElementsAre("0 Aldwick/Q1"));
  expect_zone_inhibition("ALD_A", "operator_block");
}

TEST_F(StationOrderTest, RevisionThatReroutesABlockedLineIsRefused) {
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--zone", "L1"}, 0);
  edit_grid("L1,ALD_N1,Brenmoor", "L1,ALD_N1,Calder");
  run_program({"wabp", "plan", get_path("grid"), "--output", get_path("run")}, 2);
  EXPECT_THAT(read_output(), HasSubstr("the new plan does not have that element"));
}

TEST_F(StationOrderTest, RolloutTakesABlockToABreakerWithANewId) {
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--breaker", "CB2"}, 0);
  run_order("run", {"block", "--zone", "breaker of CB2"}, 0);
  exchange_tie_lines("run");
  add_fourth_breaker();
  revise_plan("run");
  run_order("run", {"rollout", "begin"}, 0);
  expect_zone_inhibition("breaker of CB2", "rollout_awaits_files");
  deploy_with_rollout();
  expect_blocks(testing::IsSupersetOf({"1 Aldwick/CB2", "1 breaker of CB2"}));
  run_order("run", {"unblock", "--breaker", "CB2"}, 0);
  expect_zone_inhibition("L4", "");
  expect_zone_inhibition("L1", "");
  expect_zone_inhibition("breaker of CB2", "operator_block");
}

TEST_F(StationOrderTest, BeginReleasesTheZonesOfMastersThatMissedAnEarlierRevision) {
  write_plan("run");
  start_with_copy();
  run_order("copy", {"block", "--zone", "breaker of CB1"}, 0);
  add_fourth_breaker();
  revise_plan("run");
  exchange_tie_lines("run");
  run_order("run", {"rollout", "begin"}, 0);
  EXPECT_THAT(run_order("copy", {"block", "--zone", "breaker of CB2 (reverse)"}, 1), HasSubstr("NOT confirmed: moved"));
  restart_nodes();
  run_order("run", {"rollout", "commit"}, 0);
  expect_zone_inhibition("breaker of CB1", "operator_block");
  expect_zone_inhibition("L4", "");
}

TEST_F(StationOrderTest, BeginIsRefusedWhileARemainingZoneOfTheMastersHasPlantThatMoves) {
  append_rows("buses.csv", "ALD_X,Aldwick,220,0\n");
  edit_grid("CB3,ALD_N2,ALD_B,breaker", "CB3,ALD_N2,ALD_X,breaker\nDS3,ALD_X,ALD_B,disconnector");
  write_plan("run");
  restart_nodes();
  // The node ALD_X passes from the bus zone ALD_B to the line L4.
  edit_grid("CB3,ALD_N2,ALD_X,breaker", "DS4,ALD_N2,ALD_X,disconnector");
  edit_grid("DS3,ALD_X,ALD_B,disconnector", "CB4,ALD_X,ALD_B,breaker");
  revise_plan("run");
  exchange_tie_lines("run");
  EXPECT_THAT(run_order("run", {"rollout", "begin"}, 1), HasSubstr("Deploy the files of running/nodes first"));
  expect_zone_inhibition("L4", "");
  restart_nodes();
  run_order("run", {"rollout", "commit"}, 0);
  expect_zone_inhibition("L4", "");
  expect_zone_inhibition("ALD_B", "");
}

TEST_F(StationOrderTest, BlockOfARemovedLineFollowsItsLaterReplacementIntoAnotherArea) {
  write_plan("run");
  start_with_copy();
  const std::string row = remove_tie_line();
  run_order("copy", {"block", "--zone", "L4"}, 0);
  add_line_at_former_tie_line(row);
  deploy_with_rollout();
  expect_blocks(testing::Contains("1 L40"));
  run_order("run", {"unblock", "--zone", "L40"}, 0);
  expect_zone_inhibition("L40", "");
}

TEST_F(StationOrderTest, AddedLineTakesTheBlockOfARemovedLineButNotTheModeOfItsArea) {
  write_plan("run");
  start_with_copy();
  const std::string row = remove_tie_line();
  run_order("copy", {"block", "--zone", "L4"}, 0);
  restart_nodes();
  run_order("run", {"shadow", "on", "--area", "0"}, 0);
  add_line_at_former_tie_line(row);
  deploy_with_rollout();
  expect_zone_inhibition("L40", "operator_block");
  run_order("run", {"unblock", "--zone", "L40"}, 0);
  expect_zone_inhibition("L40", "");
}

TEST_F(StationOrderTest, AddedLineTakesTheBlockOfAnAreaThatStillRunsItsPredecessor) {
  write_plan("run");
  start_with_copy();
  const std::string row = remove_tie_line();
  run_order("copy", {"block", "--area", "0"}, 0);
  add_line_at_former_tie_line(row);
  deploy_with_rollout();
  expect_zone_inhibition("L40", "operator_block");
}

TEST_F(StationOrderTest, OutdatedZoneThatACommittedRolloutReleasedIsArmedOnItsReturn) {
  write_plan("run");
  restart_nodes();
  const std::string row = remove_tie_line();
  add_line_at_former_tie_line(row);
  deploy_with_rollout();
  append_rows("lines.csv", row);
  revise_plan("run");
  deploy_with_rollout();
  expect_zone_inhibition("L4", "");
}

TEST_F(StationOrderTest, AbortAdoptsTheOutdatedZonesThatNoMasterRunsAnyLonger) {
  write_plan("run");
  start_with_copy();
  add_fourth_breaker();
  revise_plan("run");
  exchange_tie_lines("run");
  run_order("run", {"rollout", "begin"}, 0);
  expect_zone_inhibition("breaker of CB2", "rollout_awaits_files");
  std::filesystem::copy(get_path("run/running/nodes"), get_path("run/nodes"),
                        std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing);
  restart_nodes();
  run_order("run", {"rollout", "abort"}, 0);
  // These files have the outdated ids, as those of a revision that withdraws the fourth breaker would.
  install_configs_from_copy();
  restart_nodes();
  expect_zone_inhibition("breaker of CB2", "");
}

TEST_F(StationOrderTest, UnblockOfAnAddedLineKeepsTheBlockOfTheRemovedOne) {
  const std::string row = "L10,Elstow,Höllental,,110,27.5,3.3,10.7,1,yes\n";
  append_rows("lines.csv", row);
  write_plan("run");
  start_with_copy();
  edit_grid("L10,Elstow", "L11,Brenmoor");
  revise_plan("run");
  run_order("copy", {"block", "--zone", "L10"}, 0);
  restart_nodes();
  EXPECT_THAT(run_order("run", {"unblock", "--zone", "L11"}, 0), HasSubstr("The removed zone"));
  append_rows("lines.csv", row);
  revise_plan("run");
  restart_nodes();
  expect_zone_inhibition("L10", "operator_block");
  expect_zone_inhibition("L11", "");
  run_order("run", {"unblock", "--zone", "L10"}, 0);
  expect_blocks(IsEmpty());
}

TEST_F(StationOrderTest, UnblockOfAnAddedBreakerKeepsTheBlockOfTheRemovedOne) {
  append_rows("buses.csv", "ALD_C,Aldwick,220,10\n");
  append_rows("breakers.csv", "CB4,ALD_C,ALD_A,breaker\n");
  write_plan("run");
  start_with_copy();
  edit_grid("CB4,ALD_C,ALD_A", "CB5,ALD_C,ALD_B");
  revise_plan("run");
  run_order("copy", {"block", "--breaker", "CB4"}, 0);
  restart_nodes();
  run_order("run", {"unblock", "--breaker", "CB5"}, 0);
  append_rows("breakers.csv", "CB4,ALD_C,ALD_A,breaker\n");
  revise_plan("run");
  restart_nodes();
  expect_blocks(ElementsAre("0 Aldwick/CB4"));
}

TEST_F(StationOrderTest, BlockOfABreakerWithANewIdOutlastsAnAbort) {
  write_plan("run");
  start_with_copy();
  exchange_tie_lines("run");
  add_fourth_breaker();
  revise_plan("run");
  run_order("run", {"rollout", "begin"}, 0);
  restart_nodes();
  run_order("run", {"block", "--zone", "breaker of CB1"}, 0);
  install_configs_from_copy();
  restart_nodes();
  expect_zone_inhibition("breaker of CB1", "rollout_awaits_files");
  run_order("run", {"rollout", "abort"}, 0);
  expect_zone_inhibition("breaker of CB1", "operator_block");
}

TEST_F(StationOrderTest, SeparatedBusbarsInheritTheOrdersAndAreLiftedOneByOne) {
  write_double_busbar(true);
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--zone", "ALD_A + ALD_B"}, 0);
  run_order("run", {"shadow", "on", "--zone", "ALD_A + ALD_B"}, 0);
  write_double_busbar(false);
  revise_plan("run");
  restart_nodes();
  run_order("run", {"block", "--zone", "ALD_A"}, 0);
  expect_zone_inhibition("ALD_B", "operator_block");
  EXPECT_THAT(run_order("run", {"unblock", "--zone", "ALD_A"}, 0), HasSubstr(R"("ALD_B" keeps the block)"));
  expect_zone_inhibition("ALD_A", "shadow_mode");
  expect_zone_inhibition("ALD_B", "operator_block");
  run_order("run", {"unblock", "--zone", "ALD_B"}, 0);
  expect_zone_inhibition("ALD_B", "shadow_mode");
  run_order("run", {"shadow", "off", "--zone", "ALD_B"}, 0);
  expect_blocks(ElementsAre("0 ALD_A"));
  expect_zone_inhibition("ALD_B", "");
  expect_zone_inhibition("ALD_A", "shadow_mode");
}

TEST_F(StationOrderTest, UnblockIsRefusedWhileAnAbortWouldLoseTheBlockOfAnotherSuccessor) {
  write_double_busbar(true);
  write_plan("run");
  start_with_copy();
  run_order("run", {"block", "--zone", "ALD_A + ALD_B"}, 0);
  separate_busbars_in_rollout();
  EXPECT_THAT(run_order("run", {"unblock", "--zone", "ALD_A"}, 1), HasSubstr(R"("ALD_B" shares it)"));
  abort_rollout();
  expect_zone_inhibition("ALD_A + ALD_B", "operator_block");
}

TEST_F(StationOrderTest, RestoredFilesLiftTheBlockOfAnAbortedGeneration) {
  write_double_busbar(true);
  write_plan("run");
  start_with_copy();
  separate_busbars_in_rollout();
  run_order("run", {"block", "--zone", "ALD_A"}, 0);
  EXPECT_THAT(run_order("copy", {"unblock", "--zone", "ALD_A + ALD_B"}, 1), HasSubstr("NOT"));
  abort_rollout();
  expect_zone_inhibition("ALD_A + ALD_B", "operator_block");
  run_order("copy", {"unblock", "--zone", "ALD_A + ALD_B"}, 0);
  expect_blocks(IsEmpty());
}

TEST_F(StationOrderTest, JoinedBusbarsKeepTheBlockOfEither) {
  write_double_busbar(false);
  write_plan("run");
  restart_nodes();
  run_order("run", {"block", "--zone", "ALD_B"}, 0);
  run_order("run", {"unblock", "--zone", "ALD_A"}, 0);
  write_double_busbar(true);
  revise_plan("run");
  restart_nodes();
  expect_blocks(ElementsAre("0 ALD_A + ALD_B"));
  expect_zone_inhibition("ALD_A + ALD_B", "operator_block");
  run_order("run", {"unblock", "--zone", "ALD_A + ALD_B"}, 0);
  expect_blocks(IsEmpty());
}

TEST_F(StationOrderTest, NameThatHasPassedToAnotherBreakerIsRefused) {
  write_plan("run");
  copy_plan();
  connect_copy();
  edit_grid("CB3", "CB4");
  edit_grid("CB2", "CB3");
  edit_grid("\nL2,", "\nL0,");
  edit_grid("\nL3,", "\nL2,");
  revise_plan("run",
              {"--rename", "CB3", "CB4", "--rename", "CB2", "CB3", "--rename", "L2", "L0", "--rename", "L3", "L2"});
  restart_nodes();
  run_order("run", {"block", "--breaker", "CB4"}, 0);
  for (const char* action : {"block", "unblock"}) {
    EXPECT_THAT(run_order("copy", {action, "--breaker", "CB3"}, 1),
                HasSubstr(R"(is "CB3" in the given files, but "CB4")"));
    EXPECT_THAT(run_order("copy", {action, "--breaker", "Calder/L2 at Calder 220kV"}, 1), HasSubstr("NOT sent"));
  }
  run_order("copy", {"block", "--breaker", "CB1"}, 0);
  expect_blocks(ElementsAre("0 Aldwick/CB4", "0 Aldwick/CB1"));
}

TEST_F(StationOrderTest, ZoneThatAMergeAddsInheritsTheBlockOfItsFormerArea) {
  write_plan("run");
  revise_plan("run", {"--dead-station-delay-ms", "200"});
  ASSERT_THAT(directory.read_file("run/nodes/area0-primary/config.toml") +
                  directory.read_file("run/nodes/area1-primary/config.toml"),
              testing::Not(HasSubstr("dead station Dunmere")));
  restart_nodes();
  run_order("run", {"block", "--area", "1"}, 0);
  revise_plan("run", {"--areas", "1"});
  deploy_with_rollout();
  expect_zone_inhibition("dead station Dunmere", "operator_block");
  expect_zone_inhibition("dead station Höllental", "");
}

}  // namespace
}  // namespace wabp
