#pragma once

#include <vector>

#include "core/measurement.hpp"

namespace wabp {

/// Multiplies one terminal's samples, with their DC offset, by the real parts of `gain` after `from` and up to `until`.
struct WaveformGain {
  /// In Measurement::terminals.
  std::size_t terminal_index = 0;
  ThreePhase gain{};
  Timestamp from;
  Timestamp until;
};

/// Replaces unfiltered `measurements` with what PhasorEstimator makes of their waveforms, as on a process bus. Those of
/// its first window stay unchanged. `has_dc_offset` keeps each current continuous at a step.
void apply_fourier_filter(std::vector<Measurement>& measurements, double frequency_hz, bool has_dc_offset,
                          const std::vector<WaveformGain>& gains);

}  // namespace wabp
