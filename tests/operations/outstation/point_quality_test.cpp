// See journal/bugs/points-are-wrong-with-good-quality.md.

#include "operations/outstation/outstation_server.hpp"

namespace wabp {
namespace {

class PointQuality : public OutstationServer {
 protected:
  static constexpr int kInvalidOff = 0x80;
  static constexpr int kInvalidOn = 0x81;

  void expect_only_invalid_on(std::uint32_t point) {
    const auto events = read_events();
    EXPECT_THAT(events, testing::Contains(testing::Pair(point, kInvalidOn)));
    EXPECT_THAT(events, testing::Not(testing::Contains(testing::Pair(point, testing::Le(1)))));
  }

  /// Returns the values of the events with good quality that `point` has had since the last call.
  std::vector<bool> read_valid_values(PointAddress point) {
    std::vector<bool> values;
    for (const auto& [event_address, quality] : read_events()) {
      if (std::cmp_equal(event_address, point) && quality <= 1) {
        values.push_back(quality == 1);
      }
    }
    return values;
  }
};

TEST_F(PointQuality, LockoutDoesNotEndWhenItsSubstationIsCutOff) {
  const PointAddress point = get_address(kLoggedZone, ZoneSignal::zone_locked_out);
  start_server();
  status.substations[0].cores.add_condition(CoreCondition::locked_out, 0, 1);
  publish_status();
  ASSERT_THAT(read_valid_values(point), testing::ElementsAre(true));
  status.substations[0].is_reachable = false;
  publish_status();
  expect_only_invalid_on(point);
  status.substations[0] = {.substation = status.substations[0].substation, .is_reachable = true};
  publish_status();
  EXPECT_THAT(read_valid_values(point), testing::ElementsAre(false));
}

TEST_F(PointQuality, LockoutIsInvalidWhileItsSubstationStartsOrHasOtherZones) {
  const PointAddress point = get_address(kLoggedZone, ZoneSignal::zone_locked_out);
  start_server();
  SubstationLinkStatus& link = status.substations[0];
  for (bool* condition : {&link.has_unknown_lockouts, &link.has_config_mismatch}) {
    *condition = true;
    publish_status();
    EXPECT_THAT(read_events(), testing::Contains(testing::Pair(point, kInvalidOff)));
    *condition = false;
    publish_status();
    EXPECT_THAT(read_valid_values(point), testing::ElementsAre(false));
  }
}

TEST_F(PointQuality, SubstationsAlarmDoesNotEndWhenItIsCutOff) {
  const PointAddress point = get_address(Alarm::trip_output_failed);
  start_server();
  status.substations[0].alarms.raise_if(Alarm::trip_output_failed, true);
  publish_status();
  ASSERT_THAT(read_valid_values(point), testing::ElementsAre(true));
  status.substations[0].is_reachable = false;
  publish_status();
  expect_only_invalid_on(point);
}

TEST_F(PointQuality, BlockDoesNotEndShadowMode) {
  const PointAddress point = get_address(kLoggedZone, ZoneSignal::zone_in_shadow_mode);
  start_server();
  status.active_orders = {{.action = OrderAction::shadow_on}};
  status.is_area_in_shadow_mode = true;
  publish_status();
  ASSERT_THAT(read_valid_values(point), testing::ElementsAre(true));
  status.active_orders.push_back({.scope = OrderScope::breaker, .target = 1});
  status.alarms.raise_if(Alarm::operator_block, true);
  publish_status();
  const auto events = read_events();
  EXPECT_THAT(events, testing::Not(testing::Contains(testing::Key(point))));
  EXPECT_THAT(events, testing::Contains(testing::Pair(get_address(kLoggedZone, ZoneSignal::zone_blocked), 1)));
}

TEST_F(PointQuality, ZoneThatAwaitsARolloutIsNotBlocked) {
  start_server();
  status.zone_ownerships = {{.inhibition = Alarm::rollout_awaits_commit}};
  status.breaker_verdicts = {{{kSubstation, {Verdict::blocked}}}};
  publish_status();
  const auto events = read_events();
  EXPECT_THAT(events, testing::Contains(testing::Pair(get_address(kLoggedZone, ZoneSignal::zone_protected), 0)));
  EXPECT_THAT(events,
              testing::Not(testing::Contains(testing::Key(get_address(kLoggedZone, ZoneSignal::zone_blocked)))));
}

TEST_F(PointQuality, IsolatedStandbyKnowsOnlyItsOwnState) {
  start_server();
  status.authority = {.epoch = status.authority.epoch};
  status.substations[0].is_reachable = false;
  publish_status();
  publish_status();
  EXPECT_THAT(read_events(), testing::IsSupersetOf(std::vector<std::pair<int, int>>{
                                 {get_address(AreaSignal::area_unprotected), kInvalidOff},
                                 {get_address(kLoggedZone, ZoneSignal::zone_protected), kInvalidOn},
                                 {get_address(AreaSignal::this_master_is_holder), 0},
                                 {get_address(kSubstation, SubstationSignal::substation_reachable), 0}}));
}

TEST_F(PointQuality, ChangeAcrossAPauseIsInvalidUntilTheNextSampleConfirmsIt) {
  const PointAddress point = get_address(kSubstation, SubstationSignal::substation_reachable);
  start_server();
  publish_status(400ms);
  EXPECT_THAT(read_events(), testing::IsEmpty());
  status.substations[0].is_reachable = false;
  publish_status(400ms);
  expect_only_invalid_on(point);
  publish_status();
  EXPECT_THAT(read_valid_values(point), testing::ElementsAre(false));
}

TEST_F(PointQuality, PartlyBlockedTripPulsesTrippedToo) {
  start_server();
  feed.add_own_entry(make_command_entry(5, Verdict::partly_blocked));
  publish_status();
  const auto events = read_events();
  for (const ZoneSignal signal : {ZoneSignal::tripped, ZoneSignal::trip_inhibited}) {
    EXPECT_THAT(events, testing::Contains(testing::Pair(get_address(kLoggedZone, signal), 1)));
  }
}

TEST_F(PointQuality, FirstSampleAfterAPauseDoesNotReportTheAreaUnprotected) {
  start_server();
  const MasterAuthorityStatus before_pause = status.authority;
  // The resumed master has lost authority, and has not yet heard that its peer holds it.
  status.authority = {.epoch = before_pause.epoch};
  publish_status(1500ms);
  status.authority = {.epoch = Epoch{9}, .is_healthy = true, .is_peer_healthy = true};
  publish_status();
  EXPECT_THAT(read_valid_values(get_address(AreaSignal::area_unprotected)), testing::ElementsAre(false));
}

TEST_F(PointQuality, TripThatIsFirstUnconfirmedAndThenLatePulsesOnce) {
  start_server();
  feed.add_own_entry(make_decision_entry(kPrimary, 5));
  publish_status();
  publish_status(1s);
  feed.add_own_entry(OutcomeEntry{kPrimary, make_numbered_decision(5).window, Outcome::late});
  publish_status();
  publish_status(1s);
  EXPECT_THAT(read_valid_values(get_address(kLoggedZone, ZoneSignal::trip_missed)), testing::ElementsAre(true, false));
}

}  // namespace
}  // namespace wabp
