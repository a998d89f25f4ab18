#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

using Handover = AreaFixture;

TEST_F(Handover, CrashDuringDecisionReleasesTheStagedCopy) {
  const Timestamp killed_at = area.get_time();
  area.kill_node(kPrimary);
  // The last bid's path, the last grant's path and the margin. A command of the secondary would take 3 ms more.
  EXPECT_LE(area.run_decision(kTarget).value(), 9500us);
  EXPECT_EQ(area.find_holder(), kSecondary);
  EXPECT_EQ(get_last_start().cause, HandoverCause::holder_silent);
  EXPECT_LE(get_last_start().time - killed_at, 9500us);
  // The round trip, rounded up to the interval of the answers.
  EXPECT_LT(get_last_start().gap, 7500us);
}

TEST_F(Handover, DecisionIsOnTimeAtAnyInstantAfterACrash) {
  for (Duration lead{}; lead < 30ms; lead += 700us) {
    const std::size_t holder = area.find_holder().value();
    area.kill_node(holder);
    area.run_for(lead);
    EXPECT_TRUE(area.run_decision(kTarget)) << "decision " << to_milliseconds(lead) << " ms after the crash";
    area.restart_node(holder);
    area.run_for(100ms);
  }
}

TEST_F(Handover, DecisionIsOnTimeAroundAPauseOfAnyLength) {
  for (Duration pause = 1ms; pause < 30ms; pause += 1900us) {
    for (Duration lead{}; lead < pause + 10ms; lead += 2300us) {
      area.pause_node(area.find_holder().value(), pause);
      area.run_for(lead);
      EXPECT_TRUE(area.run_decision(kTarget)) << to_milliseconds(pause) << " ms pause, " << to_milliseconds(lead);
      area.run_for(70ms);
    }
  }
}

TEST_F(Handover, GrantMarginShrinksWhereItWouldOutlastTheDeadline) {
  area.set_paths(area.get_nodes(), area.get_nodes(), {6400us});
  area.run_for(500ms);
  EXPECT_EQ(measure_vacancy(200ms), Duration{});
  area.kill_node(kPrimary);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(Handover, LostFirstGrantIsRepeatedBeforeTheNextBid) {
  area.set_paths({0, 1, 2, 3, 4}, {kTarget}, {.delay = 10300us, .loss_probability = 0.5});
  area.set_paths({kPrimary, kSecondary}, {kTarget}, {9ms});
  for (int round = 0; round < 40; ++round) {
    area.pause_node(area.find_holder().value(), 30ms);
    EXPECT_TRUE(area.run_decision(kTarget)) << "round " << round;
    area.run_for(70130us);
  }
}

TEST_F(Handover, ExpiringStagedDecisionDoesNotLengthenAGrant) {
  area.pause_node(kPrimary, 10ms);
  area.run_for(11ms);
  area.get_master(kPrimary).on_decision_staged(NodeId{kTarget}, area.get_time() + 2ms, area.get_time());
  area.run_for(1ms);
  area.kill_node(kPrimary);
  EXPECT_LE(area.run_decision(kTarget).value(), 9500us);
}

TEST_F(Handover, DecisionIsOnTimeAroundAStepInTheWitnessDelay) {
  area.set_both_directions({kTarget}, area.get_nodes(), {8ms});
  for (Duration lead{}; lead < 20ms; lead += 900us) {
    area.run_for(100ms);
    const std::size_t holder = area.find_holder().value();
    area.set_both_directions({holder}, {0, 1, 2}, {9ms});
    area.run_for(lead);
    EXPECT_TRUE(area.run_decision(kTarget)) << "decision " << to_milliseconds(lead) << " ms after the step";
    area.set_both_directions({holder}, {0, 1, 2}, kNormalPath);
  }
}

TEST_F(Handover, WitnessesRelayOnlyWithoutATimelyDetourThroughThePeer) {
  const auto count_relays = [&](std::uint16_t target) {
    return area.get_master(kPrimary).list_relay_witnesses(NodeId{target}, area.get_time()).size();
  };
  EXPECT_EQ(count_relays(kTarget), 0);
  area.set_both_directions({kPrimary}, {kSecondary}, {12ms});
  area.run_for(100ms);
  EXPECT_EQ(count_relays(kTarget), 5);
  EXPECT_EQ(count_relays(0), 4);
}

TEST_F(Handover, ShortPauseWithoutDecisionKeepsTheEpoch) {
  for (Duration pause = 1ms; pause <= 12ms; pause += 1ms) {
    area.pause_node(kPrimary, pause);
    area.run_for(50ms);
  }
  EXPECT_EQ(count_handovers(), 0);
  EXPECT_EQ(area.find_holder(), kPrimary);
}

TEST_F(Handover, ShortPauseKeepsTheEpochWhenBothMastersAreFar) {
  area.set_paths(area.get_nodes(), area.get_nodes(), {9ms});
  area.run_for(500ms);
  area.pause_node(kPrimary, 10ms);
  area.run_for(100ms);
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(Handover, JitterCausesNoHandoverDuringDecisions) {
  for (const Duration jitter : {500us, 1000us, 2000us, 5000us}) {
    area.set_paths(area.get_nodes(), area.get_nodes(), {kNormalPath.delay, jitter});
    area.run_for(200ms);
    for (int index = 0; index < 50; ++index) {
      EXPECT_TRUE(area.run_decision(kTarget));
    }
    EXPECT_EQ(count_handovers(), 0) << to_milliseconds(jitter) << " ms of jitter";
  }
}

TEST(JitterOnset, CausesNoHandoverAfter200MsWithAnySeed) {
  for (std::uint64_t seed = 2; seed <= 7; ++seed) {
    TestArea area(12, 3ms, seed);
    area.run_for(1s);
    area.set_paths(area.get_nodes(), area.get_nodes(), {3ms, 1ms});
    area.run_for(200ms);
    for (int index = 0; index < 20; ++index) {
      EXPECT_TRUE(area.run_decision(11));
    }
    EXPECT_EQ(area.get_epoch_starts().size(), 1) << "seed " << seed;
  }
}

TEST_F(Handover, WitnessAnswersEverySecondBidUnlessItsMarginHasShrunk) {
  const auto count_answers = [&] {
    int answer_count = 0;
    area.alter_message = [&](std::size_t sender, const AuthorityMessage& message) {
      answer_count += sender == 0 && std::holds_alternative<Grant>(message) ? 1 : 0;
    };
    area.run_for(100ms);
    area.alter_message = nullptr;
    return answer_count;
  };
  constexpr int kStandbyAnswerCount = 50;
  EXPECT_NEAR(count_answers(), 100 + kStandbyAnswerCount, 10);
  area.set_paths(area.get_nodes(), area.get_nodes(), {6400us});
  area.run_for(500ms);
  EXPECT_NEAR(count_answers(), 200 + kStandbyAnswerCount, 10);
}

TEST_F(Handover, PauseOfBothMastersKeepsTheHolder) {
  area.pause_node(kPrimary, 32ms);
  area.pause_node(kSecondary, 30ms);
  area.run_for(200ms);
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(Handover, WitnessesThatSwitchAloneInTurnStartNoEpoch) {
  const Epoch epoch = get_last_start().epoch;
  for (std::size_t witness = 0; witness < kMaxWitnesses; ++witness) {
    area.set_paths({kPrimary}, {witness}, kCutPath);
    EXPECT_EQ(measure_vacancy(40ms), Duration{});
    area.set_paths({kPrimary}, {witness}, kNormalPath);
    EXPECT_EQ(measure_vacancy(40ms), Duration{});
  }
  EXPECT_EQ(area.get_substation(kTarget).get_current_epoch(), epoch);
  EXPECT_EQ(area.run_decision(kTarget), 3ms);
}

TEST_F(Handover, WitnessesThatHaveReturnedReleaseALapsedHoldersDecision) {
  for (std::size_t witness = 0; witness < 3; ++witness) {
    area.set_paths({kPrimary}, {witness}, kCutPath);
    area.run_for(40ms);
    area.set_paths({kPrimary}, {witness}, kNormalPath);
    area.run_for(150ms);
  }
  area.pause_node(kPrimary, 10ms);
  area.run_for(10100us);
  area.get_master(kPrimary).on_decision_staged(NodeId{kTarget}, area.get_time() + 15ms, area.get_time());
  area.run_for(8ms);
  EXPECT_TRUE(area.get_substation(kTarget).is_epoch_held(get_last_start().epoch, area.get_time()));
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(Handover, HolderThatReceivesNoGrantsIsReplaced) {
  area.set_paths({0, 1, 2, 3, 4}, {kPrimary}, kCutPath);
  EXPECT_LT(measure_vacancy(1s), 60ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
}

TEST_F(Handover, DecisionsAreOnTimeWhileTheHolderReceivesNoGrants) {
  area.set_paths({0, 1, 2, 3, 4}, {kPrimary}, kCutPath);
  for (int index = 0; index < 6; ++index) {
    EXPECT_TRUE(area.run_decision(kTarget)) << "decision " << index;
  }
}

TEST_F(Handover, EvenSplitBesideADeadWitnessEnds) {
  for (int round = 0; round < 2; ++round) {
    const std::size_t holder = area.find_holder().value();
    area.kill_node(4);
    area.set_paths({holder}, {0, 1}, kCutPath);
    area.run_for(22ms);
    area.set_paths({holder}, {0, 1}, kNormalPath);
    const Duration vacancy = measure_vacancy(100ms);
    EXPECT_GT(vacancy, Duration{});
    EXPECT_LT(vacancy, 70ms);
    area.restart_node(4);
    area.run_for(1s);
    area.get_master(kPrimary).request_handover(area.get_time());
    area.run_for(100ms);
    ASSERT_EQ(area.find_holder(), kSecondary);
  }
}

TEST_F(Handover, StagedDecisionThatArrivesAfterTheGrantsIsReleased) {
  set_node_paths(kSecondary, {9ms});
  area.set_both_directions({kSecondary}, {kTarget}, {14ms});
  area.run_for(1s);
  area.kill_node(kPrimary);
  area.run_for(6ms);
  EXPECT_EQ(area.run_decision(kTarget), 14ms);
}

TEST_F(Handover, GrantsReachASlowedStandbyBeforeTheyExpire) {
  set_node_paths(kSecondary, {kMaxWitnessDelay});
  area.run_for(200ms);
  area.kill_node(kPrimary);
  area.run_for(100ms);
  EXPECT_EQ(measure_vacancy(1s), Duration{});
  EXPECT_EQ(count_handovers(), 1);
}

TEST_F(Handover, LateGrantsDoNotEndALoneMastersEpoch) {
  const Duration recovery_time = 2 * kNormalPath.delay - area.get_config().authority.grant_margin + 1ms;
  area.kill_node(kSecondary);
  for (Duration pause = 5ms; pause <= 50ms; pause += 5ms) {
    for (const std::size_t witness : {0, 1, 2}) {
      area.pause_node(witness, pause);
    }
    // After a longer silence the master sends probes, so its next bid costs a round trip.
    const Duration witness_recovery_time =
        pause <= 25ms ? 2ms - area.get_config().authority.grant_margin : recovery_time;
    EXPECT_LE(measure_vacancy(100ms), pause + witness_recovery_time);
    area.pause_node(kPrimary, pause);
    EXPECT_LE(measure_vacancy(100ms), pause + recovery_time);
  }
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(Handover, StepInPathDelayCostsOnlyTheAddedRoundTripTime) {
  area.set_paths(area.get_nodes(), area.get_nodes(), {kNormalPath.delay + 3ms});
  EXPECT_LE(measure_vacancy(100ms), 2 * (3ms + area.get_config().authority.bid_interval));
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(Handover, AuthorityReturnsFromTheSlowMaster) {
  set_node_paths(kSecondary, {9ms});
  area.run_for(500ms);
  area.pause_node(kPrimary, 20ms);
  area.run_for(40ms);
  ASSERT_EQ(area.find_holder(), kSecondary);
  EXPECT_LE(measure_vacancy(500ms), 500us);
  EXPECT_EQ(area.find_holder(), kPrimary);
  EXPECT_EQ(get_last_start().cause, HandoverCause::planned);
  EXPECT_EQ(count_handovers(), 2);
}

TEST_F(Handover, HolderCutFromASubstationAndFromItsPeerHandsOver) {
  area.set_both_directions({kPrimary}, {kTarget, kSecondary}, kCutPath);
  EXPECT_LE(measure_vacancy(250ms), 500us);
  EXPECT_EQ(area.run_decision(kTarget), 3ms);
  area.run_for(1s);
  EXPECT_EQ(count_handovers(), 1);
}

/// The leases of both masters are long, so no stall moves authority by itself.
class StallingMasters : public AreaFixture {
 protected:
  void SetUp() override {
    AreaFixture::SetUp();
    for (int round = 0; round < 8; ++round) {
      area.pause_node(kPrimary, 10ms);
      area.pause_node(kSecondary, 10ms);
      area.run_for(100ms);
    }
    area.run_for(3s);
    ASSERT_EQ(area.find_holder(), kPrimary);
    initial_handover_count = count_handovers();
  }

  /// Stalls each of `masters` for a fifth of three seconds.
  void stall_masters(const NodeIndexes& masters) {
    for (int round = 0; round < 100; ++round) {
      for (const std::size_t master : masters) {
        area.pause_node(master, 6ms);
      }
      area.run_for(30ms);
    }
  }

  std::size_t initial_handover_count = 0;
};

TEST_F(StallingMasters, HolderHandsOverOnceToAQuieterPeer) {
  stall_masters({kPrimary});
  area.run_for(3s);
  EXPECT_EQ(area.find_holder(), kSecondary);
  EXPECT_EQ(get_last_start().cause, HandoverCause::planned);
  EXPECT_EQ(count_handovers(), initial_handover_count + 1);
}

TEST_F(StallingMasters, HolderKeepsAuthorityBesideAnEquallyNoisyOrASlowerPeer) {
  stall_masters({kPrimary, kSecondary});
  set_node_paths(kSecondary, {5ms});
  stall_masters({kPrimary});
  EXPECT_EQ(count_handovers(), initial_handover_count);
}

TEST_F(Handover, CommandsInFlightDeferAHandoverForALimitedTime) {
  area.set_both_directions({kPrimary}, {kTarget}, kCutPath);
  MasterAuthority& holder = area.get_master(kPrimary);
  holder.on_command_sent(holder.get_bid_epoch(), area.get_time() + 1s, area.get_time());
  area.run_for(300ms);
  EXPECT_EQ(area.find_holder(), kPrimary);
  area.run_for(100ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
}

TEST_F(Handover, HolderThatCannotSendToASubstationHandsOver) {
  area.set_paths({kPrimary}, {kTarget}, kCutPath);
  EXPECT_LE(measure_vacancy(400ms), 500us);
  EXPECT_EQ(area.find_holder(), kSecondary);
}

TEST_F(Handover, PlannedHandoverLeavesOnlyTheClockErrorAsGap) {
  EXPECT_FALSE(area.get_master(kSecondary).request_handover(area.get_time()));
  EXPECT_TRUE(area.get_master(kPrimary).request_handover(area.get_time()));
  EXPECT_LE(measure_vacancy(200ms), 4 * area.get_config().authority.clock_error_bound);
  EXPECT_EQ(area.find_holder(), kSecondary);
  EXPECT_EQ(count_handovers(), 1);
}

TEST_F(Handover, DecisionIsOnTimeAtAnyInstantOfAPlannedHandover) {
  for (Duration lead{}; lead < 15ms; lead += 700us) {
    ASSERT_TRUE(area.get_master(area.find_holder().value()).request_handover(area.get_time()));
    area.run_for(lead);
    EXPECT_LE(area.run_decision(kTarget).value(), 3500us);
    area.run_for(50ms);
  }
}

TEST_F(Handover, PlannedEpochIsAdoptedOnlyOnceItsHolderUsesIt) {
  const Epoch old_epoch = get_last_start().epoch;
  ASSERT_TRUE(area.get_master(kPrimary).request_handover(area.get_time()));
  area.run_for(11ms);
  ASSERT_EQ(area.find_holder(), kSecondary);
  SubstationAuthority& target = area.get_substation(kTarget);
  EXPECT_TRUE(target.is_epoch_held(get_last_start().epoch, area.get_time()));
  EXPECT_FALSE(target.is_epoch_held(old_epoch, area.get_time()));
  EXPECT_EQ(target.get_current_epoch(), old_epoch);
  area.run_for(30ms);
  EXPECT_EQ(target.get_current_epoch(), get_last_start().epoch);
}

TEST_F(Handover, GrantsAloneLeaveTheFailedHoldersCommandsValid) {
  const Epoch old_epoch = get_last_start().epoch;
  const Timestamp issued_at = area.get_time();
  area.set_paths({kSecondary}, {kTarget}, kCutPath);
  area.kill_node(kPrimary);
  area.run_for(22ms);
  ASSERT_EQ(area.find_holder(), kSecondary);
  const Epoch new_epoch = get_last_start().epoch;
  SubstationAuthority& target = area.get_substation(kTarget);
  ASSERT_TRUE(target.is_epoch_held(new_epoch, area.get_time()));
  EXPECT_TRUE(target.verify_proof(old_epoch, {}, issued_at, area.get_time()));
  ASSERT_TRUE(target.adopt_held_epoch(new_epoch, area.get_time()));
  EXPECT_FALSE(target.verify_proof(old_epoch, {}, issued_at, area.get_time()));
}

TEST_F(Handover, PlannedHandoverToAPeerThatCrashesIsReverted) {
  area.kill_node(kSecondary);
  ASSERT_TRUE(area.get_master(kPrimary).request_handover(area.get_time()));
  EXPECT_LT(measure_vacancy(200ms), 30ms);
  EXPECT_EQ(area.find_holder(), kPrimary);
  EXPECT_FALSE(area.get_master(kPrimary).request_handover(area.get_time()));
}

TEST_F(Handover, HolderWithAClockStepGivesUpAtOnce) {
  for (const Duration offset : {Duration{1h}, Duration{-500s}, Duration{-2ms}}) {
    const std::size_t holder = area.find_holder().value();
    area.set_clock_offset(holder, offset);
    EXPECT_FALSE(area.find_holder());
    EXPECT_TRUE(area.run_decision(kTarget));
    area.set_clock_offset(holder, {});
    area.run_for(100ms);
  }
  EXPECT_EQ(count_handovers(), 3);
}

TEST_F(Handover, EpochThatNoWitnessGrantedIsIgnoredInAFrame) {
  area.get_master(kPrimary).on_frame({NodeId{kTarget}, area.get_time(), area.get_time()}, Epoch{UINT64_MAX});
  EXPECT_EQ(measure_vacancy(100ms), Duration{});
}

TEST_F(Handover, CutBetweenTheMastersChangesNothing) {
  area.set_both_directions({kPrimary}, {kSecondary}, kCutPath);
  EXPECT_EQ(measure_vacancy(1s), Duration{});
  EXPECT_TRUE(area.get_master(kPrimary).get_status(area.get_time()).is_peer_healthy);
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(Handover, RestartOfEveryNodeReusesNoEpoch) {
  for (const std::size_t node : area.get_nodes()) {
    area.kill_node(node);
  }
  // A message in flight would tell a restarted node the previous epoch.
  area.run_for(10ms);
  for (const std::size_t node : area.get_nodes()) {
    area.restart_node(node);
  }
  EXPECT_LT(measure_vacancy(500ms), 100ms);
  EXPECT_EQ(count_handovers(), 1);
}

TEST(ColdStart, SucceedsWithOneMasterAndTwoDeadWitnesses) {
  TestArea area;
  for (const std::size_t node : NodeIndexes{0, 1, area.get_primary()}) {
    area.kill_node(node);
  }
  area.run_for(600ms);
  EXPECT_EQ(area.find_holder(), area.get_secondary());
}

TEST(ColdStart, GivesThePrimaryOneEpochForAnySizeAndDelay) {
  for (const std::size_t substation_count : {1, 3, 4, 5, 130}) {
    for (const Duration delay : {0ms, 2ms, 9ms, 20ms}) {
      SCOPED_TRACE(testing::Message() << substation_count << " substations, " << to_milliseconds(delay) << " ms");
      TestArea area(substation_count, delay);
      area.run_for(1s);
      EXPECT_EQ(area.find_holder(), area.get_primary());
      area.kill_node(area.get_primary());
      area.run_for(500ms);
      EXPECT_EQ(area.find_holder(), area.get_secondary());
      EXPECT_EQ(area.get_epoch_starts().size(), 2);
    }
  }
}

TEST(IdleTraffic, StaysUnder50000MessagesASecondFor120Substations) {
  TestArea area(120);
  area.run_for(500ms);
  const std::size_t start_count = area.get_message_count();
  area.run_for(1s);
  EXPECT_LT(area.get_message_count() - start_count, 50'000);
}

}  // namespace
}  // namespace wabp
