#include "adapters/simulated/simulated_source.hpp"

#include <algorithm>
#include <boost/math/constants/constants.hpp>

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

using boost::math::double_constants::two_pi;

constexpr Instrument::AccuracyClass kVtAccuracy{0.002, 6};
constexpr Instrument::AccuracyClass kCtAccuracy{0.005, 18};

// Standard deviations.
constexpr double kVoltagePhasorNoisePu = 0.0001;
constexpr double kCurrentPhasorNoisePu = 0.002;
/// 40 V and 1.5 A at 230 kV.
constexpr double kVoltageSampleNoisePu = 0.0003;
constexpr double kCurrentSampleNoisePu = 0.006;
/// An increment is the difference of two means of four samples.
constexpr double kIncrementNoiseGain = 1 / std::numbers::sqrt2;

constexpr std::size_t kNoiseOffsetCount = 1024;
constexpr std::chrono::milliseconds kStallPollInterval = 4ms;

/// Returns a table of standard normal values, from which each tick takes a slice at a random offset.
const std::vector<Phasor>& get_noise_table() {
  static const std::vector<Phasor> table = [] {
    Random random(0);
    std::vector<Phasor> values(kNoiseOffsetCount + 3 * kMaxChannelCount);
    std::ranges::generate(values, [&] { return Phasor{random.draw_normal(), random.draw_normal()}; });
    return values;
  }();
  return table;
}

PhaseSamples add_noise(const PhaseSamples& values, double deviation, const Phasor* noise) {
  return {values[0] + deviation * noise[0].real(), values[1] + deviation * noise[1].real(),
          values[2] + deviation * noise[2].real()};
}

}  // namespace

SimulatedSourceConfig make_source_config(NodeId substation, std::size_t bus_count,
                                         std::span<const TerminalId> terminals, double frequency_hz,
                                         double one_core_percent, std::uint64_t seed) {
  SimulatedSourceConfig config{substation, bus_count, terminals.size(), frequency_hz, seed};
  for (const TerminalId terminal : terminals) {
    config.has_second_core.push_back(has_second_core(terminal, one_core_percent, seed));
  }
  return config;
}

SimulatedSource::SimulatedSource(const SimulatedSourceConfig& config)
    : frequency_hz_(config.frequency_hz),
      filter_length_(get_filter_length(config.frequency_hz)),
      has_sample_noise_(config.has_sample_noise),
      random_(~config.seed, to_underlying(config.substation)),
      noise_table_(get_noise_table()),
      history_(config.bus_count, config.terminal_count, config.frequency_hz),
      second_cores_(config.terminal_count),
      samples_(config.is_sampled ? config.bus_count + config.terminal_count : 0) {
  measurement_.buses.resize(config.bus_count);
  measurement_.terminals.resize(config.terminal_count);
  for (std::size_t index = 0; index < config.bus_count; ++index) {
    instruments_.emplace_back(index, 0, kVtAccuracy, random_);
  }
  // With a generator of their own, the second cores leave the first cores' errors and noise as they are with one core.
  Random second_core_random(config.seed + 1, ~std::uint64_t{to_underlying(config.substation)});
  for (std::size_t index = 0; index < config.terminal_count; ++index) {
    const bool has_two_cores = index < config.has_second_core.size() && config.has_second_core[index];
    instruments_.emplace_back(config.bus_count + index, has_two_cores ? 0b01 : 0b11, kCtAccuracy, random_);
    if (has_two_cores) {
      second_cores_[index].emplace(config.bus_count + index, 0b10, kCtAccuracy, second_core_random);
      measurement_.terminals[index].second_core.emplace();
    }
  }
  taps_.reserve(filter_length_ / 1ms + 1);
  tick_taps_.reserve(2);
  increment_taps_.reserve(4);
}

void SimulatedSource::set_clock_offset(Duration offset) {
  if (std::exchange(clock_offset_, offset) != offset) {
    clock_rotation_ = std::polar(1.0, -two_pi * frequency_hz_ * std::chrono::duration<double>(offset).count());
  }
}

Tick SimulatedSource::get_first_tick_past_horizon() const { return to_tick(horizon_ + clock_offset_) + 1ms; }

const Measurement* SimulatedSource::read_measurement(Timestamp now) {
  last_read_at_ = to_tick(now);
  if (next_tick_ > last_read_at_ + kMaxTickRegression) {
    discard_backlog();
  }
  Tick tick = std::max(next_tick_.value_or(last_read_at_), last_read_at_ - kMaxBacklog);
  if (tick > last_read_at_) {
    return nullptr;
  }
  if (const std::optional<Timestamp> start = history_.get_retention_start()) {
    tick = std::max(tick, to_tick(*start + filter_length_ + clock_offset_) + 2ms);
  }
  next_tick_ = tick;
  const bool is_valid = !history_.is_empty() && tick < get_first_tick_past_horizon();
  if (tick > last_read_at_ || (!is_valid && last_read_at_ < get_first_tick_past_horizon() + kFeedTimeout)) {
    return nullptr;
  }
  next_tick_ = tick + 1ms;
  measurement_.tick = tick;
  history_.select_phasor_taps(tick - clock_offset_, filter_length_, taps_);
  history_.select_phasor_taps(tick - clock_offset_, 1ms, tick_taps_);
  history_.select_increment_taps(tick - clock_offset_, increment_taps_);
  fill_measurement(is_valid && !taps_.empty());
  if (!samples_.empty() && !history_.is_empty()) {
    fill_samples();
  }
  return &measurement_;
}

SimulatedSource::NoiseSlices SimulatedSource::select_noise(std::uint64_t random_bits) const {
  const auto take_slice = [&] {
    return &noise_table_[std::exchange(random_bits, random_bits / kNoiseOffsetCount) % kNoiseOffsetCount];
  };
  return {take_slice(), take_slice(), take_slice()};
}

ThreePhase SimulatedSource::read_phasors(const Instrument& instrument, std::span<const StateTap> taps,
                                         double noise_deviation, const Phasor* noise) const {
  const ThreePhase phasors = scale_phasors(instrument.compute_phasors(taps), clock_rotation_);
  return {phasors[0] + noise_deviation * noise[0], phasors[1] + noise_deviation * noise[1],
          phasors[2] + noise_deviation * noise[2]};
}

PhaseSamples SimulatedSource::read_increment(const Instrument& instrument, double sample_noise_deviation,
                                             const Phasor* noise) const {
  return add_noise(instrument.compute_values(increment_taps_), kIncrementNoiseGain * sample_noise_deviation, noise);
}

void SimulatedSource::read_core(const Instrument& core, const NoiseSlices& noise, std::size_t channel_index,
                                CoreMeasurement& reading) const {
  const std::size_t noise_index = 3 * channel_index;
  reading.current = read_phasors(core, taps_, kCurrentPhasorNoisePu, noise.phasor + noise_index);
  reading.tick_current =
      read_phasors(core, tick_taps_, kTickNoiseGain * kCurrentPhasorNoisePu, noise.tick_phasor + noise_index);
  reading.increment = read_increment(core, kCurrentSampleNoisePu, noise.increment + noise_index);
}

void SimulatedSource::fill_measurement(bool is_valid) {
  const std::uint64_t bits = random_.draw_bits();
  const NoiseSlices noise = select_noise(bits);
  const NoiseSlices second_core_noise = select_noise(bits >> 32U);
  std::size_t channel_index = 0;
  for (BusMeasurement& bus : measurement_.buses) {
    const Instrument& vt = instruments_[channel_index];
    bus.voltage = read_phasors(vt, taps_, kVoltagePhasorNoisePu, noise.phasor + 3 * channel_index);
    bus.increment = read_increment(vt, kVoltageSampleNoisePu, noise.increment + 3 * channel_index);
    bus.is_valid = is_valid;
    ++channel_index;
  }
  for (std::size_t index = 0; index < second_cores_.size(); ++index, ++channel_index) {
    TerminalMeasurement& terminal = measurement_.terminals[index];
    terminal.is_breaker_closed = taps_.empty() || taps_.front().channels[channel_index].is_breaker_closed;
    read_core(instruments_[channel_index], noise, channel_index, terminal);
    terminal.is_valid = is_valid;
    if (const std::optional<Instrument>& core = second_cores_[index]; core && terminal.second_core) {
      read_core(*core, second_core_noise, channel_index, *terminal.second_core);
      terminal.second_core->is_valid = is_valid;
    }
  }
}

void SimulatedSource::fill_samples() {
  const std::size_t bus_count = measurement_.buses.size();
  for (std::size_t sample_index = 0; sample_index < TickSamples{}.size(); ++sample_index) {
    const StateTap tap = history_.make_sample_tap(get_sample_time(measurement_.tick - clock_offset_, sample_index));
    const std::uint64_t bits = random_.draw_bits();
    const auto read_sample = [&](const Instrument& instrument, std::size_t channel_index, std::size_t core_index) {
      const double deviation = channel_index < bus_count ? kVoltageSampleNoisePu : kCurrentSampleNoisePu;
      samples_[channel_index][core_index][sample_index] =
          add_noise(instrument.compute_values({&tap, 1}), has_sample_noise_ ? deviation : 0,
                    select_noise(bits >> (32 * core_index)).increment + 3 * channel_index);
    };
    for (std::size_t index = 0; index < instruments_.size(); ++index) {
      read_sample(instruments_[index], index, 0);
    }
    for (std::size_t index = 0; index < second_cores_.size(); ++index) {
      if (const std::optional<Instrument>& core = second_cores_[index]) {
        read_sample(*core, bus_count + index, 1);
      }
    }
  }
}

Timestamp SimulatedSource::get_wakeup_time(Tick required_tick) const {
  const Tick past_horizon = get_first_tick_past_horizon();
  if (!next_tick_ || last_read_at_ >= past_horizon + kFeedTimeout) {
    return required_tick;
  }
  Tick wakeup = std::min(required_tick, past_horizon);
  if (const Timestamp start = history_.find_disturbance_start(*next_tick_ - clock_offset_); start != kNever) {
    wakeup = std::min(wakeup, to_tick(start + clock_offset_) + 1ms);
  }
  const bool is_stalled = last_read_at_ >= past_horizon;
  return std::max({wakeup, *next_tick_, last_read_at_ + (is_stalled ? kStallPollInterval : 1ms)});
}

}  // namespace wabp
