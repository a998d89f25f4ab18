#include "testbed/checker/leader_terms.hpp"
#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

/// The witnesses grant the primary up to kWitnessEnd. From kPeerStart on it grants the standby.
class PeerGrantCheck : public ScriptedRun {
 protected:
  static constexpr Timestamp kPeerStart = kEnd - 10ms;
  static constexpr Timestamp kWitnessEnd = kEnd;
  static constexpr Timestamp kPeerEnd = kPeerStart + 40ms;

  PeerGrantCheck() {
    add_leader_term();
    add_trip();
    send_message(kPrimary, kWest, Bid{.epoch = kPrimaryEpoch}, kPeerStart);
  }

  void send_peer_grant(NodeId granter = kPrimary, Epoch retired_epoch = kPrimaryEpoch, Timestamp until = kPeerEnd) {
    send_message(granter, kStandby, PeerGrant{.retired_epoch = retired_epoch, .from = kPeerStart, .until = until},
                 kPeerStart);
  }

  void send_standby_claim(Timestamp until = kPeerEnd) { send_claim(kStandby, kStandbyEpoch, kPeerStart + 1ms, until); }
};

TEST_F(PeerGrantCheck, ClaimNeedsAGrantOfThePeerThatPermitsItsEpoch) {
  send_standby_claim();
  send_peer_grant(kWest);
  expect_violation(Promise::p5, "without the grants of a majority or its peer");
  send_peer_grant(kPrimary, Epoch{14});
  expect_violation(Promise::p5, "without the grants of a majority or its peer");
  send_peer_grant();
  expect_no_violation();
}

TEST_F(PeerGrantCheck, ClaimPastTheEndNeedsARenewal) {
  send_peer_grant();
  send_standby_claim(kPeerEnd + 1ms);
  expect_violation(Promise::p5, "without the grants of a majority or its peer");
  send_peer_grant(kPrimary, kPrimaryEpoch, kPeerEnd + 3ms);
  expect_no_violation();
}

TEST_F(PeerGrantCheck, GranterMustNotUseItsRetiredEpoch) {
  send_peer_grant();
  expect_no_violation();
  send_claim(kPrimary, kPrimaryEpoch, kPeerStart + 2ms, kWitnessEnd);
  expect_violation(Promise::p5, "primary claimed epoch 10");
}

TEST_F(PeerGrantCheck, GranterMustNotStartAnEpochBeforeTheEnd) {
  send_peer_grant();
  send_standby_claim(kPeerStart + 2ms);
  add_leader_term(Epoch{16}, kPeerEnd, kPeerEnd + 1s);
  expect_no_violation();
  add_leader_term(Epoch{14}, kPeerEnd - 1ms, kPeerEnd);
  expect_violation(Promise::p5, "granted authority for both masters");
}

TEST_F(PeerGrantCheck, ExpiredDecisionDoesNotBackdateItsEpoch) {
  const auto stage_expired_decision = [&](NodeId master, Timestamp selected_at) {
    const Epoch epoch{static_cast<std::uint64_t>(selected_at.time_since_epoch() / 1us) * 2 +
                      (master == kStandby ? 1 : 0)};
    StagedDecision decision;
    decision.content = {.decision = ScriptedTrip{}.decision, .epoch = epoch, .deadline = kEvidenceTime + 15ms};
    send_message(master, kWest, decision, selected_at);
  };
  send_peer_grant();
  send_message(kStandby, kPrimary,
               PeerGrant{.retired_epoch = kStandbyEpoch, .from = kPeerStart + 5ms, .until = kPeerEnd + 5ms},
               kPeerStart + 5ms);
  stage_expired_decision(kPrimary, kPeerEnd + 1ms);
  stage_expired_decision(kStandby, kPeerEnd + 6ms);
  EXPECT_EQ(std::ranges::count(check_record().violations, Promise::p5, &Violation::promise), 0);
  stage_expired_decision(kPrimary, kPeerEnd - 9ms);
  stage_expired_decision(kStandby, kPeerEnd - 8ms);
  EXPECT_EQ(std::ranges::count(check_record().violations, Promise::p5, &Violation::promise), 1);
}

TEST_F(PeerGrantCheck, GranterMustNotCommandAfterTheStart) {
  send_message(kPrimary, kStandby,
               PeerGrant{.retired_epoch = kPrimaryEpoch, .from = kInception, .until = kInception + 40ms}, kInception);
  expect_violation(Promise::p5, "when it did not hold epoch 10");
}

/// Returns when the primary held an epoch that a witness granted for the readings from 600 to 602 s, at the true time
/// 1 s. At the true time 4 s, the primary retires it with a peer grant for `readings`.
TimeSet compute_held_readings(TimeSpan readings) {
  const std::vector<AreaConfig> areas{{.masters = {NodeId{1}, NodeId{2}}}};
  const Epoch epoch{2 * static_cast<std::uint64_t>(600s / 1us)};
  TrafficRecord traffic;
  traffic.grants.push_back({.witness = NodeId{3},
                            .witnesses = {.members = {NodeId{3}}},
                            .epoch = epoch,
                            .from = Timestamp{600s},
                            .until = Timestamp{602s},
                            .first_sent_at = Timestamp{1s}});
  traffic.peer_grants.push_back(
      {AreaId{}, NodeId{1}, epoch, readings.from, readings.until, Timestamp{4s}, Timestamp{4s}});
  return build_leader_term_index(traffic, areas).at({AreaId{}, epoch}).held;
}

TEST(PeerGrantAfterClockStep, RetiresAnEpochUnlessItEndsBeforeAllOfItsReadings) {
  const TimeSet after_correction = compute_held_readings({Timestamp{4s}, Timestamp{5s}});
  EXPECT_TRUE(after_correction.covers({Timestamp{600s}, Timestamp{602s}}));
  EXPECT_FALSE(after_correction.intersects({Timestamp{4s}, Timestamp{5s}}));
  for (const Timestamp from : {Timestamp{4s}, Timestamp{601s}}) {
    EXPECT_FALSE(compute_held_readings({from, Timestamp{603s}}).intersects({Timestamp{601001ms}, Timestamp{602s}}));
  }
}

}  // namespace
}  // namespace wabp
