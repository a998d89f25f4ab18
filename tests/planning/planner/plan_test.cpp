#include <gmock/gmock.h>
#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "common/core/errors.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/path_model.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/scenario_plan.hpp"

namespace wabp {
namespace {

Plan make_three_area_plan(std::uint64_t seed = 1) { return make_scenario_plan({45, 3}, seed, DelayRange{2, 9}); }

TEST(ScenarioPlan, DependsOnlyOnTheSeed) {
  EXPECT_EQ(format_plan(make_three_area_plan(1)), format_plan(make_three_area_plan(1)));
  EXPECT_NE(format_plan(make_three_area_plan(1)), format_plan(make_three_area_plan(2)));
}

TEST(ScenarioPlan, EachAreaOwnsEachKindOfLine) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const Plan plan = make_three_area_plan(seed);
    std::set<std::pair<AreaId, std::size_t>> owned_kinds;
    for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
      const std::array kinds{is_tie_line(plan, branch), is_radial_line(plan, branch),
                             !find_parallel_lines(plan, branch).empty()};
      for (std::size_t kind = 0; kind < kinds.size(); ++kind) {
        if (kinds[kind]) {
          owned_kinds.emplace(get_branch_zone(plan, branch).area, kind);
        }
      }
    }
    EXPECT_EQ(owned_kinds.size(), 9) << seed;
  }
}

TEST(PathModel, MasterPathsSpanTheRangeInEachArea) {
  const Plan plan = make_three_area_plan();
  PathModel paths(plan);
  for (const AreaConfig& area : plan.areas) {
    std::vector<double> delays_ms;
    for (const NodeId master : area.masters) {
      std::ranges::copy(paths.compute_delays_ms(master, get_served_substations(area)), std::back_inserter(delays_ms));
    }
    EXPECT_DOUBLE_EQ(std::ranges::min(delays_ms), 2);
    EXPECT_DOUBLE_EQ(std::ranges::max(delays_ms), 9);
  }
}

TEST(PathModel, PathsAreSymmetricAndDetoursAreLonger) {
  const Plan plan = make_three_area_plan();
  PathModel paths(plan);
  const NodeId master = plan.areas[0].masters[0];
  for (const NodeId peer : get_peers(plan, master)) {
    const NodePath path = paths.find_path(peer, master).value();
    EXPECT_EQ(path.delay, paths.find_path(master, peer).value().delay);
    EXPECT_GT(paths.find_path(peer, master, {path.links.data(), 1}).value().delay, path.delay);
  }
}

TEST(NodeConfig, EachPairOfPeersSharesItsOwnKey) {
  const Plan plan = make_three_area_plan();
  const std::vector<KeyRing> key_rings = make_key_rings(plan);
  std::map<Key, std::vector<std::pair<NodeId, NodeId>>> users;
  for (const PlanNode& node : plan.nodes) {
    for (const PeerKey& key : key_rings[to_underlying(node.id)]) {
      users[key.key].emplace_back(node.id, key.peer);
    }
  }
  for (const auto& [key, pairs] : users) {
    EXPECT_THAT(pairs, testing::ElementsAre(pairs[0], std::pair(pairs[0].second, pairs[0].first)));
  }
  EXPECT_FALSE(users.contains(make_key_rings(plan)[0][0].key));
}

TEST(NodeConfig, ASubstationHasExactlyTheZonesThatInvolveIt) {
  const Plan plan = make_three_area_plan();
  std::map<NodeId, std::set<ZoneId>> expected_zones;
  for (const ZoneConfig& zone : plan.zones) {
    for (const auto& terminals : {zone.terminals, zone.breakers}) {
      for (const ZoneTerminal& terminal : terminals) {
        expected_zones[terminal.substation].insert(zone.id);
      }
    }
  }
  for (const auto& [substation, expected] : expected_zones) {
    const SubstationConfig config = make_substation_config(plan, substation);
    std::set<ZoneId> zones;
    for (const ZoneConfig& zone : config.zones) {
      zones.insert(zone.id);
      EXPECT_EQ(std::ranges::count(config.areas, zone.area, &AreaConfig::id), 1);
    }
    EXPECT_EQ(zones, expected);
  }
}

TEST(PlanFile, RoundTripKeepsSettings) {
  Plan plan = make_three_area_plan();
  plan.zones[3].settings.trip_delay = 40ms;
  plan.areas[1].authority.grant_margin = 4500us;
  const Plan copy = parse_plan(format_plan(plan), "plan.json");
  EXPECT_EQ(copy.zones[3].settings.trip_delay, 40ms);
  EXPECT_EQ(copy.areas[1].authority.grant_margin, 4500us);
  EXPECT_EQ(format_plan(copy), format_plan(plan));
}

TEST(PlanFile, AmbiguousEditIsRejected) {
  const Plan plan = make_three_area_plan();
  const std::string bus = plan.grid.buses.at(0).name;
  const std::vector<std::array<std::string, 3>> cases = {
      {R"("operators")", R"("starts_in_shadow_mode": true, "operators")", R"(key "starts_in_shadow_mode" twice)"},
      {R"("operators")", R"("command_deadline_ms": 20, "operators")", "/areas/0/command_deadline_ms: found 20"},
      {"late_substations", "late_substation", "/areas/0/late_substation: "},
      {'"' + bus, '"' + boost::replace_first_copy(bus, " ", "\u00A0"), "/grid/buses/0/name: "},
  };
  for (const auto& edit : cases) {
    const std::string text = boost::replace_first_copy(format_plan(plan), edit[0], edit[1]);
    EXPECT_THAT([&] { parse_plan(text, "plan.json"); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(edit[2])));
  }
}

}  // namespace
}  // namespace wabp
