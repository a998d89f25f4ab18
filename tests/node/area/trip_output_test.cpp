#include <gmock/gmock.h>
#include <set>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

class TripOutputTest : public testing::Test, protected AreaHarness {
 protected:
  TripOutputTest() : AreaHarness("[[event]]\nat_ms = 4000\naction = 'fault'\nelement = 'bus'\n") {}

  void set_outputs_down(bool is_down) {
    for (const NodeId substation : area.substations) {
      get_host(substation).is_trip_output_down = is_down;
    }
    run_for(500ms);
  }

  std::vector<UnprotectedZone> list_unprotected_zones() {
    return find_unprotected_zones(get_host(get_holder()).master_config, get_status(get_holder()));
  }

  void expect_fault_result(Outcome outcome, Verdict verdict) {
    run_for(8s);
    const auto outcomes = read_entries<OutcomeEntry>(get_holder());
    ASSERT_FALSE(outcomes.empty());
    EXPECT_EQ(outcomes.back().outcome, outcome);
    EXPECT_THAT(as_span(outcomes.back().results),
                testing::ElementsAre(testing::Field(&TargetResult::verdict, verdict)));
  }
};

TEST_F(TripOutputTest, FailedOutputRaisesAnAlarmFailsTheTripTestAndIsNoExecution) {
  set_outputs_down(true);
  EXPECT_TRUE(get_status(get_holder()).alarms.contains(Alarm::trip_output_failed));
  EXPECT_EQ(list_unprotected_zones().size(), plan.zones.size());
  ASSERT_EQ(submit_order(get_holder(), {.action = OrderAction::trip_test}), OrderResult::accepted);
  run_for(500ms);
  for (const SubstationLinkStatus& link : get_status(get_holder()).substations) {
    EXPECT_EQ(link.trip_test.value().verdict, Verdict::trip_output_failed);
  }
  expect_fault_result(Outcome::late, Verdict::trip_output_failed);
}

TEST_F(TripOutputTest, RecoveredOutputProtectsAgain) {
  set_outputs_down(true);
  set_outputs_down(false);
  EXPECT_FALSE(get_status(get_holder()).alarms.contains(Alarm::trip_output_failed));
  EXPECT_TRUE(list_unprotected_zones().empty());
  expect_fault_result(Outcome::on_time, Verdict::executed);
  EXPECT_GT(count_remote_trips(), 1);
}

TEST_F(TripOutputTest, StallAfterTheFirstSignalWithholdsTheOthersAndIsLate) {
  for (const NodeId substation : area.substations) {
    get_host(substation).stall_after_trip = 300ms;
  }
  expect_fault_result(Outcome::late, Verdict::interrupted);
  EXPECT_EQ(count_remote_trips(), 1);
}

TEST(TripOutputFailureTimer, StartsOnlyForABreakerThatGotItsSignal) {
  for (const bool is_output_down : {false, true}) {
    AreaHarness harness(
        "[[event]]\nat_ms = 4000\naction = 'fault'\nelement = 'line'\nstuck_breaker = true\nlocal_clear_ms = 400\n");
    for (const NodeId substation : harness.area.substations) {
      harness.get_host(substation).is_trip_output_down = is_output_down;
    }
    harness.run_for(8s);
    std::set<ZoneKind> decided_kinds;
    for (const OutcomeEntry& outcome : harness.read_entries<OutcomeEntry>(harness.get_holder())) {
      decided_kinds.insert(harness.plan.zones.at(to_underlying(outcome.window.zone)).kind);
    }
    EXPECT_TRUE(decided_kinds.contains(ZoneKind::line));
    EXPECT_EQ(decided_kinds.contains(ZoneKind::breaker_failure), !is_output_down);
  }
}

TEST(TripOutputFailureTimer, StartsWithARetransmissionThatPrecedesTheDeadline) {
  for (const Duration outage : {2ms, 30ms}) {
    AreaHarness harness("[[event]]\nat_ms = 100\naction = 'fault'\nstuck_breaker = true\nlocal_clear_ms = 400\n");
    for (const NodeId substation : harness.area.substations) {
      AreaHarness::Host& host = harness.get_host(substation);
      host.is_trip_output_down = true;
      // Host::trip_breaker() sets `stalled_until` to the time of the trip.
      host.alter_measurement = [&host, &harness, outage](const Measurement& /*measurement*/) {
        if (host.stalled_until != Timestamp{} && harness.now >= host.stalled_until + outage) {
          host.is_trip_output_down = false;
          host.has_retransmitted_trips = true;
        }
      };
    }
    harness.run_for(1500ms);
    const auto outcomes = harness.read_entries<OutcomeEntry>(harness.get_holder());
    EXPECT_GT(std::ranges::count(outcomes, Outcome::late, &OutcomeEntry::outcome), 0);
    EXPECT_EQ(std::ranges::any_of(outcomes, [](const OutcomeEntry& entry) { return entry.window.stage == 2; }),
              outage == 2ms);
  }
}

}  // namespace
}  // namespace wabp
