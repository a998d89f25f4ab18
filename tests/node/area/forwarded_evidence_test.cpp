#include <gtest/gtest.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

TEST(ForwardedEvidenceTest, RepeatedFaultsBehindACutAreNoStandingDifferential) {
  AreaHarness harness(
      "[[event]]\nat_ms = 10\naction = 'fault'\ntype = 'abc'\nposition = 0.5\nresistance_ohm = 0\n"
      "repeat = 5\nevery_ms = 3000\nelement = 'radial_line'\n");
  harness.run_for(1s);
  const ZoneConfig& zone = harness.plan.zones.at(to_underlying(harness.grid.get_record().faults.at(0).zone));
  const NodeId holder = harness.get_holder();
  const NodeId other = *std::ranges::find_if(harness.area.substations, [&](NodeId node) {
    return std::ranges::count(zone.terminals, node, &ZoneTerminal::substation) == 0;
  });
  // Each master lacks one substation, so that authority stays.
  for (const auto& [master, substation] :
       {std::pair(holder, zone.terminals[0].substation), std::pair(get_peer_master(harness.area, holder), other)}) {
    harness.extra_delays[{master, substation}] = harness.extra_delays[{substation, master}] = 1h;
  }
  harness.run_for(12s);
  EXPECT_EQ(harness.get_holder(), holder);
  EXPECT_EQ(harness.count_remote_trips(), 5 * zone.terminals.size());
}

}  // namespace
}  // namespace wabp
