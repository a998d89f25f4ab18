#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// The parameter is the start of the gap, after the inception.
class SampleGapAfterTrip : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, SampleGapAfterTrip, testing::Values(20, 30, 100));

TEST_P(SampleGapAfterTrip, IsNoRecloseOfTheTrippedLine) {
  AreaHarness harness("[[event]]\nat_ms = 500\naction = 'fault'\ntype = 'abc'\nstuck_breaker = true\n");
  const Timestamp gap_start = harness.now + 500ms + GetParam() * 1ms;
  harness.run_for(490ms);
  const ZoneId zone = harness.grid.get_record().faults.at(0).zone;
  const NodeId end = harness.plan.zones.at(to_underlying(zone)).terminals.front().substation;
  harness.get_host(end).alter_measurement = [=](Measurement& measurement) {
    for (BusMeasurement& bus : measurement.buses) {
      bus.is_valid = measurement.tick < gap_start || measurement.tick >= gap_start + 3ms;
    }
  };
  harness.run_for(1500ms);
  const NodeId holder = harness.get_holder();
  const std::vector<DecisionEntry> decisions = harness.read_entries<DecisionEntry>(holder);
  ASSERT_THAT(decisions, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(decisions.front().decision.window.zone, zone);
  for (const RefusalEntry& entry : harness.read_entries<RefusalEntry>(holder)) {
    EXPECT_NE(entry.refusal.window.zone, zone) << get_name(entry.refusal.reason) << ", "
                                               << (entry.refusal.window.start - gap_start) / 1ms << " ms after the gap";
  }
}

}  // namespace
}  // namespace wabp
