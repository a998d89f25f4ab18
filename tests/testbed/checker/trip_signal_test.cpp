#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

class TripSignals : public ScriptedRun {
 protected:
  TripSignals() {
    add_leader_term();
    add_trip();
  }

  /// Delays the stage 1 trip of `breaker`.
  void delay_signal(TerminalId breaker, Duration delay) {
    BreakerOperation& operation = record.grid.breaker_operations.at(to_underlying(breaker));
    record.trip_signals.push_back({breaker, operation.tripped_at, operation.tripped_at + delay});
    operation.tripped_at += delay;
    operation.opened_at = operation.opened_at.value() + delay;
  }
};

TEST_F(TripSignals, ShortDelayLeavesTheRunValid) {
  delay_signal(TerminalId{1}, 50ms);
  EXPECT_EQ(get_exit_status(check_record()), 0);
}

TEST_F(TripSignals, ShortDelayDoesNotExplainABreakerFailureStage) {
  delay_signal(TerminalId{1}, 50ms);
  add_trip(kBreakerFailureTrip);
  expect_violation(Promise::p6, "that breaker had not failed");
}

TEST_F(TripSignals, LongDelayMakesTheRunInvalidAndListsItsBreakerFailureStage) {
  delay_signal(TerminalId{1}, 400ms);
  add_trip(kBreakerFailureTrip);
  const Report report = check_record();
  EXPECT_EQ(get_exit_status(report), 3);
  EXPECT_THAT(report.invalid_reasons, testing::ElementsAre(testing::HasSubstr("delayed 1 trip signal(s) by up to 400"),
                                                           testing::HasSubstr("that breaker had not failed")));
}

TEST_F(TripSignals, LongDelayBetweenMachinesIsANoteAndExplainsOnlyItsOwnStage) {
  record.failures.hosts = {{.name = "west"}, {.name = "east"}};
  delay_signal(TerminalId{1}, 200ms);
  add_trip(kBreakerFailureTrip);
  const Report report = check_record();
  EXPECT_EQ(get_exit_status(report), 0);
  EXPECT_THAT(report.notes, testing::Contains(testing::HasSubstr("that breaker had not failed")));
  ScriptedTrip early_trip = kBreakerFailureTrip;
  early_trip.decision.window.start -= 30ms;
  early_trip.evidence_tick -= 30ms;
  add_trip(early_trip);
  EXPECT_THAT(check_record().violations, testing::Contains(testing::Field(&Violation::promise, Promise::p6)));
}

TEST_F(TripSignals, DelayOfAnotherBreakerDoesNotExplainABreakerFailureStage) {
  delay_signal(TerminalId{0}, 400ms);
  add_trip(kBreakerFailureTrip);
  expect_violation(Promise::p6, "that breaker had not failed");
}

TEST_F(TripSignals, DelayDoesNotExplainAStageBeforeTheTimeoutOrAfterTheOpening) {
  delay_signal(TerminalId{1}, 200ms);
  for (const auto offset : {-30ms, 300ms}) {
    ScriptedTrip trip = kBreakerFailureTrip;
    trip.decision.window.start += offset;
    trip.evidence_tick += offset;
    add_trip(trip);
  }
  EXPECT_EQ(std::ranges::count(check_record().violations, Promise::p6, &Violation::promise), 2);
}

TEST_F(TripSignals, DelayDoesNotExplainATripWithoutACommand) {
  record.grid.breaker_operations.at(0).tripped_at += 300ms;
  delay_signal(TerminalId{0}, 400ms);
  expect_violation(Promise::p1, "without an executed command");
}

}  // namespace
}  // namespace wabp
