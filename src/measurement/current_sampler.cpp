#include "measurement/current_sampler.hpp"

#include "core/phasor_math.hpp"
#include "measurement/terminal_monitor.hpp"

namespace wabp {
namespace {

/// Three ticks include the half cycle of 50 and of 60 Hz, after which a saturated CT conducts again.
constexpr std::size_t kEarlierTickCount = 3;
/// In each tick.
constexpr double kOnsetEnergyRetention = 0.95;

}  // namespace

void CurrentSampler::add_tick(const TerminalInput& input, const CurrentCompensator& compensator) {
  const TerminalMeasurement& reading = input.measurement;
  const PhaseSamples& voltage_increment = input.bus.measurement.increment;
  const Phasor rotation = std::numbers::sqrt2 * compute_reference_rotation(frequency_hz_, input.bus.sample.tick);
  ThreePhase change{};
  incremental_energy_ *= kOnsetEnergyRetention;
  for (std::size_t phase = 0; phase < change.size(); ++phase) {
    change[phase] = reading.samples[phase] - project_phasor(input.reference_current[phase], rotation);
    incremental_energy_ += voltage_increment[phase] * reading.increment[phase];
  }
  const auto [a, b, c] = compensator.compensate_current(change, {});
  const double increment_pu = get_max_value(reading.increment);
  const double superimposed_pu = get_max_magnitude(subtract_phasors(reading.current, input.reference_current));
  const bool is_onset = onsets_.detect_onset(input.bus.sample.tick, increment_pu, kMinActiveCurrentPu);
  entries_[++tick_count_ % entries_.size()] = {
      {a.real(), b.real(), c.real()},
      std::max(increment_pu, std::numbers::sqrt2 * superimposed_pu),
      std::max(get_max_value(voltage_increment),
               std::numbers::sqrt2 * get_max_magnitude(input.bus.superimposed_voltage)),
      is_onset && incremental_energy_ > kMinActiveVoltagePu * increment_pu};
}

bool CurrentSampler::has_other_event() const {
  Entry recent;
  Entry other;
  for (std::size_t age = 0; age < entries_.size(); ++age) {
    const Entry& entry = get_entry(age);
    // The size of an event that has only begun is unknown.
    if (age < kPersistenceTickCount && entry.is_reverse_onset) {
      return true;
    }
    Entry& peak = age < kPersistenceTickCount ? recent : other;
    peak.current_pu = std::max(peak.current_pu, entry.current_pu);
    peak.voltage_pu = std::max(peak.voltage_pu, entry.voltage_pu);
  }
  return other.current_pu > std::max(kMinActiveCurrentPu, kActiveRatio * recent.current_pu) ||
         (recent.current_pu < kMaxWeakCurrentPu &&
          other.voltage_pu > std::max(kMinActiveVoltagePu, kActiveRatio * recent.voltage_pu));
}

CurrentSamples CurrentSampler::encode_samples() const {
  const PhaseSamples& present = get_entry(0).change;
  PhaseSamples earlier{};
  for (std::size_t index = 0; index < kEarlierTickCount * earlier.size(); ++index) {
    earlier[index % 3] += get_entry(kPersistenceTickCount + index / 3).change[index % 3] / kEarlierTickCount;
  }
  CurrentSamples samples{.has_other_event = has_other_event()};
  const auto to_mantissa = [&](double value_pu) {
    return std::round(value_pu * kCurrentUnitsPerPu / static_cast<double>(samples.get_scale()));
  };
  const double largest_pu = std::max(get_max_value(present), get_max_value(earlier));
  while (samples.exponent < CurrentSamples::kMaxExponent && to_mantissa(largest_pu) > INT8_MAX) {
    ++samples.exponent;
  }
  const auto encode_value = [&](double value_pu) {
    return static_cast<std::int8_t>(std::clamp<double>(to_mantissa(value_pu), -INT8_MAX, INT8_MAX));
  };
  std::ranges::transform(present, samples.present.begin(), encode_value);
  std::ranges::transform(earlier, samples.earlier.begin(), encode_value);
  return samples;
}

}  // namespace wabp
