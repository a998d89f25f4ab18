#include "common/core/errors.hpp"
#include "planning/planner/revision_fixture.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/runtime/udp_socket.hpp"
#include "platform/storage/threaded_log_service.hpp"
#include "protocol/orders/order_signature.hpp"
#include "protocol/orders/order_table.hpp"

namespace wabp {
namespace {

/// A stopped deployment of examples/small-grid in two areas, with the tie line L4.
class ZoneOwner : public RevisionTest {
 protected:
  ZoneOwner() {
    grid_path = get_path("grid");
    std::filesystem::copy(WABP_SOURCE_DIRECTORY "/examples/small-grid", grid_path);
    // The planner binds a master's address to learn whether it is stopped.
    std::string addresses = "node,address\n";
    int host_number = 0;
    for (const char* node : {"Aldwick", "Brenmoor", "Calder", "Dunmere", "Elstow", "Farrow", "Glenholt", "Höllental",
                             "area0-primary", "area0-standby", "area1-primary", "area1-standby"}) {
      addresses += fmt::format("{},127.1.0.{}:{}\n", node, ++host_number, port_reservation_.get_local_address().port);
    }
    plan_grid({"--addresses", directory.write_file("addresses.csv", addresses), "--areas", "2", "--min-area-size", "3",
               "--min-master-distance-km", "10"});
  }

  MasterDaemonConfig read_area_master(int area) const {
    return read_master_config(get_path(fmt::format("run/nodes/area{}-primary/config.toml", area)));
  }
  ZoneConfig read_tie_line() const {
    const std::vector<ZoneConfig> zones = read_substation("Dunmere").substation.zones;
    return zones.at(std::ranges::find(zones, "L4", &ZoneConfig::name) - zones.begin());
  }
  void move_tie_line(int area) const {
    edit_plan([&](Json& plan) {
      for (Json& other : plan["areas"]) {
        std::erase(other["tie_lines"].get_ref<Json::array_t&>(), Json("L4"));
      }
      plan["areas"][area]["tie_lines"].push_back("L4");
    });
    run_planner({"--verify", get_path("run")});
  }
  /// Leaves the directory as a commit does.
  void commit_files() const { std::filesystem::remove_all(get_path("run/running")); }
  void edit_lines(const std::string& text, const std::string& replacement) const {
    directory.write_file("grid/lines.csv",
                         boost::replace_first_copy(directory.read_file("grid/lines.csv"), text, replacement));
  }
  /// Plans the grid without L4, and then restores its row.
  void plan_outage() const {
    const std::string lines = directory.read_file("grid/lines.csv");
    const std::size_t start = lines.find("\nL4,");
    edit_lines(lines.substr(start, lines.find('\n', start + 1) - start), "");
    plan_grid();
    directory.write_file("grid/lines.csv", lines);
  }
  void log_order(const OperatorOrder& order) const {
    const MasterDaemonConfig config = read_area_master(to_underlying(order.area));
    open_log_service(config.master, config.runtime.data_directory, std::nullopt,
                     make_log_catalog(make_catalog(config), ""))
        ->append_entry(OrderEntry{sign_order(order, read_operator_key(get_path("run/operator.key")))});
  }

 private:
  UdpSocket port_reservation_{SocketAddress{}};
};

TEST_F(ZoneOwner, TieLineReturnsToItsLastOwner) {
  for (const int owner : {0, 1}) {
    move_tie_line(owner);
    commit_files();
    plan_outage();
    plan_grid();
    EXPECT_EQ(to_underlying(read_tie_line().area), owner);
    EXPECT_FALSE(read_plan()["ids"].contains("removed_zones"));
    EXPECT_FALSE(std::filesystem::exists(get_path("run/running")));
  }
}

TEST_F(ZoneOwner, ReturnToAnotherAreaIsAMove) {
  move_tie_line(1);
  commit_files();
  const std::optional<std::uint32_t> former_id = read_tie_line().ownership_id;
  plan_outage();
  // Every other zone of area 1 has moved before L4 returns.
  const std::string lines = directory.read_file("grid/lines.csv");
  edit_lines("\nL4,", "\nSpare,");
  plan_grid({"--areas", "1"});
  commit_files();
  directory.write_file("grid/lines.csv", lines);
  EXPECT_THAT(plan_grid(), testing::HasSubstr("wabp rollout begin"));
  EXPECT_EQ(read_tie_line().former_areas.value().back().area, AreaId{1});
  EXPECT_NE(read_tie_line().ownership_id.value(), former_id);
}

TEST_F(ZoneOwner, MoveKeepsTheRunningFilesAndItsIdUntilItIsReverted) {
  const FileContents running_files = read_node_files();
  move_tie_line(1);
  const FileContents planned_files = read_node_files();
  ASSERT_TRUE(read_tie_line().ownership_id);
  EXPECT_THAT(run_planner({"--verify", get_path("run")}), testing::HasSubstr("wabp rollout begin"));
  EXPECT_EQ(read_node_files(), planned_files);
  for (const auto& [name, content] : running_files) {
    const std::string node = "run/running/nodes/" + name;
    EXPECT_EQ(directory.read_file(node + "/config.toml") + directory.read_file(node + "/keys.toml"), content);
    EXPECT_NO_THROW(read_key_file(get_path(node + "/keys.toml")));
  }
  move_tie_line(0);
  EXPECT_FALSE(read_tie_line().ownership_id || read_tie_line().former_areas);
  EXPECT_FALSE(std::filesystem::exists(get_path("run/running")));
}

TEST_F(ZoneOwner, PlanFromABackupGetsANewId) {
  const std::string backup = directory.read_file("run/plan.json");
  move_tie_line(1);
  commit_files();
  const std::uint32_t former_id = read_tie_line().ownership_id.value();
  directory.write_file("run/plan.json", backup);
  move_tie_line(1);
  EXPECT_NE(read_tie_line().ownership_id.value(), former_id);
}

TEST_F(ZoneOwner, BegunRolloutPermitsNoOtherMove) {
  move_tie_line(1);
  directory.write_file("run/running/rollout.state", "");
  run_planner({"--verify", get_path("run")});
  EXPECT_THAT(plan_grid({"--areas", "1"}, 2), testing::HasSubstr("a rollout has begun"));
}

TEST_F(ZoneOwner, BegunRolloutPermitsNoChangeThatAnAbortWouldUndo) {
  move_tie_line(1);
  directory.write_file("run/running/rollout.state", "");
  const std::string original = directory.read_file("run/plan.json");
  edit_plan([](Json& plan) { plan["areas"][0]["timing"]["command_deadline_ms"] = 20; });
  EXPECT_THAT(run_planner({"--verify", get_path("run")}, 2), testing::HasSubstr("this change alters area 0"));
  directory.write_file("run/plan.json", original);
  edit_plan([](Json& plan) {
    plan["zone_overrides"] = Json::parse(R"([{"zone": "L1", "settings": {"trip_delay_ms": 40}}])");
  });
  EXPECT_THAT(run_planner({"--verify", get_path("run")}, 2), testing::HasSubstr(R"(this change alters zone "L1")"));
}

TEST_F(ZoneOwner, RunningFilesOfARemovedAreaLoseARevokedOperator) {
  const auto write_operators = [&](const std::vector<std::string>& names) {
    edit_plan([&](Json& plan) {
      for (Json& area : plan["areas"]) {
        area["operators"] = Json::array();
        for (const std::string& name : names) {
          area["operators"].push_back({{"name", name}, {"public_key", std::string(64, name[0])}});
        }
      }
    });
    run_planner({"--verify", get_path("run")});
  };
  write_operators({"alice", "bob"});
  plan_grid({"--areas", "1"});
  write_operators({"alice"});
  for (const std::string node : {"area0-primary", "area1-standby", "Dunmere"}) {
    EXPECT_THAT(directory.read_file("run/running/nodes/" + node + "/config.toml"),
                testing::AllOf(testing::HasSubstr("alice"), testing::Not(testing::HasSubstr("bob"))));
  }
}

TEST_F(ZoneOwner, AddedTieLineNeedsNoRolloutAndMarksTheZoneThatGainsABreaker) {
  edit_lines("\nL9,", "\nTie,Höllental,Farrow,,110,66.1,4.0,20.0,1,yes\nL9,");
  EXPECT_THAT(plan_grid(), testing::Not(testing::HasSubstr("wabp rollout")));
  const FileContents files = read_node_files();
  std::vector<std::string> names;
  for (const int area : {0, 1}) {
    for (const ZoneConfig& zone : read_area_master(area).master.zones) {
      EXPECT_FALSE(zone.ownership_id);
      if (zone.has_gained_breaker) {
        names.push_back(zone.name);
      }
    }
  }
  EXPECT_THAT(names, testing::ElementsAre(testing::StartsWith("breaker of Tie at ")));
  plan_grid();
  EXPECT_EQ(read_node_files(), files);
}

TEST_F(ZoneOwner, RevisionFindsABlockInTheFormerArea) {
  move_tie_line(1);
  OperatorOrder order{.area = AreaId{0}, .scope = OrderScope::zone, .target = to_underlying(read_tie_line().id)};
  log_order(order);
  edit_lines("\nL4,", "\nRenamed,");
  EXPECT_THAT(plan_grid({}, 2), testing::HasSubstr("area 0 has the order block on zone"));
  order.action = OrderAction::unblock;
  order.issued_at += 1s;
  log_order(order);
  plan_grid();
}

/// The block check cannot tell such a master from one that has never run.
TEST_F(ZoneOwner, BlockOfAStoppedLoopbackMasterThatRanElsewhereBindsTheReplacementOfItsLine) {
  const OperatorOrder order{.area = AreaId{0}, .scope = OrderScope::zone, .target = to_underlying(read_tie_line().id)};
  log_order(order);
  std::filesystem::rename(get_path("run/nodes/area0-primary/data"), get_path("relocated"));
  edit_lines("\nL4,Dunmere,Aldwick", "\nRerouted,Calder,Aldwick");
  plan_grid();
  const std::vector<ZoneConfig> zones = read_area_master(0).master.zones;
  const auto line = std::ranges::find(zones, "Rerouted", &ZoneConfig::name);
  ASSERT_NE(line, zones.end());
  EXPECT_TRUE(covers_zone(order, *line));
}

TEST_F(ZoneOwner, RevisionAcceptsExistingFilesWithATimerThatOnlyAnEarlierReleaseAllowed) {
  const std::filesystem::path file = get_path("run/nodes/area0-primary/config.toml");
  auto config = std::get<MasterDaemonConfig>(read_config_as_written(file));
  config.master.area.authority.bid_interval = 6ms;
  write_config_file(file, config);
  EXPECT_THROW(read_master_config(file), InputError);
  run_planner({"--verify", get_path("run")});
  EXPECT_NO_THROW(read_master_config(file));
}

TEST_F(ZoneOwner, RevisionFindsABlockInAnAreaThatIsBeingMerged) {
  move_tie_line(1);
  commit_files();
  log_order({.area = AreaId{1}, .scope = OrderScope::zone, .target = to_underlying(read_tie_line().id)});
  plan_grid({"--areas", "1"});
  ASSERT_EQ(read_tie_line().area, AreaId{0});
  edit_lines("\nL4,", "\nRenamed,");
  EXPECT_THAT(plan_grid({}, 2), testing::HasSubstr("area 1 has the order block on zone"));
}

}  // namespace
}  // namespace wabp
