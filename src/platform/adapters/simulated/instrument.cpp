#include "platform/adapters/simulated/instrument.hpp"

#include <boost/math/constants/constants.hpp>

namespace wabp {

bool has_second_core(TerminalId terminal, double one_core_percent, std::uint64_t seed) {
  constexpr std::uint64_t kFirstRandomStream = 0x636f7265'00000000;
  return !Random(seed, kFirstRandomStream + to_underlying(terminal)).draw_bernoulli(one_core_percent / 100);
}

Instrument::Instrument(std::size_t channel_index, unsigned core_mask, const AccuracyClass& accuracy, Random& random)
    : channel_index_(channel_index), core_mask_(core_mask) {
  for (Phasor& gain : gains_) {
    const double ratio = 1 + accuracy.max_ratio_error * random.draw_uniform(-1, 1);
    const double lead_minutes = random.draw_uniform(accuracy.min_lead_minutes, accuracy.max_lead_minutes);
    gain = std::polar(ratio, lead_minutes / 60 * boost::math::double_constants::degree);
  }
  phasor_gains_ = gains_;
}

double Instrument::get_failure_gain(const StateTap& tap, std::size_t phase) const {
  const ChannelState& state = get_state(tap);
  double gain = 1;
  for (std::size_t core = 0; state.ct_condition && core < kMaxCoreCount; ++core) {
    gain *= (core_mask_ >> core & 1U) != 0 ? state.ct_condition->core_gains[core][phase] : 1;
  }
  return gain;
}

void Instrument::read_phasors(std::span<const StateTap> taps, double noise_deviation, const Phasor* noise,
                              ThreePhase& phasors) const {
  std::array<double, 6> parts{};
  for (const StateTap& tap : taps) {
    const ChannelState& state = get_state(tap);
    const double weight = tap.phasor_weight.real() / kChannelUnitsPerPu;
#pragma GCC unroll 6
    for (std::size_t index = 0; index < parts.size(); ++index) {
      parts[index] += weight * (state.ct_condition ? get_failure_gain(tap, index / 2) : 1) * state.parts[index];
    }
  }
#pragma GCC unroll 3
  for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
    phasors[phase] = multiply_phasor({parts[2 * phase], parts[2 * phase + 1]}, phasor_gains_[phase]) +
                     noise_deviation * noise[phase];
  }
}

double Instrument::compute_intact_value(const StateTap& tap, std::size_t phase) const {
  const ChannelState& state = get_state(tap);
  const Phasor value = multiply_phasor(state.get_phasor(phase), tap.phasor_weight) +
                       tap.offset_weight * state.dc_offsets[phase] / kChannelUnitsPerPu;
  return multiply_phasor(value, gains_[phase]).real();
}

[[gnu::flatten]] PhaseSamples Instrument::compute_values(std::span<const StateTap> taps) const {
  PhaseSamples values{};
  for (const StateTap& tap : taps) {
    const bool is_intact = !get_state(tap).ct_condition;
#pragma GCC unroll 3
    for (std::size_t phase = 0; phase < values.size(); ++phase) {
      values[phase] += (is_intact ? 1 : get_failure_gain(tap, phase)) * compute_intact_value(tap, phase);
    }
  }
  return values;
}

}  // namespace wabp
