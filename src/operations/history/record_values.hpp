#pragma once

#include <complex>
#include <numbers>

#include "common/core/terminal_record.hpp"

namespace wabp {

/// In the bit order of TerminalFlag.
inline constexpr std::array kFlagNames = {"breaker_closed", "bad_quality",    "undervoltage", "tripped",
                                          "breaker_failed", "bus_unbalanced", "bus_faulted",  "instrument_failed"};

struct PolarCurrent {
  /// RMS.
  double magnitude_pu = 0;
  double angle_degrees = 0;
};

/// `phase` is 0, 1 or 2.
inline PolarCurrent get_phase_current(const PhaseCurrents& currents, std::size_t phase) {
  const std::complex<double> mantissa(currents.mantissas.at(2 * phase), currents.mantissas.at(2 * phase + 1));
  return {std::ldexp(std::abs(mantissa) / kCurrentUnitsPerPu, currents.exponent),
          std::arg(mantissa) * 180 / std::numbers::pi};
}

}  // namespace wabp
