#pragma once

#include <vector>

#include "platform/adapters/phasor/impulse_detector.hpp"
#include "platform/adapters/phasor/phasor_estimator.hpp"

namespace wabp {

/// Estimates each tick as soon as its samples have arrived, and keeps the estimates until they are read. They take an
/// eighth of the memory of their samples. Does not allocate after construction.
class TickEstimator {
 public:
  /// `settings.history_sample_count` need only cover one window.
  TickEstimator(const EstimatorSettings& settings, Duration max_backlog);

  void add_sample(Timestamp time, const PhaseSamples& values);
  void clear_samples();
  /// Returns nothing if samples of the tick's window are missing, or if it is `max_backlog` behind the last sample.
  std::optional<PhasorEstimate> find_estimate(Tick tick) const;

  Duration get_window_length() const { return estimator_.get_window_length(); }
  Timestamp get_last_sample_time() const { return estimator_.get_last_sample_time(); }

 private:
  using CompactPhasors = std::array<std::complex<float>, 3>;
  struct Entry {
    Tick tick = Tick::min();
    CompactPhasors fundamental;
    CompactPhasors second_harmonic;
    CompactPhasors last_tick;
    CompactPhasors third_harmonic;
    PhaseSamples increment{};
    CompactPhasors fifth_harmonic;
    PhaseSamples samples{};
    PhaseSamples dc_offset{};
    double impulse_error = 0;
  };

  std::size_t get_slot(Tick tick) const {
    return static_cast<std::size_t>(tick.time_since_epoch().count()) % entries_.size();
  }

  /// Passes the last sample to `impulse_detectors_`, and returns PhasorEstimate::impulse_error.
  double detect_impulses(Duration sample_interval);

  PhasorEstimator estimator_;
  /// One for each phase.
  std::vector<ImpulseDetector> impulse_detectors_;
  Duration max_sample_interval_;
  std::vector<Entry> entries_;
};

}  // namespace wabp
