#include "adapters/simulated/instrument.hpp"

#include <boost/math/constants/constants.hpp>

#include "core/phasor_math.hpp"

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
}

double Instrument::get_failure_gain(const StateTap& tap, std::size_t phase) const {
  const ChannelState& state = get_state(tap);
  double gain = 1;
  for (std::size_t core = 0; state.ct_condition && core < kMaxCoreCount; ++core) {
    gain *= (core_mask_ >> core & 1U) != 0 ? state.ct_condition->core_gains[core][phase] : 1;
  }
  return gain;
}

ThreePhase Instrument::compute_phasors(std::span<const StateTap> taps) const {
  ThreePhase phasors{};
  for (const StateTap& tap : taps) {
#pragma GCC unroll 3
    for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
      phasors[phase] += tap.phasor_weight.real() * get_failure_gain(tap, phase) * get_state(tap).get_phasor(phase);
    }
  }
  return {multiply_phasor(phasors[0], gains_[0]), multiply_phasor(phasors[1], gains_[1]),
          multiply_phasor(phasors[2], gains_[2])};
}

double Instrument::compute_intact_value(const StateTap& tap, std::size_t phase) const {
  const ChannelState& state = get_state(tap);
  const Phasor value = multiply_phasor(state.get_phasor(phase), tap.phasor_weight) +
                       tap.offset_weight * state.dc_offsets[phase] / kChannelUnitsPerPu;
  return multiply_phasor(value, gains_[phase]).real();
}

PhaseSamples Instrument::compute_values(std::span<const StateTap> taps) const {
  PhaseSamples values{};
  for (const StateTap& tap : taps) {
    for (std::size_t phase = 0; phase < values.size(); ++phase) {
      values[phase] += get_failure_gain(tap, phase) * compute_intact_value(tap, phase);
    }
  }
  return values;
}

}  // namespace wabp
