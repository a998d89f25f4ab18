#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/history/area_coverage.hpp"
#include "protection/measurement/station_monitor.hpp"

namespace wabp {
namespace {

using testing::IsEmpty;

/// The load currents keep flowing.
void report_open_breakers(Measurement& measurement) {
  for (TerminalMeasurement& terminal : measurement.terminals) {
    terminal.is_breaker_closed = false;
  }
}

void isolate_buses(Measurement& measurement) {
  std::ranges::fill(measurement.buses, BusMeasurement{.is_valid = true});
  const CoreMeasurement no_current{.is_valid = true};
  std::ranges::fill(measurement.terminals,
                    TerminalMeasurement{no_current, /*is_breaker_closed=*/false, /*is_metered=*/true, no_current});
}

/// The area's only fault begins at 1,400 ms.
class CoverageTest : public testing::Test, protected AreaHarness {
 protected:
  CoverageTest() : AreaHarness("[[event]]\nat_ms = 1400\naction = 'fault'\ntype = 'abc'\n") {
    run_for(200ms);
    crashed_at = now;
  }

  void kill_nodes(std::span<const NodeId> nodes) {
    std::ranges::for_each(nodes, [&](NodeId node) { kill_node(node); });
  }

  void start_nodes(std::span<const NodeId> nodes) {
    std::ranges::for_each(nodes, [&](NodeId node) { start_node(node); });
  }

  void crash_area() {
    kill_nodes(area.masters);
    kill_nodes(area.substations);
    run_for(2s);
  }

  void erase_disk(NodeId node) {
    const MemoryLogStore empty_store;
    get_host(node).disk = empty_store;
  }

  void pause_substation(Duration duration) {
    std::unique_ptr<Node> paused_process = std::move(get_host(substation).process);
    run_for(duration);
    get_host(substation).process = std::move(paused_process);
  }

  /// Returns the gaps that the log of `node` shows for `substations`, up to the last entry of a master.
  std::vector<CoverageGap> find_gaps(NodeId node, const std::set<NodeId>& substations) {
    AreaCoverage coverage;
    coverage.add_entries(read_entries<CoverageEntry>(node), node, Tick{});
    return coverage.find_gaps(
        substations, {coverage.find_start(substations).value_or(Tick{}), coverage.find_end().value_or(to_tick(now))});
  }

  std::vector<CoverageGap> find_area_gaps() {
    return find_gaps(primary, {area.substations.begin(), area.substations.end()});
  }

  /// Expects one gap of `substation`, which starts at most `max_lead` before `from` and ends just after `until`.
  void expect_gap(Timestamp from, Timestamp until, Duration max_lead) {
    const std::vector<CoverageGap> gaps = find_gaps(primary, {substation});
    ASSERT_EQ(gaps.size(), 1);
    EXPECT_LE(gaps[0].ticks.from, from);
    EXPECT_GE(gaps[0].ticks.from, from - max_lead);
    EXPECT_GE(gaps[0].ticks.until, until);
    EXPECT_LE(gaps[0].ticks.until, until + 60ms);
  }

  const NodeId substation = area.substations.back();
  const NodeId primary = area.masters[0];
  Timestamp crashed_at;
};

class GradualFaultCoverageTest : public CoverageTest {
 protected:
  /// A fault of a line grows to 1 pu in 4 s, which picks no terminal up, and then ends. Returns whether the primary's
  /// log has a refusal or a gap for it.
  bool is_fault_accounted_for(bool is_substation_cut_off) {
    run_for(3s);
    const SubstationConfig& config = get_host(substation).substation_config;
    const ZoneConfig& line = *std::ranges::find(config.zones, ZoneKind::line, &ZoneConfig::kind);
    const TerminalId terminal = std::ranges::find(line.terminals, substation, &ZoneTerminal::substation)->terminal;
    const auto index = std::ranges::find(config.terminals, terminal, &TerminalConfig::id) - config.terminals.begin();
    const Timestamp start = now;
    impair_copy = [&](const Copy& copy) {
      const bool is_cut = is_substation_cut_off && (copy.source == substation || copy.destination == substation);
      return is_cut ? std::nullopt : std::optional(Duration{});
    };
    get_host(substation).alter_measurement = [&](Measurement& measurement) {
      const auto current = measurement.buses[0].voltage[0] * (to_milliseconds(now - start) / 4000);
      TerminalMeasurement& reading = measurement.terminals[index];
      for (CoreMeasurement* core : {static_cast<CoreMeasurement*>(&reading), &*reading.second_core}) {
        core->current[0] += current;
        core->tick_current[0] += current;
      }
    };
    run_for(4s);
    get_host(substation).alter_measurement = nullptr;
    run_for(500ms);
    impair_copy = nullptr;
    run_for(3s);
    return !find_gaps(primary, {substation}).empty() ||
           std::ranges::any_of(read_entries<RefusalEntry>(primary), [&](const RefusalEntry& entry) {
             return entry.refusal.window.zone == line.id && entry.refusal.window.start >= start;
           });
  }
};

TEST_F(GradualFaultCoverageTest, ReachableSubstationsFaultIsRefused) { EXPECT_TRUE(is_fault_accounted_for(false)); }

TEST_F(GradualFaultCoverageTest, CutOffSubstationsFaultIsRefusedOrInAGap) { EXPECT_TRUE(is_fault_accounted_for(true)); }

TEST_F(CoverageTest, InvalidReadingsAreAGapUnlessTheReferenceOutlastsThem) {
  const auto invalidate_readings = [&](Duration duration) {
    get_host(substation).alter_measurement = [](Measurement& measurement) { measurement.buses[0].is_valid = false; };
    run_for(duration);
    get_host(substation).alter_measurement = nullptr;
  };
  invalidate_readings(30ms);
  run_for(500ms);
  const Timestamp invalid_from = now;
  invalidate_readings(200ms);
  const Timestamp invalid_until = now;
  run_for(3s);
  expect_gap(invalid_from + 2ms, invalid_until - 2ms, 25ms);
}

class OpenBreakerCoverageTest : public CoverageTest, public testing::WithParamInterface<bool> {
 protected:
  static void open_breakers(Measurement& measurement) {
    GetParam() ? isolate_buses(measurement) : report_open_breakers(measurement);
  }
};

INSTANTIATE_TEST_SUITE_P(Bus, OpenBreakerCoverageTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Isolated" : "Loaded"; });

TEST_P(OpenBreakerCoverageTest, ValidReadingsAreNoGapWithOrWithoutAReference) {
  get_host(substation).alter_measurement = open_breakers;
  run_for(2s);
  get_host(substation).alter_measurement = [](Measurement& measurement) {
    open_breakers(measurement);
    // The reference expires without a valid checkpoint.
    measurement.buses[0].is_valid = measurement.tick != get_checkpoint_tick(measurement.tick);
  };
  run_for(1s);
  get_host(substation).alter_measurement = open_breakers;
  run_for(3s);
  EXPECT_THAT(find_area_gaps(), IsEmpty());
}

TEST_P(OpenBreakerCoverageTest, ValidReadingsCountAsMeasuredWithABadClock) {
  StationMonitor monitor(get_host(substation).substation_config);
  std::vector<TerminalRecord> records;
  get_host(substation).alter_measurement = [&](Measurement& measurement) {
    open_breakers(measurement);
    std::ranges::copy(monitor.process_measurement(measurement, /*is_clock_good=*/false), std::back_inserter(records));
  };
  run_for(1s);
  ASSERT_FALSE(records.empty());
  EXPECT_EQ(std::ranges::count_if(records, &TerminalRecord::is_unmeasured), 0) << "of " << records.size();
}

TEST_F(CoverageTest, HealthyAreaHasNoGapAndEachSubstationLogsOneInterval) {
  run_for(4s);
  EXPECT_THAT(find_area_gaps(), IsEmpty());
  EXPECT_GT(get_status(primary).covered_until, now - 400ms);
  EXPECT_EQ(read_entries<CoverageEntry>(substation).size(), 1);
}

TEST_F(CoverageTest, MasterWithAStalledDiskDoesNotExtendItsEntriesOverAnOutage) {
  run_for(3s);
  const Timestamp killed_at = now;
  kill_node(substation);
  run_for(200ms);
  get_host(primary).disk.set_stalled(true);
  run_for(2s);
  EXPECT_LE(get_status(primary).covered_until, killed_at);
  get_host(primary).disk.set_stalled(false);
  run_for(1s);
  EXPECT_GT(get_status(primary).covered_until, now - 400ms);
}

TEST_F(CoverageTest, MastersWithEmptyDisksLearnThatTheAreaRanBefore) {
  kill_nodes(area.masters);
  std::ranges::for_each(area.masters, [&](NodeId master) { erase_disk(master); });
  start_nodes(area.masters);
  run_for(1s);
  EXPECT_THAT(read_entries<EpochEntry>(primary),
              testing::Contains(testing::Field(&EpochEntry::time, testing::Lt(crashed_at))));
}

TEST_F(CoverageTest, CrashOfEveryNodeIsAGapAndNoRefusal) {
  crash_area();
  const Timestamp restarted_at = now;
  start_nodes(area.masters);
  start_nodes(area.substations);
  run_for(2s);
  expect_gap(crashed_at, restarted_at, 1300ms);
  EXPECT_THAT(read_entries<RefusalEntry>(primary), IsEmpty());
}

TEST_F(CoverageTest, GapIsKnownIfBothMastersHaveEmptyDisks) {
  crash_area();
  const Timestamp restarted_at = now;
  std::ranges::for_each(area.masters, [&](NodeId master) { erase_disk(master); });
  start_nodes(area.masters);
  start_nodes(area.substations);
  run_for(2s);
  expect_gap(crashed_at, restarted_at, 1700ms);
}

TEST_F(CoverageTest, GapIsKnownIfOnlyOtherSubstationsKeptTheirDisks) {
  crash_area();
  erase_disk(substation);
  erase_disk(primary);
  start_node(primary);
  start_nodes(area.substations);
  run_for(2s);
  const std::vector<CoverageGap> gaps = find_area_gaps();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_LE(gaps[0].ticks.from, crashed_at);
}

TEST_F(CoverageTest, SecondCrashSoonAfterTheRestartKeepsTheGap) {
  crash_area();
  start_node(substation);
  run_for(200ms);
  kill_node(substation);
  const Timestamp restarted_at = now;
  start_node(substation);
  start_nodes(area.masters);
  start_nodes(std::span(area.substations).first(area.substations.size() - 1));
  run_for(2s);
  expect_gap(crashed_at, restarted_at, 1300ms);
}

TEST_F(CoverageTest, LongOutageOfAllSubstationsIsOneGap) {
  kill_nodes(area.substations);
  run_for(13s);
  EXPECT_EQ(find_area_gaps().at(0).substations.size(), area.substations.size());
  const Timestamp restarted_at = now;
  start_nodes(area.substations);
  run_for(2s);
  expect_gap(crashed_at, restarted_at, 20ms);
  EXPECT_EQ(find_area_gaps().size(), 1);
  EXPECT_THAT(read_entries<RefusalEntry>(primary), IsEmpty());
}

TEST_F(CoverageTest, RestartOfOneSubstationIsAGapOfItAlone) {
  kill_node(area.masters[1]);
  kill_node(substation);
  run_for(500ms);
  const Timestamp restarted_at = now;
  start_node(substation);
  run_for(3s);
  expect_gap(crashed_at, restarted_at, 20ms);
  EXPECT_THAT(find_area_gaps().at(0).substations, testing::ElementsAre(substation));
  EXPECT_THAT(read_entries<RefusalEntry>(substation), IsEmpty());
}

TEST_F(CoverageTest, RestartOf30MsIsAGap) {
  kill_node(substation);
  run_for(30ms);
  start_node(substation);
  run_for(3s);
  ASSERT_GT(get_status(primary).covered_until, now - 400ms);
  const std::vector<CoverageGap> gaps = find_gaps(primary, {substation});
  EXPECT_EQ(gaps.size(), 1);
}

TEST_F(CoverageTest, EachOfTwoPausesIsAGap) {
  pause_substation(1500ms);
  run_for(100ms);
  const Timestamp paused_at = now;
  pause_substation(1500ms);
  run_for(2s);
  const std::vector<CoverageGap> gaps = find_gaps(primary, {substation});
  ASSERT_EQ(gaps.size(), 2);
  EXPECT_LE(std::chrono::abs(gaps[0].ticks.from - paused_at), 20ms);
  EXPECT_LE(std::chrono::abs(gaps[1].ticks.from - crashed_at), 20ms);
  EXPECT_EQ(std::ranges::count_if(read_entries<RefusalEntry>(substation), &RefusalEntry::is_outage), 0);
}

TEST_F(CoverageTest, SubstationsCoverAFaultWhileBothMastersAreDown) {
  kill_nodes(area.masters);
  run_for(2500ms);
  start_nodes(area.masters);
  run_for(2s);
  EXPECT_THAT(read_entries<RefusalEntry>(primary), testing::Not(IsEmpty()));
  EXPECT_THAT(find_area_gaps(), IsEmpty());
}

TEST_F(CoverageTest, LostFramesOfAQuietSubstationAreNoGap) {
  alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    if (decode_header(datagram).value().sender == substation) {
      datagram.clear();
    }
  };
  run_for(400ms);
  alter_datagram = nullptr;
  run_for(3s);
  EXPECT_THAT(find_area_gaps(), IsEmpty());
}

TEST_F(CoverageTest, RefusalThatALoneMasterLostWithItsDiskLiesInAGap) {
  kill_node(area.masters[1]);
  run_for(1190ms);
  const Timestamp inception = now + 10ms;
  const SubstationSet ends = get_substations(plan.zones[to_underlying(grid.get_record().faults.at(0).zone)].terminals);
  kill_node(ends[0]);
  run_for(2500ms);
  ASSERT_THAT(read_entries<RefusalEntry>(primary), testing::Not(IsEmpty()));
  ASSERT_THAT(find_gaps(primary, {ends[1]}), IsEmpty());
  kill_node(primary);
  erase_disk(primary);
  start_nodes(area.masters);
  run_for(2s);
  const std::vector<CoverageGap> gaps = find_gaps(primary, {ends[1]});
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_LT(gaps[0].ticks.from, inception);
  EXPECT_GT(gaps[0].ticks.until, inception);
}

TEST_F(CoverageTest, SalvagedLogKeepsNoCoverageEntryOfItsMaster) {
  kill_node(area.masters[1]);
  run_for(3s);
  kill_node(primary);
  const Tick damaged_at = to_tick(now);
  get_host(primary).disk.corrupt_records(1);
  start_node(primary);
  run_for(2s);
  EXPECT_THAT(find_area_gaps(), testing::Not(IsEmpty()));
  for (const CoverageEntry& entry : read_entries<CoverageEntry>(primary)) {
    EXPECT_TRUE(entry.reporter != primary || entry.until > damaged_at - 300ms);
  }
}

TEST(CoverageIntervalTest, GrowsWithTheQuietTimeFromOneSecondToFiveMinutes) {
  EXPECT_EQ(get_coverage_entry_interval(-1s), 1s);
  EXPECT_EQ(get_coverage_entry_interval(80s), 10s);
  EXPECT_EQ(get_coverage_entry_interval(24h), 5min);
}

}  // namespace
}  // namespace wabp
