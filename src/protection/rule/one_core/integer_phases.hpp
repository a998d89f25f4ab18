#pragma once

#include <bit>

#include "protection/rule/integer_phasor.hpp"

namespace wabp {

using IntegerPhases = std::array<IntegerPhasor, kPhaseCount>;

constexpr std::int64_t kPerMille = 1000;

template <class Function>
IntegerPhases make_phases(Function compute_phase) {
  return {compute_phase(0), compute_phase(1), compute_phase(2)};
}

template <class Block>
IntegerPhases decode_phases(const Block& block) {
  return make_phases([&](std::size_t phase) { return decode_phase(block, phase); });
}

inline IntegerPhases subtract_phases(const IntegerPhases& minuend, const IntegerPhases& subtrahend) {
  return make_phases([&](std::size_t phase) { return minuend[phase] - subtrahend[phase]; });
}

inline std::size_t find_largest_phase(const IntegerPhases& phasors) {
  return std::ranges::max_element(phasors, {}, compute_norm) - phasors.begin();
}

inline std::int64_t compute_max_magnitude(const IntegerPhases& phasors) {
  return compute_magnitude(std::ranges::max(phasors, {}, compute_norm));
}

/// Returns `phasors` minus the multiple of `direction`, within the limits, that is closest to them.
inline IntegerPhases remove_component(const IntegerPhases& phasors, const IntegerPhases& direction,
                                      std::int64_t min_per_mille, std::int64_t max_per_mille) {
  std::int64_t product = 0;
  std::int64_t norm = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    product += compute_dot_product(phasors[phase], direction[phase]);
    norm += compute_norm(direction[phase]);
  }
  const std::int64_t factor = std::clamp(product / (norm / kPerMille + 1), min_per_mille, max_per_mille);
  return make_phases(
      [&](std::size_t phase) { return phasors[phase] - scale_phasor(direction[phase], factor, kPerMille); });
}

inline IntegerPhases select_phases(const IntegerPhases& phasors, unsigned phases) {
  return make_phases([&](std::size_t phase) { return (phases >> phase & 1U) != 0 ? phasors[phase] : IntegerPhasor{}; });
}

/// Returns `phases` of `phasors` minus their mean, which is the zero sequence if they are all three.
inline IntegerPhases remove_common_mode(const IntegerPhases& phasors, unsigned phases) {
  const auto [a, b, c] = select_phases(phasors, phases);
  const IntegerPhasor mean = scale_phasor(a + b + c, 1, std::max(std::popcount(phases), 1));
  return select_phases(subtract_phases(phasors, {mean, mean, mean}), phases);
}

}  // namespace wabp
