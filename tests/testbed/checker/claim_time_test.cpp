#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

using ClaimTimes = ScriptedRun;

TEST_F(ClaimTimes, StepBetweenReadingTheClockAndSendingDoesNotLengthenAClaim) {
  const Timestamp step_at = kEnd + 10ms;
  add_leader_term();
  add_trip();
  for (const NodeId witness : {kWest, kMiddle, kEast}) {
    send_grant(witness, kPrimaryEpoch, kEnd, step_at + 3ms);
  }
  send_claim(kPrimary, kPrimaryEpoch, step_at + 1us, step_at + 3ms);
  add_event(InjectedAction::clock_step, kPrimary, step_at).clock_offset = -446ms;
  add_event(InjectedAction::clock_step, kPrimary, step_at + 61ms).clock_offset = 446ms;
  add_leader_term(kStandbyEpoch, step_at + 20ms, step_at + 1s);
  expect_no_violation();
  send_claim(kPrimary, kPrimaryEpoch, step_at + 300ms, step_at + 303ms);
  expect_violation(Promise::p5, "the bids claimed authority for both masters");
}

TEST_F(ClaimTimes, TermDoesNotContinueAcrossABackwardStep) {
  add_leader_term();
  add_trip();
  add_leader_term(kStandbyEpoch, kEnd + 1s, kEnd + 2s);
  InjectedEvent& step = add_event(InjectedAction::clock_step, kPrimary, kEnd + 3s);
  step.targets = record.hosts[0].nodes;
  step.clock_offset = clock_offset = -3500ms;
  expect_no_violation();
  // The reading of this claim precedes that of the higher epoch's.
  send_message(kPrimary, kWest, Bid{.epoch = kPrimaryEpoch, .holds_authority = true, .held_until = kEnd + 503ms},
               kEnd + 4s);
  expect_violation(Promise::p5, "after the higher epoch 13");
}

}  // namespace
}  // namespace wabp
