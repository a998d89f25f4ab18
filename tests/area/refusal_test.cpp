#include <gmock/gmock.h>

#include "area_harness/area_harness.hpp"

namespace wabp {
namespace {

constexpr Duration kFaultOffset = 400ms;

class RefusalTest : public testing::Test, protected AreaHarness {
 protected:
  RefusalTest() : AreaHarness("[[event]]\nat_ms = 400\naction = 'fault'\ntype = 'abc'\n") {}

  void drop_datagrams_if(const std::function<bool(const DatagramHeader&)>& predicate) {
    alter_datagram = [predicate](std::vector<std::uint8_t>& datagram) {
      if (predicate(decode_header(datagram).value())) {
        datagram.clear();
      }
    };
  }

  /// Returns the time from each window's start until the refusal of it by `reporter` is final.
  std::vector<Duration> collect_refusal_delays(NodeId reporter) {
    std::vector<Duration> delays;
    for (const RefusalEntry& entry : read_entries<RefusalEntry>(reporter)) {
      if (entry.reporter == reporter) {
        delays.push_back(entry.time - entry.refusal.window.start);
      }
    }
    return delays;
  }

  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
};

TEST_F(RefusalTest, HolderRefusesWhenTheWindowClosesAndStandbyMuchLater) {
  drop_datagrams_if([&](const DatagramHeader& header) { return header.sender == area.substations[0]; });
  run_for(kFaultOffset + 700ms);
  EXPECT_THAT(collect_refusal_delays(holder), testing::Contains(testing::Le(95ms)));
  EXPECT_THAT(collect_refusal_delays(standby),
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Ge(kUnannouncedRefusalDelay))));
}

TEST_F(RefusalTest, NoRefusalContradictsAnUnexpiredNotice) {
  std::vector<std::pair<DatagramHeader, RefusalNotice>> notices;
  alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    Message message;
    if (MessageReader(datagram).read_message(message) && std::holds_alternative<RefusalNotice>(message)) {
      notices.emplace_back(decode_header(datagram).value(), std::get<RefusalNotice>(message));
    }
  };
  kill_node(area.substations[0]);
  run_for(kFaultOffset + 50ms);
  ASSERT_EQ(submit_order(holder, {.action = OrderAction::handover, .target = to_underlying(holder)}),
            OrderResult::accepted);
  run_for(1s);
  ASSERT_THAT(collect_refusal_delays(standby), testing::Contains(testing::Lt(kUnannouncedRefusalDelay)));
  ASSERT_THAT(notices, testing::Not(testing::IsEmpty()));
  for (const RefusalEntry& entry : read_entries<RefusalEntry>(standby)) {
    for (const auto& [header, notice] : notices) {
      if (header.sender == entry.reporter && entry.time <= header.sent_at + kRefusalNoticeLifetime) {
        ASSERT_LE(entry.refusal.window.start, notice.get_latest_start(entry.refusal.window.zone));
      }
    }
  }
}

TEST_F(RefusalTest, SubstationsWithoutMastersWriteTheirRefusalAtOnce) {
  kill_node(holder);
  kill_node(standby);
  run_for(kFaultOffset + 10ms);
  const ZoneConfig& zone = plan.zones[to_underlying(grid.get_record().faults.at(0).zone)];
  const auto entries = read_entries<RefusalEntry>(zone.terminals[0].substation);
  const auto entry =
      std::ranges::find(entries, zone.id, [](const RefusalEntry& logged) { return logged.refusal.window.zone; });
  ASSERT_NE(entry, entries.end());
  EXPECT_EQ(entry->time, entry->refusal.window.start + kUnannouncedRefusalDelay);
}

TEST_F(RefusalTest, SubstationsReportWhatAStandbyHadDeferredWhenItDied) {
  drop_datagrams_if([&](const DatagramHeader& header) {
    const bool is_witness = std::ranges::count(area.witnesses, header.sender) > 0;
    return header.receiver == (is_witness ? standby : holder);
  });
  run_for(kFaultOffset + 400ms);
  ASSERT_THAT(collect_refusal_delays(standby), testing::IsEmpty());
  const Tick inception = to_tick(now - 400ms);
  kill_node(standby);
  run_for(400ms);
  EXPECT_TRUE(std::ranges::any_of(area.substations, [&](NodeId substation) {
    return std::ranges::any_of(read_entries<RefusalEntry>(substation), [&](const RefusalEntry& entry) {
      return entry.refusal.window.start < inception + 20ms;
    });
  }));
}

TEST_F(RefusalTest, PausedSubstationRefusesTheTimeInWhichItDidNotMeasure) {
  const NodeId substation = area.substations[0];
  std::unique_ptr<Node> paused_process = std::move(get_host(substation).process);
  const Tick paused_at = to_tick(now);
  run_for(2s);
  get_host(substation).process = std::move(paused_process);
  run_for(400ms);
  EXPECT_TRUE(std::ranges::any_of(read_entries<RefusalEntry>(substation), [&](const RefusalEntry& entry) {
    return entry.refusal.reason == RefusalReason::missing_frames &&
           std::chrono::abs(entry.refusal.window.start - paused_at - kFaultOffset) <= 45ms;
  }));
}

}  // namespace
}  // namespace wabp
