#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>

#include "common/core/measurement.hpp"

namespace wabp {

struct EstimatorSettings {
  double frequency_hz = 60;
  /// A longer interval between two samples invalidates each window that contains it; a shorter one is interpolated.
  Duration max_sample_interval{};
  std::size_t history_sample_count = 0;
};

struct PhasorEstimate {
  ThreePhase fundamental{};
  ThreePhase second_harmonic{};
  /// The fundamental according to the last tick alone, without the DC offset, plus a ripple of the same magnitude.
  ThreePhase last_tick{};
  ThreePhase third_harmonic{};
  /// See CoreMeasurement::increment.
  PhaseSamples increment{};
  ThreePhase fifth_harmonic{};
  /// The waveform at the end of the window.
  PhaseSamples samples{};
  PhaseSamples dc_offset{};
  /// See CoreMeasurement::impulse_error_pu. Only TickEstimator sets it.
  double impulse_error = 0;
};

PhasorEstimate subtract_estimates(const PhasorEstimate& left, const PhasorEstimate& right);
/// Converts an estimate of currents in per unit. Without an estimate, the measurement is invalid.
CoreMeasurement make_core_measurement(const std::optional<PhasorEstimate>& estimate);

/// A one-cycle Fourier filter with rejection of a decaying DC offset, for samples at any rate. It is linear, so
/// currents that sum to zero have phasors that do, even in a transient. Does not allocate after construction.
class PhasorEstimator {
 public:
  explicit PhasorEstimator(const EstimatorSettings& settings);

  /// Ignores a sample that is not finite, or not later than the last one.
  void add_sample(Timestamp time, const PhaseSamples& values);
  void clear_samples() { history_.clear(); }
  /// Returns nothing unless the samples cover the window that ends at `time`.
  std::optional<PhasorEstimate> estimate_phasors(Timestamp time) const;
  /// Returns the last sample minus the waveform one cycle earlier, if the samples cover that cycle.
  std::optional<PhaseSamples> compute_last_increment() const;

  Duration get_window_length() const { return cycle_ + slope_interval_; }
  Timestamp get_last_sample_time() const { return history_.empty() ? Timestamp{} : history_.back().time; }

 private:
  static constexpr std::array kHarmonicOrders{0, 1, 2, 3, 5};
  /// A value for each of kHarmonicOrders.
  using Spectrum = std::array<ThreePhase, kHarmonicOrders.size()>;
  using HarmonicFactors = std::array<Phasor, std::tuple_size_v<Spectrum>>;
  struct Entry {
    Timestamp time;
    /// The first sample after the last gap.
    Timestamp continuous_since;
    PhaseSamples values{};
    /// The running integral of the signal, with time in radians; see interpolate_areas().
    PhaseSamples areas{};
    /// The running integral of the signal times exp(-j h w t), with time in cycles.
    Spectrum integrals{};
  };
  /// The entries on both sides of a time, and its relative position between them.
  struct Interval {
    const Entry& before;
    const Entry& after;
    double fraction = 0;

    ThreePhase interpolate_integrals(std::size_t harmonic) const;
    PhaseSamples interpolate_values() const;
  };

  /// Starts loading the entries that one tick overwrites or reads, which have left the cache since they were written.
  void prefetch_history() const;
  /// Returns exp(-j h w t) for each harmonic.
  HarmonicFactors compute_rotations(Timestamp time) const;
  double to_angle(Duration duration) const;
  /// `time` must be within the history, which must have two continuous samples.
  Interval find_interval(Timestamp time) const;
  /// `rotation` is exp(-j w `time`).
  ThreePhase estimate_last_tick(Timestamp time, Phasor rotation) const;
  PhaseSamples interpolate_areas(const Interval& interval) const;
  PhaseSamples compute_tick_mean(Timestamp end) const;

  EstimatorSettings settings_;
  Duration cycle_;
  Duration slope_interval_;
  /// For each harmonic, the leakage of the DC offset for a unit change of the window's mean in `slope_interval_`.
  HarmonicFactors leakage_factors_;
  /// Undoes the gain and the delay of the filter in estimate_last_tick().
  Phasor tick_factor_;
  /// The last interval between continuous samples, and the weight of its two samples in Entry::areas.
  Duration last_interval_ = Duration::max();
  double area_weight_ = 0;
  Spectrum last_products_{};
  boost::circular_buffer<Entry> history_;
};

}  // namespace wabp
