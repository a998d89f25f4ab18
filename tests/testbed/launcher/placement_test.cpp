#include "testbed/launcher/placement.hpp"

#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;

class PlacementTest : public testing::Test {
 protected:
  Placement place_with_roles(const std::vector<std::set<HostRole>>& roles,
                             std::uint16_t port = kDefaultBasePort) const {
    std::vector<Host> hosts;
    for (std::uint32_t index = 0; index < roles.size(); ++index) {
      hosts.push_back({std::to_string(index), {INADDR_LOOPBACK + index, port}, roles[index]});
    }
    return place_on_hosts(plan, hosts);
  }

  Plan plan = make_scenario_plan({.substation_count = 80, .area_count = 2}, 1, std::nullopt);
};

TEST_F(PlacementTest, GivesEachMasterAHostAndBalancesTheSubstations) {
  const Placement placement = place_with_roles(std::vector<std::set<HostRole>>(8));
  EXPECT_THAT(placement.get_host_nodes(0), ElementsAre(plan.areas[0].masters[0]));
  EXPECT_THAT(placement.get_host_nodes(3), ElementsAre(plan.areas[1].masters[1]));
  for (std::size_t host_index = 4; host_index < 8; ++host_index) {
    EXPECT_EQ(placement.get_host_nodes(host_index).size(), 20);
  }
}

TEST_F(PlacementTest, SeparatesTheMastersOfAnAreaOnTwoHosts) {
  const Placement placement = place_with_roles({{}, {}});
  for (const AreaConfig& area : plan.areas) {
    EXPECT_NE(placement.get_location(area.masters[0]).host_index, placement.get_location(area.masters[1]).host_index);
  }
}

TEST_F(PlacementTest, FollowsTheRoles) {
  const Placement placement = place_with_roles({{}, {HostRole::coordinator}, {HostRole::master}, {HostRole::witness}});
  EXPECT_EQ(placement.grid_service.host_index, 1);
  EXPECT_TRUE(placement.get_host_nodes(1).empty());
  EXPECT_EQ(placement.get_host_nodes(2).size(), 4);
  EXPECT_EQ(placement.get_host_nodes(3).size(), 10);
  EXPECT_EQ(placement.get_location(plan.areas[1].witnesses[0]).host_index, 3);
}

TEST_F(PlacementTest, SeparatesTheWitnessesOfAnArea) {
  std::vector<std::set<HostRole>> roles(5, {HostRole::witness});
  roles.emplace_back();
  const Placement placement = place_with_roles(roles);
  for (const AreaConfig& area : plan.areas) {
    std::set<std::size_t> host_indices;
    for (const NodeId witness : area.witnesses) {
      host_indices.insert(placement.get_location(witness).host_index);
    }
    EXPECT_EQ(host_indices.size(), 5);
  }
}

TEST_F(PlacementTest, RejectsImpossibleHosts) {
  EXPECT_THROW(place_with_roles({{HostRole::substation}}), InputError);
  EXPECT_THROW(place_with_roles({{}}, 65500), InputError);
}

}  // namespace
}  // namespace wabp
