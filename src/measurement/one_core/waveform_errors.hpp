#pragma once

#include "measurement/bus_sample.hpp"

namespace wabp {

/// Bounds the errors of phasors that are estimated from waveforms.
class WaveformErrorTracker {
 public:
  /// Updates `offset_bounds_pu` and `tick_noise_gain`, which hold the values of the previous tick.
  void update_sample(BusSample& sample);

 private:
  /// The mean square of the tick currents' mismatch while the bus is healthy.
  double noise_norm_ = 0;
  int sample_count_ = 0;
};

}  // namespace wabp
