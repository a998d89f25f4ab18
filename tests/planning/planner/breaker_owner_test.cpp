#include "operations/monitor/order_recipients.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/node_config.hpp"
#include "support/minimal_plan.hpp"
#include "support/station_examples.hpp"

namespace wabp {
namespace {

/// Returns own_all_tripping_zones() for a master that runs all zones of `plan` except `missing_zone`.
bool is_block_complete(const Plan& plan, const PlanTerminal& terminal, const std::string& missing_zone = "") {
  MasterDaemonConfig config{.master = make_master_config(plan, plan.areas.at(0).masters[0])};
  std::erase_if(config.master.zones, [&](const ZoneConfig& zone) { return zone.name == missing_zone; });
  const OrderRecipient recipient{.running = std::make_shared<RunningConfig>(config, OrderedJson())};
  return own_all_tripping_zones({recipient}, terminal.config.get_breaker());
}

const PlanTerminal& get_named_terminal(const Plan& plan, const std::string& name) {
  const auto get_name = [](const PlanTerminal& terminal) { return terminal.config.name; };
  return plan.terminals.at(std::ranges::find(plan.terminals, name, get_name) - plan.terminals.begin());
}

TEST(BreakerOwners, BlockOfEveryBreakerOfTheExampleStationsIsComplete) {
  for (const char* grid : {"breaker-and-a-half", "ring", "double-busbar", "three-winding"}) {
    const Plan plan = make_minimal_plan(import_grid(get_station_example_path(grid)).grid);
    for (const PlanTerminal& terminal : plan.terminals) {
      EXPECT_TRUE(is_block_complete(plan, terminal)) << grid << ": " << terminal.config.name;
    }
  }
}

TEST(BreakerOwners, BlockOfAMiddleBreakerNeedsBothLines) {
  const Plan plan = make_minimal_plan(import_grid(get_station_example_path("breaker-and-a-half")).grid);
  EXPECT_TRUE(is_block_complete(plan, get_named_terminal(plan, "CB02")));
  EXPECT_FALSE(is_block_complete(plan, get_named_terminal(plan, "CB02"), "ASH-CAR"));
}

TEST(BreakerOwners, BlockOfAFeederAtALinesNodeNeedsOnlyThatLine) {
  const Plan plan = make_minimal_plan(
      import_files({{"buses.csv", "name,substation,kv,load_mw\nA,A,400,0\nB,Hub,400,0\nN,Hub,400,50\n"},
                    {"lines.csv", "name,from,to\nL,A,N\n"},
                    {"breakers.csv", "name,from,to\nQ,B,N\n"}})
          .grid);
  const PlanTerminal& feeder = get_named_terminal(plan, "feeder at N");
  EXPECT_TRUE(is_block_complete(plan, feeder));
  EXPECT_FALSE(is_block_complete(plan, feeder, "L"));
  // The bus has no other breaker, so only its zone shows that Q bounds it.
  EXPECT_FALSE(is_block_complete(plan, get_named_terminal(plan, "Q"), "B"));
}

}  // namespace
}  // namespace wabp
