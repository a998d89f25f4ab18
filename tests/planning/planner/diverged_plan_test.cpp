#include "planning/planner/revision_fixture.hpp"
#include "platform/catalog/identity_check.hpp"
#include "protocol/orders/target_location.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Revises copies of one plan separately, so that they give the same ids to different parallel circuits.
class DivergedPlan : public RevisionTest {
 protected:
  /// Adds each circuit in a revision of its own, to a new copy of the plan.
  MasterDaemonConfig add_circuits(const std::vector<std::string>& names) {
    const EditableGrid copy;
    grid_path = copy.get_path();
    std::filesystem::remove_all(get_path("run"));
    plan_grid();
    for (const std::string& name : names) {
      copy.insert_row("lines.csv", name + ";Großenbrück;Saint-Éloi;;400;85;2,3;23;12;69;1;3000/1;;yes");
      plan_grid();
    }
    return read_master();
  }

  static OperatorOrder make_block(const MasterDaemonConfig& config, const std::string& name, OrderScope scope) {
    const ZoneConfig& zone = *std::ranges::find(config.master.zones, name, &ZoneConfig::name);
    OperatorOrder order{
        .scope = scope,
        .target = scope == OrderScope::zone ? to_underlying(zone.id) : to_underlying(zone.breakers[0].terminal)};
    order.location = find_target_location(order, config.master.zones);
    return order;
  }
};

TEST_F(DivergedPlan, NoBlockOfAnyReleasePassesToAParallelCircuit) {
  const MasterDaemonConfig first = add_circuits({"Twin"});
  const MasterDaemonConfig second = add_circuits({"Triplet"});
  for (const OrderScope scope : {OrderScope::zone, OrderScope::breaker}) {
    OperatorOrder diverged = make_block(first, "Twin", scope);
    OperatorOrder common = make_block(first, "ELO-BOE 225", scope);
    EXPECT_FALSE(targets_other_plant(diverged, first.master.zones));
    EXPECT_TRUE(targets_other_plant(diverged, second.master.zones));
    EXPECT_FALSE(targets_other_plant(common, second.master.zones));
    // As release 0.5.0 signs them.
    diverged.location = common.location = std::nullopt;
    EXPECT_TRUE(targets_other_plant(diverged, second.master.zones));
    EXPECT_FALSE(targets_other_plant(common, second.master.zones));
  }
}

TEST_F(DivergedPlan, NoBlockPassesToAnUntaggedParallelCircuit) {
  // Release 0.5.0 writes neither `location` nor `plant_tag`.
  OperatorOrder block = make_block(add_circuits({"Twin"}), "Twin", OrderScope::zone);
  block.location = std::nullopt;
  std::vector<ZoneConfig> zones = add_circuits({"Triplet"}).master.zones;
  ASSERT_TRUE(targets_other_plant(block, zones));
  for (ZoneConfig& zone : zones) {
    zone.plant_tag = {};
  }
  expect_known_failure("a block moves between copies that 0.5.0 revised",
                       [&] { EXPECT_TRUE(targets_other_plant(block, zones)); });
}

TEST_F(DivergedPlan, LogIsRefusedIfItsCircuitHasAnotherId) {
  const Catalog stored = make_catalog(add_circuits({"Twin"}));
  EXPECT_FALSE(find_identity_conflict(stored, make_catalog(add_circuits({"Twin", "Triplet"}))));
  EXPECT_THAT(find_identity_conflict(stored, make_catalog(add_circuits({"Triplet", "Twin"}))),
              testing::Optional(testing::HasSubstr(R"("Twin")")));
}

TEST_F(DivergedPlan, AddedCircuitKeepsItsBlockThroughARenameAndAnOutage) {
  plan_grid();
  grid.add_line();
  plan_grid();
  const MasterDaemonConfig original = read_master();
  grid.remove_rows("GRO-ELO 400");
  plan_grid();
  grid.add_line();
  plan_grid();
  grid.replace_text("GRO-ELO 400", "North");
  plan_grid({"--rename", "GRO-ELO 400", "North"});
  grid.add_line();
  plan_grid();
  const OperatorOrder block = make_block(original, "GRO-ELO 400", OrderScope::zone);
  EXPECT_EQ(block, make_block(read_master(), "North", OrderScope::zone));
  EXPECT_FALSE(find_identity_conflict(make_catalog(original), make_catalog(read_master())));
}

}  // namespace
}  // namespace wabp
