#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

#include "common/core/measurement.hpp"
#include "common/core/rotation_cache.hpp"

namespace wabp {

inline ThreePhase add_phasors(const ThreePhase& left, const ThreePhase& right) {
  return {left[0] + right[0], left[1] + right[1], left[2] + right[2]};
}

inline ThreePhase subtract_phasors(const ThreePhase& left, const ThreePhase& right) {
  return {left[0] - right[0], left[1] - right[1], left[2] - right[2]};
}

/// Unlike operator*, has no slow path for infinities.
inline Phasor multiply_phasor(Phasor left, Phasor right) {
  return {left.real() * right.real() - left.imag() * right.imag(),
          left.real() * right.imag() + left.imag() * right.real()};
}

/// Returns the component of `phasor` along `direction`, times the magnitude of `direction`.
inline double project_phasor(Phasor phasor, Phasor direction) {
  return multiply_phasor(phasor, std::conj(direction)).real();
}

inline ThreePhase scale_phasors(const ThreePhase& phasors, Phasor factor) {
  return {multiply_phasor(phasors[0], factor), multiply_phasor(phasors[1], factor),
          multiply_phasor(phasors[2], factor)};
}

template <class Target, class Source>
std::array<std::complex<Target>, 3> convert_precision(const std::array<std::complex<Source>, 3>& phasors) {
  return {std::complex<Target>(phasors[0]), std::complex<Target>(phasors[1]), std::complex<Target>(phasors[2])};
}

/// Unlike std::abs, does not guard against overflow.
inline double get_magnitude(Phasor phasor) { return std::sqrt(std::norm(phasor)); }

inline double get_max_magnitude(const ThreePhase& phasors) {
  return std::sqrt(std::max(std::max(std::norm(phasors[0]), std::norm(phasors[1])), std::norm(phasors[2])));
}

inline double get_min_magnitude(const ThreePhase& phasors) {
  return std::sqrt(std::min(std::min(std::norm(phasors[0]), std::norm(phasors[1])), std::norm(phasors[2])));
}

/// Returns the sum over the phases of `voltage * conj(current)`.
inline Phasor compute_complex_power(const ThreePhase& voltage, const ThreePhase& current) {
  return multiply_phasor(voltage[0], std::conj(current[0])) + multiply_phasor(voltage[1], std::conj(current[1])) +
         multiply_phasor(voltage[2], std::conj(current[2]));
}

inline Phasor compute_positive_sequence(const ThreePhase& phasors) {
  constexpr Phasor kLead(-0.5, std::numbers::sqrt3 / 2);
  return (phasors[0] + multiply_phasor(kLead, phasors[1]) + multiply_phasor(std::conj(kLead), phasors[2])) / 3.0;
}

/// Returns exp(-j w `time`) for the nominal frequency.
inline Phasor compute_reference_rotation(double frequency_hz, Timestamp time) {
  // Thirty seconds hold whole cycles of every nominal frequency, including 16.7 Hz.
  const std::chrono::duration<double> phase_time = time.time_since_epoch() % 30s;
  return compute_cached_rotation(-2 * std::numbers::pi * frequency_hz * phase_time.count());
}

inline double sum_norms(const ThreePhase& phasors) { return compute_complex_power(phasors, phasors).real(); }

/// Returns the root sum square of the positive and negative sequences, which no vector group changes.
inline double get_aerial_magnitude(const ThreePhase& phasors) {
  const auto& [a, b, c] = phasors;
  return std::sqrt(std::norm(a - b) + std::norm(b - c) + std::norm(c - a)) / 3;
}

}  // namespace wabp
