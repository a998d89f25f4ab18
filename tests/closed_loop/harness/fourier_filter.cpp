#include "closed_loop/harness/fourier_filter.hpp"

#include <numbers>

#include "adapters/phasor/phasor_estimator.hpp"
#include "core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr Duration kWaveformSampleInterval = 250us;
constexpr std::size_t kWaveformSampleCount = 128;
constexpr double kOffsetTimeConstantMs = 40;

Phasor compute_rotation(Timestamp time, double frequency_hz) {
  return std::polar(std::numbers::sqrt2,
                    2 * std::numbers::pi * frequency_hz * to_milliseconds(time.time_since_epoch()) / 1000);
}

/// Samples one channel's waveform and estimates its phasors.
class ChannelFilter {
 public:
  ChannelFilter(const ThreePhase& initial, double frequency_hz, bool has_dc_offset, std::vector<WaveformGain> gains)
      : estimator_({frequency_hz, 1ms, kWaveformSampleCount}),
        phasors_(initial),
        frequency_hz_(frequency_hz),
        has_dc_offset_(has_dc_offset),
        gains_(std::move(gains)) {}

  PhasorEstimate filter_tick(Tick tick, const ThreePhase& phasors) {
    Timestamp time = tick - 1ms;
    if (has_dc_offset_) {
      offsets_ = subtract_phasors(
          offsets_, scale_phasors(subtract_phasors(phasors, phasors_), compute_rotation(time, frequency_hz_)));
    }
    phasors_ = phasors;
    while (time < tick) {
      time += kWaveformSampleInterval;
      offsets_ = scale_phasors(offsets_, 1 - to_milliseconds(kWaveformSampleInterval) / kOffsetTimeConstantMs);
      const ThreePhase values =
          subtract_phasors(offsets_, scale_phasors(phasors, -compute_rotation(time, frequency_hz_)));
      estimator_.add_sample(time, apply_gains(time, {values[0].real(), values[1].real(), values[2].real()}));
    }
    return estimator_.estimate_phasors(tick).value_or(PhasorEstimate{.fundamental = phasors, .last_tick = phasors});
  }

 private:
  PhaseSamples apply_gains(Timestamp time, PhaseSamples samples) const {
    for (const WaveformGain& gain : gains_) {
      for (std::size_t phase = 0; time > gain.from && time <= gain.until && phase < samples.size(); ++phase) {
        samples[phase] *= gain.gain[phase].real();
      }
    }
    return samples;
  }

  PhasorEstimator estimator_;
  ThreePhase phasors_;
  /// In their real parts.
  ThreePhase offsets_{};
  double frequency_hz_;
  bool has_dc_offset_;
  std::vector<WaveformGain> gains_;
};

}  // namespace

void apply_fourier_filter(std::vector<Measurement>& measurements, double frequency_hz, bool has_dc_offset,
                          const std::vector<WaveformGain>& gains) {
  for (std::size_t index = 0; index < measurements.front().buses.size(); ++index) {
    ChannelFilter filter(measurements.front().buses[index].voltage, frequency_hz, false, {});
    for (Measurement& measurement : measurements) {
      ThreePhase& voltage = measurement.buses[index].voltage;
      voltage = filter.filter_tick(measurement.tick, voltage).fundamental;
    }
  }
  for (std::size_t index = 0; index < measurements.front().terminals.size(); ++index) {
    std::vector<WaveformGain> terminal_gains = gains;
    std::erase_if(terminal_gains, [&](const WaveformGain& gain) { return gain.terminal_index != index; });
    ChannelFilter filter(measurements.front().terminals[index].current, frequency_hz, has_dc_offset, terminal_gains);
    for (Measurement& measurement : measurements) {
      TerminalMeasurement& terminal = measurement.terminals[index];
      const PhasorEstimate estimate = filter.filter_tick(measurement.tick, terminal.current);
      terminal.current = estimate.fundamental;
      terminal.tick_current = estimate.last_tick;
      terminal.second_harmonic_pu = get_max_magnitude(estimate.second_harmonic);
    }
  }
}

}  // namespace wabp
