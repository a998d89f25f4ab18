#include "node/area/recorded_fault.hpp"

namespace wabp {
namespace {

void expect_openings(RecordedFault& harness, const AreaEvent& event, const std::string& detail) {
  const std::string text = format_event_sequence(event);
  for (const ZoneTerminal& breaker : event.fault.catalog->find_zone(event.fault.window.zone)->breakers) {
    const std::string name = '"' + event.fault.catalog->get_terminal_name(breaker.terminal) + '"';
    EXPECT_THAT(select_rows(text, "breaker_opened"),
                testing::Contains(testing::AllOf(testing::HasSubstr(name),
                                                 testing::HasSubstr(format_time(harness.find_opening(breaker))),
                                                 testing::EndsWith('"' + detail + "\"\r"))));
  }
}

class TripRecording : public testing::TestWithParam<const char*> {};

TEST_P(TripRecording, HasTheMeasuredValuesAndEachOpening) {
  RecordedFault harness(GetParam());
  harness.run_for(2s);
  const AreaEvent event = harness.read_event();
  harness.expect_measured_values(event, make_trace_record(event));
  expect_openings(harness, event, "command executed");
  const std::string text = format_event_sequence(event);
  for (const char* expected : {"\"fault\"", "\"pickup\"", "command_sent", "\"executed\"", "current_ended"}) {
    EXPECT_THAT(text, testing::HasSubstr(expected));
  }
}

INSTANTIATE_TEST_SUITE_P(Elements, TripRecording,
                         testing::Values("element = 'line'", "element = 'bus'", "element = 'transformer'"));

TEST(Recording, ShadowModeShowsTheOpeningsByLocalRelays) {
  RecordedFault harness("");
  harness.submit_order(harness.get_holder(), {.action = OrderAction::shadow_on});
  harness.run_for(2500ms);
  const AreaEvent event = harness.read_event();
  harness.expect_measured_values(event, make_trace_record(event));
  expect_openings(harness, event, "command shadow");
  EXPECT_THAT(select_rows(format_event_sequence(event), "order_shadow_on"), testing::SizeIs(1));
}

TEST(Recording, BreakerFailureReachesBackToTheInception) {
  RecordedFault harness("stuck_breaker = true");
  harness.run_for(2500ms);
  const AreaEvent event = harness.read_event(1);
  ASSERT_EQ(event.fault.window.stage, 2);
  harness.expect_measured_values(event, make_trace_record(event));
}

TEST(Recording, MastersRequestOneForARefusalWithoutPositionInputs) {
  RecordedFault harness("");
  harness.run_for(301ms);
  const ZoneConfig& zone = harness.plan.zones[to_underlying(harness.grid.get_record().faults.at(0).zone)];
  harness.impair_copy = [&](const AreaHarness::Copy& copy) {
    return copy.source == zone.terminals[0].substation ? std::nullopt : std::optional(Duration{});
  };
  for (const NodeId substation : harness.area.substations) {
    harness.get_host(substation).alter_measurement = [](Measurement& measurement) {
      for (TerminalMeasurement& terminal : measurement.terminals) {
        terminal.has_position = false;
      }
    };
  }
  harness.run_for(2500ms);
  for (const ZoneTerminal& member : zone.terminals) {
    EXPECT_THAT(harness.read_entries<CommandEntry>(member.substation), testing::IsEmpty());
    EXPECT_THAT(harness.read_entries<RecordingEntry>(member.substation),
                testing::Contains(testing::Field(&RecordingEntry::terminal, member.terminal)));
  }
}

TEST(Recording, OpeningWithoutAMasterIsRecordedAndMergedLater) {
  RecordedFault harness("");
  for (const NodeId master : harness.area.masters) {
    harness.kill_node(master);
  }
  harness.run_for(2s);
  harness.start_node(harness.area.masters[0]);
  harness.run_for(1s);
  AreaEvent event = harness.read_event();
  event.fault = *std::ranges::find(event.faults, harness.grid.get_record().faults.at(0).zone,
                                   [](const FaultHistory& fault) { return fault.window.zone; });
  harness.expect_measured_values(event, make_trace_record(event));
  expect_openings(harness, event, "");
}

TEST(Recording, ReplacementJustBeforeOrAfterAFaultLosesNoSample) {
  RecordedFault probe("");
  probe.run_for(301ms);
  const ZoneConfig& zone = probe.plan.zones[to_underlying(probe.grid.get_record().faults.at(0).zone)];
  for (const auto start : {280ms, 310ms, 700ms}) {
    SCOPED_TRACE(start.count());
    RecordedFault harness("");
    harness.run_for(start);
    harness.replace_node(zone.terminals[0].substation);
    harness.run_for(2s);
    const AreaEvent event = harness.read_event();
    harness.expect_measured_values(event, make_trace_record(event));
    expect_openings(harness, event, "command executed");
  }
}

/// The recorder of one substation, with measurements that the test sets.
class Recorder : public testing::Test, protected LogService {
 protected:
  Recorder() { recorder.set_log(*this); }

  void append_entry(const LogEntry& entry) override { entries.push_back(entry); }
  void on_message(NodeId /*sender*/, const ReplicationMessage& /*message*/) override {}
  void on_timer(Timestamp /*now*/, MessageSender& /*sender*/) override {}
  LogStatus get_status() const override { return {}; }

  void run_for(std::chrono::milliseconds duration, bool is_streaming) {
    for (; duration > 0ms; duration -= 1ms) {
      measurement.tick += 1ms;
      recorder.add_tick(measurement, std::array<TerminalRecord, 1>{});
      recorder.on_timer(monotonic_time += 1ms, is_streaming, false);
    }
  }

  const SubstationConfig config{.buses = {{.base_kv = 230}}, .terminals = {{}}, .zones = {{.terminals = {{}}}}};
  Measurement measurement{.tick = Tick{1000s}, .buses = {{.voltage = {1, 2, 3}, .is_valid = true}}, .terminals = {{}}};
  const StationMonitor monitor{SubstationConfig{}};
  DisturbanceRecorder recorder{config, monitor};
  Duration monotonic_time{};
  std::vector<LogEntry> entries;
};

TEST_F(Recorder, HoldsEntriesWhileTheAreaStreamsButNotForever) {
  run_for(200ms, false);
  recorder.request_recording({.start = measurement.tick});
  run_for(2s, true);
  EXPECT_THAT(entries, testing::IsEmpty());
  run_for(1ms, false);
  EXPECT_THAT(entries, testing::SizeIs(1));
  recorder.request_recording({.start = measurement.tick});
  run_for(4s, true);
  EXPECT_THAT(entries, testing::SizeIs(2));
}

TEST_F(Recorder, ChatteringPositionHasALimitedNumberOfEntries) {
  for (int count = 0; count < 1000; ++count) {
    run_for(2ms, false);
    measurement.terminals[0].is_breaker_closed = !measurement.terminals[0].is_breaker_closed;
  }
  ASSERT_THAT(entries, testing::SizeIs(DisturbanceRecorder::kMaxSwitchingCount + 1));
  EXPECT_EQ(std::get<BreakerEventEntry>(entries.back()).event, BreakerEvent::position_chatter);
  const bool is_logged_closed = std::get<SwitchingEntry>(entries.end()[-2]).is_closed;
  run_for(2ms, false);
  measurement.terminals[0].is_breaker_closed = is_logged_closed;
  run_for(2ms, false);
  measurement.terminals[0].is_breaker_closed = !is_logged_closed;
  const SwitchingEntry last_change{{}, measurement.tick + 1ms, !is_logged_closed};
  run_for(10s, false);
  EXPECT_EQ(std::get<SwitchingEntry>(entries.back()), last_change);
}

TEST_F(Recorder, ClockStepEndsARecordingWhosePhasesAreThePlants) {
  recorder.set_acb_rotation(true);
  for (const std::chrono::milliseconds step : {-5000ms, 5000ms}) {
    entries.clear();
    run_for(200ms, false);
    recorder.request_recording({.start = measurement.tick});
    run_for(40ms, false);
    measurement.tick += step;
    run_for(1s, false);
    ASSERT_THAT(entries, testing::SizeIs(1));
    const auto& points = std::get<RecordingEntry>(entries[0]).points;
    EXPECT_EQ(points.back().offset_ms, 140);
    EXPECT_EQ(points.back().sample.voltages.get_phasor(1), Phasor(3));
    EXPECT_TRUE(points.back().sample.currents.is_missing());
  }
}

TEST_F(Recorder, NoiseThatFillsAnEntryContinuesInTheNext) {
  run_for(200ms, false);
  recorder.request_recording({.start = measurement.tick});
  for (int count = 0; count < 200; ++count) {
    measurement.buses[0].voltage[0] = count % 2;
    run_for(4ms, false);
  }
  ASSERT_THAT(entries, testing::SizeIs(2));
  const auto& first = std::get<RecordingEntry>(entries[0]);
  const auto& second = std::get<RecordingEntry>(entries[1]);
  EXPECT_EQ(second.time, first.time + first.points.back().offset_ms * 1ms);
  EXPECT_EQ(second.time + second.points.back().offset_ms * 1ms, first.time + kRecordingLeadTime + kRecordingLagTime);
}

}  // namespace
}  // namespace wabp
