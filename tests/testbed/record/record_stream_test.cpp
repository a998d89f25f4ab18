#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/record/chunk_assembler.hpp"
#include "testbed/record/record_codec.hpp"
#include "testbed/record/recorded_network.hpp"
#include "testbed/record/run_directory.hpp"
#include "testbed/record/stream_file.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

template <class T>
std::vector<std::uint8_t> encode_to_bytes(const T& value) {
  std::vector<std::uint8_t> bytes;
  encode_record_value(value, bytes);
  return bytes;
}

TEST(TrafficChanges, KeepACopyCurrentAtACostThatDoesNotGrow) {
  RecordedNetwork network;
  TrafficChangeTracker tracker;
  TrafficRecord copy;
  std::vector<std::size_t> sizes;
  for (Tick now = kStart; now < kStart + 30s; now += 100ms) {
    const bool is_cut = kStart + 7s <= now && now < kStart + 8s;
    const Command command{.content = {.decision = {.window = {kWestLine, 1, now}}, .epoch = kPrimaryEpoch}};
    network.send_message(kPrimary, kEast, command, now, {.is_cut = is_cut});
    network.send_message(kWest, kPrimary, Frame{.tick = now}, now);
    network.send_claim(kPrimary, kPrimaryEpoch, now, now + 150ms);
    const std::vector<std::uint8_t> changes = tracker.collect_changes(network.recorder.get_record(), now);
    sizes.push_back(changes.size());
    apply_traffic_changes(changes, copy);
    const TrafficRecord& original = network.recorder.get_record();
    ASSERT_EQ(encode_to_bytes(copy.claims), encode_to_bytes(original.claims));
    ASSERT_EQ(encode_to_bytes(copy.commands), encode_to_bytes(original.commands));
    ASSERT_EQ(copy.paths.at(0).segments.size(), original.paths.at(0).segments.size());
  }
  EXPECT_EQ(sizes.back(), sizes.at(21));
  // This item is no longer watched.
  network.send_message(kPrimary, kEast,
                       Command{.content = {.decision = {.window = {kWestLine, 1, kStart}}, .epoch = kPrimaryEpoch}},
                       kStart + 30s);
  apply_traffic_changes(tracker.collect_final_changes(network.recorder.get_record()), copy);
  EXPECT_EQ(encode_to_bytes(copy), encode_to_bytes(network.recorder.get_record()));
}

class StreamFile : public testing::Test {
 protected:
  StreamFile() {
    StreamFileWriter writer(directory.get_path() / "a.stream", 7, 3);
    for (const std::vector<std::uint8_t>& chunk : chunks) {
      writer.append_chunk(chunk);
      writer.flush_chunks();
    }
    const std::string text = directory.read_file("a.stream");
    contents.assign(text.begin(), text.end());
  }

  /// Returns the number of chunks, which must be the first of those that were written.
  std::size_t count_intact_chunks(ByteSpan bytes) const {
    std::size_t count = 0;
    decode_stream(bytes, [&](ByteSpan chunk) { EXPECT_THAT(chunk, testing::ElementsAreArray(chunks.at(count++))); });
    return count;
  }

  TemporaryDirectory directory;
  std::vector<std::vector<std::uint8_t>> chunks{{1, 2, 3}, std::vector<std::uint8_t>(100'000, 4), {5}};
  std::vector<std::uint8_t> contents;
};

TEST_F(StreamFile, KeepsTheChunksBeforeACutOrAZeroedEnd) {
  for (std::size_t size = 0; size < contents.size(); ++size) {
    EXPECT_LT(count_intact_chunks(ByteSpan(contents).first(size)), chunks.size());
  }
  EXPECT_EQ(count_intact_chunks(ByteSpan(contents).first(contents.size() - 1)), 2);
  contents.resize(contents.size() + 4096);
  EXPECT_EQ(count_intact_chunks(contents), 3);
}

TEST_F(StreamFile, NeverReturnsADamagedChunk) {
  constexpr std::size_t kHeaderSize = 20;
  for (std::size_t offset = kHeaderSize; offset < contents.size(); ++offset) {
    contents[offset] ^= 1;
    EXPECT_LT(count_intact_chunks(contents), chunks.size()) << offset;
    contents[offset] ^= 1;
  }
  contents[0] ^= 1;
  EXPECT_THROW(count_intact_chunks(contents), InputError);
}

TEST_F(StreamFile, MustBelongToTheCoordinatorsRun) {
  StreamFileWriter(directory.get_path() / "a.stream", 7, 3).flush_chunks();
  write_run_record(directory.get_path(), "a", {.description = RunDescription{}, .failures = {.run_id = 8}});
  EXPECT_THAT([&] { read_run_record(directory.get_path()); },
              testing::ThrowsMessage<InputError>(HasSubstr("a.stream is from another run")));
}

/// Host 0 has the primary and feeds host 1, which has a substation.
class AssembledRun : public testing::Test {
 protected:
  void add_chunk(std::uint32_t host_index, std::uint32_t sequence, Duration until, ChunkEvents events = {}) {
    assembler.add_chunk(encode_to_bytes(
        RecordChunk{.id = {host_index, 0, sequence}, .observed_until = kStart + until, .events = std::move(events)}));
  }

  /// Returns each outage's kind, host, start and end of observation.
  std::vector<std::tuple<OutageKind, std::uint32_t, Duration, Duration>> assemble_outages() {
    assembler.complete_record(record);
    std::vector<std::tuple<OutageKind, std::uint32_t, Duration, Duration>> outages;
    for (const Outage& outage : record.failures.outages) {
      outages.emplace_back(outage.kind, outage.host_index, outage.from - kStart,
                           std::max(outage.unobserved_until, outage.from) - kStart);
    }
    return outages;
  }

  ChunkAssembler assembler;
  RunRecord record{
      .description = RunDescription{.started_at = kStart, .ended_at = kStart + 10s},
      .failures = {.hosts = {{.name = "a",
                              .nodes = {kPrimary},
                              .fed_substations = {kWest},
                              .peer_indices = {1},
                              .sessions = {{kStart - 2s}}},
                             {.name = "b", .nodes = {kWest}, .peer_indices = {0}, .sessions = {{kStart - 2s}}}}}};
};

TEST_F(AssembledRun, HasNoOutageIfEveryChunkArrivesInAnyOrderAndRepeatedly) {
  add_chunk(0, 1, 10s, {.host = HostRecord{.name = "a"}});
  add_chunk(1, 0, 10s, {.host = HostRecord{.name = "b"}});
  add_chunk(0, 0, 1s, {.unexpected_exits = {"crash"}});
  add_chunk(0, 0, 1s, {.unexpected_exits = {"crash"}});
  EXPECT_THAT(assemble_outages(), IsEmpty());
  EXPECT_THAT(record.unexpected_exits, ElementsAre("crash"));
}

TEST_F(AssembledRun, LeavesALostHostUnobservedUntilItsPeersLastHeardIt) {
  add_chunk(0, 0, 10s, {.silences = {{1, kStart + 4s}}, .host = HostRecord{}});
  add_chunk(1, 0, 3s);
  add_chunk(1, 2, 4s);
  EXPECT_THAT(assemble_outages(), ElementsAre(std::tuple(OutageKind::host_loss, 1, 3s, 4200ms)));
  EXPECT_THAT(record.invalid_reasons, IsEmpty());
}

TEST_F(AssembledRun, IsInvalidIfAHostFinishedAndItsRecordIsIncomplete) {
  record.failures.hosts[1].sessions[0].has_finished = true;
  add_chunk(0, 0, 10s, {.host = HostRecord{}});
  add_chunk(1, 0, 3s);
  EXPECT_THAT(assemble_outages(), ElementsAre(std::tuple(OutageKind::host_loss, 1, 3s, 10200ms)));
  EXPECT_THAT(record.invalid_reasons, ElementsAre(HasSubstr("\"b\"")));
}

TEST_F(AssembledRun, TellsAPartitionFromAStall) {
  add_chunk(0, 0, 10s,
            {.silences = {{1, kStart + 1s}, {1, kStart + 1s, kStart + 2s}, {1, kStart + 5s, kStart + 6s}},
             .host = HostRecord{}});
  add_chunk(1, 0, 10s, {.silences = {{1, kStart + 5s, kStart + 6s}}, .host = HostRecord{}});
  EXPECT_THAT(assemble_outages(),
              ElementsAre(std::tuple(OutageKind::network, 0, 1s, 1s), std::tuple(OutageKind::feed, 0, 1s, 1s),
                          std::tuple(OutageKind::host_stall, 1, 5s, 5s)));
  EXPECT_EQ(record.failures.outages.at(0).until, kStart + 2s);
  EXPECT_THAT(record.failures.outages.at(1).nodes, ElementsAre(kWest));
}

}  // namespace
}  // namespace wabp
