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

TEST_F(RefusalTest, RestartedSubstationsRefuseTheTimeInWhichNoNeighborMeasured) {
  const auto restart_substations = [&](const std::vector<NodeId>& substations) {
    std::ranges::for_each(substations, [&](NodeId substation) { kill_node(substation); });
    run_for(120ms);
    std::ranges::for_each(substations, [&](NodeId substation) { start_node(substation); });
    run_for(230ms);
  };
  restart_substations({area.substations[0]});
  ASSERT_THAT(read_entries<RefusalEntry>(area.substations[0]), testing::IsEmpty());
  const Tick inception = to_tick(now + 50ms);
  restart_substations(area.substations);
  const ZoneConfig& zone = get_faulted_zone();
  EXPECT_TRUE(
      std::ranges::any_of(read_entries<RefusalEntry>(zone.terminals[0].substation), [&](const RefusalEntry& entry) {
        return entry.refusal.window.zone == zone.id && std::chrono::abs(entry.refusal.window.start - inception) <= 45ms;
      }));
}

TEST_F(RefusalTest, MastersRefuseASilentAreaOnlyIfBothHearNoSubstation) {
  drop_datagrams_if(
      [&](const DatagramHeader& header) { return header.receiver == standby && header.sender != holder; });
  run_for(kFaultOffset - 50ms);
  const Tick killed_at = to_tick(now);
  std::ranges::for_each(area.substations, [&](NodeId substation) { kill_node(substation); });
  run_for(400ms);
  EXPECT_THAT(read_entries<RefusalEntry>(standby), testing::IsEmpty());
  run_for(300ms);
  EXPECT_TRUE(std::ranges::any_of(read_entries<RefusalEntry>(holder), [&](const RefusalEntry& entry) {
    return entry.refusal.substations == SubstationSet{get_faulted_zone().terminals[0].substation} &&
           std::chrono::abs(entry.refusal.window.start - killed_at - 50ms) <= 45ms;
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

TEST(MeasurementGapTest, SecondGapIsRefusedWhileTheFirstIsStillBeingLogged) {
  AreaHarness harness("");
  AreaHarness::Host& host = harness.get_host(harness.area.substations.back());
  for (int pause_count = 0; pause_count < 2; ++pause_count) {
    std::unique_ptr<Node> paused_process = std::move(host.process);
    harness.run_for(1500ms);
    host.process = std::move(paused_process);
    harness.run_for(2ms);
  }
  const Timestamp second_gap_time = harness.now - 1s;
  harness.run_for(1s);
  EXPECT_TRUE(std::ranges::any_of(harness.read_entries<RefusalEntry>(host.id), [&](const RefusalEntry& entry) {
    return std::chrono::abs(entry.refusal.window.start - second_gap_time) < harness.area.timing.window_length;
  }));
}

}  // namespace
}  // namespace wabp
