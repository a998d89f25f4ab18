#include <gtest/gtest.h>

#include "area_harness/area_harness.hpp"
#include "replacement/snapshot_format.hpp"
#include "wire/datagram.hpp"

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
    SubstationSnapshot snapshot =
        dynamic_cast<Substation&>(*host.process).make_snapshot(host.source->take_measurements());
    snapshot.records.resize(passes_records ? snapshot.records.size() : 0);
    harness.kill_node(host.id);
    harness.start_node(host.id, decode_snapshot(encode_snapshot(snapshot)));
    harness.run_for(500ms);
    EXPECT_EQ(harness.count_faults_cleared_by(TripOrigin::wabp), passes_records ? 1 : 0);
  }
}

TEST(SnapshotTest, ReplacedWitnessNeedsNoProofOfTheEpochAndRaisesNoAlarm) {
  AreaHarness harness("");
  AreaHarness::Host& host = harness.get_host(harness.area.witnesses.front());
  const SubstationSnapshot snapshot =
      dynamic_cast<Substation&>(*host.process).make_snapshot(host.source->take_measurements());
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
  const SnapshotParts original = encode_snapshot({.measurements = {{Tick{5ms}, {1, 2}}}});
  EXPECT_EQ(decode_snapshot(original).value().measurements.at(0).tick, Tick{5ms});
  EXPECT_EQ(decode_snapshot(original).value().measurements.at(0).readings, std::vector<std::uint8_t>({1, 2}));
  const std::vector<void (*)(SnapshotParts&)> defects{
      [](SnapshotParts& parts) { parts.front().pop_back(); }, [](SnapshotParts& parts) { parts.front().push_back(0); },
      [](SnapshotParts& parts) { parts.front().front() = 1; }, [](SnapshotParts& parts) { parts.pop_back(); },
      [](SnapshotParts& parts) { parts.clear(); }};
  for (const auto& apply_defect : defects) {
    SnapshotParts parts = original;
    apply_defect(parts);
    EXPECT_FALSE(decode_snapshot(parts));
  }
}

}  // namespace
}  // namespace wabp
