#include "closed_loop/harness/fourier_filter.hpp"

#include <numbers>

#include "adapters/phasor/phasor_estimator.hpp"
#include "core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr Duration kWaveformSampleInterval = 250us;
constexpr std::size_t kWaveformSampleCount = 128;

template <class Getter>
void filter_channel(std::vector<Measurement>& measurements, double frequency_hz, Getter get_phasors) {
  PhasorEstimator estimator({frequency_hz, 1ms, kWaveformSampleCount});
  for (Measurement& measurement : measurements) {
    ThreePhase& phasors = get_phasors(measurement);
    for (Timestamp time = measurement.tick - 1ms; time < measurement.tick;) {
      time += kWaveformSampleInterval;
      const double angle = 2 * std::numbers::pi * frequency_hz * to_milliseconds(time.time_since_epoch()) / 1000;
      const ThreePhase rotated = scale_phasors(phasors, std::polar(std::numbers::sqrt2, angle));
      estimator.add_sample(time, {rotated[0].real(), rotated[1].real(), rotated[2].real()});
    }
    if (const auto estimate = estimator.estimate_phasors(measurement.tick)) {
      phasors = estimate->fundamental;
    }
  }
}

}  // namespace

void apply_fourier_filter(std::vector<Measurement>& measurements, double frequency_hz) {
  for (std::size_t index = 0; index < measurements.front().buses.size(); ++index) {
    filter_channel(measurements, frequency_hz,
                   [=](Measurement& measurement) -> ThreePhase& { return measurement.buses[index].voltage; });
  }
  for (std::size_t index = 0; index < measurements.front().terminals.size(); ++index) {
    filter_channel(measurements, frequency_hz,
                   [=](Measurement& measurement) -> ThreePhase& { return measurement.terminals[index].current; });
  }
}

}  // namespace wabp
