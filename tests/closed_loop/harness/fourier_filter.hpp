#pragma once

#include <vector>

#include "core/measurement.hpp"

namespace wabp {

/// Replaces unfiltered `measurements` with what PhasorEstimator makes of their waveforms, as on a process bus. Those of
/// its first window stay unchanged. `has_dc_offset` keeps each current continuous at a step.
void apply_fourier_filter(std::vector<Measurement>& measurements, double frequency_hz, bool has_dc_offset);

}  // namespace wabp
