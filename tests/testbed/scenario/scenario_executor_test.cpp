#include "testbed/scenario/scenario_executor.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Timestamp kTimeZero{1000s};
constexpr NodeId kPrimary{10};

/// Runs events on a grid whose masters are the nodes 10 and 11, and records each call to the testbed.
class ScenarioExecutorTest : public testing::Test, public Testbed {
 protected:
  void load_events(const std::string& events) {
    scenario = parse_scenario("duration_ms = 1000\ngrid.substations = 10\nevent = [" + events + "]", "test.toml");
    plan = make_plan(scenario);
    executor.emplace(scenario, plan, *this, kTimeZero);
  }

  void run_until(Duration end) {
    while (executor->get_next_deadline() <= kTimeZero + end) {
      now = executor->get_next_deadline();
      executor->advance_to(now);
    }
  }

  void run_events(const std::string& events) {
    load_events(events);
    run_until(2s);
  }

  template <class Value>
  void record_call(std::string_view name, NodeId node, Value value) {
    calls.push_back(fmt::format("{:g} {} {} {}", to_milliseconds(now - kTimeZero), name, to_underlying(node), value));
  }

  std::optional<NodeId> find_holder(AreaId /*area*/) override { return kPrimary; }
  std::optional<TerminalId> find_fault_terminal(std::string_view /*name*/, Duration /*at*/) override { return {}; }
  std::optional<Timestamp> find_fault_inception(AreaId /*area*/, Timestamp /*from*/) override { return inception; }
  void send_order(OrderRecord order) override { orders.push_back(std::move(order)); }
  void kill_node(NodeId node, FailureScope scope) override {
    record_call(scope == FailureScope::host ? "host_killed" : "killed", node, true);
  }
  void set_watchdog_paused(NodeId node, bool is_paused) override { record_call("watchdog_paused", node, is_paused); }
  void restart_node(NodeId node, DiskMode disk) override { record_call("restart", node, get_name(disk)); }
  void set_paused(NodeId node, bool is_paused) override { record_call("paused", node, is_paused); }
  void set_disk_stalled(NodeId node, bool is_stalled) override { record_call("stalled", node, is_stalled); }
  void set_disk_full(NodeId node, bool is_full) override { record_call("full", node, is_full); }
  void set_flood_rate(NodeId node, double rate) override { record_call("flood", node, rate); }
  void change_network(const NetworkChange& change) override { changes.push_back(change); }
  void arm_trigger(const DecisionTrigger& trigger) override { triggers.push_back(trigger); }
  void set_clock_error(NodeId node, const ClockError& error) override {
    record_call("offset_us", node, std::chrono::round<std::chrono::microseconds>(error.get_offset(now)).count());
  }

  Scenario scenario;
  Plan plan;
  std::optional<ScenarioExecutor> executor;
  Timestamp now = kTimeZero;
  std::optional<Timestamp> inception;
  std::vector<std::string> calls;
  std::vector<NetworkChange> changes;
  std::vector<DecisionTrigger> triggers;
  std::vector<OrderRecord> orders;
};

TEST_F(ScenarioExecutorTest, ReversesAnOrderAtBothMastersAndLiftsAllBlocks) {
  run_events(R"({at_ms = 10, action = "shadow_on", masters = "holder", duration_ms = 5},
                {at_ms = 20, action = "block", scope = "breaker"}, {at_ms = 20, action = "unblock", target = "all"})");
  ASSERT_EQ(orders.size(), 4);
  EXPECT_THAT(orders[0].answers, ElementsAre(testing::Field(&OrderAnswer::master, kPrimary)));
  EXPECT_EQ(orders[1].order.action, OrderAction::shadow_off);
  EXPECT_EQ(orders[1].order.issued_at, kTimeZero + 15ms);
  EXPECT_EQ(orders[1].answers.size(), 2);
  EXPECT_EQ(orders[3].order.action, OrderAction::unblock);
  EXPECT_EQ(orders[3].order.target, orders[2].order.target);
  EXPECT_GT(orders[3].order.issued_at, orders[2].order.issued_at);
}

TEST_F(ScenarioExecutorTest, RestartsKilledNodesInReverseOrder) {
  run_events(R"({at_ms = 10, action = "kill", target = "holder"}, {at_ms = 10, action = "kill", target = "standby"},
                {at_ms = 900, action = "restart", target = "killed", disk = "empty", repeat = 2, every_ms = 5})");
  EXPECT_THAT(calls,
              ElementsAre("10 killed 10 true", "10 killed 11 true", "900 restart 11 empty", "905 restart 10 empty"));
  EXPECT_TRUE(executor->get_injected_events().back().is_disk_replaced);
  EXPECT_THAT(executor->get_invalid_reasons(), IsEmpty());
  EXPECT_GE(executor->get_end_time(), kTimeZero + 905ms + 500ms);
}

TEST_F(ScenarioExecutorTest, MergesOverlappingEvents) {
  run_events(R"({at_ms = 10, action = "disk_stall", target = "holder", duration_ms = 20, repeat = 2, every_ms = 5})");
  EXPECT_THAT(calls, ElementsAre("10 stalled 10 true", "35 stalled 10 false"));
}

TEST_F(ScenarioExecutorTest, RestartEndsAPause) {
  run_events(R"({at_ms = 10, action = "pause", target = "holder", duration_ms = 100},
                {at_ms = 20, action = "restart", target = "holder"})");
  EXPECT_THAT(calls, ElementsAre("10 paused 10 true", "20 killed 10 true", "20 restart 10 keep"));
}

TEST_F(ScenarioExecutorTest, HostScopeIncludesTheWatchdog) {
  run_events(R"({at_ms = 10, action = "pause", target = "holder", duration_ms = 50},
                {at_ms = 20, action = "pause", scope = "host", target = "holder", duration_ms = 10},
                {at_ms = 70, action = "kill", scope = "host", target = "holder"})");
  EXPECT_THAT(calls, ElementsAre("10 paused 10 true", "20 watchdog_paused 10 true", "30 watchdog_paused 10 false",
                                 "60 paused 10 false", "70 host_killed 10 true"));
}

TEST_F(ScenarioExecutorTest, RestoreNodesCorrectsStepsAndDrift) {
  run_events(R"({at_ms = 0, action = "clock_drift", target = "standby", drift_ppm = 1000, duration_ms = 200},
                {at_ms = 100, action = "clock_step", target = "standby", offset_ms = -5},
                {at_ms = 300, action = "restore_nodes"})");
  EXPECT_THAT(
      calls, ElementsAre("0 offset_us 11 0", "100 offset_us 11 -4900", "200 offset_us 11 -4800", "300 offset_us 11 0"));
}

TEST_F(ScenarioExecutorTest, ReportsEventsThatCannotBePlacedOrNeverFire) {
  run_events(R"({at_ms = 1001, action = "fault"}, {at_ms = 1, action = "restart", target = "killed"},
                {at_ms = 2, action = "kill", target = "random_substations:11"},
                {at_ms = 3, action = "kill", target = "holder", on = "decision"},
                {at_ms = 4, action = "kill", target = "holder", on = "fault", timeout_ms = 10})");
  EXPECT_THAT(calls, IsEmpty());
  EXPECT_THAT(executor->get_invalid_reasons(),
              ElementsAre(HasSubstr("event 0 at 1001 ms never fired"), HasSubstr("event 1 at 1 ms could not be placed"),
                          HasSubstr("event 2 at 2 ms could not be placed"), HasSubstr("event 3 at 3 ms never fired")));
}

TEST_F(ScenarioExecutorTest, PauseOnDecisionCountsFromTheTrigger) {
  load_events(R"({at_ms = 10, action = "pause", target = "holder", on = "decision", duration_ms = 30})");
  run_until(50ms);
  ASSERT_EQ(triggers.size(), 1);
  EXPECT_EQ(triggers[0].master, kPrimary);
  EXPECT_EQ(triggers[0].effect, TriggerEffect::pause);
  now = kTimeZero + 50ms;
  executor->fire_trigger(triggers[0].id, now);
  run_until(1s);
  EXPECT_THAT(calls, ElementsAre("50 paused 10 true", "80 paused 10 false"));
}

TEST_F(ScenarioExecutorTest, KillOnFaultCountsFromInception) {
  inception = kTimeZero + 30ms;
  run_events(R"({at_ms = 10, action = "kill", target = "holder", on = "fault", after_ms = 2.5})");
  EXPECT_THAT(calls, ElementsAre("32.5 killed 10 true"));
}

TEST_F(ScenarioExecutorTest, SecondLinkCutTakesTheDetour) {
  run_events(R"({at_ms = 10, action = "cut_link", target = "standby", repeat = 2, every_ms = 100})");
  ASSERT_EQ(changes.size(), 2);
  EXPECT_NE(changes[0].links.at(0), changes[1].links.at(0));
}

}  // namespace
}  // namespace wabp
