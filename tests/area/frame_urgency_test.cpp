#include <gtest/gtest.h>

#include "area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// Returns the holder's decision when it loses the first `loss_count` datagrams of each substation after inception.
DecisionEntry decide_with_loss(int loss_count) {
  AreaHarness harness("[[event]]\nat_ms = 400\naction = 'fault'\ntype = 'abc'\n");
  const NodeId holder = harness.get_holder();
  std::map<NodeId, int> datagram_counts;
  harness.alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    bool is_picked_up = false;
    Message message;
    for (MessageReader reader(datagram); reader.read_message(message) && std::holds_alternative<Frame>(message);) {
      is_picked_up |= std::ranges::any_of(as_span(std::get<Frame>(message).records), &TerminalRecord::is_picked_up,
                                          &TaggedRecord::record);
    }
    const DatagramHeader header = decode_header(datagram).value();
    if (is_picked_up && header.receiver == holder && datagram_counts[header.sender]++ < loss_count) {
      datagram.clear();
    }
  };
  harness.run_for(500ms);
  return harness.read_entries<DecisionEntry>(holder).at(0);
}

TEST(FrameUrgency, LossOfTheFirstFaultFrameDoesNotDelayTheDecision) {
  EXPECT_EQ(decide_with_loss(1).evidence_at, decide_with_loss(0).evidence_at);
  EXPECT_GT(decide_with_loss(8).evidence_at, decide_with_loss(0).evidence_at);
}

}  // namespace
}  // namespace wabp
