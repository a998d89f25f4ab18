#include "common/wire/endpoint.hpp"

#include <gtest/gtest.h>

#include "support/recording_transport.hpp"

namespace wabp {
namespace {

constexpr NodeId kSender{1};
constexpr NodeId kReceiver{2};
constexpr Key kKey{1, 2, 3};
constexpr Key kOtherKey{9};
constexpr Timestamp kStart{1'800'000'000s};
constexpr Timestamp kNow = kStart + 10s;

class EndpointTest : public testing::Test {
 protected:
  std::vector<std::uint8_t> make_datagram(Endpoint& source, Timestamp now = kNow, NodeId destination = kReceiver) {
    source.send_message(destination, Acknowledgement{.window = {.zone = ZoneId{7}}}, now);
    return transport.datagrams.back();
  }
  std::uint64_t get_drop_count(DropCause cause) const { return receiver.get_counters().get_drop_count(cause); }

  RecordingTransport transport;
  Endpoint sender{kSender, {{kReceiver, kKey}, {NodeId{3}, kKey}}, transport, kStart};
  Endpoint receiver{kReceiver, {{kSender, kKey}}, transport, kStart};
};

TEST_F(EndpointTest, DeliversAnAuthenticMessage) {
  const auto datagram = make_datagram(sender);
  const std::optional<Envelope> envelope = receiver.accept_datagram(datagram, kNow + 3ms);
  ASSERT_TRUE(envelope);
  EXPECT_EQ(envelope->sender, kSender);
  EXPECT_EQ(envelope->sent_at, kNow);
  std::vector<Message> messages;
  receiver.dispatch_messages(datagram, [&](const auto& message) {
    messages.emplace_back(message);
    return true;
  });
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(std::get<Acknowledgement>(messages[0]).window.zone, ZoneId{7});
}

TEST_F(EndpointTest, AcceptsOnlyPeerGrantsFromAWatchdogAndKeepsFollowingItsMaster) {
  Endpoint watchdog{kSender, {{kReceiver, kKey}}, transport, kStart + 1s};
  watchdog.set_watchdog_role();
  EXPECT_TRUE(receiver.accept_datagram(make_datagram(sender), kNow));
  const auto datagram_in_flight = make_datagram(sender);
  EXPECT_FALSE(receiver.accept_datagram(make_datagram(watchdog), kNow));
  watchdog.send_message(kReceiver, PeerGrant{}, kNow + 1ms);
  auto grant = transport.datagrams.back();
  EXPECT_TRUE(receiver.accept_datagram(grant, kNow + 1ms).value().is_from_watchdog);
  EXPECT_TRUE(receiver.accept_datagram(datagram_in_flight, kNow + 2ms));
  grant.back() ^= 1U;
  EXPECT_FALSE(receiver.accept_datagram(grant, kNow + 2ms));
}

TEST_F(EndpointTest, RejectsEveryFlippedBitAndEveryTruncation) {
  const auto datagram = make_datagram(sender);
  for (std::size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    auto altered = datagram;
    altered[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(receiver.accept_datagram(altered, kNow)) << "bit " << bit;
    EXPECT_FALSE(receiver.accept_datagram(ByteSpan(datagram).first(bit / 8), kNow));
  }
  EXPECT_EQ(get_drop_count(DropCause::unknown_version), 8);
  EXPECT_EQ(get_drop_count(DropCause::foreign), 32);
  EXPECT_GT(get_drop_count(DropCause::forged), 8 * kMacSize);
  EXPECT_GT(get_drop_count(DropCause::malformed), 8 * kHeaderSize);
  EXPECT_TRUE(receiver.accept_datagram(datagram, kNow));
}

TEST_F(EndpointTest, RejectsADatagramForAnotherNodeAndAReflectedOne) {
  EXPECT_FALSE(receiver.accept_datagram(make_datagram(sender, kNow, NodeId{3}), kNow));
  EXPECT_FALSE(receiver.accept_datagram(make_datagram(receiver, kNow, kSender), kNow));
  EXPECT_EQ(get_drop_count(DropCause::foreign), 2);
}

TEST_F(EndpointTest, AcceptsReorderedDatagramsOnce) {
  const auto first = make_datagram(sender);
  const auto second = make_datagram(sender);
  EXPECT_TRUE(receiver.accept_datagram(second, kNow));
  EXPECT_TRUE(receiver.accept_datagram(first, kNow));
  EXPECT_FALSE(receiver.accept_datagram(first, kNow));
  EXPECT_FALSE(receiver.accept_datagram(second, kNow + 900ms));
  EXPECT_FALSE(receiver.accept_datagram(second, kNow + 1h));
  EXPECT_EQ(get_drop_count(DropCause::replayed), 2);
  EXPECT_EQ(get_drop_count(DropCause::stale), 1);
}

TEST_F(EndpointTest, RejectsAReplayToARestartedReceiver) {
  const auto datagram = make_datagram(sender);
  Endpoint restarted(kReceiver, {{kSender, kKey}}, transport, kNow + 100ms);
  EXPECT_FALSE(restarted.accept_datagram(datagram, kNow + 200ms));
}

TEST_F(EndpointTest, AcceptsDatagramsInFlightWhenACorrectedClockPassesItsReadingAtTheStart) {
  const auto old_datagram = make_datagram(sender, kNow - 100ms);
  Endpoint restarted(kReceiver, {{kSender, kKey}}, transport, kNow + 500ms);
  EXPECT_FALSE(restarted.accept_datagram(old_datagram, kNow));
  for (Timestamp now = kNow; now < kNow + 600ms; now += 1ms) {
    ASSERT_TRUE(restarted.accept_datagram(make_datagram(sender, now), now + 5ms)) << (now - kNow).count();
  }
}

TEST_F(EndpointTest, AcceptsARestartedSenderAtOnceAndNotItsOldDatagrams) {
  const auto old_datagram = make_datagram(sender);
  ASSERT_TRUE(receiver.accept_datagram(old_datagram, kNow));
  Endpoint restarted(kSender, {{kReceiver, kKey}}, transport, kNow + 1ms);
  EXPECT_TRUE(receiver.accept_datagram(make_datagram(restarted, kNow + 1ms), kNow + 2ms));
  EXPECT_FALSE(receiver.accept_datagram(old_datagram, kNow + 3ms));
}

TEST_F(EndpointTest, AcceptsARestartedSenderWhosePredecessorBootedWithItsClockAhead) {
  Endpoint predecessor(kSender, {{kReceiver, kKey}}, transport, kNow + 1h);
  const auto old_datagram = make_datagram(predecessor);
  ASSERT_TRUE(receiver.accept_datagram(old_datagram, kNow));
  EXPECT_TRUE(receiver.accept_datagram(make_datagram(sender, kNow + 200ms), kNow + 200ms));
  EXPECT_FALSE(receiver.accept_datagram(old_datagram, kNow + 500ms));
  EXPECT_FALSE(receiver.find_duplicate_peer(kNow + 500ms));
}

TEST_F(EndpointTest, AcceptsASuccessorWithLowerSequenceNumbersOnceItReceivesDatagrams) {
  Endpoint predecessor(kSender, {{kReceiver, kKey}}, transport, kNow + 1h);
  predecessor.assume_reachable(kNow);
  ASSERT_TRUE(receiver.accept_datagram(make_datagram(predecessor), kNow));
  EXPECT_FALSE(receiver.accept_datagram(make_datagram(sender, kNow + 1ms), kNow + 1ms));
  ASSERT_TRUE(sender.accept_datagram(make_datagram(receiver, kNow + 2ms, kSender), kNow + 2ms));
  EXPECT_TRUE(receiver.accept_datagram(make_datagram(sender, kNow + 3ms), kNow + 3ms));
}

TEST_F(EndpointTest, RejectsAReplayFromAProcessTwoRestartsAgo) {
  const auto old_datagram = make_datagram(sender);
  ASSERT_TRUE(receiver.accept_datagram(old_datagram, kNow));
  for (const Timestamp start : {kNow + 10ms, kNow + 20ms}) {
    Endpoint restarted(kSender, {{kReceiver, kKey}}, transport, start);
    ASSERT_TRUE(receiver.accept_datagram(make_datagram(restarted, start), start));
  }
  EXPECT_FALSE(receiver.accept_datagram(old_datagram, kNow + 500ms));
}

TEST_F(EndpointTest, FollowsWhicheverOfTwoProcessesReceivesDatagrams) {
  Endpoint duplicate(kSender, {{kReceiver, kKey}}, transport, kNow);
  Timestamp now = kNow;
  for (const auto& [reached, isolated] : {std::pair(&sender, &duplicate), std::pair(&duplicate, &sender)}) {
    for (int round = 0; round < 10; ++round, now += 50ms) {
      ASSERT_TRUE(reached->accept_datagram(make_datagram(receiver, now, kSender), now));
      const bool is_reached_accepted = receiver.accept_datagram(make_datagram(*reached, now), now).has_value();
      const bool is_isolated_accepted = receiver.accept_datagram(make_datagram(*isolated, now), now).has_value();
      EXPECT_TRUE(is_reached_accepted);
      EXPECT_FALSE(is_isolated_accepted);
    }
  }
  EXPECT_EQ(receiver.find_duplicate_peer(now), kSender);
  EXPECT_GT(get_drop_count(DropCause::duplicate_sender), 0);
  EXPECT_FALSE(receiver.find_duplicate_peer(now + 60s));
}

TEST_F(EndpointTest, AcceptsTheSuccessorOfAProcessWhoseClockWasCorrected) {
  Endpoint corrected(kSender, {{kReceiver, kKey}}, transport, kNow + 900ms);
  ASSERT_TRUE(receiver.accept_datagram(make_datagram(corrected, kNow + 900ms), kNow));
  corrected.assume_reachable(kNow + 100ms);
  ASSERT_TRUE(receiver.accept_datagram(make_datagram(corrected, kNow + 100ms), kNow + 100ms));
  Endpoint restarted(kSender, {{kReceiver, kKey}}, transport, kNow + 110ms);
  restarted.assume_reachable(kNow + 110ms);
  EXPECT_TRUE(receiver.accept_datagram(make_datagram(restarted, kNow + 110ms), kNow + 110ms));
}

TEST_F(EndpointTest, ReportsThreeProcessesOfOneNode) {
  Endpoint second(kSender, {{kReceiver, kKey}}, transport, kNow);
  Endpoint third(kSender, {{kReceiver, kKey}}, transport, kNow + 100ms);
  Timestamp now = kNow + 100ms;
  for (int round = 0; round < 10; ++round, now += 50ms) {
    ASSERT_TRUE(sender.accept_datagram(make_datagram(receiver, now, kSender), now));
    EXPECT_TRUE(receiver.accept_datagram(make_datagram(sender, now), now));
    EXPECT_FALSE(receiver.accept_datagram(make_datagram(second, now + 1ms), now + 1ms));
    EXPECT_FALSE(receiver.accept_datagram(make_datagram(third, now + 2ms), now + 2ms));
  }
  EXPECT_EQ(receiver.find_duplicate_peer(now), kSender);
}

TEST_F(EndpointTest, AcceptsBothKeysDuringARotation) {
  Endpoint rotated(kSender, {{kReceiver, kOtherKey}}, transport, kStart + 1s);
  Endpoint rotating(kReceiver, {{kSender, kKey, kOtherKey}}, transport, kStart);
  EXPECT_TRUE(rotating.accept_datagram(make_datagram(sender), kNow));
  EXPECT_TRUE(rotating.accept_datagram(make_datagram(rotated), kNow));
  EXPECT_FALSE(receiver.accept_datagram(make_datagram(rotated), kNow));
}

TEST_F(EndpointTest, LimitsAFloodingPeerAndRecovers) {
  for (int count = 0; count < 3 * kMaxBurstLength; ++count) {
    receiver.accept_datagram(make_datagram(sender), kNow);
  }
  EXPECT_EQ(receiver.get_counters().accepted_datagrams, kMaxBurstLength + 1);
  EXPECT_EQ(get_drop_count(DropCause::rate_limited), 2 * kMaxBurstLength - 1);
  EXPECT_TRUE(receiver.accept_datagram(make_datagram(sender), kNow + 1ms));
}

TEST_F(EndpointTest, BackwardClockStepDoesNotTriggerTheRateLimit) {
  ASSERT_TRUE(receiver.accept_datagram(make_datagram(sender), kNow + 800ms));
  EXPECT_TRUE(receiver.accept_datagram(make_datagram(sender), kNow + 1ms));
}

TEST_F(EndpointTest, CountsAMessageThatExceedsADatagram) {
  Frame frame;
  frame.blocks.resize(kMaxFrameBlocks, {.tags = {VerifierTag{}, VerifierTag{}}});
  sender.send_message(kReceiver, frame, kNow);
  EXPECT_TRUE(transport.datagrams.empty());
  EXPECT_EQ(sender.get_counters().unsendable_messages, 1);
}

}  // namespace
}  // namespace wabp
