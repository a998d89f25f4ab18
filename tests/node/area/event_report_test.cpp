#include "common/core/phasor_math.hpp"
#include "node/area/recorded_fault.hpp"
#include "operations/monitor/event_omissions.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

/// Returns the times at which the status channel `signal` of `breaker` changes.
std::vector<Timestamp> list_edges(const AreaEvent& event, TerminalId breaker, const std::string& signal) {
  const ComtradeRecord record = make_trace_record(event);
  const std::string name = event.fault.catalog->get_terminal_name(breaker) + ' ' + signal;
  const auto channel = std::ranges::find(record.status_channels, name, &StatusChannel::name);
  const auto& values = record.status_channels.at(channel - record.status_channels.begin()).values;
  std::vector<Timestamp> edges;
  for (std::size_t index = 1; index < values.size(); ++index) {
    if (values[index] != values[index - 1]) {
      edges.push_back(*record.start_time + record.sample_offsets[index]);
    }
  }
  return edges;
}

const ZoneConfig& get_faulted_zone(const RecordedFault& harness) {
  return harness.plan.zones[to_underlying(harness.grid.get_record().faults.at(0).zone)];
}

/// Returns the zone that `keys` fault, from a run of its own.
ZoneConfig find_faulted_zone(const std::string& keys) {
  RecordedFault harness(keys);
  harness.run_for(301ms);
  return get_faulted_zone(harness);
}

TEST(EventReport, BlockedBreakerDoesNotHideTheOthersTripSignals) {
  const ZoneConfig zone = find_faulted_zone("element = 'bus'");
  const TerminalId blocked = zone.breakers.front().terminal;
  RecordedFault harness("element = 'bus'");
  harness.submit_order(harness.get_holder(), {.scope = OrderScope::breaker, .target = to_underlying(blocked)});
  harness.run_for(2500ms);
  const AreaEvent event = harness.read_event();
  ASSERT_EQ(summarize_fault(event.fault)["reason"], "partly_blocked");
  const std::vector<std::string> openings = select_rows(format_event_sequence(event), "breaker_opened");
  for (const ZoneTerminal& breaker : zone.breakers) {
    const bool is_blocked = breaker.terminal == blocked;
    EXPECT_EQ(list_edges(event, breaker.terminal, "trip_signal").size(), is_blocked ? 0 : 2);
    EXPECT_EQ(list_edges(event, breaker.terminal, "trip_inhibited").size(), is_blocked ? 2 : 0);
    EXPECT_THAT(openings, testing::Contains(testing::AllOf(
                              HasSubstr('"' + event.fault.catalog->get_terminal_name(breaker.terminal) + '"'),
                              HasSubstr(is_blocked ? "command blocked" : "command executed"))));
  }
  EXPECT_THAT(make_trace_record(event).notes, IsEmpty());
}

TEST(EventReport, PartialExecutionOfAnEarlierReleaseHasANote) {
  const TerminalId blocked = find_faulted_zone("element = 'bus'").breakers.front().terminal;
  RecordedFault harness("element = 'bus'");
  harness.submit_order(harness.get_holder(), {.scope = OrderScope::breaker, .target = to_underlying(blocked)});
  harness.run_for(2s);
  AreaEvent event = harness.read_event();
  event.breaker_events.clear();
  EXPECT_THAT(make_trace_record(event).notes, testing::Contains(HasSubstr("trip_signal may lack a pulse")));
}

TEST(EventReport, BreakerFailureShowsTheFirstTripSignal) {
  RecordedFault harness("stuck_breaker = true");
  harness.run_for(2500ms);
  const AreaEvent event = harness.read_event(1);
  ASSERT_EQ(event.fault.window.stage, 2);
  const TerminalId stuck = event.fault.catalog->find_zone(event.fault.window.zone)->terminals.front().terminal;
  EXPECT_THAT(list_edges(event, stuck, "trip_signal"),
              testing::Contains(testing::AllOf(testing::Gt(harness.inception), testing::Lt(harness.inception + 50ms))));
}

TEST(EventReport, SubstationWithAFullDiskHasATripSignalAndAWarning) {
  const ZoneTerminal breaker = find_faulted_zone("").breakers.front();
  RecordedFault harness("");
  harness.get_host(breaker.substation).disk.set_full(true);
  harness.run_for(2s);
  const AreaEvent event = harness.read_event();
  EXPECT_THAT(list_edges(event, breaker.terminal, "trip_signal"), testing::Not(IsEmpty()));
  const std::string name = event.fault.catalog->get_node_name(breaker.substation);
  EXPECT_THAT(describe_omissions(event), testing::Contains(HasSubstr("lack log entries of " + name + ",")));
  harness.get_host(breaker.substation).disk.set_full(false);
  harness.run_for(2s);
  EXPECT_THAT(find_unmerged_substations(harness.read_event()), IsEmpty());
}

TEST(EventReport, OpeningsOfALaterFaultArriveAtOnceAndItsRecordingsAreAwaited) {
  RecordedFault harness("element = 'line'\n[[event]]\nat_ms = 1500\naction = 'fault'\nelement = 'transformer'");
  harness.run_for(1700ms);
  const AreaEvent early_event = harness.read_event();
  EXPECT_THAT(find_unmerged_substations(early_event), testing::Not(IsEmpty()));
  harness.run_for(2s);
  const AreaEvent event = harness.read_event();
  EXPECT_THAT(find_unmerged_substations(event), IsEmpty());
  EXPECT_THAT(select_rows(format_event_sequence(early_event), "breaker_opened"),
              testing::AllOf(testing::SizeIs(4), select_rows(format_event_sequence(event), "breaker_opened")));
}

TEST(EventReport, EachOfManyTripsHasItsOpenings) {
  constexpr int kFaultCount = 8;
  const std::string name = find_faulted_zone("").name;
  RecordedFault harness(fmt::format("element_name = '{}'\nrepeat = {}\nevery_ms = 1000", name, kFaultCount));
  harness.run_for(kFaultCount * 1s + 1s);
  for (int index = 0; index < kFaultCount; ++index) {
    const AreaEvent event = harness.read_event(index);
    EXPECT_THAT(select_rows(format_event_sequence(event), "breaker_opened"),
                testing::Contains(HasSubstr(format_decision_id(event.fault.window))).Times(2));
    EXPECT_THAT(event.breaker_events, IsEmpty());
  }
}

TEST(EventReport, OpeningHasTheTimeOfThePositionInputEvenIfCurrentFlows) {
  const ZoneTerminal breaker = find_faulted_zone("").breakers.front();
  RecordedFault harness("");
  const Tick opened_at = harness.inception + 20ms;
  AreaHarness::Host& host = harness.get_host(breaker.substation);
  host.alter_measurement = [&](Measurement& measurement) {
    measurement.terminals[find_terminal_index(host.substation_config, breaker.terminal)].is_breaker_closed &=
        measurement.tick < opened_at;
  };
  harness.run_for(1s);
  EXPECT_THAT(harness.read_entries<SwitchingEntry>(breaker.substation),
              testing::ElementsAre(SwitchingEntry{breaker.terminal, opened_at, false}));
}

/// Returns the event of a fault in which the position of `breaker` is unknown from `from` until `until` after the
/// inception.
AreaEvent read_event_with_unknown_position(RecordedFault& harness, const ZoneTerminal& breaker, Duration from,
                                           Duration until) {
  AreaHarness::Host& host = harness.get_host(breaker.substation);
  host.alter_measurement = [&host, breaker, from = harness.inception + from,
                            until = harness.inception + until](Measurement& measurement) {
    TerminalMeasurement& terminal =
        measurement.terminals[find_terminal_index(host.substation_config, breaker.terminal)];
    terminal.has_position = measurement.tick < from || measurement.tick >= until;
    terminal.is_breaker_closed |= !terminal.has_position;
  };
  harness.run_for(2500ms);
  return harness.read_event();
}

TEST(EventReport, OpeningWhileThePositionIsUnknownHasNoOpeningTime) {
  const ZoneTerminal breaker = find_faulted_zone("").breakers.front();
  RecordedFault harness("reclose_after_ms = 5000");
  const AreaEvent event = read_event_with_unknown_position(harness, breaker, 20ms, 300ms);
  const std::string name = event.fault.catalog->get_terminal_name(breaker.terminal);
  EXPECT_THAT(describe_omissions(event), testing::Contains(HasSubstr("position of " + name + " was unknown")));
  const std::string text = format_event_sequence(event);
  EXPECT_THAT(select_rows(text, "breaker_opened"), testing::ElementsAre(testing::Not(HasSubstr(name))));
  EXPECT_THAT(select_rows(text, "position_restored"),
              testing::ElementsAre(testing::AllOf(HasSubstr(name), HasSubstr("\"open\""))));
}

TEST(EventReport, UnknownPositionHasAWarningUnlessItIsTheTravel) {
  const std::string keys = "reclose_after_ms = 300";
  const ZoneTerminal breaker = find_faulted_zone(keys).breakers.front();
  for (const auto& [from, until, warning_count] :
       {std::tuple(20ms, 700ms, 1), {-200ms, 9000ms, 1}, {40ms, 70ms, 0}, {-290ms, -200ms, 0}}) {
    RecordedFault harness(keys);
    EXPECT_THAT(describe_omissions(read_event_with_unknown_position(harness, breaker, from, until)),
                testing::Contains(HasSubstr("was unknown")).Times(warning_count))
        << from.count() << " ms until " << until.count() << " ms";
  }
}

TEST(EventReport, ChatterAndFailedDisksAreNamed) {
  RecordedFault harness("");
  harness.run_for(2s);
  AreaEvent event = harness.read_event();
  const std::size_t warning_count = describe_omissions(event).size();
  event.breaker_events = {{TerminalId{999}, event.range.from - 11s, BreakerEvent::position_chatter}};
  EXPECT_EQ(describe_omissions(event).size(), warning_count);
  event.breaker_events[0].time += 2s;
  EXPECT_THAT(describe_omissions(event), testing::Contains(HasSubstr("chattered")));
  const std::array statuses{OrderedJson::parse(
      R"({"substations": [{"name": "Alder", "alarms": ["disk_low"]}, {"name": "Birch", "alarms": ["disk_failed"]}]})")};
  EXPECT_THAT(describe_omissions(event, statuses), testing::Contains(HasSubstr("lack log entries of Birch,")));
}

TEST(EventReport, RecordsTheCoreThatHasNotFailed) {
  const ZoneTerminal member = find_faulted_zone("").terminals.front();
  for (const int failed_core : {0, 1}) {
    RecordedFault harness("");
    for (const NodeId substation : harness.area.substations) {
      AreaHarness::Host& host = harness.get_host(substation);
      host.alter_measurement = [&host, member, failed_core,
                                keep_measurement = host.alter_measurement](Measurement& measurement) {
        keep_measurement(measurement);
        for (TerminalMeasurement& terminal : measurement.terminals) {
          terminal.second_core = static_cast<const CoreMeasurement&>(terminal);
        }
        if (host.id == member.substation) {
          TerminalMeasurement& terminal =
              measurement.terminals[find_terminal_index(host.substation_config, member.terminal)];
          CoreMeasurement& core = failed_core == 0 ? terminal : *terminal.second_core;
          core.current = core.tick_current = {};
        }
      };
    }
    harness.run_for(2s);
    const AreaEvent event = harness.read_event();
    harness.expect_measured_values(event, make_trace_record(event));
  }
}

TEST(EventReport, CoreThatOnlyAFaultShowsToBeOpenIsNotRecordedAndKeepsItsAlarm) {
  const ZoneTerminal member = find_faulted_zone("").terminals.front();
  for (const int failed_core : {0, 1}) {
    RecordedFault harness("reclose_after_ms = 9000");
    AreaHarness::Host& host = harness.get_host(member.substation);
    const std::size_t index = find_terminal_index(host.substation_config, member.terminal);
    host.alter_measurement = [&, keep_measurement = host.alter_measurement](Measurement& measurement) {
      keep_measurement(measurement);
      if (TerminalMeasurement& terminal = measurement.terminals[index]; measurement.tick >= harness.inception) {
        CoreMeasurement& core = failed_core == 0 ? terminal : terminal.second_core.value();
        core = {.is_valid = true};
      }
    };
    harness.run_for(700ms);
    const std::vector<TerminalId> terminals = list_reported_terminals(harness.plan.zones, harness.area.id, host.id);
    const MasterStatus status = harness.get_status(harness.area.masters[0]);
    const auto link = std::ranges::find(status.substations, host.id, &SubstationLinkStatus::substation);
    EXPECT_TRUE(link->alarms.contains(Alarm::bad_measurement));
    EXPECT_TRUE(link->cores.has_condition(
        failed_core == 0 ? CoreCondition::first_core_failed : CoreCondition::second_core_failed,
        std::ranges::find(terminals, member.terminal) - terminals.begin(), terminals.size()));
    harness.run_for(2s);
    const AreaEvent event = harness.read_event();
    const auto samples =
        expand_recordings(event, member.terminal, {harness.inception + 30ms, harness.inception + 31ms});
    EXPECT_GT(get_max_magnitude(samples.begin()->second.currents_a), 500) << failed_core;
    const auto has_alarm = [&] {
      SubstationStatus own_status;
      dynamic_cast<Substation&>(*host.process).fill_status(own_status);
      return own_status.alarms.contains(Alarm::bad_measurement);
    };
    harness.replace_node(host.id);
    EXPECT_TRUE(has_alarm());
    harness.kill_node(host.id);
    harness.start_node(host.id);
    harness.run_for(1500ms);
    EXPECT_THAT(has_alarm(),
                has_known_bug("a restart forgets a core that only a fault has shown to be open", true, false));
  }
}

TEST(EventReport, RecordOfADeadStationBeginsBeforeItsFaultAtTheLongestDelay) {
  RecordedFault harness(
      "element = 'bus'\ntype = 'abc'\nresistance_ohm = 0\nlocal_clear_ms = 1400\nname = 'f'\n"
      "[protection]\ndead_station_delay_ms = 1000\n");
  harness.kill_node(get_terminal(harness.plan, harness.grid.find_fault_terminal("f", 0ms).value()).substation);
  harness.run_for(6s);
  int row_index = 0;
  while (harness.read_event(row_index).fault.window.stage != kDeadStationStage) {
    ++row_index;
  }
  const AreaEvent event = harness.read_event(row_index);
  const TickInterval range = find_record_range(event);
  EXPECT_LE(range.from, harness.inception - 40ms);
  for (const ZoneTerminal& breaker : event.fault.catalog->find_zone(event.fault.window.zone)->breakers) {
    EXPECT_EQ(std::ssize(expand_recordings(event, breaker.terminal, range)), (range.until - range.from).count());
  }
}

}  // namespace
}  // namespace wabp
