#include "planning/planner/revision_fixture.hpp"

#include "platform/runtime/udp_socket.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

/// Release 0.4.0 wrote data/release-0.4.0 for data/regional-grid. Its logs hold a block of the breaker Bœrsch/19 on the
/// line "ELO-BOE 225", and a trip of "SEL-BRU-PAP 110". Never regenerate these files.
class ReleasedPlan : public RevisionTest {
 protected:
  ReleasedPlan() { copy_released_files("", get_path("run")); }

  static void copy_released_files(const std::string& source, const std::filesystem::path& target) {
    std::filesystem::copy(WABP_SOURCE_DIRECTORY "/tests/planning/planner/data/release-0.4.0/" + source, target,
                          std::filesystem::copy_options::recursive);
    // Git does not keep the mode of the key files.
    for (const auto& entry : std::filesystem::recursive_directory_iterator(target)) {
      std::filesystem::permissions(entry.path(), std::filesystem::perms::owner_all);
    }
  }

  void expect_released_history() const {
    std::filesystem::remove(get_path("output.log"));
    run_program({"wabp", "decisions", get_path("run"), "--json"});
    run_program({"wabp", "audit", get_path("run")});
    EXPECT_THAT(read_output(),
                testing::AllOf(HasSubstr(R"("zone_id":26,"zone":"SEL-BRU-PAP 110")"), HasSubstr("Bœrsch/19")));
  }
};

TEST_F(ReleasedPlan, KeepsItsIdsKeysAndHistoryThroughAGridChange) {
  const auto ids = read_ids();
  const KeyRing keys = read_key_file(get_path("run/nodes/Bœrsch/keys.toml"));
  expect_released_history();
  grid.add_line();
  grid.add_substation();
  plan_grid();
  EXPECT_THAT(read_ids(), testing::IsSupersetOf(ids));
  EXPECT_EQ(read_ids().at("terminal ELO-BOE 225 at Bœrsch 225kV"), 19);
  EXPECT_THAT(read_key_file(get_path("run/nodes/Bœrsch/keys.toml")),
              testing::Contains(*std::ranges::find(keys, read_master().master.id, &PeerKey::peer)));
  EXPECT_FALSE(read_master().runtime.plan_id);
  expect_released_history();
}

TEST_F(ReleasedPlan, ItsNodeFilesAreStillCurrent) {
  // The fixture has only some nodes' files, so the keys come from a first pass.
  run_planner({"--verify", get_path("run")});
  const std::string file = "nodes/Bœrsch/config.toml";
  const std::string text =
      directory.read_file(WABP_SOURCE_DIRECTORY "/tests/planning/planner/data/release-0.4.0/" + file);
  directory.write_file("run/" + file, text);
  EXPECT_THAT(run_planner({"--verify", get_path("run")}), HasSubstr("No node needs new files."));
  EXPECT_EQ(directory.read_file("run/" + file), text);
}

TEST_F(ReleasedPlan, ABlockedElementNeedsADeclaredRename) {
  grid.replace_text("ELO-BOE 225", "ELO-BOE 1");
  EXPECT_THAT(plan_grid({}, 2), HasSubstr(R"(has the order block on breaker "Bœrsch/19")"));
  plan_grid({"--rename", "ELO-BOE 225", "ELO-BOE 1"});
  EXPECT_EQ(read_ids().at("terminal ELO-BOE 1 at Bœrsch 225kV"), 19);
}

TEST_F(ReleasedPlan, ABlockedElementCannotBeRemovedButAnotherCan) {
  grid.remove_rows("SEL-CHN 225;Sélestat Nord;Château-Neuf;;");
  plan_grid();
  grid.remove_rows("ELO-BOE 225;Saint-Éloi;Bœrsch;;");
  EXPECT_THAT(plan_grid({"--dry-run"}, 2), HasSubstr("`wabp unblock`"));
}

TEST_F(ReleasedPlan, ABlockedBreakerPassesToAnotherAreaOnlyByARollout) {
  const MasterConfig running = read_master().master;
  EXPECT_THAT(plan_grid({"--areas", "8", "--min-master-distance-km", "0"}), HasSubstr("wabp rollout begin"));
  EXPECT_EQ(read_master_config(get_path("run/running/nodes/area0-primary/config.toml")).master.zones.size(),
            running.zones.size());
  for (const auto& [name, files] : read_node_files()) {
    if (name.ends_with("-primary")) {
      const MasterConfig master = read_master_config(get_path("run/nodes/" + name + "/config.toml")).master;
      for (const ZoneConfig& zone : master.zones) {
        // The new area's orders withhold this stage at its substation, which an abort must take back.
        const bool is_foreign_stage = zone.kind == ZoneKind::breaker_failure &&
                                      std::ranges::count(master.area.substations, zone.terminals[0].substation) == 0;
        EXPECT_EQ(zone.ownership_id.has_value(), zone.area != running.area.id || is_foreign_stage) << zone.name;
      }
    }
  }
}

TEST_F(ReleasedPlan, VerifyChecksItsNodeFiles) {
  // As release 0.4.0 writes it for this plan.
  directory.write_file("run/nodes.checksum", "crc32 69e5c722\n");
  run_program({"wabp", "plan", "--verify", get_path("run")}, 1);
  EXPECT_THAT(read_output(), HasSubstr("Constraint violations: 25."));  // The nodes that the fixture lacks.
}

TEST_F(ReleasedPlan, ItsLogDoesNotVouchForAMasterThatRunsElsewhere) {
  grid.remove_rows("SEL-CHN 225;Sélestat Nord;Château-Neuf;;");
  plan_grid({"--dry-run"});
  const UdpSocket local_master(resolve_address("127.0.0.1:0"));
  for (const std::string& address :
       {to_string(local_master.get_local_address()), std::string("primary.invalid:7000")}) {
    run_planner({"--verify", get_path("run"), "--addresses",
                 directory.write_file("addresses.csv", "node,address\narea0-primary," + address)});
    EXPECT_THAT(plan_grid({}, 2), HasSubstr("that may be blocked"));
  }
  plan_grid({"--skip-block-check"});
}

TEST_F(ReleasedPlan, BlockCheckBindsNoPortThatAnotherPlannerOrAMasterNeeds) {
  grid.remove_rows("SEL-CHN 225;Sélestat Nord;Château-Neuf;;");
  const std::string program = WABP_PROGRAM_DIRECTORY "/wabp";
  ChildProcess::spawn_program(
      {.arguments = {"/usr/bin/strace", "-f", "-o", get_path("calls.log"), "-e", "trace=bind,openat", program, "plan",
                     grid_path, "--output", get_path("run")},
       .output_file = get_path("output.log")})
      .wait_for_exit();
  EXPECT_THAT(read_output(), testing::Not(HasSubstr("may be blocked")));
  EXPECT_THAT(directory.read_file("calls.log"),
              testing::AllOf(HasSubstr("log.sqlite"), testing::Not(HasSubstr("bind("))));
}

TEST_F(ReleasedPlan, PlantNeitherEntersNorLeavesShadowModeByAMove) {
  plan_grid({"--areas", "2", "--min-master-distance-km", "0", "--skip-block-check"});
  std::filesystem::remove_all(get_path("run/running"));  // As a commit does.
  const auto move_tie_line = [](Json& plan) {
    const std::size_t owner = plan["areas"][0]["tie_lines"].empty() ? 1 : 0;
    plan["areas"][1 - owner]["tie_lines"] += plan["areas"][owner]["tie_lines"][0];
    plan["areas"][owner]["tie_lines"].erase(0);
  };
  for (const int shadowed_areas : {0b01, 0b10, 0b11, 0b00}) {
    edit_plan([&](Json& plan) {
      plan["areas"][0]["starts_in_shadow_mode"] = (shadowed_areas & 1) != 0;
      plan["areas"][1]["starts_in_shadow_mode"] = (shadowed_areas & 2) != 0;
    });
    run_planner({"--verify", get_path("run")});
    const Json plan = read_plan();
    edit_plan(move_tie_line);
    const bool is_refused = shadowed_areas == 0b01 || shadowed_areas == 0b10;
    EXPECT_THAT(run_planner({"--verify", get_path("run"), "--dry-run"}, is_refused ? 2 : 0),
                HasSubstr(is_refused ? "shadow mode without an order" : "from area"));
    directory.write_file("run/plan.json", plan.dump());
  }
}

TEST_F(ReleasedPlan, AQueryFailsOnceNoLogIsReadable) {
  expect_released_history();  // Only the primary has a log.
  directory.write_file("run/nodes/area0-primary/data/log.sqlite", std::string(8192, 'x'));
  for (const char* command : {"decisions", "audit"}) {
    run_program({"wabp", command, get_path("run")}, 1);
    run_program({"wabp", command, get_path("run"), "--json"}, 1);
  }
  run_program({"wabp", "decisions", get_path("run"), "--csv"}, 1);
  EXPECT_THAT(read_output(), HasSubstr("no log of area 0 is readable"));
}

TEST_F(ReleasedPlan, ItsLogIsNotReadUnderANewPlan) {
  std::filesystem::remove_all(get_path("run"));
  grid.add_line();
  plan_grid();
  copy_released_files("nodes/area0-primary/data", get_path("run/nodes/area0-primary/data"));
  run_program({"wabp", "decisions", get_path("run")}, 1);
  EXPECT_THAT(read_output(), HasSubstr("this log is from release 0.4.0 or earlier"));
  EXPECT_THAT(read_output(), testing::Not(HasSubstr("on_time")));
}

}  // namespace
}  // namespace wabp
