#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>

#include "common/core/terminal_record.hpp"

namespace wabp {

inline constexpr std::size_t kPhaseCount = 3;
inline constexpr unsigned kAllPhases = (1U << kPhaseCount) - 1;

/// In current units.
struct IntegerPhasor {
  std::int64_t real = 0;
  std::int64_t imaginary = 0;

  IntegerPhasor operator+(IntegerPhasor other) const { return {real + other.real, imaginary + other.imaginary}; }
  IntegerPhasor operator-(IntegerPhasor other) const { return {real - other.real, imaginary - other.imaginary}; }
  void operator+=(IntegerPhasor other) { *this = *this + other; }
};

inline IntegerPhasor scale_phasor(IntegerPhasor phasor, std::int64_t numerator, std::int64_t denominator) {
  return {phasor.real * numerator / denominator, phasor.imaginary * numerator / denominator};
}

inline std::int64_t compute_dot_product(IntegerPhasor left, IntegerPhasor right) {
  return left.real * right.real + left.imaginary * right.imaginary;
}

/// Returns `phasor` advanced by 90 degrees.
inline IntegerPhasor get_quadrature(IntegerPhasor phasor) { return {-phasor.imaginary, phasor.real}; }

inline std::int64_t compute_norm(IntegerPhasor phasor) { return compute_dot_product(phasor, phasor); }

/// IEEE 754 square roots are correctly rounded, so the result is the same on every machine.
inline std::int64_t compute_magnitude(IntegerPhasor phasor) {
  return static_cast<std::int64_t>(std::sqrt(static_cast<double>(compute_norm(phasor))));
}

/// Limits the exponent, so that no record can overflow the sums and squares.
template <class Block>
std::int64_t get_scale(const Block& block) {
  using Mantissa = typename decltype(block.mantissas)::value_type;
  return std::int64_t{1} << std::min<int>(block.exponent, kCurrentBits - std::numeric_limits<Mantissa>::digits);
}

template <class Block>
IntegerPhasor decode_phase(const Block& block, std::size_t phase) {
  const std::int64_t scale = get_scale(block);
  return {block.mantissas[2 * phase] * scale, block.mantissas[2 * phase + 1] * scale};
}

}  // namespace wabp
