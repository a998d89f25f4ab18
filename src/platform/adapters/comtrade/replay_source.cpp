#include "platform/adapters/comtrade/replay_source.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <map>

#include "platform/adapters/phasor/station_names.hpp"

namespace wabp {
namespace {

/// Slower parts of a record are invalid. Many recorders store RMS values in them.
constexpr double kMinSamplesPerCycle = 7.5;
constexpr Duration kBreakerOpeningTime = 50ms;
/// Covers the estimator's window, and one sample on each side of it.
constexpr double kHistoryCycleCount = 1.5;
/// The sample after a tick may be this far ahead of it.
constexpr Duration kEstimateBacklog = 100ms;
constexpr std::chrono::milliseconds kMaxBacklog = 1s;

TickEstimator make_estimator(double frequency_hz, const std::vector<Duration>& offsets) {
  const Duration history_length = from_milliseconds(kHistoryCycleCount * 1e3 / frequency_hz);
  std::ptrdiff_t history_count = 0;
  for (auto first = offsets.begin(); first != offsets.end(); ++first) {
    history_count = std::max(history_count, std::upper_bound(first, offsets.end(), *first + history_length) - first);
  }
  return {{frequency_hz, from_milliseconds(1e3 / frequency_hz / kMinSamplesPerCycle),
           static_cast<std::size_t>(history_count) + 1},
          kEstimateBacklog};
}

template <class Channel>
const Channel& get_channel(const std::vector<Channel>& channels, std::size_t number, std::string_view key) {
  if (number == 0 || number > channels.size()) {
    throw InputError(fmt::format("equipment: {} = {}: the record has channels 1 to {}", key, number, channels.size()));
  }
  return channels[number - 1];
}

/// Returns the number of volts or amperes in one unit of `channel`.
double get_unit_scale(const AnalogChannel& channel, std::size_t number, bool is_voltage) {
  using Units = std::map<std::string, double>;
  const Units units = is_voltage ? Units{{"v", 1}, {"volt", 1}, {"volts", 1}, {"kv", 1e3}}
                                 : Units{{"a", 1}, {"amp", 1}, {"amps", 1}, {"ampere", 1}, {"amperes", 1}, {"ka", 1e3}};
  const auto unit = units.find(boost::to_lower_copy(channel.unit));
  if (unit == units.end()) {
    throw InputError(fmt::format(R"(equipment: channel {} has the unit "{}"; expected {})", number, channel.unit,
                                 is_voltage ? "V or kV" : "A or kA"));
  }
  return unit->second;
}

/// Returns the channel's value at the time of `sample`, interpolated to undo its skew.
double get_aligned_value(const AnalogChannel& channel, const std::vector<Duration>& offsets, std::size_t sample) {
  const bool uses_next = sample == 0 || (channel.skew < Duration{} && sample + 1 < offsets.size());
  const std::size_t neighbor = uses_next ? sample + 1 : sample - 1;
  if (channel.skew == Duration{} || offsets[neighbor] == offsets[sample]) {
    return channel.values[sample];
  }
  return std::lerp(channel.values[sample], channel.values[neighbor],
                   to_milliseconds(channel.skew) / to_milliseconds(offsets[sample] - offsets[neighbor]));
}

std::vector<PhaseSamples> extract_samples(const ComtradeRecord& record, const std::array<std::size_t, 3>& numbers,
                                          std::string_view key, bool is_voltage) {
  std::vector<PhaseSamples> samples(record.sample_offsets.size());
  for (std::size_t phase = 0; phase < numbers.size(); ++phase) {
    const AnalogChannel& channel = get_channel(record.analog_channels, numbers[phase], key);
    const double scale = get_unit_scale(channel, numbers[phase], is_voltage);
    for (std::size_t sample = 0; sample < samples.size(); ++sample) {
      samples[sample][phase] = scale * get_aligned_value(channel, record.sample_offsets, sample);
    }
  }
  return samples;
}

/// Returns each input's first core, followed by its second if it has one.
std::vector<Waveform> list_waveforms(const std::vector<ComtradeInput>& inputs) {
  std::vector<Waveform> waveforms;
  for (const ComtradeInput& input : inputs) {
    waveforms.push_back({input});
    if (!input.second_channels) {
      continue;
    }
    const auto shared = std::ranges::find_first_of(input.channels, *input.second_channels);
    if (shared != input.channels.end()) {
      throw InputError(fmt::format(
          R"(equipment: terminal "{}" has channel {} in both channels and second_channels; expected two separate cores)",
          input.terminal.value_or(""), *shared));
    }
    waveforms.push_back({input, true});
  }
  return waveforms;
}

void clear_increments(Measurement& measurement) {
  for (BusMeasurement& bus : measurement.buses) {
    bus.increment = {};
  }
  for (TerminalMeasurement& terminal : measurement.terminals) {
    terminal.increment = {};
    if (terminal.second_core) {
      terminal.second_core->increment = {};
    }
  }
}

}  // namespace

ReplaySource::ReplaySource(const SubstationConfig& substation, const ComtradeReplayConfig& config,
                           const std::vector<std::string>& unmetered_feeders, const ComtradeRecord& record)
    : assembler_(substation, list_waveforms(config.inputs), unmetered_feeders, config.phase_rotation,
                 make_estimator(substation.frequency_hz, record.sample_offsets)),
      start_time_(config.start_unix_s * 1s + config.start_offset),
      stops_after_trip_(config.stops_after_trip),
      sample_offsets_(record.sample_offsets) {
  if (config.start_unix_s == 0 || config.inputs.empty()) {
    throw InputError("equipment: comtrade needs start_unix_s and inputs");
  }
  if (record.frequency_hz != 0 && std::abs(record.frequency_hz - substation.frequency_hz) > 2) {
    throw InputError(fmt::format("{}: the line frequency is {} Hz, but frequency_hz = {}", config.file.string(),
                                 record.frequency_hz, substation.frequency_hz));
  }
  const Duration min_length = assembler_.get_estimator(0).get_window_length() + 1ms;
  if (sample_offsets_.empty() || sample_offsets_.back() - sample_offsets_.front() < min_length) {
    throw InputError(fmt::format("{}: the record is shorter than the {:.1f} ms that one phasor needs",
                                 config.file.string(), to_milliseconds(min_length)));
  }
  first_window_end_ = to_tick(start_time_ + sample_offsets_.front() + min_length);
  for (const ComtradeInput& input : config.inputs) {
    input_samples_.push_back(extract_samples(record, input.channels, "channels", input.bus.has_value()));
    if (input.second_channels) {
      input_samples_.push_back(extract_samples(record, *input.second_channels, "second_channels", false));
    }
    if (input.closed_channel) {
      positions_.push_back({find_name_index(substation.terminals, input.terminal.value_or(""), "terminal"),
                            get_channel(record.status_channels, *input.closed_channel, "closed_channel").values});
    }
  }
}

const Measurement* ReplaySource::read_measurement(Timestamp now) {
  const Tick tick = next_tick_ + kMaxBacklog < now ? to_tick(now) : next_tick_;
  if (tick > now) {
    return nullptr;
  }
  next_tick_ = tick + 1ms;
  const Tick window_end = std::max(tick, first_window_end_);
  while (next_sample_ == 0 ||
         (next_sample_ < sample_offsets_.size() &&
          start_time_ + sample_offsets_[next_sample_ - 1] < std::min<Timestamp>(window_end, stop_time_))) {
    for (std::size_t input = 0; input < input_samples_.size(); ++input) {
      assembler_.add_sample(input, start_time_ + sample_offsets_[next_sample_], input_samples_[input][next_sample_]);
    }
    ++next_sample_;
  }
  Measurement& measurement = assembler_.assemble_measurement(window_end);
  measurement.tick = tick;
  measurement.is_extrapolated = tick < window_end;
  if (measurement.is_extrapolated) {
    clear_increments(measurement);
  }
  for (const PositionChannel& position : positions_) {
    measurement.terminals[position.terminal_index].is_breaker_closed = position.is_closed[next_sample_ - 1];
    measurement.terminals[position.terminal_index].has_position = true;
  }
  return &measurement;
}

void ReplaySource::trip_breaker(TerminalId /*breaker*/, Timestamp now) {
  if (stops_after_trip_) {
    stop_time_ = std::min(stop_time_, now + kBreakerOpeningTime);
  }
}

Timestamp ReplaySource::get_wakeup_time(Tick required_tick) const {
  const bool has_ended = next_sample_ == sample_offsets_.size();
  return std::max(next_tick_, has_ended ? required_tick : std::min(required_tick, first_window_end_));
}

}  // namespace wabp
