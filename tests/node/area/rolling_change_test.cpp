#include <gtest/gtest.h>
#include <set>

#include "common/wire/datagram.hpp"
#include "node/area_harness/area_harness.hpp"
#include "platform/replacement/snapshot_format.hpp"

namespace wabp {
namespace {

class RollingChangeTest : public testing::Test, protected AreaHarness {
 protected:
  RollingChangeTest() : AreaHarness("[[event]]\nat_ms = 50\naction = 'fault'\nrepeat = 300\nevery_ms = 170\n") {}

  void change_each_node(const std::function<void(Host&)>& change_host) {
    for (const auto& host : hosts) {
      change_host(*host);
      replace_node(host->id);
    }
  }

  void expect_no_missed_fault() {
    const std::size_t fault_count = grid.get_record().faults.size();
    run_for(600ms);
    EXPECT_GT(fault_count, 20);
    EXPECT_GE(count_faults_cleared_by(TripOrigin::wabp), fault_count);
    EXPECT_EQ(count_faults_cleared_by(TripOrigin::backup_relay), 0);
    EXPECT_FALSE(get_status(get_holder()).alarms.contains(Alarm::config_mismatch));
  }
};

TEST_F(RollingChangeTest, RotatesKeysWithoutMissingAFault) {
  const auto change_each_key = [&](void (*change_key)(PeerKey&)) {
    change_each_node([&](Host& host) { std::ranges::for_each(host.keys, change_key); });
  };
  change_each_key([](PeerKey& key) { key.alternate_key = compute_mac(key.key, key.key); });
  change_each_key([](PeerKey& key) { std::swap(key.key, *key.alternate_key); });
  change_each_key([](PeerKey& key) { key.alternate_key.reset(); });
  expect_no_missed_fault();
}

TEST_F(RollingChangeTest, ChangesSettingsWithoutMissingAFault) {
  change_each_node([](Host& host) {
    for (ZoneConfig& zone : host.substation_config.zones) {
      ++zone.alternate_settings.emplace(zone.settings).pickup_milli_pu;
    }
  });
  change_each_node([](Host& host) {
    for (ZoneConfig& zone : host.master_config.zones) {
      ++zone.settings.pickup_milli_pu;
    }
  });
  expect_no_missed_fault();
}

TEST_F(RollingChangeTest, MismatchRaisesAnAlarmAndNeverTrips) {
  for (const NodeId master : area.masters) {
    kill_node(master);
    for (ZoneConfig& zone : get_host(master).master_config.zones) {
      ++zone.settings.pickup_milli_pu;
    }
    start_node(master);
  }
  run_for(2s);
  EXPECT_TRUE(get_status(get_holder()).alarms.contains(Alarm::config_mismatch));
  EXPECT_FALSE(read_entries<DecisionEntry>(get_holder()).empty());
  EXPECT_EQ(count_remote_trips(), 0);
}

TEST(RollingChange, OtherDeadlineOfTheStandbyRaisesAnAlarm) {
  AreaHarness harness("");
  const NodeId standby = get_peer_master(harness.area, harness.get_holder());
  const auto has_alarm_with = [&](const TimingSettings& timing) {
    harness.kill_node(standby);
    harness.get_host(standby).master_config.area.timing = timing;
    harness.start_node(standby);
    harness.run_for(500ms);
    return harness.get_status(standby).alarms.contains(Alarm::config_mismatch);
  };
  EXPECT_TRUE(has_alarm_with({.command_deadline = 40ms}));
  EXPECT_TRUE(has_alarm_with({.window_length = 120ms}));
  EXPECT_FALSE(has_alarm_with({.stream_hold = 300ms}));
}

TEST(RollingChange, StandbyWithAShorterTripDelayLogsNoLateOutcome) {
  AreaHarness harness("[[event]]\nat_ms = 10000\naction = 'fault'\ntype = 'abc'\n");
  const NodeId primary = harness.area.masters[0];
  for (const NodeId substation : harness.area.substations) {
    for (ZoneConfig& zone : harness.get_host(substation).substation_config.zones) {
      zone.alternate_settings.emplace(zone.settings).trip_delay = 200ms;
    }
    harness.replace_node(substation);
  }
  for (ZoneConfig& zone : harness.get_host(primary).master_config.zones) {
    zone.settings.trip_delay = 200ms;
  }
  harness.replace_node(primary);
  harness.replace_node(harness.area.masters[1]);
  while (harness.grid.get_record().faults.empty()) {
    harness.run_for(100ms);
  }
  harness.run_for(1500ms);
  ASSERT_EQ(harness.get_holder(), primary);
  EXPECT_EQ(harness.count_faults_cleared_by(TripOrigin::wabp), 1);
  const std::vector<OutcomeEntry> outcomes = harness.read_entries<OutcomeEntry>(primary);
  EXPECT_EQ(std::ranges::count(outcomes, Outcome::late, &OutcomeEntry::outcome), 0);
  EXPECT_GT(std::ranges::count(outcomes, Outcome::on_time, &OutcomeEntry::outcome), 0);
}

/// The parameters are the kind of the zones that lack a breaker at one master, and whether that master is the holder.
class ChangedZoneTest : public testing::TestWithParam<std::tuple<ZoneKind, bool>>, protected AreaHarness {
 protected:
  ChangedZoneTest()
      : AreaHarness("[[event]]\nat_ms = 2000\naction = 'fault'\ntype = 'abc'\nresistance_ohm = 0\n" +
                    std::string(get_kind() == ZoneKind::bus ? "element = 'bus'" : "stuck_breaker = true")) {}

  static ZoneKind get_kind() { return std::get<ZoneKind>(GetParam()); }
  bool is_changed(const Window& window) const { return plan.zones.at(to_underlying(window.zone)).kind == get_kind(); }

  void remove_last_breakers(NodeId master) {
    kill_node(master);
    for (ZoneConfig& zone : get_host(master).master_config.zones) {
      if (zone.kind == get_kind() && zone.breakers.size() > 1) {
        std::erase(zone.terminals, zone.breakers.back());
        zone.breakers.pop_back();
      }
    }
    start_node(master);
    run_for(1s);
  }
};

TEST_P(ChangedZoneTest, OnlyTheMasterWithTheSubstationsBreakersDecides) {
  const bool is_holder_changed = std::get<bool>(GetParam());
  const NodeId unchanged = get_holder();
  const NodeId changed = get_peer_master(area, unchanged);
  remove_last_breakers(changed);
  if (is_holder_changed) {
    ASSERT_EQ(submit_order(unchanged, {.action = OrderAction::handover, .target = to_underlying(unchanged)}),
              OrderResult::accepted);
  }
  run_for(3s);
  ASSERT_EQ(get_holder(), is_holder_changed ? changed : unchanged);

  std::set<Window> windows;
  for (const DecisionEntry& entry : read_entries<DecisionEntry>(changed)) {
    if (is_changed(entry.decision.window)) {
      EXPECT_EQ(entry.master, unchanged);
      windows.insert(entry.decision.window);
    }
  }
  ASSERT_EQ(windows.size(), 1);
  EXPECT_TRUE(std::ranges::any_of(read_entries<RefusalEntry>(changed), [&](const RefusalEntry& entry) {
    return entry.reporter == changed && entry.refusal.window == *windows.begin() &&
           entry.refusal.reason == RefusalReason::config_mismatch;
  }));
  EXPECT_EQ(std::ranges::any_of(read_entries<CommandEntry>(unchanged),
                                [&](const CommandEntry& entry) {
                                  return is_changed(entry.decision.window) && entry.verdict == Verdict::executed;
                                }),
            !is_holder_changed);
  EXPECT_FALSE(get_status(changed).alarms.contains(Alarm::decision_conflict));
}

INSTANTIATE_TEST_SUITE_P(Kinds, ChangedZoneTest,
                         testing::Combine(testing::Values(ZoneKind::bus, ZoneKind::breaker_failure), testing::Bool()));

/// Returns how many of three faults trip if the substations' fault rule needs `extra_delay` longer than the masters'.
std::size_t count_trips_with_slower_rule(std::chrono::milliseconds extra_delay) {
  AreaHarness harness("[[event]]\nat_ms = 100\naction = 'fault'\ntype = 'abc'\nrepeat = 3\nevery_ms = 600\n");
  for (const auto& host : harness.hosts) {
    // The running process keeps the hash of the original settings.
    for (ZoneConfig& zone : host->substation_config.zones) {
      zone.settings.trip_delay += extra_delay;
    }
  }
  harness.run_for(2s);
  return harness.count_faults_cleared_by(TripOrigin::wabp);
}

TEST(MixedRulesTest, MasterFollowsARejectionWithNewerEvidence) { EXPECT_EQ(count_trips_with_slower_rule(4ms), 3); }

TEST(MixedRulesTest, NewerEvidenceDoesNotRestartTheDeadline) { EXPECT_EQ(count_trips_with_slower_rule(20ms), 0); }

TEST(SnapshotTest, CommandMayRestOnThePredecessorsRecords) {
  for (const bool passes_records : {true, false}) {
    AreaHarness harness("[[event]]\nat_ms = 500\naction = 'fault'\n");
    harness.run_for(504ms);
    const TerminalId breaker = harness.grid.get_record().faults.at(0).necessary_breakers.at(0);
    AreaHarness::Host& host = harness.get_host(get_terminal(harness.plan, breaker).substation);
    SubstationSnapshot snapshot = dynamic_cast<Substation&>(*host.process).make_snapshot();
    snapshot.records.resize(passes_records ? snapshot.records.size() : 0);
    harness.kill_node(host.id);
    harness.start_node(host.id, decode_snapshot(encode_snapshot(snapshot)));
    harness.run_for(500ms);
    EXPECT_EQ(harness.count_faults_cleared_by(TripOrigin::wabp), passes_records ? 1 : 0);
  }
}

TEST(OrderlyExit, MasterLogsItsCoverageSinceThePeriodicEntry) {
  AreaHarness harness("");
  const NodeId master = harness.area.masters[0];
  const auto read_covered_until = [&] { return harness.read_entries<CoverageEntry>(master).back().until; };
  harness.run_for(2s);
  while (harness.now - read_covered_until() < 800ms) {
    harness.run_for(10ms);
  }
  const Timestamp flushed_at = harness.now;
  harness.get_master(master).flush_coverage();
  harness.run_for(50ms);
  EXPECT_LT(flushed_at - read_covered_until(), 500ms);
}

TEST(SnapshotTest, ReplacedWitnessNeedsNoProofOfTheEpochAndRaisesNoAlarm) {
  AreaHarness harness("");
  AreaHarness::Host& host = harness.get_host(harness.area.witnesses.front());
  const SubstationSnapshot snapshot = dynamic_cast<Substation&>(*host.process).make_snapshot();
  harness.kill_node(host.id);
  harness.start_node(host.id, snapshot);
  SubstationStatus status;
  dynamic_cast<Substation&>(*host.process).fill_status(status);
  EXPECT_EQ(status.epoch, harness.get_status(harness.get_holder()).authority.epoch);
  EXPECT_FALSE(status.alarms.contains(Alarm::no_holder));
}

TEST(SnapshotTest, ReplacementWaitsForTheRefusalOfAFaultThatNoMasterReceived) {
  AreaHarness harness(
      "[[event]]\nat_ms = 1000\naction = 'fault'\ntype = 'abc'\nresistance_ohm = 0\nlocal_clear_ms = 40");
  const NodeId substation = harness.area.substations.front();
  harness.run_for(1s);
  harness.alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    if (decode_header(datagram).value().sender == substation) {
      datagram.clear();
    }
  };
  harness.run_for(20ms);
  harness.replace_node(substation);
  const auto get_reason = [](const RefusalEntry& entry) { return entry.refusal.reason; };
  EXPECT_GT(std::ranges::count(harness.read_entries<RefusalEntry>(substation), RefusalReason::no_holder, get_reason),
            0);
}

TEST(SnapshotTest, SnapshotOfAnotherLengthOrVersionIsRejected) {
  using Bytes = std::vector<std::uint8_t>;
  const Bytes original = encode_snapshot({.last_tick = Tick{5ms}});
  EXPECT_EQ(decode_snapshot(original).value().last_tick, Tick{5ms});
  const std::vector<void (*)(Bytes&)> defects{
      [](Bytes& bytes) { bytes.pop_back(); }, [](Bytes& bytes) { bytes.push_back(0); },
      [](Bytes& bytes) { bytes.front() = 1; }, [](Bytes& bytes) { bytes.clear(); }};
  for (const auto& apply_defect : defects) {
    Bytes bytes = original;
    apply_defect(bytes);
    EXPECT_FALSE(decode_snapshot(bytes));
  }
}

}  // namespace
}  // namespace wabp
