#include <gmock/gmock.h>
#include <set>

#include "common/core/errors.hpp"
#include "protocol/replication/log_record.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/record/record_codec.hpp"
#include "testbed/record/recorded_network.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(TrafficRecorder, CompressesBidsAndGrantsIntoIntervals) {
  RecordedNetwork network;
  for (const Timestamp start : {kStart, kStart + 2s}) {
    for (Timestamp now = start; now <= start + 1s; now += 500us) {
      network.send_claim(kPrimary, kPrimaryEpoch, now, now + 4ms);
      network.send_grant(kWest, kPrimaryEpoch, now, now + 8ms);
    }
  }
  network.send_message(kPrimary, kWest, Bid{.epoch = kPrimaryEpoch}, kStart + 3001ms);
  const TrafficRecord record = network.recorder.take_record();
  ASSERT_EQ(record.claims.size(), 2);
  EXPECT_EQ(record.claims[0].until, kStart + 1004ms);
  EXPECT_EQ(record.claims[1].until, kStart + 3001ms);
  ASSERT_EQ(record.grants.size(), 2);
  EXPECT_EQ(record.grants[1].from, kStart + 2s);
  EXPECT_EQ(record.grants[1].until, kStart + 3008ms);
}

TEST(TrafficRecorder, KeepsAClaimUntilItsLastBidBeforeABackwardStep) {
  for (const Duration step : {2s, 60s}) {
    RecordedNetwork network;
    for (Timestamp time = kStart; time <= kStart + 3s; time += 1ms) {
      network.send_claim(kPrimary, kPrimaryEpoch, time, time + 4ms);
    }
    network.clock_offset = -step;
    network.send_message(kPrimary, kWest, Bid{.epoch = kPrimaryEpoch}, kStart + 3001ms);
    EXPECT_EQ(network.recorder.take_record().claims.at(0).until, kStart + 3s);
  }
}

TEST(TrafficRecorder, MergesRetransmissionsAndSplitsPathsByConditions) {
  RecordedNetwork network;
  const Command command{.content = {.decision = {.window = {kWestLine, 1, kStart}}, .epoch = kPrimaryEpoch}};
  network.send_message(kPrimary, kWest, command, kStart, {.is_cut = true});
  network.send_message(kPrimary, kWest, command, kStart + 1ms);
  network.send_message(kPrimary, kWest, command, kStart + 2ms);
  const TrafficRecord record = network.recorder.take_record();
  ASSERT_EQ(record.commands.size(), 1);
  EXPECT_EQ(record.commands[0].first_delivered_at, kStart + 1ms + kPathDelay);
  EXPECT_EQ(record.commands[0].last_issued_at, kStart + 2ms);
  EXPECT_EQ(record.paths.at(0).dropped_count, 1);
  EXPECT_EQ(record.paths.at(0).segments.size(), 2);
}

TEST(TrafficRecorder, KeepsADeliveryThroughABackwardStepOfItsSender) {
  RecordedNetwork network;
  network.send_message(kWest, kPrimary, Frame{.tick = kStart}, kStart);
  // Both ticks have one index in the recorder's ring buffer.
  network.send_message(kWest, kPrimary, Frame{.tick = kStart - 1152ms}, kStart + 1ms);
  network.send_message(kWest, kPrimary,
                       Acknowledgement{{kWestLine, 1, kStart}, {.substation = kWest, .time = kStart + 2ms}},
                       kStart + 2ms);
  EXPECT_THAT(network.recorder.take_record().frame_traces.at(0).delivery_offsets_us, ElementsAre(kPathDelay / 1us));
}

TEST(TrafficRecorder, KeepsTheFirstDeliveryOfAFrameThatIsSentAgainAfterABackwardStep) {
  RecordedNetwork network;
  network.send_message(kWest, kPrimary, Frame{.tick = kStart}, kStart);
  network.send_message(kWest, kPrimary, Frame{.tick = kStart - 1152ms}, kStart + 1ms);
  network.send_message(kWest, kPrimary, Frame{.tick = kStart}, kStart + 3ms);
  network.send_message(kWest, kPrimary,
                       Acknowledgement{{kWestLine, 1, kStart}, {.substation = kWest, .time = kStart + 4ms}},
                       kStart + 4ms);
  EXPECT_THAT(network.recorder.take_record().frame_traces.at(0).delivery_offsets_us, ElementsAre(kPathDelay / 1us));
}

TEST(TrafficRecorder, KeepsTheFirstDeliveryOfAFrameWhoseCopyAStallDelayed) {
  RecordedNetwork network;
  network.send_message(kWest, kPrimary, Frame{.tick = kStart}, kStart);
  network.clock_offset = -79ms;
  network.send_message(kWest, kPrimary, Frame{.tick = kStart}, kStart + 80ms);
  network.send_message(kWest, kPrimary,
                       Acknowledgement{{kWestLine, 1, kStart}, {.substation = kWest, .time = kStart + 80ms}},
                       kStart + 80ms);
  EXPECT_THAT(network.recorder.take_record().frame_traces.at(0).delivery_offsets_us, ElementsAre(kPathDelay / 1us));
}

TEST(TrafficRecorder, TracesOnlyTheFramesOfAcknowledgedWindowsAndCountsRepeatsOnce) {
  RecordedNetwork network;
  network.send_message(kWest, kPrimary, Frame{.tick = kStart}, kStart);
  network.send_message(kWest, kPrimary, Frame{.tick = kStart + 10ms}, kStart + 10ms);
  network.send_message(kWest, kPrimary, Frame{.tick = kStart + 10ms}, kStart + 11ms);
  network.send_message(kWest, kPrimary, Frame{.tick = kStart + 12ms}, kStart + 12ms, {.is_cut = true});
  network.send_message(kWest, kPrimary,
                       Acknowledgement{{kWestLine, 1, kStart + 10ms}, {.substation = kWest, .time = kStart + 12ms}},
                       kStart + 12ms);
  const TrafficRecord record = network.recorder.take_record();
  ASSERT_EQ(record.frame_traces.size(), 1);
  EXPECT_THAT(record.frame_traces[0].delivery_offsets_us,
              ElementsAre(4000, FrameTrace::kNotSent, FrameTrace::kDropped));
  EXPECT_THAT(record.frame_counts.at(0).counts, ElementsAre(2));
}

TEST(TrafficRecorder, ReportsProtectionAcrossShardsOnlyWithStandbyAndGoodFrames) {
  RecordedNetwork masters;
  RecordedNetwork substations;
  const AreaConfig& area = masters.topology.areas[0];
  const auto get_activity = [&] {
    AreaActivity activity = substations.recorder.get_area_activity(area.id, kStart);
    merge_area_activity(activity, masters.recorder.get_area_activity(area.id, kStart));
    return activity;
  };
  EXPECT_EQ(get_holder(area, get_activity()), std::nullopt);
  masters.send_claim(kStandby, kStandbyEpoch, kStart, kStart + 4ms);
  Frame frame{.tick = kStart, .epoch = kStandbyEpoch};
  for (const NodeId substation : area.substations) {
    substations.send_message(substation, kPrimary, frame, kStart);
    substations.send_message(substation, kStandby, frame, kStart);
  }
  EXPECT_EQ(get_holder(area, get_activity()), kStandby);
  EXPECT_FALSE(is_protected(area, get_activity(), kStart));
  masters.send_message(kPrimary, kWest, Bid{}, kStart);
  EXPECT_TRUE(is_protected(area, get_activity(), kStart));
  EXPECT_FALSE(is_protected(area, get_activity(), kStart + 1s));
  frame.blocks.push_back(encode_block(TerminalRecord{.flags = to_underlying(TerminalFlag::bad_quality)}));
  substations.send_message(kEast, kPrimary, frame, kStart);
  EXPECT_FALSE(is_protected(area, get_activity(), kStart));
}

TEST(TrafficRecorder, ConfirmsRedundancyOnlyOnceEverySubstationReportsItToBothMasters) {
  RecordedNetwork network;
  const AreaConfig& area = network.topology.areas[0];
  const auto is_confirmed = [&] {
    AreaActivity activity;
    merge_area_activity(activity, network.recorder.get_area_activity(area.id, kStart));
    return is_redundancy_confirmed(area, activity);
  };
  for (const NodeId master : area.masters) {
    for (const NodeId substation : area.substations) {
      network.send_message(substation, master, MembershipLease{.area = area.id}, kStart);
      EXPECT_FALSE(is_confirmed());
      network.send_message(substation, master, MembershipLease{.area = area.id, .peer_obstacle = CommandObstacle::none},
                           kStart);
    }
  }
  EXPECT_TRUE(is_confirmed());
}

class RunDirectory : public testing::Test {
 protected:
  void expect_input_error(const std::string& text) const {
    EXPECT_THAT([&] { read_run_record(directory.get_path()); }, ThrowsMessage<InputError>(HasSubstr(text)));
  }

  TemporaryDirectory directory;
  RunRecord coordinator{.description = RunDescription{.seed = 7, .topology = make_test_topology()},
                        .hosts = {{.name = "a", .clock_error = 20us}}};
};

TEST_F(RunDirectory, MergesTheRecordsOfAllHosts) {
  const LogContents log{.entries = {EpochEntry{kWest, AreaId{}, kPrimaryEpoch, kStart}}};
  write_run_record(directory.get_path() / "a", "a", coordinator);
  write_run_record(directory.get_path() / "b" / "output", "b",
                   {.hosts = {{.name = "b"}}, .final_logs = {make_node_log(kWest, log)}});
  const RunRecord record = read_run_record(directory.get_path());
  EXPECT_EQ(record.description->topology.zones.at(1).name, "east-line");
  ASSERT_EQ(record.hosts.size(), 2);
  EXPECT_EQ(record.hosts[0].clock_error, 20us);
  std::vector<LogEntry> entries;
  record.final_logs.at(0).for_each_entry([&](const LogEntry& entry, ByteSpan) { entries.push_back(entry); });
  EXPECT_EQ(entries, log.entries);
}

// Release 0.5.0 wrote data/version-5 for the scenario in it.
TEST(EarlierRecord, Version5OpensWhole) {
  const RunRecord record = read_run_record(WABP_SOURCE_DIRECTORY "/tests/testbed/record/data/version-5");
  EXPECT_EQ(record.grid.faults.size(), 4);
  EXPECT_EQ(record.final_logs.size(), 8);
  EXPECT_EQ(record.orders.size(), 1);
  EXPECT_FALSE(record.grid.disturbances.value().empty());
  EXPECT_FALSE(record.traffic.breaker_commands.empty());
  std::set<std::int64_t> offsets_us;
  for (const FrameTrace& trace : record.traffic.frame_traces) {
    offsets_us.insert(trace.delivery_offsets_us.begin(), trace.delivery_offsets_us.end());
  }
  EXPECT_EQ(offsets_us.erase(FrameTrace::kDropped), 1);
  EXPECT_FALSE(offsets_us.empty());
  EXPECT_THAT(offsets_us, testing::Each(testing::AllOf(testing::Gt(0), testing::Lt(200'000))));
}

// Release 0.6.0 wrote data/version-6 for the scenario of version 5.
TEST(EarlierRecord, Version6OpensWhole) {
  const RunRecord record = read_run_record(WABP_SOURCE_DIRECTORY "/tests/testbed/record/data/version-6");
  EXPECT_EQ(record.description->topology.areas.at(0).authority.clock_error_bound, 100us);
  EXPECT_EQ(record.description->topology.zones.back().settings.pickup_milli_pu, 200);
  EXPECT_EQ(record.grid.faults.size(), 4);
  EXPECT_EQ(record.final_logs.size(), 8);
  EXPECT_EQ(record.archived_logs.size(), 10);
  EXPECT_EQ(record.orders.at(0).order.scope, OrderScope::breaker);
  EXPECT_EQ(record.orders.at(0).answers.size(), 2);
}

TEST(NodeLog, StoresATraceAsTheHashOfItsOriginalEntry) {
  TraceEntry trace{.window = {kWestLine, 1, kStart}, .first_tick = kStart};
  trace.samples.resize(kMaxTraceSamples);
  const ByteVector original = encode_entry(trace);
  NodeLog log;
  log.append_entry(trace);
  log.append_encoded_entry(original);
  EXPECT_LT(log.encoded_entries.size(), original.size() / 10);
  std::vector<std::uint64_t> hashes;
  log.for_each_entry(
      [&](const LogEntry& entry, ByteSpan bytes) { hashes.push_back(compute_original_hash(entry, bytes)); });
  EXPECT_THAT(hashes, ElementsAre(compute_log_hash(original), compute_log_hash(original)));
}

TEST_F(RunDirectory, RejectsIncompleteAndMixedRuns) {
  expect_input_error("no .record file");
  write_run_record(directory.get_path(), "shard", {});
  expect_input_error("grid simulator is missing");
  write_run_record(directory.get_path() / "first", "a", coordinator);
  write_run_record(directory.get_path() / "second", "a", coordinator);
  expect_input_error("expected the records of one run");
}

TEST_F(RunDirectory, NamesADamagedFile) {
  write_run_record(directory.get_path(), "a", coordinator);
  const std::string bytes = directory.read_file("record/a.record");
  directory.write_file("record/a.record", bytes.substr(0, bytes.size() / 2));
  expect_input_error("a.record");
  directory.write_file("record/a.record", "seed = 7\nduration_ms = 100\n");
  expect_input_error("not a wabp run record");
  directory.write_file("record/a.record", std::string("wabp-run\x63\0\0\0", 12));
  expect_input_error("version 99");
}

// Some bits of a gzip file, such as those of its time stamp, do not affect the decompressed bytes.
TEST_F(RunDirectory, RejectsEachBitErrorThatChangesTheRecord) {
  const auto read_encoded_record = [&] {
    std::vector<std::uint8_t> encoded_record;
    encode_record_value(read_run_record(directory.get_path()), encoded_record);
    return encoded_record;
  };
  write_run_record(directory.get_path(), "a", coordinator);
  const std::string original_bytes = directory.read_file("record/a.record");
  const std::vector<std::uint8_t> expected_record = read_encoded_record();
  for (std::size_t offset = 0; offset < original_bytes.size(); ++offset) {
    std::string bytes = original_bytes;
    bytes[offset] ^= 1;
    directory.write_file("record/a.record", bytes);
    try {
      EXPECT_EQ(read_encoded_record(), expected_record) << "offset " << offset;
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), HasSubstr("a.record")) << "offset " << offset;
    }
  }
}

}  // namespace
}  // namespace wabp
