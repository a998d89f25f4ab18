#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

class Availability : public ScriptedRun {
 protected:
  /// Makes `master` and each substation exchange heartbeats throughout the run.
  void add_heartbeats(NodeId master, const InjectedConditions& outbound = {.delay = kPathDelay}) {
    for (const NodeId substation : {kWest, kMiddle, kEast}) {
      for (const Timestamp time : {Timestamp{kStart}, kEnd}) {
        send_message(master, substation, MasterHeartbeat{}, time, outbound);
        send_message(substation, master, SubstationHeartbeat{}, time);
      }
    }
  }

  void SetUp() override { record.grid.faults.clear(); }
};

TEST_F(Availability, HolderWithALateUplinkBesideAFitPeerIsAViolation) {
  add_heartbeats(kPrimary, {.delay = 16ms});
  add_heartbeats(kStandby);
  add_leader_term();
  send_message(kPrimary, kStandby, Probe{}, kStart - 500ms, {.delay = 16ms});
  expect_violation(Promise::p4, "although standby reached most substations in time");
  add_event(InjectedAction::kill, kStandby, kStart);
  expect_no_violation();
}

TEST_F(Availability, VacancyMayLastUpToOneSecond) {
  add_heartbeats(kPrimary);
  add_heartbeats(kStandby);
  add_leader_term(kPrimaryEpoch, kStart, kEnd - 1200ms);
  expect_violation(Promise::p4, "had no holder that could trip");
  add_leader_term(kStandbyEpoch, kEnd - 300ms, kEnd);
  expect_no_violation();
}

}  // namespace
}  // namespace wabp
