#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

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

  const ZoneConfig& get_faulted_zone() const { return plan.zones[to_underlying(grid.get_record().faults.at(0).zone)]; }

  const NodeId holder = get_holder();
  const NodeId standby = get_peer_master(area, holder);
};

TEST_F(RefusalTest, HolderRefusesWhenTheWindowClosesAndStandbyMuchLater) {
  drop_datagrams_if([&](const DatagramHeader& header) { return header.sender == area.substations[0]; });
  run_for(kFaultOffset + 700ms);
  EXPECT_THAT(collect_refusal_delays(holder), testing::Contains(testing::Le(95ms)));
  EXPECT_THAT(collect_refusal_delays(standby),
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Ge(500ms))));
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
  ASSERT_THAT(collect_refusal_delays(standby), testing::Contains(testing::Lt(500ms)));
  ASSERT_THAT(notices, testing::Not(testing::IsEmpty()));
  for (const RefusalEntry& entry : read_entries<RefusalEntry>(standby)) {
    for (const auto& [header, notice] : notices) {
      if (header.sender == entry.reporter && entry.time <= header.sent_at + 50ms) {
        ASSERT_TRUE(notice.covers_window(entry.refusal.window));
      }
    }
  }
}

TEST_F(RefusalTest, SubstationsWithoutMastersWriteTheirRefusalAtOnce) {
  run_for(kFaultOffset - 110ms);
  kill_node(holder);
  kill_node(standby);
  run_for(120ms);
  const ZoneConfig& zone = get_faulted_zone();
  const auto entries = read_entries<RefusalEntry>(zone.terminals[0].substation);
  const auto entry =
      std::ranges::find(entries, zone.id, [](const RefusalEntry& logged) { return logged.refusal.window.zone; });
  ASSERT_NE(entry, entries.end());
  EXPECT_EQ(entry->time, entry->refusal.window.start + 500ms);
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

TEST_F(RefusalTest, StandbyDecidesAFaultWhoseCandidateTheHolderHasAnnounced) {
  run_for(kFaultOffset);
  const NodeId far_end = get_faulted_zone().terminals[1].substation;
  drop_datagrams_if([&](const DatagramHeader& header) { return header.sender == far_end; });
  run_for(45ms);
  alter_datagram = nullptr;
  run_for(100ms);
  const std::vector<DecisionEntry> entries = read_entries<DecisionEntry>(standby);
  const auto entry = std::ranges::find(entries, standby, &DecisionEntry::master);
  ASSERT_NE(entry, entries.end());
  EXPECT_GT(entry->evidence.tick, entry->decision.window.start + 35ms);
}

TEST_F(RefusalTest, SubstationsRefuseWhatOnlyMastersWithFullDisksKnow) {
  for (const NodeId master : area.masters) {
    get_host(master).disk.set_full(true);
  }
  run_for(kFaultOffset - 10ms);
  const ZoneConfig& zone = get_faulted_zone();
  kill_node(zone.terminals[0].substation);
  run_for(2s);
  const auto entries = read_entries<RefusalEntry>(zone.terminals[1].substation);
  EXPECT_GT(std::ranges::count(entries, zone.id, [](const RefusalEntry& entry) { return entry.refusal.window.zone; }),
            0);
}

}  // namespace
}  // namespace wabp
