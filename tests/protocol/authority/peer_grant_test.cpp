#include "protocol/authority/area_fixture.hpp"
#include "protocol/authority/serial.hpp"

namespace wabp {
namespace {

class PeerGrants : public AreaFixture {
 protected:
  void SetUp() override {
    area.alter_message = [this](std::size_t /*sender*/, AuthorityMessage& message) {
      if (const auto* grant = std::get_if<PeerGrant>(&message)) {
        last_grant = *grant;
      }
    };
    AreaFixture::SetUp();
    ASSERT_FALSE(last_grant);
  }

  void cut_witnesses(const NodeIndexes& masters = {kPrimary, kSecondary}) {
    area.set_both_directions({0, 1, 2}, masters, kCutPath);
  }

  std::optional<PeerGrant> last_grant;
};

TEST_F(PeerGrants, BridgeTheReplacementOfMostWitnesses) {
  cut_witnesses();
  EXPECT_LT(measure_vacancy(30ms), 10ms);
  EXPECT_EQ(area.run_decision(kTarget), 3ms);
  EXPECT_EQ(measure_vacancy(1s), Duration{});
  EXPECT_EQ(area.find_holder(), kPrimary);
  EXPECT_EQ(count_handovers(), 1);
  area.kill_node(kPrimary);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(PeerGrants, EndWithoutAGapWhenTheWitnessesReturn) {
  cut_witnesses();
  area.run_for(60ms);
  area.set_paths(area.get_nodes(), area.get_nodes(), kNormalPath);
  EXPECT_EQ(measure_vacancy(100ms), Duration{});
  area.kill_node(kPrimary);
  EXPECT_TRUE(area.run_decision(kTarget));
}

TEST_F(PeerGrants, AreNotGivenWhileEitherMasterHearsTheWitnesses) {
  cut_witnesses({kPrimary});
  area.run_for(100ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
  EXPECT_FALSE(last_grant);
}

TEST_F(PeerGrants, HearingThePeerIsNotEnough) {
  area.alter_message = [](std::size_t /*sender*/, AuthorityMessage& message) {
    if (std::holds_alternative<PeerGrant>(message)) {
      message = Probe{};
    }
  };
  cut_witnesses();
  area.run_for(20ms);
  EXPECT_EQ(measure_vacancy(100ms), 100ms);
}

TEST_F(PeerGrants, ExpireWithoutARenewal) {
  cut_witnesses();
  area.run_for(100ms);
  ASSERT_TRUE(area.find_holder());
  area.kill_node(kSecondary);
  area.run_for(kPeerGrantLength);
  EXPECT_FALSE(area.find_holder());
}

TEST_F(PeerGrants, StartAfterTheDeadlineOfAStagedDecision) {
  cut_witnesses();
  area.run_for(7ms);
  area.run_decision(kTarget);
  EXPECT_GT(last_grant.value().from, area.get_time());
}

TEST_F(PeerGrants, BindTheGranterThroughRenewalsRestartsAndClockFaults) {
  const auto step_clock = [&] {
    area.set_clock_offset(kSecondary, 1s);
    area.set_clock_offset(kSecondary, {});
  };
  const std::vector<std::function<void()>> failures{[] {}, [&] { area.restart_node(kSecondary); }, step_clock};
  for (const auto& inject_failure : failures) {
    cut_witnesses();
    area.run_for(60ms);
    inject_failure();
    set_node_paths(kSecondary, {100us});
    while (area.get_time() < last_grant.value().until) {
      ASSERT_EQ(area.get_master(kSecondary).get_bid_epoch(), Epoch{});
      area.run_for(100us);
    }
    area.set_paths(area.get_nodes(), area.get_nodes(), kNormalPath);
    area.run_for(1s);
    area.get_master(kSecondary).request_handover(area.get_time());
    area.run_for(1s);
    ASSERT_EQ(area.find_holder(), kPrimary);
  }
}

TEST_F(PeerGrants, GoToTheMasterThatReachesMostSubstations) {
  cut_witnesses();
  area.set_both_directions({kPrimary}, {3, 4, 5, 6, 7, 8, 9, 10}, kCutPath);
  area.set_both_directions({kPrimary}, {kSecondary}, {12ms});
  area.run_for(280ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
}

TEST_F(PeerGrants, ProveOnlyTheGranteesEpochsUpToTheirEnd) {
  cut_witnesses();
  area.run_for(50ms);
  const Epoch epoch = area.get_master(kPrimary).get_held_epoch(area.get_time()).value();
  // It names no process, because each check restarts the substation.
  const EpochProof proof{area.get_master(kPrimary).get_proof(static_cast<NodeId>(kTarget), area.get_time()).grants};
  const auto verify_proof = [&](Epoch proven_epoch, const EpochProof& checked_proof) {
    area.restart_node(kTarget);
    return area.get_substation(kTarget).verify_proof(proven_epoch, checked_proof, area.get_time(), area.get_time());
  };
  EXPECT_FALSE(verify_proof(make_serial<Epoch>(area.get_time() + 5ms, 0), proof));
  area.run_for(100ms);
  EXPECT_TRUE(verify_proof(epoch, proof));
  EXPECT_FALSE(verify_proof(Epoch{to_underlying(epoch) + 1}, proof));
  EXPECT_FALSE(verify_proof(make_serial<Epoch>(area.get_time() - 5ms, 0), proof));
  EpochProof altered_proof = proof;
  for (TaggedGrant& grant : altered_proof.grants) {
    grant.until += 1ms;
  }
  EXPECT_FALSE(verify_proof(epoch, altered_proof));
  area.run_for(kMaxProofAge);
  EXPECT_FALSE(verify_proof(epoch, proof));
}

TEST_F(PeerGrants, FromAClockThatIsFarAheadAreIgnored) {
  const Timestamp now = area.get_time();
  const auto accept_grant = [&](Duration clock_offset) {
    const Timestamp from = now + clock_offset;
    return PeerLease{}.accept_grant(area.get_config(), {static_cast<NodeId>(kSecondary), from, now},
                                    {.retired_epoch = Epoch{1}, .from = from, .until = from + kPeerGrantLength});
  };
  EXPECT_TRUE(accept_grant(15ms));
  EXPECT_FALSE(accept_grant(100ms));
}

TEST(PeerGrantsInASmallArea, ProtectWhileNoWitnessCanBeReplaced) {
  TestArea area(5);
  area.run_for(1s);
  for (const std::size_t witness : {0, 1, 2}) {
    area.kill_node(witness);
  }
  area.run_for(5s);
  area.restart_node(4);
  // The masters learn of the new process with its first lease.
  area.run_for(100ms);
  EXPECT_TRUE(area.run_decision(4));
  EXPECT_EQ(area.get_epoch_starts().size(), 2);
  for (const std::size_t master : {area.get_primary(), area.get_secondary()}) {
    area.restart_node(master);
    area.run_for(500ms);
    EXPECT_TRUE(area.run_decision(4));
  }
}

}  // namespace
}  // namespace wabp
