// Each test gives a correct run that resembles a violation, and then the nearest real violation.

#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

class FalseViolations : public ScriptedRun {
 protected:
  FalseViolations() { add_leader_term(); }
};

TEST_F(FalseViolations, SalvageDoesNotChangeTheOrderOfAdoptedEpochs) {
  add_trip();
  std::vector<LogEntry>& entries = logs[kWest].entries;
  entries.emplace_back(
      CommandEntry{.substation = kWest, .current_epoch = kStandbyEpoch, .verdict = Verdict::stale_epoch});
  restart_node(kWest, kInception + 1s).is_disk_replaced = true;
  std::ranges::reverse(entries);
  expect_no_violation();
  record.archived_logs.clear();
  expect_violation(Promise::p1, "while its current epoch was 13");
}

TEST_F(FalseViolations, SubstationMayDateItsRefusalWithoutALargeStep) {
  const Refusal refusal{kWindow, RefusalReason::no_holder};
  add_refusal(kWest, refusal);
  add_event(InjectedAction::clock_step, kWest, kInception - 1500ms).targets.push_back(kMiddle);
  for (const Duration step : {-1300ms, 1300ms}) {
    record.events.back().clock_offset = step;
    EXPECT_EQ(expect_no_violation().faults[0].outcome, FaultOutcome::refused);
  }
  record.events.back().clock_offset = -900ms;
  expect_violation(Promise::p4, "neither decided nor refused");
  record.events.back().clock_offset = -1300ms;
  record.events.back().targets.push_back(kPrimary);
  logs.clear();
  add_refusal(kPrimary, refusal);
  expect_violation(Promise::p4, "neither decided nor refused");
}

TEST_F(FalseViolations, OperatorsOwnOrdersCountOnRealProcesses) {
  record.description->is_virtual_time = false;
  add_trip({.verdict = Verdict::blocked});
  expect_violation(Promise::p7, "with no such order in force");
  logs[kWest].entries.emplace_back(make_order_entry({.issued_at = kStart}));
  expect_no_violation();
  record.description->is_virtual_time = true;
  expect_violation(Promise::p7, "with no such order in force");
}

TEST_F(FalseViolations, OperatorsOwnUnblockLiftsOnlyAnEarlierBlockOfTheScenario) {
  record.description->is_virtual_time = false;
  record.orders.push_back({.order = {.issued_at = kStart + 500ms}, .confirmed_at = kStart + 600ms});
  add_trip();
  logs[kWest].entries.emplace_back(make_order_entry({.action = OrderAction::unblock, .issued_at = kStart}));
  expect_violation(Promise::p7, "despite the block");
  logs[kWest].entries.emplace_back(make_order_entry({.action = OrderAction::unblock, .issued_at = kStart + 1s}));
  expect_no_violation();
}

TEST_F(FalseViolations, ConfirmationWithoutMatchingLogsIsCounted) {
  add_trip();
  send_message(kStandby, kPrimary, LogConfirmation{.position = {.entry_count = 99}}, kInception + 50ms);
  const Report report = expect_no_violation();
  EXPECT_EQ(report.confirmation_count, 1);
  EXPECT_EQ(report.unchecked_confirmation_count, 1);
}

}  // namespace
}  // namespace wabp
