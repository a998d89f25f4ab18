#include <gmock/gmock.h>
#include <deque>
#include <set>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// A master behind an unbounded receive queue, on a processor that evaluates a frame in kFrameProcessingTime.
class SlowMaster final : public Node {
 public:
  explicit SlowMaster(std::unique_ptr<Node> master) : master_(std::move(master)) {}

  void on_datagram(ByteSpan datagram, Timestamp received_at, const ClockReading& /*clock*/,
                   NetworkIndex /*network*/) override {
    queue_.push_back({received_at, {datagram.begin(), datagram.end()}});
  }

  void on_timer(const ClockReading& clock, Timestamp /*drained_until*/) override {
    for (; !queue_.empty() && busy_until_ <= clock.time; queue_.pop_front()) {
      const std::uint64_t frame_count = get_status().frame_count;
      master_->on_datagram(queue_.front().bytes, queue_.front().received_at, clock);
      busy_until_ = clock.time + kFrameProcessingTime * static_cast<int>(get_status().frame_count - frame_count);
    }
    master_->on_timer(clock, queue_.empty() ? clock.time : queue_.front().received_at);
  }

  Timestamp get_next_deadline() const override { return {}; }

  const MasterStatus& get_status() {
    dynamic_cast<Master&>(*master_).fill_status(status_);
    return status_;
  }

 private:
  /// The idle frames of the area need twice this processor.
  static constexpr Duration kFrameProcessingTime = 4ms;

  struct QueuedDatagram {
    Timestamp received_at;
    std::vector<std::uint8_t> bytes;
  };

  std::unique_ptr<Node> master_;
  std::deque<QueuedDatagram> queue_;
  Timestamp busy_until_;
  MasterStatus status_;
};

class OverloadTest : public testing::Test, protected AreaHarness {
 protected:
  OverloadTest() : AreaHarness("[[event]]\nat_ms = 4000\naction = 'fault'\ntype = 'abc'\n") {}
};

TEST_F(OverloadTest, SaturatedMastersReportAFaultAndReplicateWithinASecond) {
  for (const NodeId master : area.masters) {
    get_host(master).process = std::make_unique<SlowMaster>(std::move(get_host(master).process));
  }
  run_for(5s);

  const ZoneId faulted_zone = grid.get_record().faults.at(0).zone;
  for (const NodeId master : area.masters) {
    std::vector<NodeId> reporters;
    for (const RefusalEntry& entry : read_entries<RefusalEntry>(master)) {
      if (entry.refusal.window.zone == faulted_zone) {
        reporters.push_back(entry.reporter);
      }
    }
    // The urgent frames of both ends may be among the few that are not shed.
    for (const OutcomeEntry& entry : read_entries<OutcomeEntry>(master)) {
      if (entry.window.zone == faulted_zone && entry.outcome == Outcome::late) {
        reporters.push_back(entry.master);
      }
    }
    EXPECT_THAT(reporters, testing::IsSupersetOf(area.masters));
    const MasterStatus& status = dynamic_cast<SlowMaster&>(*get_host(master).process).get_status();
    EXPECT_GT(status.traffic.get_drop_count(DropCause::overload), 0);
    EXPECT_TRUE(status.alarms.contains(Alarm::datagrams_rejected));
  }
  EXPECT_EQ(count_remote_trips(), 0);
}

TEST_F(OverloadTest, OnlyAMasterThatIsBehindGetsSparseFrames) {
  run_for(4010ms);
  const NodeId standby = get_peer_master(area, get_holder());
  // One timer event with a backlog of 5 ms.
  get_master(standby).on_timer(read_clock(), now - 5ms);
  run_for(80ms);
  std::map<NodeId, std::set<FrameKind>> kinds;
  std::map<NodeId, std::set<Tick>> sparse_ticks;
  alter_datagram = [&](const std::vector<std::uint8_t>& datagram) {
    Message message;
    const Frame* frame = MessageReader(datagram).read_message(message) ? std::get_if<Frame>(&message) : nullptr;
    if (const DatagramHeader header = decode_header(datagram).value(); frame != nullptr) {
      kinds[header.receiver].insert(frame->kind);
      if (frame->kind == FrameKind::sparse) {
        sparse_ticks[header.sender].insert(frame->tick);
      }
    }
  };
  run_for(100ms);
  EXPECT_THAT(kinds[get_holder()], testing::ElementsAre(FrameKind::routine));
  EXPECT_THAT(kinds[standby], testing::ElementsAre(FrameKind::sparse));
  for (const NodeId substation : area.substations) {
    EXPECT_NEAR(sparse_ticks[substation].size(), 6, 1);
  }
}

/// Returns the number of urgent frames for a fault that is tripped, after the first `overloaded_count` masters have had
/// a backlog.
int count_urgent_frames(std::size_t overloaded_count) {
  AreaHarness harness("[[event]]\nat_ms = 400\naction = 'fault'\n");
  harness.run_for(300ms);
  for (const NodeId master : std::span(harness.area.masters).first(overloaded_count)) {
    harness.get_master(master).on_timer(harness.read_clock(), harness.now - 2500us);
  }
  int count = 0;
  harness.alter_datagram = [&](const std::vector<std::uint8_t>& datagram) {
    Message message;
    const Frame* frame = MessageReader(datagram).read_message(message) ? std::get_if<Frame>(&message) : nullptr;
    count += frame != nullptr && frame->kind == FrameKind::urgent ? 1 : 0;
  };
  harness.run_for(200ms);
  EXPECT_EQ(harness.count_faults_cleared_by(TripOrigin::wabp), 1);
  return count;
}

TEST(OverloadPacing, UrgentFramesArePacedOnlyWhileBothMastersAreOverloaded) {
  const int usual_count = count_urgent_frames(0);
  EXPECT_EQ(count_urgent_frames(1), usual_count);
  EXPECT_LT(count_urgent_frames(2), usual_count / 2);
}

}  // namespace
}  // namespace wabp
