#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

bool is_alarm_reported(const MasterStatus& status, Alarm alarm) {
  return status.alarms.contains(alarm) ||
         std::ranges::any_of(status.substations,
                             [&](const SubstationLinkStatus& link) { return link.alarms.contains(alarm); });
}

TEST(AreaAlarms, ShadowModeDoesNotShowInTheNeighboringArea) {
  AreaHarness harness("", 2);
  harness.submit_order(harness.get_holder(), {.action = OrderAction::shadow_on, .scope = OrderScope::area});
  harness.run_for(500ms);
  const MasterStatus status = harness.get_status(harness.get_holder());
  for (const SubstationLinkStatus& link : status.substations) {
    EXPECT_TRUE(link.alarms.contains(Alarm::shadow_mode));
  }
  EXPECT_FALSE(is_alarm_reported(harness.get_status(harness.plan.areas[1].masters[0]), Alarm::shadow_mode));
}

TEST(AreaAlarms, ABlockShowsInShadowMode) {
  AreaHarness harness("");
  const NodeId holder = harness.get_holder();
  harness.submit_order(holder, {.action = OrderAction::shadow_on, .scope = OrderScope::area});
  harness.submit_order(holder, {.action = OrderAction::block, .scope = OrderScope::zone, .target = 0});
  harness.run_for(100ms);
  const auto zones = find_unprotected_zones(harness.get_host(holder).master_config, harness.get_status(holder));
  EXPECT_EQ(zones.at(0).get_reason(), "operator_block");
  EXPECT_EQ(zones.at(1).get_reason(), "shadow_mode");
}

TEST(AreaAlarms, ARejectionUnderAClockThatWasAheadIsHeldForTheUsualTime) {
  AreaHarness harness("");
  const NodeId master = harness.get_holder();
  ClockReading wrong_clock = harness.read_clock();
  wrong_clock.time += 1h;
  const std::array<std::uint8_t, 3> datagram{};
  Node& substation = *harness.get_host(harness.area.substations[0]).process;
  const auto count_alarms_after = [&](Duration duration) {
    const ClockReading clock{harness.now + duration, harness.read_clock().monotonic + duration};
    substation.on_timer(clock, clock.time);
    harness.get_master(master).on_timer(clock, clock.time);
    SubstationStatus status;
    dynamic_cast<Substation&>(substation).fill_status(status);
    return static_cast<int>(status.alarms.contains(Alarm::datagrams_rejected)) +
           static_cast<int>(harness.get_status(master).alarms.contains(Alarm::datagrams_rejected));
  };
  substation.on_datagram(datagram, wrong_clock.time, wrong_clock);
  harness.get_master(master).on_datagram(datagram, wrong_clock.time, wrong_clock);
  EXPECT_EQ(count_alarms_after(kAlarmHoldTime - 1s), 2);
  EXPECT_EQ(count_alarms_after(kAlarmHoldTime + 1s), 0);
}

}  // namespace
}  // namespace wabp
