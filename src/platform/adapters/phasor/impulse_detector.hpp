#pragma once

#include "common/core/measurement.hpp"
#include "common/core/static_vector.hpp"

namespace wabp {

/// Finds the pulses in one phase's waveform that are too short to be half waves of the power frequency, such as a
/// lightning surge or a corrupt sample. Each stays in the one-cycle phasor for a window after it has ended.
class ImpulseDetector {
 public:
  /// `window_length` is that of the phasor filter.
  ImpulseDetector(double frequency_hz, Duration window_length)
      : frequency_hz_(frequency_hz), window_length_(window_length) {}

  /// `increment` is the sample at `time` minus the waveform one cycle earlier. `interval` is the time since the
  /// previous sample.
  void add_increment(Timestamp time, Duration interval, double increment);
  /// Returns a bound on what the impulses add to the phasor.
  double get_phasor_error() const { return phasor_error_ + flowing_error_; }
  void clear_samples() { *this = {frequency_hz_, window_length_}; }

 private:
  struct Impulse {
    Timestamp end_time;
    Phasor fundamental;
  };

  /// Returns the signed magnitude that a pulse of `area` adds to the phasor.
  double compute_fundamental(double area) const;
  void end_pulse(Timestamp time);
  void update_phasor_error();

  double frequency_hz_;
  Duration window_length_;
  double previous_increment_ = 0;
  /// The decaying maximum of the increment's change between two samples.
  double max_step_ = 0;
  /// The increment before the front of the present pulse. `peak_` and `area_` are relative to it.
  double baseline_ = 0;
  /// The signed peak of the present pulse, or 0 between pulses, and its integral over time in seconds.
  double peak_ = 0;
  double area_ = 0;
  /// Whether the present pulse reached `peak_` as quickly as a surge does.
  bool has_surge_rise_ = false;
  /// Oldest first.
  StaticVector<Impulse, 8> impulses_;
  /// The bounds for `impulses_`, and for the present pulse.
  double phasor_error_ = 0;
  double flowing_error_ = 0;
};

}  // namespace wabp
