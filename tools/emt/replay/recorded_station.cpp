#include "recorded_station.hpp"

#include <algorithm>
#include <random>

#include "platform/adapters/comtrade/comtrade_reader.hpp"
#include "platform/adapters/comtrade/replay_source.hpp"
#include "platform/config/config_file.hpp"
#include "stream_reception.hpp"

namespace wabp {
namespace {

/// Longer than the history that one measurement depends on.
constexpr Duration kEstimatorHistory = 60ms;

std::ptrdiff_t find_sample_index(const ComtradeRecord& record, Duration offset) {
  return std::ranges::lower_bound(record.sample_offsets, offset) - record.sample_offsets.begin();
}

ComtradeRecord slice_record(const ComtradeRecord& record, Duration first_offset, Duration end_offset) {
  const std::ptrdiff_t first = find_sample_index(record, first_offset);
  const std::ptrdiff_t end = find_sample_index(record, end_offset);
  const auto slice_values = [&]<class Values>(const Values& values) {
    return Values(values.begin() + first, values.begin() + end);
  };
  ComtradeRecord slice{.frequency_hz = record.frequency_hz, .sample_offsets = slice_values(record.sample_offsets)};
  for (const AnalogChannel& channel : record.analog_channels) {
    slice.analog_channels.push_back({channel.name, channel.unit, slice_values(channel.values), channel.skew});
  }
  for (const StatusChannel& channel : record.status_channels) {
    slice.status_channels.push_back({channel.name, slice_values(channel.values)});
  }
  return slice;
}

}  // namespace

RecordedStation::RecordedStation(const std::string& config_path, std::chrono::milliseconds first_offset,
                                 std::chrono::milliseconds end_offset)
    : config_(read_substation_config(config_path)),
      record_(read_comtrade(config_.equipment.comtrade.value().file)),
      first_tick_(get_record_start() + first_offset),
      measurements_((end_offset - first_offset).count()),
      clock_verdicts_(measurements_.size(), true) {
  measure_ticks(record_, first_tick_, get_record_start() + end_offset, measurements_);
}

void RecordedStation::set_clock_error(const ClockError& error) {
  if (!error.is_step()) {
    clock_verdicts_ = supervise_clock(config_.substation.areas.front(), error, first_tick_ - get_record_start(),
                                      measurements_.size());
    return;
  }
  const std::vector<StreamState> states =
      receive_stream(config_.substation.frequency_hz, error, get_record_start(), first_tick_, measurements_.size());
  for (std::size_t index = 0; index < measurements_.size(); ++index) {
    measurements_[index].clocks_continuous_since = states[index].continuous_since;
    if (!states[index].is_valid) {
      std::ranges::fill(measurements_[index].buses, BusMeasurement{});
    }
  }
}

void RecordedStation::apply_failure(const InstrumentFailure& failure, Tick first_tick, Tick end_tick) {
  ComtradeRecord record =
      slice_record(record_, first_tick - get_record_start() - kEstimatorHistory, end_tick - get_record_start() + 1ms);
  std::mt19937_64 generator(std::hash<double>{}(failure.start_ms));
  std::normal_distribution<double> normal;
  const double lost_noise = failure.noise * std::sqrt(std::max(0.0, 1 - failure.gain * failure.gain));
  const std::ptrdiff_t first_sample = find_sample_index(record, from_milliseconds(failure.start_ms));
  for (const std::size_t number : failure.channels) {
    std::vector<double>& values = record.analog_channels.at(number - 1).values;
    std::for_each(values.begin() + first_sample, values.end(),
                  [&](double& value) { value = failure.gain * value + lost_noise * normal(generator); });
  }
  failed_measurements_.resize(measurements_.size());
  measure_ticks(record, first_tick, end_tick, failed_measurements_);
  has_failure_ = true;
}

void RecordedStation::measure_ticks(const ComtradeRecord& record, Tick first_tick, Tick end_tick,
                                    std::vector<Measurement>& measurements) const {
  ReplaySource source(config_.substation, config_.equipment.comtrade.value(), config_.equipment.unmetered_feeders,
                      record);
  for (Tick tick = first_tick; tick < end_tick; tick += 1ms) {
    measurements.at((tick - first_tick_).count()) = *source.read_measurement(tick);
  }
}

}  // namespace wabp
