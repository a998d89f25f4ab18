#include "catalog/catalog.hpp"
#include "control/order_signature.hpp"
#include "planner/revision_fixture.hpp"
#include "runtime/udp_socket.hpp"
#include "storage/threaded_log_service.hpp"
#include "support/expected_failure.hpp"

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
    plan_outage();
    plan_grid();
    EXPECT_EQ(to_underlying(read_tie_line().area), owner);
    EXPECT_FALSE(read_plan()["ids"].contains("removed_zones"));
  }
}

TEST_F(ZoneOwner, ReturnToAnotherAreaIsRecordedAsAMove) {
  move_tie_line(1);
  log_order({.area = AreaId{1}, .action = OrderAction::block});
  plan_outage();
  // Every other zone of area 1 has moved before L4 returns.
  const std::string lines = directory.read_file("grid/lines.csv");
  edit_lines("\nL4,", "\nSpare,");
  plan_grid({"--areas", "1", "--skip-block-check"});
  directory.write_file("grid/lines.csv", lines);
  plan_grid();
  const FormerArea former = read_tie_line().former_areas.value().back();
  EXPECT_EQ(former.area, AreaId{1});
  EXPECT_EQ(former.until_revision, read_area_master(0).master.area.revision);
}

TEST_F(ZoneOwner, RevisionFindsABlockInTheFormerArea) {
  move_tie_line(0);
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

TEST_F(ZoneOwner, RevisionFindsABlockInAnAreaThatIsBeingMerged) {
  move_tie_line(1);
  log_order({.area = AreaId{1}, .scope = OrderScope::zone, .target = to_underlying(read_tie_line().id)});
  // The files equal those of a merge that was planned before the block.
  plan_grid({"--areas", "1", "--skip-block-check"});
  ASSERT_EQ(read_tie_line().area, AreaId{0});
  edit_lines("\nL4,", "\nRenamed,");
  expect_known_failure("a second revision misses a merged area's block", [&] { plan_grid({}, 2); });
}

TEST_F(ZoneOwner, MoveRecordsAShadowModeThatNoOrderHasSet) {
  edit_plan(
      [](Json& plan) { plan["areas"][0]["starts_in_shadow_mode"] = plan["areas"][1]["starts_in_shadow_mode"] = true; });
  move_tie_line(0);
  log_order({.area = AreaId{0}, .action = OrderAction::trip_test});
  log_order({.area = AreaId{1}, .action = OrderAction::shadow_on, .issued_at = Timestamp(1s)});
  move_tie_line(1);
  EXPECT_EQ(read_tie_line().former_areas.value().back().was_in_initial_shadow_mode, true);
  for (const AreaId area : {AreaId{0}, AreaId{1}}) {
    log_order({.area = area, .action = OrderAction::shadow_off, .issued_at = Timestamp(2s)});
  }
  move_tie_line(0);
  EXPECT_EQ(read_tie_line().former_areas.value().back().was_in_initial_shadow_mode, std::nullopt);
}

}  // namespace
}  // namespace wabp
