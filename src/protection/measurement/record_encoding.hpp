#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "common/core/measurement.hpp"
#include "common/core/terminal_record.hpp"

namespace wabp {

/// See BlockCurrents.
struct CurrentUncertainty {
  double error_bound_pu = 0;
  double charging_bound_pu = 0;
  std::uint8_t overcurrent_phases = 0;
};

/// Returns `tick - since` in milliseconds, saturated.
inline std::uint16_t encode_age(Tick tick, Tick since) {
  return static_cast<std::uint16_t>(std::clamp<std::int64_t>((tick - since).count(), 0, UINT16_MAX));
}

/// Returns the exponent whose unit is at most half of a CT's `noise_pu`, and at most 0.002 pu. Lower bits would carry
/// only noise; see journal/record-blocks.md.
inline int compute_min_exponent(double noise_pu) {
  constexpr double kMaxUnit = 8;
  return static_cast<int>(
      std::bit_width(static_cast<unsigned>(std::min(noise_pu * kCurrentUnitsPerPu / 2, kMaxUnit)) / 2));
}

/// Converts finite per-unit values to block floating point. Values beyond the format's range saturate.
template <class Mantissa>
BlockCurrents<Mantissa> encode_currents(const ThreePhase& currents, const CurrentUncertainty& uncertainty,
                                        int min_exponent = 0) {
  constexpr int kDigits = std::numeric_limits<Mantissa>::digits;
  static constexpr double kMaxMantissa = std::numeric_limits<Mantissa>::max();
  constexpr double kMaxUnits = (1U << kCurrentBits) - 1;
  double largest_pu = std::max(uncertainty.error_bound_pu, uncertainty.charging_bound_pu);
  for (const Phasor current : currents) {
    largest_pu = std::max(largest_pu, std::max(std::abs(current.real()), std::abs(current.imag())));
  }
  const auto largest = static_cast<std::uint32_t>(std::min(largest_pu * kCurrentUnitsPerPu, kMaxUnits));
  BlockCurrents<Mantissa> encoded{
      .exponent = static_cast<std::uint8_t>(std::max<int>(std::bit_width(largest >> kDigits), min_exponent))};
  const double scale = static_cast<double>(kCurrentUnitsPerPu) / (1U << encoded.exponent);
  const auto round_value = [scale](double value_pu) {
    const double value = std::min(std::max(value_pu * scale, -kMaxMantissa), kMaxMantissa);
    return static_cast<Mantissa>(value + std::copysign(0.5, value));
  };
  for (std::size_t phase = 0; phase < currents.size(); ++phase) {
    encoded.mantissas[2 * phase] = round_value(currents[phase].real());
    encoded.mantissas[2 * phase + 1] = round_value(currents[phase].imag());
  }
  encoded.error_bound = round_value(uncertainty.error_bound_pu);
  encoded.charging_bound = round_value(uncertainty.charging_bound_pu);
  encoded.overcurrent_phases = uncertainty.overcurrent_phases;
  return encoded;
}

/// Values beyond the format's range saturate.
inline LineVoltages encode_line_voltages(const ThreePhase& voltages) {
  LineVoltages encoded;
  for (std::size_t index = 0; index < encoded.mantissas.size(); ++index) {
    const double part_pu = index % 2 == 0 ? voltages[index / 2].real() : voltages[index / 2].imag();
    encoded.mantissas[index] = static_cast<std::int8_t>(
        std::lround(std::clamp<double>(part_pu * LineVoltages::kUnitsPerPu, -INT8_MAX, INT8_MAX)));
  }
  return encoded;
}

inline double to_per_unit(int mantissa, const PhaseCurrents& currents) {
  return static_cast<double>(mantissa) * static_cast<double>(1U << currents.exponent) / kCurrentUnitsPerPu;
}

inline ThreePhase decode_currents(const PhaseCurrents& currents) {
  ThreePhase phasors;
  for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
    phasors[phase] = {to_per_unit(currents.mantissas[2 * phase], currents),
                      to_per_unit(currents.mantissas[2 * phase + 1], currents)};
  }
  return phasors;
}

/// Returns an EndState::voltage_change. Saturates.
inline std::uint8_t encode_voltage_change(double change_pu) {
  return static_cast<std::uint8_t>(std::min<double>(UINT8_MAX, std::round(change_pu * EndState::kChangeUnitsPerPu)));
}

}  // namespace wabp
