#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

class EpochProofs : public AreaFixture {
 protected:
  EpochProof get_holder_proof(std::size_t target = kTarget) {
    return area.get_master(area.find_holder().value()).get_proof(static_cast<NodeId>(target), area.get_time());
  }

  /// Verifies `proof` at a substation that has just restarted. Only its grants count, since it names no process.
  bool verify_proof(EpochProof proof, Epoch epoch) {
    proof.receiver_process = 0;
    area.restart_node(kTarget);
    SubstationAuthority& substation = area.get_substation(kTarget);
    const bool is_valid = substation.verify_proof(epoch, proof, area.get_time(), area.get_time());
    EXPECT_EQ(substation.get_current_epoch(), is_valid ? epoch : Epoch{});
    return is_valid;
  }

  bool verify_proof(const EpochProof& proof) { return verify_proof(proof, get_last_start().epoch); }
};

TEST_F(EpochProofs, StayValidThroughALongLeaderTerm) {
  for (int index = 0; index < 15; ++index) {
    EXPECT_TRUE(verify_proof(get_holder_proof()));
    area.run_for(301ms);
  }
  EXPECT_LT(get_encoded_size(get_holder_proof()), 140);
}

TEST_F(EpochProofs, ServeARestartedSubstationOnceAMasterKnowsItsProcess) {
  const EpochProof former_proof = get_holder_proof();
  const auto is_accepted = [&](const EpochProof& proof) {
    return area.get_substation(kTarget).verify_proof(get_last_start().epoch, proof, area.get_time(), area.get_time());
  };
  area.restart_node(kTarget);
  EXPECT_FALSE(is_accepted(former_proof));
  area.run_for(100ms);
  EXPECT_NE(get_holder_proof().receiver_process, former_proof.receiver_process);
  EXPECT_TRUE(is_accepted(get_holder_proof()));
  // The masters then confirm the epoch to the new process.
  area.run_for(100ms);
  EXPECT_TRUE(is_accepted(former_proof));
}

TEST_F(EpochProofs, AreCompleteAtTheFirstInstantOfALeaderTerm) {
  area.kill_node(kPrimary);
  while (!area.find_holder() && count_handovers() < 2) {
    area.run_for(50us);
  }
  area.run_for(area.get_config().authority.clock_error_bound);
  EXPECT_TRUE(verify_proof(get_holder_proof()));
}

TEST_F(EpochProofs, ServeASubstationThatWasCutOffDuringTheHandover) {
  set_node_paths(kTarget, kCutPath);
  area.kill_node(kPrimary);
  area.run_for(200ms);
  set_node_paths(kTarget, kNormalPath);
  EXPECT_EQ(area.run_decision(kTarget), 3ms);
}

TEST_F(EpochProofs, CountTheOwnGrantOfARestartedWitness) {
  EpochProof proof{get_holder_proof(0).grants};
  std::ranges::sort(std::span(proof.grants.data(), proof.grants.size()), {}, &TaggedGrant::witness);
  proof.grants.resize(3);
  area.restart_node(0);
  const auto verify_at_witness = [&] {
    return area.get_substation(0).verify_proof(get_last_start().epoch, proof, area.get_time(), area.get_time());
  };
  proof.grants[0].until += 1ns;
  EXPECT_FALSE(verify_at_witness());
  proof.grants[0].until -= 1ns;
  EXPECT_TRUE(verify_at_witness());
}

TEST_F(EpochProofs, StayValidWhileTheWitnessesRestartInTurn) {
  for (std::size_t round = 0; round < 40; ++round) {
    area.kill_node(round % kMaxWitnesses);
    area.run_for(60ms);
    area.restart_node(round % kMaxWitnesses);
    area.run_for(80ms);
    const EpochProof proof = get_holder_proof();
    EXPECT_LT(std::ranges::max(as_span(proof.grants), {}, &TaggedGrant::from).from,
              std::ranges::min(as_span(proof.grants), {}, &TaggedGrant::until).until)
        << "round " << round;
  }
}

TEST_F(EpochProofs, RejectAnotherEpochOrVerifier) {
  EXPECT_FALSE(verify_proof(get_holder_proof(), Epoch{to_underlying(get_last_start().epoch) + 2}));
  EXPECT_FALSE(verify_proof(get_holder_proof(kTarget - 1)));
  EXPECT_FALSE(verify_proof({}, Epoch{}));
}

TEST_F(EpochProofs, RequireAMajorityOfDistinctUnalteredGrants) {
  EpochProof majority = get_holder_proof();
  majority.grants.resize(3);
  ASSERT_TRUE(verify_proof(majority));
  const std::vector<std::function<void(EpochProof&)>> mutations{
      [](EpochProof& proof) { proof.grants.pop_back(); },
      [](EpochProof& proof) { proof.grants[2] = proof.grants[1]; },
      [](EpochProof& proof) { proof.grants[0].from -= 1ns; },
      [](EpochProof& proof) { proof.grants[0].until += 1ns; },
      [](EpochProof& proof) { proof.grants[0].tag[0] ^= 1U; },
      [](EpochProof& proof) { proof.grants[0].witness = NodeId{kTarget}; },
  };
  for (const auto& mutate_proof : mutations) {
    EpochProof proof = majority;
    mutate_proof(proof);
    EXPECT_FALSE(verify_proof(proof)) << "mutation " << &mutate_proof - mutations.data();
  }
}

TEST_F(EpochProofs, OfADeposedMasterAreStaleAndExpire) {
  const Epoch epoch = get_last_start().epoch;
  const EpochProof proof = get_holder_proof();
  area.kill_node(kPrimary);
  area.run_for(100ms);
  EXPECT_FALSE(area.get_substation(kTarget).verify_proof(epoch, proof, area.get_time(), area.get_time()));
  area.run_for(kMaxProofAge);
  EXPECT_FALSE(verify_proof(proof, epoch));
}

}  // namespace
}  // namespace wabp
