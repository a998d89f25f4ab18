#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

/// The holder sends nothing, and the standby's staged decision misses its deadline.
class HandoverLimit : public ScriptedRun {
 protected:
  void set_delay(NodeId source, NodeId destination, Duration delay) {
    send_message(source, destination, MasterHeartbeat{}, kStart, {.delay = delay});
    send_message(source, destination, MasterHeartbeat{}, kInception - 1ms, {.delay = delay});
  }

  void add_late_handover(Duration holder_delay,
                         const std::vector<NodeId>& distant_substations = {kWest, kMiddle, kEast}) {
    add_leader_term(kPrimaryEpoch, kStart - 1s, kEvidenceTime + 14ms);
    for (const NodeId substation : distant_substations) {
      set_delay(kPrimary, substation, holder_delay);
      set_delay(substation, kPrimary, holder_delay);
    }
    add_trip({.epoch = kStandbyEpoch, .is_staged = true, .verdict = Verdict::past_deadline});
  }

  void expect_excused() {
    EXPECT_THAT(expect_no_violation().faults[0].miss_cause, testing::HasSubstr("could not take over"));
  }

  void expect_unexcused() { expect_violation(Promise::p4, "allowed it on time", {.is_strict = true}); }
};

TEST_F(HandoverLimit, RoundTripToTheWitnessesExcusesFromFourteenMilliseconds) {
  add_late_handover(7ms);
  add_event(InjectedAction::kill, kPrimary, kEvidenceTime);
  expect_excused();
  record.events[0].at -= 1us;
  expect_unexcused();
}

TEST_F(HandoverLimit, DistantWitnessIsNoExcuseIfAnotherSubstationIsNearer) {
  record.description->topology.areas[0].witnesses = {kWest};
  add_late_handover(9ms, {kWest, kMiddle});
  add_event(InjectedAction::kill, kPrimary, kEvidenceTime);
  expect_unexcused();
  record.description->topology.areas[0].substations = {kWest, kMiddle};
  expect_excused();
}

TEST_F(HandoverLimit, LongPathsAreNoExcuseWithoutAFailure) {
  add_late_handover(9ms);
  expect_unexcused();
}

TEST_F(HandoverLimit, PauseIsNoExcuseIfTheHolderResumesInTimeToCommand) {
  add_late_handover(9ms);
  add_event(InjectedAction::pause, kPrimary, kEvidenceTime).until = kEvidenceTime + 6ms;
  expect_excused();
  record.events[0].until = kEvidenceTime + 4ms;
  expect_unexcused();
}

TEST_F(HandoverLimit, FailureIsNoExcuseOnceTheHoldersCommandsHaveLeft) {
  add_late_handover(9ms);
  add_trip({.command_delay = 9ms, .verdict = Verdict::rule_not_satisfied});
  add_event(InjectedAction::kill, kPrimary, kEvidenceTime + 1ms);
  expect_unexcused();
}

}  // namespace
}  // namespace wabp
