#include "platform/adapters/simulated/simulated_source.hpp"

#include <algorithm>
#include <boost/math/constants/constants.hpp>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

using boost::math::double_constants::two_pi;

constexpr Instrument::AccuracyClass kVtAccuracy{0.002, -6, 6};
/// Class 5P. The exciting current lags, so with a resistive burden the output leads.
constexpr Instrument::AccuracyClass kCtAccuracy{0.01, 0, 60};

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
/// A drift changes the offset by less between two updates.
constexpr Duration kMinClockStep = 1ms;
/// A substation sleeps for at most 18 ms, so it sees a clock error that lasts this long on its host's clock.
constexpr Duration kInvalidTimeAfterStep = 40ms;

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
      samples_(config.is_sampled ? config.bus_count + config.terminal_count : 0) {
  measurement_.buses.resize(config.bus_count);
  measurement_.terminals.resize(config.terminal_count);
  for (std::size_t index = 0; index < config.bus_count; ++index) {
    vts_.emplace_back(index, 0, kVtAccuracy, random_);
  }
  // With these generators, a first core is the same whether or not any CT has a second one.
  Random second_core_random(config.seed + 1, ~std::uint64_t{to_underlying(config.substation)});
  const std::uint64_t saturation_seed = second_core_random.draw_bits();
  const auto add_core = [&](const Instrument& instrument) {
    const std::size_t stream = kMaxCoreCount * instrument.get_channel_index() + instrument.get_core_index();
    cores_.emplace_back(instrument, frequency_hz_, Random(saturation_seed, stream));
  };
  cores_.reserve(kMaxCoreCount * config.terminal_count);
  for (std::size_t index = 0; index < config.terminal_count; ++index) {
    const std::size_t channel_index = config.bus_count + index;
    const bool has_two_cores = index < config.has_second_core.size() && config.has_second_core[index];
    add_core(
        {channel_index, has_two_cores ? Instrument::kFirstCoreMask : Instrument::kOnlyCoreMask, kCtAccuracy, random_});
    if (has_two_cores) {
      add_core({channel_index, Instrument::kSecondCoreMask, kCtAccuracy, second_core_random});
      measurement_.terminals[index].second_core.emplace();
    }
  }
  taps_.reserve(filter_length_ / 1ms + 1);
  tick_taps_.reserve(2);
  increment_taps_.reserve(4);
}

void SimulatedSource::set_clock_offset(Duration offset) {
  if (std::exchange(clock_offset_, offset) == offset) {
    return;
  }
  const Phasor rotation = std::polar(1.0, -two_pi * frequency_hz_ * std::chrono::duration<double>(offset).count());
  for (Instrument& vt : vts_) {
    vt.set_clock_rotation(rotation);
  }
  for (CtCore& core : cores_) {
    core.set_clock_rotation(rotation);
  }
}

void SimulatedSource::follow_clock_offset(Duration offset) {
  if (measurement_.tick != Tick{} && std::chrono::abs(offset - clock_offset_) >= kMinClockStep) {
    remaining_invalid_time_ = kInvalidTimeAfterStep;
  }
  set_clock_offset(offset);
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
  if (!taps_.empty()) {
    sample_tap_ = history_.make_sample_tap(tick - clock_offset_);
  }
  fill_measurement(is_valid && !taps_.empty() && remaining_invalid_time_ == Duration{});
  remaining_invalid_time_ = std::max<Duration>(remaining_invalid_time_ - 1ms, {});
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

PhaseSamples SimulatedSource::read_increment(const Instrument& instrument, double sample_noise_deviation,
                                             const Phasor* noise) const {
  return add_noise(instrument.compute_values(increment_taps_), kIncrementNoiseGain * sample_noise_deviation, noise);
}

void SimulatedSource::read_core(const CtCore& core, const NoiseSlices& noise, CoreMeasurement& reading) const {
  const Instrument& instrument = core.get_instrument();
  const std::size_t noise_index = 3 * instrument.get_channel_index();
  instrument.read_phasors(taps_, kCurrentPhasorNoisePu, noise.phasor + noise_index, reading.current);
  instrument.read_phasors(tick_taps_, kTickNoiseGain * kCurrentPhasorNoisePu, noise.tick_phasor + noise_index,
                          reading.tick_current);
  reading.increment = read_increment(instrument, kCurrentSampleNoisePu, noise.increment + noise_index);
  reading.samples = add_noise(instrument.compute_values({&sample_tap_, taps_.empty() ? 0U : 1U}), kCurrentSampleNoisePu,
                              noise.tick_phasor + noise_index);
  reading.has_samples = true;
  reading.second_harmonic_pu = 0;
  reading.distortion_pu = {};
  if (const std::optional<PhasorEstimate>& excitation = core.get_excitation_estimate()) {
    const PhasorEstimate unsaturated{.fundamental = reading.current,
                                     .last_tick = reading.tick_current,
                                     .increment = reading.increment,
                                     .samples = reading.samples};
    reading = make_core_measurement(subtract_estimates(unsaturated, *excitation));
  }
}

void SimulatedSource::fill_measurement(bool is_valid) {
  const std::uint64_t bits = random_.draw_bits();
  const std::array noise{select_noise(bits), select_noise(bits >> 32U)};
  for (std::size_t index = 0; index < vts_.size(); ++index) {
    BusMeasurement& bus = measurement_.buses[index];
    vts_[index].read_phasors(taps_, kVoltagePhasorNoisePu, noise[0].phasor + 3 * index, bus.voltage);
    bus.increment = read_increment(vts_[index], kVoltageSampleNoisePu, noise[0].increment + 3 * index);
    bus.is_valid = is_valid;
  }
  for (CtCore& core : cores_) {
    const Instrument& instrument = core.get_instrument();
    TerminalMeasurement& terminal = measurement_.terminals[instrument.get_channel_index() - vts_.size()];
    terminal.is_breaker_closed = taps_.empty() || instrument.get_state(taps_.front()).is_breaker_closed;
    if (!taps_.empty()) {
      const ChannelState& state = instrument.get_state(taps_.front());
      terminal.open_disconnectors = state.open_disconnectors;
      terminal.unknown_disconnectors = state.unknown_disconnectors;
      terminal.has_position = state.has_position;
      const auto valid = static_cast<std::uint8_t>(kSimulatedTripInputMask & ~state.invalid_trip_inputs);
      terminal.trip_inputs = {kSimulatedTripInputMask, valid,
                              static_cast<std::uint8_t>(valid & state.asserted_trip_inputs)};
      core.advance_tick(history_, state, measurement_.tick, clock_offset_);
    }
    CoreMeasurement& reading =
        instrument.get_core_index() == 1 && terminal.second_core ? *terminal.second_core : terminal;
    read_core(core, noise[instrument.get_core_index()], reading);
    reading.is_valid = is_valid;
  }
}

void SimulatedSource::fill_samples() {
  for (std::size_t sample_index = 0; sample_index < TickSamples{}.size(); ++sample_index) {
    const StateTap tap = history_.make_sample_tap(get_sample_time(measurement_.tick - clock_offset_, sample_index));
    const std::uint64_t bits = random_.draw_bits();
    const std::array noise{select_noise(bits), select_noise(bits >> 32U)};
    const auto store_sample = [&](const Instrument& instrument, double deviation, const PhaseSamples& excitation) {
      const std::size_t channel_index = instrument.get_channel_index();
      PhaseSamples& sample = samples_[channel_index][instrument.get_core_index()][sample_index];
      sample = add_noise(instrument.compute_values({&tap, 1}), has_sample_noise_ ? deviation : 0,
                         noise[instrument.get_core_index()].increment + 3 * channel_index);
      std::ranges::transform(sample, excitation, sample.begin(), std::minus{});
    };
    for (const Instrument& vt : vts_) {
      store_sample(vt, kVoltageSampleNoisePu, {});
    }
    for (const CtCore& core : cores_) {
      store_sample(core.get_instrument(), kCurrentSampleNoisePu, core.get_excitation_samples()[sample_index]);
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
