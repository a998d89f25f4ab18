#include <gtest/gtest.h>

#include "node/master/refusal_coordinator.hpp"
#include "operations/monitoring/recording_log_service.hpp"

namespace wabp {
namespace {

/// A master that has held authority since kLeaderTermStart.
class DecisionBound : public testing::Test, protected MessageSender {
 protected:
  static constexpr Tick kProcessStart{1000s};
  static constexpr Tick kLeaderTermStart = kProcessStart + 10s;
  static constexpr ZoneId kDecidedZone{1};
  static constexpr ZoneId kUndecidedZone{2};

  DecisionBound() { start_leader_term(Epoch{2}, kLeaderTermStart); }

  Timestamp send_message(NodeId /*destination*/, const Message& message, Timestamp now) override {
    sent_notice = std::get<RefusalNotice>(message);
    return now;
  }

  void start_leader_term(Epoch epoch, Timestamp time) {
    coordinator.set_clock({.time = time});
    coordinator.set_held_epoch(epoch);
  }

  void deliver_notice(Timestamp sent_at, Tick decision_tick) {
    RefusalNotice notice;
    notice.add_decision(kDecidedZone, decision_tick);
    coordinator.on_notice({NodeId{}, sent_at, sent_at + 5ms}, notice);
  }

  MasterConfig config;
  ClockMonitor clock_monitor{config.area, 0, {.time = kProcessStart}};
  SubstationLinks links{config, *this, clock_monitor};
  RecordingLogService log;
  RefusalNotice sent_notice;
  RefusalCoordinator coordinator{config, links, *this, log, {.time = kProcessStart}};
};

TEST_F(DecisionBound, ComesFromTheFirstNoticeSentAfterTheHandover) {
  deliver_notice(kLeaderTermStart - 1ms, kLeaderTermStart - 1s);
  EXPECT_EQ(coordinator.get_decision_bound(kDecidedZone), kLeaderTermStart);
  deliver_notice(kLeaderTermStart + 4ms, kLeaderTermStart - 3ms);
  deliver_notice(kLeaderTermStart + 9ms, kLeaderTermStart + 5ms);
  EXPECT_EQ(coordinator.get_decision_bound(kDecidedZone), kLeaderTermStart - 3ms);
}

TEST_F(DecisionBound, CoversThisMastersPreviousProcess) {
  deliver_notice(kLeaderTermStart + 4ms, kLeaderTermStart - 3ms);
  EXPECT_GE(coordinator.get_decision_bound(kUndecidedZone), kProcessStart);
  EXPECT_LT(coordinator.get_decision_bound(kUndecidedZone), kProcessStart + 10ms);
}

TEST_F(DecisionBound, EndsWithTheLeaderTerm) {
  deliver_notice(kLeaderTermStart + 4ms, kLeaderTermStart - 3ms);
  coordinator.set_held_epoch(std::nullopt);
  EXPECT_EQ(coordinator.get_decision_bound(kUndecidedZone), kNever);
  start_leader_term(Epoch{4}, kLeaderTermStart + 1s);
  EXPECT_EQ(coordinator.get_decision_bound(kUndecidedZone), kLeaderTermStart + 1s);
}

TEST_F(DecisionBound, UnexplainedDifferentialIsLoggedAtOnceAndBoundsNoDecisionOfThePeer) {
  struct : DecisionListener {
    void on_decision(const ZoneConfig&, const Window&, const Evidence&, Timestamp) override {}
    void on_refusal(const Refusal&) override {}
  } listener;
  const DecisionEngine engine(config, kProcessStart, listener, coordinator);
  const Tick start = kLeaderTermStart - 1s;
  coordinator.submit_refusal({}, {{kDecidedZone, 1, start}, RefusalReason::contradictory_evidence});
  coordinator.set_held_epoch(std::nullopt);
  coordinator.submit_refusal({}, {{kUndecidedZone, 1, start}, RefusalReason::unexplained_differential});
  EXPECT_EQ(log.entries.size(), 2);
  coordinator.send_notice(engine, true);
  EXPECT_EQ(sent_notice.get_latest_start(kDecidedZone), start);
  EXPECT_LT(sent_notice.get_latest_start(kUndecidedZone), start);
}

}  // namespace
}  // namespace wabp
