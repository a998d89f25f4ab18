#include "adapters/simulated/simulated_source.hpp"

#include <algorithm>
#include <boost/math/constants/constants.hpp>

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

using boost::math::double_constants::degree;
using boost::math::double_constants::two_pi;

struct InstrumentModel {
  double max_ratio_error = 0;
  double max_angle_error = 0;
  double noise_deviation_pu = 0;
  /// A larger step wakes an idle substation.
  double disturbance_pu = 0;
};

constexpr InstrumentModel kVoltageTransformer{0.002, 0.1 * degree, 0.0001, 0.01};
constexpr InstrumentModel kCurrentTransformer{0.005, 0.3 * degree, 0.002, 0.05};

/// One update for each tick of the lookahead, the filter and a reader's delay. Older updates are dropped, and the ticks
/// that need them are skipped.
constexpr std::size_t kSegmentCapacity = 192;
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

ThreePhase draw_gains(const InstrumentModel& model, Random& random) {
  ThreePhase gains;
  for (Phasor& gain : gains) {
    const double ratio = 1 + model.max_ratio_error * random.draw_uniform(-1, 1);
    gain = std::polar(ratio / kChannelUnitsPerPu, model.max_angle_error * random.draw_uniform(-1, 1));
  }
  return gains;
}

bool is_step(const ChannelState& before, const ChannelState& after, const InstrumentModel& model) {
  const double threshold = model.disturbance_pu * kChannelUnitsPerPu;
  for (std::size_t part = 0; part < before.parts.size(); part += 2) {
    const Phasor change{static_cast<double>(after.parts[part]) - before.parts[part],
                        static_cast<double>(after.parts[part + 1]) - before.parts[part + 1]};
    if (std::norm(change) > threshold * threshold) {
      return true;
    }
  }
  return before.is_breaker_closed != after.is_breaker_closed;
}

const InstrumentModel& get_instrument_model(const Measurement& measurement, std::size_t channel_index) {
  return channel_index < measurement.buses.size() ? kVoltageTransformer : kCurrentTransformer;
}

}  // namespace

SimulatedSource::SimulatedSource(const SimulatedSourceConfig& config)
    : frequency_hz_(config.frequency_hz),
      filter_length_(config.is_filtered ? get_filter_length(config.frequency_hz) : 1ms),
      random_(~config.seed, to_underlying(config.substation)),
      noise_table_(get_noise_table()),
      segments_(kSegmentCapacity),
      channel_states_(kSegmentCapacity * (config.bus_count + config.terminal_count)) {
  measurement_.buses.resize(config.bus_count);
  measurement_.terminals.resize(config.terminal_count);
  for (std::size_t index = 0; index < config.bus_count + config.terminal_count; ++index) {
    instrument_gains_.push_back(draw_gains(get_instrument_model(measurement_, index), random_));
  }
  gains_ = instrument_gains_;
  taps_.reserve(filter_length_ / 1ms + 1);
  tick_taps_.reserve(2);
}

bool SimulatedSource::add_update(const StationUpdate& update) {
  if (update.channels.empty() || update.channels.size() != gains_.size()) {
    return false;
  }
  // The tick's own measurement already holds one tick of the new state.
  Segment segment{.start = update.effective_tick - 1ms};
  if (!segments_.empty() && segments_.back().start > segment.start) {
    return false;
  }
  if (!segments_.empty() && segments_.back().start == segment.start) {
    segments_.pop_back();
  }
  if (!segments_.empty()) {
    const std::size_t previous_offset = segments_.back().channel_offset;
    segment.channel_offset = (previous_offset + gains_.size()) % channel_states_.size();
    for (std::size_t index = 0; index < gains_.size() && !segment.is_disturbance; ++index) {
      segment.is_disturbance = is_step(channel_states_[previous_offset + index], update.channels[index],
                                       get_instrument_model(measurement_, index));
    }
  }
  std::copy(update.channels.begin(), update.channels.end(), &channel_states_[segment.channel_offset]);
  segments_.push_back(segment);
  return true;
}

void SimulatedSource::set_clock_offset(Duration offset) {
  if (std::exchange(clock_offset_, offset) == offset) {
    return;
  }
  const Phasor rotation = std::polar(1.0, -two_pi * frequency_hz_ * std::chrono::duration<double>(offset).count());
  for (std::size_t index = 0; index < gains_.size(); ++index) {
    std::ranges::transform(instrument_gains_[index], gains_[index].begin(),
                           [&](Phasor gain) { return gain * rotation; });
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
  if (segments_.full()) {
    tick = std::max(tick, to_tick(segments_.front().start + filter_length_ + clock_offset_) + 1ms);
  }
  next_tick_ = tick;
  const bool is_valid = !segments_.empty() && tick < get_first_tick_past_horizon();
  if (tick > last_read_at_ || (!is_valid && last_read_at_ < get_first_tick_past_horizon() + kFeedTimeout)) {
    return nullptr;
  }
  next_tick_ = tick + 1ms;
  measurement_.tick = tick;
  select_taps(tick - clock_offset_, filter_length_, taps_);
  select_taps(tick - clock_offset_, 1ms, tick_taps_);
  fill_measurement(is_valid && !taps_.empty());
  return &measurement_;
}

void SimulatedSource::select_taps(Timestamp true_time, Duration length, std::vector<FilterTap>& taps) const {
  taps.clear();
  const Timestamp window_start = true_time - length;
  const double scale = 1 / static_cast<double>(length.count());
  Timestamp end = true_time;
  for (auto segment = segments_.rbegin(); segment != segments_.rend() && end > window_start; ++segment) {
    if (segment->start < end) {
      const Timestamp start = std::max(segment->start, window_start);
      taps.push_back({&channel_states_[segment->channel_offset], static_cast<double>((end - start).count()) * scale});
      end = start;
    }
  }
}

ThreePhase SimulatedSource::compute_phasors(std::span<const FilterTap> taps, std::size_t channel_index,
                                            double noise_deviation, const Phasor* noise) const {
  std::array<double, 6> parts{};
  for (const FilterTap& tap : taps) {
#pragma GCC unroll 6
    for (std::size_t index = 0; index < parts.size(); ++index) {
      parts[index] += tap.weight * tap.channels[channel_index].parts[index];
    }
  }
  ThreePhase phasors;
  for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
    phasors[phase] = multiply_phasor({parts[2 * phase], parts[2 * phase + 1]}, gains_[channel_index][phase]) +
                     noise_deviation * noise[3 * channel_index + phase];
  }
  return phasors;
}

void SimulatedSource::fill_measurement(bool is_valid) {
  const std::uint64_t bits = random_.draw_bits();
  const Phasor* noise = &noise_table_[bits % kNoiseOffsetCount];
  const Phasor* tick_noise = &noise_table_[bits / kNoiseOffsetCount % kNoiseOffsetCount];
  std::size_t channel_index = 0;
  for (BusMeasurement& bus : measurement_.buses) {
    bus.voltage = compute_phasors(taps_, channel_index++, kVoltageTransformer.noise_deviation_pu, noise);
    bus.is_valid = is_valid;
  }
  for (TerminalMeasurement& terminal : measurement_.terminals) {
    terminal.is_breaker_closed = taps_.empty() || taps_.front().channels[channel_index].is_breaker_closed;
    terminal.tick_current =
        compute_phasors(tick_taps_, channel_index, kTickNoiseGain * kCurrentTransformer.noise_deviation_pu, tick_noise);
    terminal.current = compute_phasors(taps_, channel_index++, kCurrentTransformer.noise_deviation_pu, noise);
    terminal.is_valid = is_valid;
  }
}

Timestamp SimulatedSource::get_wakeup_time(Tick required_tick) const {
  const Tick past_horizon = get_first_tick_past_horizon();
  if (!next_tick_ || last_read_at_ >= past_horizon + kFeedTimeout) {
    return required_tick;
  }
  Tick wakeup = std::min(required_tick, past_horizon);
  const Timestamp window_start = *next_tick_ - clock_offset_ - filter_length_;
  for (auto segment = segments_.rbegin(); segment != segments_.rend() && segment->start >= window_start; ++segment) {
    if (segment->is_disturbance) {
      wakeup = std::min(wakeup, to_tick(segment->start + clock_offset_) + 1ms);
    }
  }
  const bool is_stalled = last_read_at_ >= past_horizon;
  return std::max({wakeup, *next_tick_, last_read_at_ + (is_stalled ? kStallPollInterval : 1ms)});
}

}  // namespace wabp
