#include "apps/end_to_end/storm_deployment_test.hpp"

namespace wabp {
namespace {

class RollingChange : public StormDeploymentTest {
 protected:
  void expect_no_missed_fault() {
    const GridRecord record = stop_storm();
    RecordProperty("fault_count", static_cast<int>(record.faults.size()));
    for (const InjectedFault& fault : record.faults) {
      EXPECT_TRUE(!fault.is_detectable || fault.periods[0].cleared_by == TripOrigin::wabp)
          << "fault at " << fault.periods[0].from.time_since_epoch() / 1ms << ": "
          << query_run({"decisions", "--zone", std::to_string(to_underlying(fault.zone))});
    }
  }

  void expect_alarm_and_no_trip(const std::string& alarm, const std::string& outcome) {
    const GridRecord record = stop_storm();
    EXPECT_THAT(final_area["alarms"].dump(), testing::HasSubstr(alarm));
    EXPECT_FALSE(query_run({"decisions", "--outcome", outcome})["decisions"].empty());
    EXPECT_EQ(std::ranges::count(record.breaker_operations, TripOrigin::wabp, &BreakerOperation::origin), 0);
  }

  std::filesystem::path get_key_path(NodeId node) const {
    return get_node_key_path(get_path("run"), get_node(plan, node));
  }
};

TEST_F(RollingChange, UpgradesProgramsWithoutMissingAFault) {
  start_storm();
  restart_masters();
  replace_substations();
  expect_no_missed_fault();
  EXPECT_TRUE(wait_until([&] { return query_area()["unsaved_decisions"] == 0; }));
}

TEST_F(RollingChange, RotatesKeysWithoutMissingAFault) {
  start_storm();
  const KeyRing old_keys = read_key_file(get_key_path(NodeId{}));
  for (const char* round : {"add", "swap", "remove"}) {
    run_program({"wabp", "rotate-keys", round, get_path("run")});
    restart_masters();
    replace_substations();
  }
  expect_no_missed_fault();
  EXPECT_THAT(read_output(), testing::Not(testing::HasSubstr("datagrams_rejected")));
  for (const PeerKey& entry : read_key_file(get_key_path(NodeId{}))) {
    EXPECT_EQ(std::ranges::count(old_keys, entry.key, &PeerKey::key), 0);
    EXPECT_FALSE(entry.alternate_key);
  }
}

TEST_F(RollingChange, ChangesSettingsWithoutMissingAFault) {
  start_storm();
  const auto change_zones = [&](void (*change_zone)(ZoneConfig&)) {
    std::ranges::for_each(plan.zones, change_zone);
    write_node_files();
  };
  change_zones([](ZoneConfig& zone) { --zone.alternate_settings.emplace(zone.settings).pickup_milli_pu; });
  replace_substations();
  change_zones([](ZoneConfig& zone) { zone.settings = std::exchange(zone.alternate_settings, std::nullopt).value(); });
  restart_masters();
  replace_substations();
  expect_no_missed_fault();
  EXPECT_THAT(read_output(), testing::Not(testing::HasSubstr("config_mismatch")));
}

TEST_F(RollingChange, SettingsMismatchRaisesAnAlarmAndNeverTrips) {
  for (const NodeId master : plan.areas[0].masters) {
    const std::filesystem::path file = get_config_path(get_node(plan, master));
    MasterDaemonConfig config = read_master_config(file);
    std::ranges::for_each(config.master.zones, [](ZoneConfig& zone) { --zone.settings.pickup_milli_pu; });
    write_config_file(file, config);
  }
  start_storm();
  expect_alarm_and_no_trip("config_mismatch", "late");
}

TEST_F(RollingChange, KeyMismatchBetweenSubstationsRaisesAnAlarmAndNeverTrips) {
  for (const NodeId substation : plan.areas[0].substations) {
    KeyRing keys = read_key_file(get_key_path(substation));
    for (PeerKey& entry : keys) {
      entry.key[0] += entry.peer < substation ? 1 : 0;
    }
    write_key_file(get_key_path(substation), keys);
  }
  run_program({"wabp", "rotate-keys", "add", get_path("run")}, 2);
  start_storm();
  // The ends reject each other's probes too, so they cannot prove their clocks' offset.
  expect_alarm_and_no_trip("datagrams_rejected", "refused");
  EXPECT_THAT(query_run({"decisions", "--outcome", "refused"})["decisions"].dump(), testing::HasSubstr("misaligned"));
}

TEST_F(RollingChange, RotationRoundsRunOnlyInOrder) {
  run_program({"wabp", "rotate-keys", "swap", get_path("run")}, 2);
  run_program({"wabp", "rotate-keys", "add", get_path("run")});
  run_program({"wabp", "rotate-keys", "add", get_path("run")}, 2);
  EXPECT_THAT(read_output(), testing::HasSubstr("already has an alternate_key"));
}

TEST_F(RollingChange, ARotationRoundWaitsForEveryNodeToRunThePreviousOne) {
  const auto rotate_keys = [&](const char* round, int expected_exit_status) {
    run_program({"wabp", "rotate-keys", round, get_path("run")}, expected_exit_status);
  };
  start_storm();
  rotate_keys("add", 0);
  rotate_keys("remove", 0);  // Abandoning a round that no node has is safe.
  rotate_keys("add", 0);
  const KeyRing keys = read_key_file(get_key_path(NodeId{}));
  const std::vector<NodeId>& substations = plan.areas[0].substations;
  std::ranges::for_each(std::span(substations).subspan(1), [&](NodeId id) { replace_substation(id); });
  rotate_keys("swap", 2);
  EXPECT_THAT(read_output(), testing::HasSubstr("replace their processes: area0-primary, area0-standby, "));
  restart_masters();
  rotate_keys("swap", 2);
  EXPECT_THAT(read_output(), testing::HasSubstr("replace their processes: " + get_node(plan, substations[0]).name));
  EXPECT_EQ(read_key_file(get_key_path(NodeId{})), keys);
  replace_substation(substations[0]);
  rotate_keys("swap", 0);
  rotate_keys("remove", 2);
  rotate_keys("swap", 0);  // So is undoing a swap.
  expect_no_missed_fault();
}

TEST_F(RollingChange, RotationIsRefusedInADirectoryWithOutdatedKeys) {
  std::filesystem::copy(get_path("run"), get_path("backup"), std::filesystem::copy_options::recursive);
  for (const char* round : {"add", "swap", "remove"}) {
    run_program({"wabp", "rotate-keys", round, get_path("run"), "--skip-deployment-check"});
  }
  start_storm();
  for (const auto& node : std::filesystem::directory_iterator(get_path("backup/nodes"))) {
    std::filesystem::rename(node.path() / "keys.toml", get_path("run/nodes") / node.path().filename() / "keys.toml");
  }
  run_program({"wabp", "rotate-keys", "add", get_path("run")}, 2);
  EXPECT_THAT(read_output(), testing::HasSubstr("run with other keys than this directory has: area0-primary"));
}

TEST_F(RollingChange, RotationIsRefusedIfThePlanLacksAPeerOfAKeyFile) {
  KeyRing keys = read_key_file(get_key_path(NodeId{}));
  keys.push_back({NodeId{900}, keys.front().key});
  write_key_file(get_key_path(NodeId{}), keys);
  run_program({"wabp", "rotate-keys", "add", get_path("run")}, 2);
  EXPECT_THAT(read_output(), testing::HasSubstr("has a key for the peer with id = 900"));
  EXPECT_EQ(read_key_file(get_key_path(NodeId{})), keys);
}

TEST_F(RollingChange, RemoveCompletesARotationOnlyAfterAnOddNumberOfSwaps) {
  for (const int swap_count : {0, 1, 2}) {
    const std::size_t offset = read_output().size();
    std::vector<std::string> rounds(swap_count + 2, "swap");
    rounds.front() = "add";
    rounds.back() = "remove";
    for (const std::string& round : rounds) {
      run_program({"wabp", "rotate-keys", round, get_path("run"), "--skip-deployment-check"});
    }
    EXPECT_THAT(read_output().substr(offset), testing::HasSubstr(swap_count == 1 ? "completes" : "CANCELLED"));
  }
}

TEST_F(RollingChange, ARotationRoundIsRefusedIfNoMasterAnswers) {
  run_program({"wabp", "rotate-keys", "add", get_path("run")});
  run_program({"wabp", "rotate-keys", "swap", get_path("run")}, 2);
  EXPECT_THAT(read_output(), testing::HasSubstr("no master reports the keys of area0-primary"));
  run_program({"wabp", "rotate-keys", "swap", get_path("run"), "--skip-deployment-check"});
}

TEST_F(RollingChange, InvalidReplacementLeavesTheRunningProcess) {
  start_storm();
  for (const NodeId substation : plan.areas[0].substations) {
    SubstationDaemonConfig config = read_substation_config(get_config_path(get_node(plan, substation)));
    config.admin = AdminConfig{.token_file = "absent"};
    write_config_file(get_path("invalid.toml"), config);
    run_program({"wabp-substation", "--replace", "--detach", get_path("invalid.toml")}, 2);
  }
  expect_no_missed_fault();
}

}  // namespace
}  // namespace wabp
