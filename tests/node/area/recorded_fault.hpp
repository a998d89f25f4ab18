#pragma once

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
inline std::vector<std::string> select_rows(const std::string& text, const std::string& expected) {
  std::vector<std::string> rows;
  boost::split(rows, text, boost::is_any_of("\n"));
  std::erase_if(rows, [&](const std::string& row) { return row.find(expected) == std::string::npos; });
  return rows;
}

}  // namespace wabp
