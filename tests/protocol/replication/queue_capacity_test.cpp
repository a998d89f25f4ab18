#include <gmock/gmock.h>

#include "protocol/replication/log_cluster.hpp"

namespace wabp {
namespace {

/// The documented capacities.
constexpr int kDocumentedSubstationTripCount = 2'000;
constexpr int kDocumentedMasterTripCount = 15'000;

class QueueCapacity : public testing::Test, public LogCluster {
 protected:
  static Evidence make_evidence() {
    Evidence evidence;
    evidence.records.resize(2);
    return evidence;
  }

  /// Appends what a substation logs for a trip on paths of 5 ms.
  void append_substation_trip(int number, std::uint32_t recording_count) {
    LogService& log = get_service(kSubstation);
    CommandEntry command = make_command_entry(number);
    command.evidence = make_evidence();
    log.append_entry(command);
    for (CommandEntry copy = make_command_entry(number, Verdict::duplicate); copy.time < Timestamp{10ms};
         copy.time += 1ms) {
      log.append_entry(copy);
    }
    for (std::uint32_t index = 0; index < recording_count; ++index) {
      RecordingEntry recording{TerminalId{index}, Timestamp{number * 1ms}};
      recording.points.resize(62);
      log.append_entry(recording);
    }
    log.append_entry(SwitchingEntry{TerminalId{1}, Timestamp{number * 1ms}});
  }

  void stall_disk(NodeId node) {
    run_for(10ms);
    get_disk(node).set_stalled(true);
  }

  /// Ends the stall, and returns the stored entries.
  std::vector<LogEntry> drain_queue(NodeId node) {
    EXPECT_EQ(get_status(node).dropped_count, 0);
    get_disk(node).set_stalled(false);
    get_service(node).flush_entries();
    return get_disk(node).get_contents().entries;
  }

  template <class Entry>
  static int count_entries(const std::vector<LogEntry>& entries) {
    return static_cast<int>(std::ranges::count_if(entries, [](const LogEntry& entry) {
      const auto* command = std::get_if<CommandEntry>(&entry);
      return std::holds_alternative<Entry>(entry) && (command == nullptr || command->verdict == Verdict::executed);
    }));
  }
};

TEST_F(QueueCapacity, StalledSubstationKeepsItsTripsWithTheirRecordings) {
  stall_disk(kSubstation);
  for (int number = 0; number < kDocumentedSubstationTripCount; ++number) {
    append_substation_trip(number, 1);
    run_for(number < 10 ? 1ms : 0ms);
  }
  const std::vector<LogEntry> entries = drain_queue(kSubstation);
  EXPECT_EQ(count_entries<CommandEntry>(entries), kDocumentedSubstationTripCount);
  EXPECT_EQ(count_entries<SwitchingEntry>(entries), kDocumentedSubstationTripCount);
  EXPECT_EQ(count_entries<RecordingEntry>(entries), kDocumentedSubstationTripCount);
}

TEST_F(QueueCapacity, RecordingsOfBusTripsDisplaceNoExecution) {
  stall_disk(kSubstation);
  for (int number = 0; number < kDocumentedSubstationTripCount; ++number) {
    append_substation_trip(number, 20);
  }
  const std::vector<LogEntry> entries = drain_queue(kSubstation);
  EXPECT_EQ(count_entries<CommandEntry>(entries), kDocumentedSubstationTripCount);
  EXPECT_EQ(count_entries<SwitchingEntry>(entries), kDocumentedSubstationTripCount);
}

TEST_F(QueueCapacity, WorkingDiskLogsEachDuplicate) {
  append_substation_trip(0, 1);
  EXPECT_THAT(drain_queue(kSubstation), testing::SizeIs(13));
}

TEST_F(QueueCapacity, StalledMasterKeepsItsTrips) {
  stall_disk(kPrimary);
  for (int number = 0; number < kDocumentedMasterTripCount; ++number) {
    DecisionEntry decision = make_decision_entry(kPrimary, number);
    decision.evidence = make_evidence();
    get_service(kPrimary).append_entry(decision);
    get_service(kPrimary).append_entry(OutcomeEntry{kPrimary, decision.decision.window, Outcome::on_time, {{}, {}}});
    for (const TerminalId terminal : decision.decision.breakers) {
      TraceEntry trace{decision.decision.window, terminal};
      trace.samples.resize(kMaxTraceSamples);
      get_service(kPrimary).append_entry(trace);
    }
    // A neighboring zone with a silent end, and the coverage of an area of 60 substations.
    get_service(kPrimary).append_entry(RefusalEntry{kPrimary, {decision.decision.window}});
    CoverageEntry coverage{kPrimary, {}, Tick{number * 1s}, {{NodeId{3}, Tick{number * 1s}}}};
    coverage.substations.resize(60);
    get_service(kPrimary).append_entry(coverage);
  }
  const std::vector<LogEntry> entries = drain_queue(kPrimary);
  EXPECT_EQ(count_entries<DecisionEntry>(entries), kDocumentedMasterTripCount);
  EXPECT_EQ(count_entries<OutcomeEntry>(entries), kDocumentedMasterTripCount);
}

}  // namespace
}  // namespace wabp
