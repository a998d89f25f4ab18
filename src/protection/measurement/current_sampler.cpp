#include "protection/measurement/current_sampler.hpp"

#include "common/core/phasor_math.hpp"
#include "protection/measurement/terminal_monitor.hpp"
#include "protection/measurement/two_cores/onset_detector.hpp"

namespace wabp {

void CurrentSampler::add_tick(const TerminalInput& input, const CurrentCompensator& compensator) {
  const TerminalMeasurement& reading = input.measurement;
  const Phasor rotation = std::numbers::sqrt2 * compute_reference_rotation(frequency_hz_, input.bus.sample.tick);
  ThreePhase change{};
  for (std::size_t phase = 0; phase < change.size(); ++phase) {
    change[phase] = reading.samples[phase] - project_phasor(input.reference_current[phase], rotation);
  }
  const auto [a, b, c] = compensator.compensate_current(change, {});
  changes_[++tick_count_ % changes_.size()] = {a.real(), b.real(), c.real()};
}

CurrentSamples CurrentSampler::encode_samples() const {
  PhaseSamples earlier{};
  for (std::size_t index = 0; index < kEarlierTickCount * earlier.size(); ++index) {
    earlier[index % 3] += get_change(kPersistenceTickCount - 1 + index / 3)[index % 3] / kEarlierTickCount;
  }
  CurrentSamples samples;
  const auto to_mantissa = [&](double value_pu) {
    return std::round(value_pu * kCurrentUnitsPerPu / static_cast<double>(samples.get_scale()));
  };
  double largest_pu = get_max_value(earlier);
  for (std::size_t age = 0; age < samples.latest.size(); ++age) {
    largest_pu = std::max(largest_pu, get_max_value(get_change(age)));
  }
  while (samples.exponent < CurrentSamples::kMaxExponent && to_mantissa(largest_pu) > INT8_MAX) {
    ++samples.exponent;
  }
  const auto encode_value = [&](double value_pu) {
    return static_cast<std::int8_t>(std::clamp<double>(to_mantissa(value_pu), -INT8_MAX, INT8_MAX));
  };
  for (std::size_t age = 0; age < samples.latest.size(); ++age) {
    std::ranges::transform(get_change(age), samples.latest[age].begin(), encode_value);
  }
  std::ranges::transform(earlier, samples.earlier.begin(), encode_value);
  return samples;
}

}  // namespace wabp
