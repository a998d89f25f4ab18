#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

/// West executes the command. Middle answers it with the verdict that is the parameter.
class IncompleteExecution : public ScriptedRun, public testing::WithParamInterface<Verdict> {
 protected:
  IncompleteExecution() { add_leader_term(); }

  void add_incomplete_trip(ScriptedTrip trip = {}) {
    add_trip({.targets = {kWest}});
    trip.targets = {kMiddle};
    trip.verdict = GetParam();
    add_trip(trip);
  }

  void add_outcome(Outcome outcome) {
    for (const NodeId master : {kPrimary, kStandby}) {
      logs[master].entries.emplace_back(OutcomeEntry{kPrimary, kWindow, outcome});
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Verdicts, IncompleteExecution,
                         testing::Values(Verdict::trip_output_failed, Verdict::interrupted),
                         [](const auto& parameter) { return std::string(get_name(parameter.param)); });

TEST_P(IncompleteExecution, IsLateWithItsVerdictAsTheReason) {
  add_incomplete_trip();
  add_outcome(Outcome::late);
  const FaultReport fault = expect_no_violation({}).faults.at(0);
  EXPECT_EQ(fault.outcome, FaultOutcome::late);
  EXPECT_EQ(fault.rejection, GetParam());
  EXPECT_EQ(fault.latency, std::nullopt);
  EXPECT_THAT(fault.tripped_breakers, testing::ElementsAre(TerminalId{0}));
  expect_violation(Promise::p4, "was late, although", {.is_strict = true});
}

TEST_P(IncompleteExecution, MustNotBeReportedAsOnTime) {
  add_incomplete_trip();
  add_outcome(Outcome::on_time);
  expect_violation(Promise::p4, "execution by middle that did not take place");
}

TEST_P(IncompleteExecution, ExplainsATripSignalOnlyAtItsOwnTime) {
  add_incomplete_trip();
  record.grid.breaker_operations.push_back({TerminalId{1}, TripOrigin::wabp, get_command_entry(kMiddle).time});
  expect_no_violation({});
  record.grid.breaker_operations.back().tripped_at += 300ms;
  expect_violation(Promise::p1, "without an executed command");
}

TEST_P(IncompleteExecution, NeedsADeliveredCommand) {
  add_incomplete_trip({.is_command_sent = false});
  expect_violation(Promise::p1, "although no command");
}

TEST_P(IncompleteExecution, MustStartBeforeTheDeadline) {
  add_incomplete_trip({.command_delay = 16ms});
  expect_violation(Promise::p4, "past its deadline");
}

TEST_P(IncompleteExecution, CountsAsATripOfAHealthyZone) {
  record.grid.faults.clear();
  add_trip({.verdict = GetParam()});
  EXPECT_THAT(check_record().violations, testing::Contains(testing::Field(&Violation::promise, Promise::p6)));
}

}  // namespace
}  // namespace wabp
