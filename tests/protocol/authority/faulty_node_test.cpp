#include <limits>

#include "protocol/authority/area_fixture.hpp"
#include "protocol/authority/serial.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kMaxSerial = std::numeric_limits<std::uint64_t>::max();
constexpr std::size_t kFaultyWitness = 0;

WitnessList make_witness_list(std::initializer_list<std::size_t> nodes) {
  WitnessList members;
  std::ranges::transform(nodes, std::back_inserter(members),
                         [](std::size_t node) { return static_cast<NodeId>(node); });
  return members;
}

/// Changes a message that a faulty witness sends at the given time.
struct WitnessFault {
  std::string name;
  std::function<void(AuthorityMessage&, Timestamp)> alter_message;
};

template <class T>
WitnessFault make_fault(std::string name, void (*alter_message)(T&, Timestamp)) {
  return {std::move(name), [alter_message](AuthorityMessage& message, Timestamp now) {
            if (auto* alternative = std::get_if<T>(&message)) {
              alter_message(*alternative, now);
            }
          }};
}

std::vector<WitnessFault> list_witness_faults() {
  return {
      make_fault<Grant>("maximal_highest_epoch",
                        [](Grant& grant, Timestamp) { grant.highest_epoch = Epoch{kMaxSerial}; }),
      make_fault<Grant>("fresh_highest_epoch",
                        [](Grant& grant, Timestamp now) { grant = {.highest_epoch = make_serial<Epoch>(now, 0)}; }),
      make_fault<Grant>("maximal_epoch",
                        [](Grant& grant, Timestamp) { grant.epoch = grant.highest_epoch = Epoch{kMaxSerial}; }),
      make_fault<Grant>("empty_grant", [](Grant& grant, Timestamp) { grant = {}; }),
      make_fault<Grant>("endless_grant_of_other_witnesses",
                        [](Grant& grant, Timestamp now) {
                          grant.until = now + 24h;
                          grant.witnesses.members = make_witness_list({kFaultyWitness, 6, 7, 8, 9});
                        }),
      make_fault<Grant>("endless_grant_of_itself_alone",
                        [](Grant& grant, Timestamp now) {
                          grant.until = now + 24h;
                          grant.witnesses.members = make_witness_list({kFaultyWitness});
                        }),
      make_fault<Grant>("absurd_peer_bid",
                        [](Grant& grant, Timestamp) {
                          grant.peer_bid = PeerBid{24h, {65535, -24h, -24h}};
                        }),
      make_fault<GrantTags>("future_tags", [](GrantTags& tags, Timestamp now) { tags.from = tags.until = now + 24h; }),
      make_fault<MembershipLease>(
          "maximal_generation",
          [](MembershipLease& membership_lease, Timestamp now) {
            membership_lease = {
                .lease = {{Generation{kMaxSerial}, make_witness_list({5, 6, 7, 8, 9})}, now + 24h, now + 24h}};
          }),
      make_fault<MembershipLease>(
          "fresh_generation",
          [](MembershipLease& membership_lease, Timestamp now) {
            membership_lease.lease.witnesses = {make_serial<Generation>(now, 0), make_witness_list({5, 6, 7, 8, 9})};
          }),
  };
}

class FaultyWitness : public AreaFixture, public testing::WithParamInterface<WitnessFault> {
 protected:
  void start_fault() {
    area.alter_message = [this](std::size_t sender, AuthorityMessage& message) {
      if (sender == kFaultyWitness) {
        GetParam().alter_message(message, area.get_time());
      }
    };
  }
};

INSTANTIATE_TEST_SUITE_P(Fields, FaultyWitness, testing::ValuesIn(list_witness_faults()),
                         [](const auto& parameter) { return parameter.param.name; });

TEST_P(FaultyWitness, NeitherEndsALeaderTermNorDelaysAHandover) {
  start_fault();
  EXPECT_EQ(measure_vacancy(1s), Duration{});
  EXPECT_EQ(count_handovers(), 0);
  EXPECT_EQ(area.get_master(kPrimary).get_status(area.get_time()).witnesses.front().node, NodeId{kFaultyWitness});
  area.kill_node(kPrimary);
  EXPECT_TRUE(area.run_decision(kTarget));
  area.run_for(50ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
  EXPECT_FALSE(is_from_future(get_last_start().epoch, area.get_config(), area.get_time()));
}

TEST_P(FaultyWitness, DoesNotDelayALoneMastersStart) {
  start_fault();
  area.kill_node(kSecondary);
  area.restart_node(kPrimary);
  area.run_for(400ms);
  EXPECT_EQ(measure_vacancy(1s), Duration{});
  EXPECT_EQ(area.run_decision(kTarget), 3ms);
}

TEST_P(FaultyWitness, CannotKeepAnIsolatedHolderInAuthority) {
  start_fault();
  area.run_for(100ms);
  set_node_paths(kPrimary, kCutPath);
  area.run_for(100ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
}

using FaultySubstation = AreaFixture;

TEST_F(FaultySubstation, ThatReportsHigherEpochsEndsNoLeaderTerm) {
  area.alter_message = [this](std::size_t sender, AuthorityMessage& message) {
    if (auto* grant = std::get_if<Grant>(&message); grant != nullptr && sender == kFaultyWitness) {
      grant->highest_epoch = Epoch{kMaxSerial};
    }
  };
  area.run_for(10ms);
  for (const Epoch epoch : {make_serial<Epoch>(area.get_time(), 1), Epoch{kMaxSerial}}) {
    area.get_master(kPrimary).on_frame({NodeId{kFaultyWitness}, area.get_time(), area.get_time()}, epoch);
    EXPECT_EQ(measure_vacancy(50ms), Duration{});
  }
  EXPECT_EQ(count_handovers(), 0);
}

TEST_F(FaultySubstation, ThatFeignsConsentDoesNotKeepAMasterOnADeadEpoch) {
  area.alter_message = [](std::size_t sender, AuthorityMessage& message) {
    if (auto* grant = std::get_if<Grant>(&message); grant != nullptr && sender == kFaultyWitness) {
      *grant = {};
    }
  };
  // The standby learns of the restarts only once the two other witnesses have granted its older epoch.
  area.set_paths({1, 2}, {kSecondary}, kCutPath);
  area.restart_node(1);
  area.restart_node(2);
  area.kill_node(kPrimary);
  area.run_for(50ms);
  area.set_paths({1, 2}, {kSecondary}, kNormalPath);
  area.run_for(150ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
}

void expect_holder_despite_false_report(TestArea& area, std::size_t reporter) {
  area.alter_message = [reporter](std::size_t sender, AuthorityMessage& message) {
    if (auto* membership_lease = std::get_if<MembershipLease>(&message);
        membership_lease != nullptr && sender == reporter) {
      membership_lease->is_peer_holding = true;
    }
  };
  for (const std::size_t node : {0, 1, 2}) {
    area.kill_node(node);
  }
  area.run_for(1s);
  EXPECT_TRUE(area.find_holder());
}

TEST_F(FaultySubstation, ThatReportsAHolderDoesNotPreventTheReplacementOfWitnesses) {
  expect_holder_despite_false_report(area, kTarget);
}

TEST_F(FaultySubstation, ThatReportsAHolderDoesNotPreventTheReplacementWithoutAPeerGrant) {
  area.set_both_directions({kPrimary}, {kSecondary}, kCutPath);
  expect_holder_despite_false_report(area, kTarget);
}

class ForeignGrants : public AreaFixture {
 protected:
  /// Gives the target a grant of `epoch` from each of `senders`, which name `members` as the witnesses. Returns the
  /// target's epoch once it has tried to release a decision of `epoch`.
  Epoch deliver_grants(Epoch epoch, const WitnessList& senders, const WitnessList& members) {
    const Timestamp now = area.get_time();
    const Grant grant{.witnesses = {.members = members}, .epoch = epoch, .from = now - 1ms, .until = now + 1ms};
    for (const NodeId sender : senders) {
      area.get_substation(kTarget).on_message({sender, now, now}, grant, now);
    }
    area.get_substation(kTarget).adopt_held_epoch(epoch, now);
    return area.get_substation(kTarget).get_current_epoch();
  }

  const WitnessList witnesses = make_witness_list({0, 1, 2, 3, 4});
};

TEST_F(ForeignGrants, CountOnlyFromWitnesses) {
  const Epoch epoch = make_serial<Epoch>(area.get_time(), 1);
  const WitnessList others = make_witness_list({5, 6, 7, 8, 9});
  EXPECT_EQ(deliver_grants(epoch, others, others), get_last_start().epoch);
  EXPECT_EQ(deliver_grants(epoch, witnesses, witnesses), epoch);
}

TEST_F(ForeignGrants, MustCoverTheHoldoverErrorInBothDirections) {
  const Epoch epoch = make_serial<Epoch>(area.get_time(), 1);
  area.get_substation(kTarget).set_holdover_error(950us);
  EXPECT_EQ(deliver_grants(epoch, witnesses, witnesses), get_last_start().epoch);
  area.get_substation(kTarget).set_holdover_error(850us);
  EXPECT_EQ(deliver_grants(epoch, witnesses, witnesses), epoch);
}

TEST_F(ForeignGrants, OfAFutureEpochAreRefused) {
  EXPECT_EQ(deliver_grants(make_serial<Epoch>(area.get_time() + 1ms, 1), witnesses, witnesses), get_last_start().epoch);
}

TEST_F(ForeignGrants, OfTwoWitnessesAreNoQuorumWhateverSetAThirdNames) {
  const Timestamp now = area.get_time();
  const Epoch epoch = make_serial<Epoch>(now, 1);
  // Witness 0 omits the previous members, none of which has granted.
  GrantTally tally;
  const WitnessSet joint_set{Generation{2}, witnesses, make_witness_list({5, 6, 7, 8, 9})};
  for (const NodeId witness : make_witness_list({1, 2})) {
    tally.add_grant(witness, {.witnesses = joint_set, .epoch = epoch, .from = now, .until = now + 1ms});
  }
  tally.add_grant(NodeId{0}, {.witnesses = {.members = witnesses}, .epoch = epoch, .from = now, .until = now + 1h});
  EXPECT_FALSE(tally.find_granted_epoch(now, now));
}

using FutureSerials = AreaFixture;

TEST_F(FutureSerials, AreDiscardedWhenACorrectedClockIsTrusted) {
  SubstationAuthority& substation = area.get_substation(kTarget);
  const auto correct_clock = [&] {
    substation.on_clock_fault(area.get_time());
    substation.on_timer(area.get_time(), area.get_time(), true);
  };
  correct_clock();
  EXPECT_EQ(substation.get_current_epoch(), get_last_start().epoch);
  substation.adopt_epoch(make_serial<Epoch>(area.get_time() + 1h, 0));
  correct_clock();
  EXPECT_EQ(area.run_decision(kTarget), 3ms);
}

TEST_F(FutureSerials, InBidsAndMembershipProposalsLeaveTheAreaToThePeer) {
  area.alter_message = [](std::size_t sender, AuthorityMessage& message) {
    if (auto* bid = std::get_if<Bid>(&message); bid != nullptr && sender == kPrimary) {
      bid->epoch = Epoch{kMaxSerial - 1};
    } else if (auto* membership_proposal = std::get_if<MembershipProposal>(&message);
               membership_proposal != nullptr && sender == kPrimary) {
      membership_proposal->generation = Generation{kMaxSerial};
      membership_proposal->members = make_witness_list({5, 6, 7, 8, 9});
    }
  };
  area.run_for(100ms);
  EXPECT_EQ(area.find_holder(), kSecondary);
  EXPECT_EQ(measure_vacancy(1s), Duration{});
  EXPECT_TRUE(area.get_substation(0).is_witness());
}

class WrongClockAtBoot : public AreaFixture, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Offsets, WrongClockAtBoot, testing::Values(-900s, -5ms, 5ms, 900ms, 24h));

TEST_P(WrongClockAtBoot, OfAnyNodesLeavesEpochsRisingThroughLaterRestarts) {
  for (const NodeIndexes& nodes : {NodeIndexes{0, 1, 2}, {kPrimary, kSecondary}, {kTarget}}) {
    for (const std::size_t node : nodes) {
      area.set_clock_offset(node, GetParam());
      area.restart_node(node);
    }
    area.run_for(50ms);
    for (const std::size_t node : nodes) {
      area.set_clock_offset(node, {});
    }
    for (const NodeIndexes& restarted : {NodeIndexes{kPrimary}, {0, 1, 2, 3, 4, kPrimary, kSecondary}}) {
      std::ranges::for_each(restarted, [this](std::size_t node) { area.restart_node(node); });
      area.run_for(500ms);
      EXPECT_EQ(area.run_decision(kTarget), 3ms);
    }
  }
}

}  // namespace
}  // namespace wabp
