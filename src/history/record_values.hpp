#pragma once

#include <complex>

#include "core/terminal_record.hpp"

namespace wabp {

/// In the bit order of TerminalFlag.
inline constexpr std::array kFlagNames = {"breaker_closed", "bad_quality",    "voltage_disturbed", "tripped",
                                          "breaker_failed", "bus_unbalanced", "bus_faulted",       "instrument_failed"};

/// Returns the RMS phasor of phase 0, 1 or 2 in per unit.
inline std::complex<double> get_phase_current(const PhaseCurrents& currents, std::size_t phase) {
  return std::complex<double>(currents.mantissas.at(2 * phase), currents.mantissas.at(2 * phase + 1)) *
         std::ldexp(1.0 / kCurrentUnitsPerPu, currents.exponent);
}

}  // namespace wabp
