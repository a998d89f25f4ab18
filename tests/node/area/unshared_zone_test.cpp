#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/history/area_coverage.hpp"

namespace wabp {
namespace {

/// The parameter is the element of the area's only fault, which begins at 3 s.
class UnsharedZoneTest : public testing::TestWithParam<std::string>, protected AreaHarness {
 protected:
  static std::string format_fault() {
    return "[[event]]\nat_ms = 3000\naction = 'fault'\ntype = 'abc'\nelement = '" + GetParam() + "'\n";
  }

  UnsharedZoneTest() : AreaHarness(format_fault()) {
    AreaHarness trial(format_fault());
    trial.run_for(3100ms);
    faulted_zone = plan.zones.at(to_underlying(trial.grid.get_record().faults.at(0).zone));
  }

  void run_without_zone_in_masters(ZoneId zone) {
    for (const NodeId master : area.masters) {
      kill_node(master);
      std::erase_if(get_host(master).master_config.zones, [&](const ZoneConfig& item) { return item.id == zone; });
      start_node(master);
      run_for(700ms);
    }
    run_for(6s);
  }

  std::vector<CoverageGap> find_gaps_around_fault(const std::function<bool(NodeId)>& is_reporter_included) {
    std::vector<CoverageEntry> entries = read_entries<CoverageEntry>(get_holder());
    std::erase_if(entries, [&](const CoverageEntry& entry) { return !is_reporter_included(entry.reporter); });
    AreaCoverage coverage;
    coverage.add_entries(entries, get_holder(), Tick{});
    return coverage.find_gaps({faulted_zone.terminals.front().substation}, {inception - 1s, inception + 2s});
  }

  const Tick inception = to_tick(now + 3s);
  ZoneConfig faulted_zone;
};

INSTANTIATE_TEST_SUITE_P(Elements, UnsharedZoneTest, testing::Values("line", "bus"),
                         [](const auto& test) { return test.param; });

TEST_P(UnsharedZoneTest, SubstationRefusesAFaultInAZoneThatTheMastersLack) {
  run_without_zone_in_masters(faulted_zone.id);
  std::vector<RefusalEntry> refusals = read_entries<RefusalEntry>(get_holder());
  std::erase_if(refusals, [&](const RefusalEntry& entry) { return is_master(area, entry.reporter); });
  ASSERT_FALSE(refusals.empty());
  EXPECT_LE(std::chrono::abs(refusals.front().refusal.window.start - inception), 10ms);
  for (const RefusalEntry& entry : refusals) {
    EXPECT_EQ(entry.refusal.window.zone, faulted_zone.id);
    EXPECT_EQ(entry.refusal.reason, RefusalReason::config_mismatch);
  }

  // The masters' own entries must not claim a report that depends on the substation's disk.
  const std::vector<CoverageGap> gaps = find_gaps_around_fault([&](NodeId node) { return is_master(area, node); });
  ASSERT_FALSE(gaps.empty());
  EXPECT_LE(gaps.back().ticks.from, refusals.front().refusal.window.start);
  EXPECT_GE(gaps.back().ticks.from, inception - 100ms);
  EXPECT_LT(gaps.front().ticks.until, inception + 2s);
}

TEST_P(UnsharedZoneTest, FaultInASharedZoneOfTheSameSubstationTripsWithoutRefusalOrGap) {
  const NodeId substation = faulted_zone.terminals.front().substation;
  const auto other_zone = std::ranges::find_if(plan.zones, [&](const ZoneConfig& zone) {
    return zone.kind == ZoneKind::breaker_failure && zone.terminals.front().substation == substation;
  });
  ASSERT_NE(other_zone, plan.zones.end());
  run_without_zone_in_masters(other_zone->id);
  ASSERT_TRUE(get_status(get_holder()).alarms.contains(Alarm::config_mismatch));
  EXPECT_EQ(count_faults_cleared_by(TripOrigin::wabp), 1);
  EXPECT_THAT(read_entries<RefusalEntry>(get_holder()), testing::IsEmpty());
  EXPECT_THAT(find_gaps_around_fault([](NodeId /*reporter*/) { return true; }), testing::IsEmpty());
}

}  // namespace
}  // namespace wabp
