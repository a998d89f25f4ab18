#include <fmt/core.h>

#include "node/area_harness/area_harness.hpp"
#include "support/expected_failure.hpp"
#include "support/station_examples.hpp"

namespace wabp {
namespace {

// See journal/bugs/reload-forgot-latched-state.md, and missed_transfer_test.cpp for the switching state.
TEST(ForgottenState, RestartStillRefusesAFaultOfATransferredBaysFormerBusbar) {
  const auto count_trips = [](bool is_restarted) {
    AreaHarness harness(parse_scenario(fmt::format(R"(
duration_ms = 5000
grid.case = '{}'
event = [{{at_ms = 0, action = 'switch', state = 'open', name = 'BEL-AT1 at BEL230'}},
         {{at_ms = 0, action = 'switch', state = 'open', name = 'CB1'}},
         {{at_ms = 200, action = 'switch', state = 'closed', name = 'DS4A', position_delay_ms = 4000}},
         {{at_ms = 300, action = 'switch', state = 'open', name = 'DS4B', position_delay_ms = 4000}},
         {{at_ms = 3500, action = 'fault', element_name = 'BEL400B', type = 'abc'}}]
)",
                                                   get_station_example_path("double-busbar").string()),
                                       "transfer.toml"));
    harness.run_for(1500ms);
    if (is_restarted) {
      const NodeId substation = find_node(harness.plan, "Belmont").value();
      harness.kill_node(substation);
      harness.start_node(substation);
    }
    harness.run_for(2200ms);
    return harness.count_remote_trips();
  };
  EXPECT_EQ(count_trips(false), 0);
  EXPECT_THAT(count_trips(true), has_known_bug("a restart forgets a missed bay transfer", 0U, 3U));
}

/// Restarts every node of `harness` with `new_id` and `predecessors` for the zone `old_id`.
void restart_with_zone_id(AreaHarness& harness, ZoneId old_id, ZoneId new_id,
                          const decltype(ZoneConfig::predecessors)& predecessors) {
  for (const PlanNode& node : harness.plan.nodes) {
    harness.kill_node(node.id);
    AreaHarness::Host& host = harness.get_host(node.id);
    auto& zones = node.is_master ? host.master_config.zones : host.substation_config.zones;
    if (const auto zone = std::ranges::find(zones, old_id, &ZoneConfig::id); zone != zones.end()) {
      zone->id = new_id;
      zone->predecessors = predecessors;
    }
    std::ranges::sort(zones, {}, &ZoneConfig::id);
    harness.start_node(node.id);
  }
  harness.run_for(1500ms);
}

// See journal/blocks-follow-plant.md.
TEST(ForgottenState, BlockOfAnAddedZoneBindsFilesFromBeforeItsRevision) {
  const auto count_trips = [](OrderAction action, bool is_restored) {
    constexpr ZoneId kAddedZone{9000};
    AreaHarness harness("[[event]]\nat_ms = 4000\naction = 'fault'\nname = 'f'\n");
    const TerminalId breaker = harness.grid.find_fault_terminal("f", 0ms).value();
    const ZoneId line = get_branch_zone(harness.plan, get_terminal(harness.plan, breaker).branch.value()).id;
    restart_with_zone_id(harness, line, kAddedZone, {{{line, 0}}});
    EXPECT_EQ(harness.submit_order(harness.get_holder(),
                                   {.action = action, .scope = OrderScope::zone, .target = to_underlying(kAddedZone)}),
              OrderResult::accepted);
    harness.run_for(300ms);
    if (is_restored) {
      restart_with_zone_id(harness, kAddedZone, line, {});
    }
    harness.run_for(2500ms);
    return harness.count_remote_trips();
  };
  EXPECT_EQ(count_trips(OrderAction::unblock, false), 2);
  EXPECT_EQ(count_trips(OrderAction::block, false), 0);
  EXPECT_THAT(count_trips(OrderAction::block, true),
              has_known_bug("restored files ignore the block of an added zone", 0U, 2U));
}

}  // namespace
}  // namespace wabp
