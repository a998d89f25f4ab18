#include "planning/grid/grid_fixtures.hpp"
#include "planning/grid/grid_generator.hpp"
#include "planning/planner/assessment/assessment.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/planner.hpp"
#include "support/minimal_plan.hpp"
#include "support/station_examples.hpp"

namespace wabp {
namespace {

using testing::UnorderedElementsAreArray;

std::vector<std::string> get_breaker_names(const Plan& plan, const ZoneConfig& zone) {
  std::vector<std::string> names;
  std::ranges::transform(zone.breakers, std::back_inserter(names),
                         [&](const ZoneTerminal& breaker) { return get_terminal(plan, breaker.terminal).config.name; });
  return names;
}

TEST(StationZones, HaveTheBreakersOfTheDiagram) {
  for (const StationFault& fault : list_station_faults()) {
    SCOPED_TRACE(fault.grid + ": " + fault.element);
    const Plan plan = make_minimal_plan(import_grid(get_station_example_path(fault.grid)).grid);
    const ZoneConfig& zone = get_named(plan.zones, fault.element);
    const std::vector<std::string> names = get_breaker_names(plan, zone);
    ASSERT_THAT(names, UnorderedElementsAreArray(fault.breakers));
    const TerminalId stuck = zone.terminals[std::ranges::find(names, fault.stuck_breaker) - names.begin()].terminal;
    std::vector<std::string> expected_names = fault.backup_breakers;
    std::ranges::remove_copy(fault.breakers, std::back_inserter(expected_names), fault.stuck_breaker);
    EXPECT_THAT(get_breaker_names(plan, get_breaker_failure_zone(plan, stuck)),
                UnorderedElementsAreArray(expected_names));
  }
}

TEST(StationZones, SplitAnEndsChargingAndReactorsOverItsBreakers) {
  const Plan plan = make_minimal_plan(import_grid(get_station_example_path("breaker-and-a-half")).grid);
  double charging_pu = 0;
  double reactor_pu = 0;
  for (const ZoneTerminal& member : get_named(plan.zones, "ASH-CAR").terminals) {
    charging_pu += get_terminal(plan, member.terminal).config.charging_susceptance_pu;
    reactor_pu += get_terminal(plan, member.terminal).config.reactor_pu.value_or(0);
  }
  EXPECT_NEAR(charging_pu, 990e-6 * 1600, 1e-9);
  EXPECT_NEAR(reactor_pu, 2, 1e-9);
}

/// Returns lines from a ring of breakers at Hub, each to the substations of one element of `far_ends`.
GridModel import_ring(const std::vector<std::string>& far_ends) {
  Files files{{"buses.csv", "name,substation,kv\nA,A,400\nB,B,400\nC,C,400\nD,D,400\n"},
              {"lines.csv", "name,from,to,third\n"},
              {"breakers.csv", "name,from,to\n"}};
  for (std::size_t index = 0; index < far_ends.size(); ++index) {
    files["buses.csv"] += fmt::format("N{},Hub,400\n", index);
    files["lines.csv"] += fmt::format("L{0},N{0},{1}\n", index, far_ends[index]);
    files["breakers.csv"] += fmt::format("Q{0},N{0},N{1}\n", index, (index + 1) % far_ends.size());
  }
  return import_files(files).grid;
}

TEST(StationZones, ListTheEndsOfALineWhoseOnlyBreakerLeadsToAnotherLine) {
  const Plan plan =
      make_minimal_plan(import_files({{"buses.csv", "name,substation,kv\nA,A,400\nB,B,400\nN0,Hub\nN1,Hub\n"},
                                      {"lines.csv", "name,from,to\nL0,A,N0\nL1,B,N1\n"},
                                      {"breakers.csv", "name,from,to\nQ0,N0,N1\n"}})
                            .grid);
  EXPECT_TRUE(get_named(plan.zones, "L0").ends);
  EXPECT_TRUE(get_named(plan.zones, "L1").ends);
}

TEST(StationZones, RefuseAZoneThatExceedsALimitByName) {
  EXPECT_NO_THROW(make_minimal_plan(import_ring({"A,B", "C", "D"})));
  EXPECT_THAT(
      [&] {
        make_minimal_plan(import_ring({"A,B", "C,D", "D"}));
      },
      throws_input_error(R"(zone "breaker of Q0" has 5 substations; wabp supports at most 4)"));
}

TEST(StationZones, MixedLayoutsKeepTheBranchesAndGiveEachBreakerItsZones) {
  for (const std::uint64_t seed : {1, 2}) {
    const GeneratorOptions single{.substation_count = 80, .seed = seed};
    GeneratorOptions mixed = single;
    mixed.station_layouts = StationLayouts::mixed;
    const GridInput input = generate_grid(mixed);
    EXPECT_TRUE(std::ranges::equal(input.grid.branches, generate_grid(single).grid.branches, {}, &Branch::sections,
                                   &Branch::sections));
    const Plan plan = make_plan(input, {.constraints = {10, 30}, .area_count = 4, .search_effort = 0.1});
    EXPECT_EQ(format_plan(parse_plan(format_plan(plan), "plan.json")), format_plan(plan));
    EXPECT_LT(assess_plan(plan).zones.size(), plan.grid.branches.size() + plan.grid.buses.size());
    EXPECT_GT(std::ranges::count_if(plan.zones, [](const ZoneConfig& zone) { return zone.ends.has_value(); }), 20);
    for (const ZoneConfig& zone : plan.zones) {
      for (const ZoneTerminal& breaker : zone.breakers) {
        const SubstationConfig config = make_substation_config(plan, breaker.substation);
        ASSERT_EQ(std::ranges::count(config.zones, zone.id, &ZoneConfig::id), 1) << zone.name;
        ASSERT_EQ(std::ranges::count(config.areas, zone.area, &AreaConfig::id), 1) << zone.name;
        ASSERT_EQ(std::ranges::count(get_served_substations(get_area(plan, zone.area)), breaker.substation), 1);
      }
    }
  }
}

}  // namespace
}  // namespace wabp
