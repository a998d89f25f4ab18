#include "platform/adapters/iec61850/sampled_values_source.hpp"

#include <fmt/core.h>

#include "common/core/alarm.hpp"
#include "common/core/errors.hpp"
#include "platform/adapters/iec61850/ethernet_frame.hpp"

namespace wabp {
namespace {

constexpr double kMaxLostSampleCount = 3;
constexpr std::chrono::milliseconds kMaxDelayLimit = 500ms;
/// Covers one batch of frames.
constexpr Duration kBacklogMargin = 80ms;
/// Covers the estimator's window.
constexpr double kHistoryCycleCount = 1.125;
constexpr std::chrono::milliseconds kMaxBacklog = 1s;
/// A sample further ahead of its arrival shows a wrong sample rate or a wrong clock.
constexpr Duration kMaxSampleLead = 1ms;
/// The largest difference between the processing and network delays of two units, which can hide as much clock error.
constexpr Duration kMaxDelaySpread = 2ms;
/// The largest difference between the delays of two process buses at which no sample is lost.
constexpr Duration kMaxBusSkew = 4ms;
/// The alarm of a longer gap reaches the masters during the gap, and ends with it.
constexpr Duration kMaxShortGap = 500ms;

Duration compute_max_sample_interval(const SampledValuesConfig& config) {
  return from_milliseconds((kMaxLostSampleCount + 1.5) * 1e3 / config.sample_rate);
}

TickEstimator make_estimator(double frequency_hz, const SampledValuesConfig& config) {
  if (config.sample_rate < 1000 || config.max_delay < 1ms || config.max_delay > kMaxDelayLimit) {
    throw InputError(
        fmt::format("equipment: sample_rate = {} and max_delay_ms = {}; expected at least 1000, and 1 to {}",
                    config.sample_rate, to_milliseconds(config.max_delay), kMaxDelayLimit.count()));
  }
  const double history_sample_count = kHistoryCycleCount * config.sample_rate / frequency_hz + kMaxLostSampleCount + 2;
  return {{frequency_hz, compute_max_sample_interval(config), static_cast<std::size_t>(history_sample_count)},
          config.max_delay + kBacklogMargin};
}

std::vector<StreamChannel> list_channels(const std::vector<SampledValuesInput>& inputs) {
  std::vector<StreamChannel> channels;
  for (const SampledValuesInput& input : inputs) {
    const int first_index = input.first_index.value_or(input.bus ? 4 : 0);
    channels.push_back({{input}, input.sv_id, input.conf_rev, static_cast<std::size_t>(first_index)});
    if (!input.second_sv_id && !input.second_first_index) {
      continue;
    }
    const std::string sv_id = input.second_sv_id.value_or(input.sv_id);
    const int second_index = input.second_first_index.value_or(first_index);
    if (sv_id == input.sv_id && std::abs(second_index - first_index) < 3) {
      throw InputError(fmt::format(R"(equipment: terminal "{}" has first_index = {} and second_first_index = {} in )"
                                   R"(sv_id "{}", which overlap; expected two separate cores)",
                                   input.terminal.value_or(""), first_index, second_index, sv_id));
    }
    const bool inherits_revision = sv_id == input.sv_id && !input.second_conf_rev;
    channels.push_back({{input, true},
                        sv_id,
                        inherits_revision ? input.conf_rev : input.second_conf_rev,
                        static_cast<std::size_t>(second_index)});
  }
  for (StreamChannel& channel : channels) {
    channel.unit = static_cast<UnitIndex>(std::ranges::find(channels, channel.sv_id, &StreamChannel::sv_id) -
                                          channels.begin() + 1);
  }
  return channels;
}

std::vector<Waveform> list_waveforms(const std::vector<StreamChannel>& channels) {
  std::vector<Waveform> waveforms(channels.size());
  std::ranges::transform(channels, waveforms.begin(), &StreamChannel::waveform);
  return waveforms;
}

std::optional<PhaseSamples> extract_samples(const SampledValuesAsdu& asdu, const StreamChannel& channel) {
  PhaseSamples samples;
  if (asdu.sv_id != channel.sv_id || asdu.conf_rev != channel.conf_rev.value_or(asdu.conf_rev) ||
      channel.first_index + samples.size() > asdu.get_value_count()) {
    return std::nullopt;
  }
  for (std::size_t phase = 0; phase < samples.size(); ++phase) {
    const SampledValue sample = asdu.get_value(channel.first_index + phase);
    if (!sample.is_good()) {
      return std::nullopt;
    }
    samples[phase] = sample.value * (channel.waveform.input.bus ? 1e-2 : 1e-3);
  }
  return samples;
}

}  // namespace

SampledValuesSource::SampledValuesSource(const SubstationConfig& substation, SampledValuesConfig config,
                                         const std::vector<std::string>& unmetered_feeders)
    : config_(std::move(config)),
      channels_(list_channels(config_.inputs)),
      supervisors_(channels_.size(), StreamSupervisor(config_.max_delay)),
      clock_monitors_(channels_.size(), StreamClockMonitor(config_.sample_rate)),
      held_samples_(channels_.size()),
      assembler_(substation, list_waveforms(channels_), unmetered_feeders, config_.phase_rotation,
                 make_estimator(substation.frequency_hz, config_)),
      max_sample_interval_(compute_max_sample_interval(config_)) {
  for (std::vector<TimedSample>& held : held_samples_) {
    held.reserve(2 * kMaxBusSkew * config_.sample_rate / 1s);
  }
  if (std::ranges::all_of(channels_, [&](const StreamChannel& channel) { return channel.unit == channels_[0].unit; })) {
    return;
  }
  for (const TerminalConfig& terminal : substation.terminals) {
    TerminalUnits& units = terminal_units_.emplace_back();
    const BusConfig& bus = *std::ranges::find(substation.buses, terminal.bus, &BusConfig::id);
    for (const StreamChannel& channel : channels_) {
      if (channel.waveform.input.terminal == terminal.name) {
        units.cores[channel.waveform.is_second_core ? 1 : 0] = channel.unit;
      } else if (channel.waveform.input.bus == bus.name) {
        units.voltage = channel.unit;
      }
    }
  }
}

void SampledValuesSource::on_frame(ByteSpan frame, Timestamp received_at) {
  drained_until_ = received_at;
  const std::optional<EthernetFrame> decoded = decode_ethernet_frame(frame, EtherType::sampled_values);
  if (!decoded || decoded->header.is_simulated) {
    return;
  }
  for (const SampledValuesAsdu& asdu : decode_sampled_values(decoded->apdu)) {
    const std::optional<Timestamp> time = compute_sample_time(asdu, received_at);
    for (std::size_t index = 0; time && index < channels_.size(); ++index) {
      const std::optional<PhaseSamples> samples = extract_samples(asdu, channels_[index]);
      if (samples && supervisors_[index].accept_sample(decoded->header.source, asdu.smp_cnt, *time, *samples)) {
        verify_sample(index, {*time, *samples}, received_at);
      }
    }
  }
}

void SampledValuesSource::verify_sample(std::size_t channel_index, const TimedSample& sample, Timestamp received_at) {
  using enum StreamClockMonitor::SkipState;
  const bool is_trusted = clock_monitors_[channel_index].verify_sample(sample.time, received_at);
  const StreamClockMonitor::SkipState skip_state = clock_monitors_[channel_index].get_skip_state();
  std::vector<TimedSample>& held = held_samples_[channel_index];
  if (skip_state == opened) {
    held.clear();
  }
  if (!is_trusted) {
    if (skip_state != none && held.size() < held.capacity()) {
      held.push_back(sample);
    }
  } else if (skip_state == filled && held.size() < held.capacity()) {
    held.push_back(sample);
    std::ranges::sort(held, {}, &TimedSample::time);
    for (const auto& [time, values] : held) {
      add_sample(channel_index, time, values, received_at);
    }
  } else {
    add_sample(channel_index, sample.time, sample.values, received_at);
  }
}

void SampledValuesSource::add_sample(std::size_t channel_index, Timestamp time, const PhaseSamples& samples,
                                     Timestamp received_at) {
  StreamChannel& channel = channels_[channel_index];
  const Duration interval = time - assembler_.get_estimator(channel_index).get_last_sample_time();
  const bool ends_timeout = !channel.is_live && received_at <= time + config_.max_delay;
  if ((interval > max_sample_interval_ && interval < kMaxShortGap) ||
      (ends_timeout && std::chrono::abs(time - channel.timed_out_tick) < kMaxShortGap)) {
    last_short_gap_end_ = received_at;
  }
  assembler_.add_sample(channel_index, time, samples);
  channel.is_live |= ends_timeout;
}

bool SampledValuesSource::has_failed_input(Timestamp now) const {
  return std::chrono::abs(now - last_short_gap_end_) < kAlarmHoldTime;
}

/// The counter of a synchronized merging unit is 0 at the start of each second.
std::optional<Timestamp> SampledValuesSource::compute_sample_time(const SampledValuesAsdu& asdu,
                                                                  Timestamp received_at) const {
  const bool is_synchronized =
      config_.accepts_local_clock ? asdu.smp_synch != 0 : asdu.smp_synch == SampledValuesAsdu::kGlobalSynchronization;
  const Duration offset = Duration(1s) * asdu.smp_cnt / config_.sample_rate;
  const Timestamp time = std::chrono::round<std::chrono::seconds>(received_at - offset) + offset;
  if (!is_synchronized || offset >= 1s || time > received_at + kMaxSampleLead) {
    return std::nullopt;
  }
  return time;
}

bool SampledValuesSource::has_reached(std::size_t channel_index, Tick tick) const {
  return assembler_.get_estimator(channel_index).get_last_sample_time() >= tick;
}

bool SampledValuesSource::is_tick_complete(Tick tick) const {
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    if (channels_[index].is_live && !has_reached(index, tick)) {
      return false;
    }
  }
  return std::ranges::any_of(channels_, &StreamChannel::is_live);
}

void SampledValuesSource::add_unit_clocks(Measurement& measurement) const {
  Duration least_delay = Duration::max();
  Duration largest_delay = Duration::min();
  for (std::size_t index = 0; index < channels_.size() && !terminal_units_.empty(); ++index) {
    if (has_reached(index, measurement.tick)) {
      least_delay = std::min(least_delay, clock_monitors_[index].get_base_delay());
      largest_delay = std::max(largest_delay, clock_monitors_[index].get_base_delay());
      measurement.max_skew = largest_delay - least_delay + kMaxDelaySpread;
    }
  }
  for (std::size_t index = 0; index < terminal_units_.size(); ++index) {
    TerminalMeasurement& terminal = measurement.terminals[index];
    const auto [first, second] = terminal_units_[index].cores;
    if (terminal.second_core && terminal.second_core->is_valid) {
      terminal.unit = first == second || !terminal.is_valid ? second : kNoUnit;
    } else {
      terminal.unit = first;
    }
    terminal.shares_voltage_unit = terminal.unit == terminal_units_[index].voltage;
  }
}

Timestamp SampledValuesSource::find_continuity_start(Tick tick) const {
  Timestamp start;
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    // The window of a valid reading follows the stream's latest gap.
    if (has_reached(index, tick)) {
      const Timestamp window_start = tick - assembler_.get_estimator(index).get_window_length();
      start = std::max(start, clock_monitors_[index].get_continuity_start(window_start));
    }
  }
  return start;
}

const Measurement* SampledValuesSource::read_measurement(Timestamp now) {
  const bool has_clock_stepped_back = next_tick_ > now + 1ms;
  if (has_clock_stepped_back) {
    assembler_.clear_samples();
    drained_until_ = std::min(drained_until_, now);
  }
  if (has_clock_stepped_back || next_tick_ + kMaxBacklog < now) {
    next_tick_ = to_tick(now);
  }
  if (next_tick_ > now || (drained_until_ < get_drain_deadline() && !is_tick_complete(next_tick_))) {
    return nullptr;
  }
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    if (StreamChannel& channel = channels_[index]; channel.is_live && !has_reached(index, next_tick_)) {
      channel.is_live = false;
      channel.timed_out_tick = next_tick_;
    }
  }
  Measurement& measurement = assembler_.assemble_measurement(std::exchange(next_tick_, next_tick_ + 1ms));
  add_unit_clocks(measurement);
  measurement.clocks_continuous_since = find_continuity_start(measurement.tick);
  return &measurement;
}

}  // namespace wabp
