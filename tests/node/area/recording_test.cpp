#include <gmock/gmock.h>
#include <boost/algorithm/string.hpp>
#include <numbers>

#include "common/core/terminal_ratings.hpp"
#include "node/area_harness/area_harness.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/event_sequence.hpp"
#include "operations/monitor/master_client.hpp"
#include "operations/monitor/trace_export.hpp"
#include "platform/storage/log_directory.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

/// An area with one fault at 300 ms, which keeps what each terminal has measured.
class RecordedFault : public AreaHarness {
 public:
  explicit RecordedFault(const std::string& keys) : AreaHarness("[[event]]\nat_ms = 300\naction = 'fault'\n" + keys) {
    for (const NodeId substation : area.substations) {
      get_host(substation).alter_measurement = [this, substation](const Measurement& measurement) {
        measurements_[substation][measurement.tick] = measurement;
      };
    }
  }

  /// Reads only the log of the primary. `index` counts its rows.
  AreaEvent read_event(int index = 0) {
    MasterDaemonConfig config{get_host(area.masters[0]).master_config,
                              {.data_directory = directory_.get_path() / std::to_string(masters_.size())}};
    write_log(config.runtime.data_directory, get_host(area.masters[0]).disk.get_contents());
    masters_.emplace_back(config);
    const HistorySource source = get_history_sources(masters_).back();
    MergedHistory history({source}, PageQuery{});
    for (; index > 0; --index) {
      history.read_fault();
    }
    return read_area_event({source}, history.read_fault().value());
  }

  void expect_measured_values(const AreaEvent& event, const ComtradeRecord& record) {
    EXPECT_THAT(record.notes, testing::IsEmpty());
    EXPECT_LE(*record.start_time, inception - 40ms);
    EXPECT_GE(record.sample_offsets.size(), 600);
    EXPECT_EQ(record.sample_offsets.back(), (std::ssize(record.sample_offsets) - 1) * 1ms);
    EXPECT_EQ(record.frequency_hz, plan.grid.frequency_hz);
    for (const ZoneTerminal& member : event.fault.catalog->find_zone(event.fault.window.zone)->terminals) {
      expect_terminal_values(event.fault.catalog->get_terminal_name(member.terminal), member, record);
    }
  }

  /// Returns the first tick at which the position input of `breaker` read open.
  Tick find_opening(const ZoneTerminal& breaker) {
    const std::size_t index = find_terminal_index(get_host(breaker.substation).substation_config, breaker.terminal);
    for (const auto& [tick, measurement] : measurements_[breaker.substation]) {
      if (!measurement.terminals[index].is_breaker_closed) {
        return tick;
      }
    }
    return {};
  }

  const Tick inception = to_tick(now + 300ms);

 private:
  void expect_terminal_values(const std::string& name, const ZoneTerminal& member, const ComtradeRecord& record) {
    const SubstationConfig& config = get_host(member.substation).substation_config;
    const std::size_t index = find_terminal_index(config, member.terminal);
    const auto bus = std::ranges::find(config.buses, config.terminals[index].bus, &BusConfig::id);
    const auto find_channel = [&](const char* signal, const char* unit) {
      const auto channel = std::ranges::find(record.analog_channels, name + signal, &AnalogChannel::name);
      EXPECT_EQ(record.analog_channels.at(channel - record.analog_channels.begin()).unit, unit);
      return channel->values;
    };
    const std::vector<double> currents_a = find_channel(" IA magnitude", "A");
    const std::vector<double> voltages_kv = find_channel(" VB", "kV");
    const double noise_a = derive_thresholds_a(config.terminals[index], bus->base_kv).noise;
    for (std::size_t sample = 0; sample < currents_a.size(); ++sample) {
      const Tick tick = to_tick(*record.start_time + record.sample_offsets[sample]);
      if (tick.time_since_epoch() % kRecordingInterval != 0ms || tick < inception - 40ms) {
        continue;
      }
      const Measurement& measured = measurements_[member.substation].at(tick);
      const double expected_a =
          std::abs(measured.terminals[index].current[0]) * 1e5 / std::numbers::sqrt3 / bus->base_kv;
      ASSERT_NEAR(currents_a[sample], expected_a, 0.005 * expected_a + 1.5 * noise_a) << name << ' ' << sample;
      const Phasor voltage_pu = measured.buses[bus - config.buses.begin()].voltage[1];
      const double angle =
          2 * std::numbers::pi * record.frequency_hz * to_milliseconds(tick.time_since_epoch() % 1s) / 1000;
      const double peak_kv = bus->base_kv * std::sqrt(2.0 / 3);
      ASSERT_NEAR(voltages_kv[sample], peak_kv * std::abs(voltage_pu) * std::cos(angle + std::arg(voltage_pu)),
                  0.01 * peak_kv);
    }
  }

  TemporaryDirectory directory_;
  MasterClients masters_;
  std::map<NodeId, std::map<Tick, Measurement>> measurements_;
};

/// Returns the rows of the CSV `text` that contain `expected`.
std::vector<std::string> select_rows(const std::string& text, const std::string& expected) {
  std::vector<std::string> rows;
  boost::split(rows, text, boost::is_any_of("\n"));
  std::erase_if(rows, [&](const std::string& row) { return row.find(expected) == std::string::npos; });
  return rows;
}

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

/// The recorder of one substation, with measurements that the test sets.
class Recorder : public testing::Test, protected LogService {
 protected:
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
  DisturbanceRecorder recorder{config, *this};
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
  EXPECT_THAT(entries, testing::SizeIs(DisturbanceRecorder::kMaxSwitchingCount));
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
