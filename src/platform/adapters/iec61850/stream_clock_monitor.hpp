#pragma once

#include <array>
#include <optional>

#include "common/core/time.hpp"

namespace wabp {

/// Detects a step of a merging unit's clock; see docs/internals/clocks.md. A step makes the sample counts skip or
/// repeat, as lost or duplicated frames do, but also changes the delay from a sample's time to its arrival.
class StreamClockMonitor {
 public:
  /// What the latest sample has done to the latest skip of the sample counts.
  enum class SkipState : std::uint8_t { none, opened, open, filled };

  explicit StreamClockMonitor(int sample_rate) : sample_rate_(sample_rate) {}

  /// Takes the samples of one stream in the order of arrival. Returns false if `time` may be wrong.
  bool verify_sample(Timestamp time, Timestamp received_at);
  /// With SkipState::filled, the samples since the skip had no wrong time because of it.
  SkipState get_skip_state() const { return skip_state_; }
  /// Returns the stream's delay without queueing: that of the unit and the network, plus the lag of the unit's clock.
  Duration get_base_delay() const { return base_delay_; }
  /// Returns since when the unit's clock has had no step, or kNever unless a sample after `proof_start` has arrived
  /// with the stream's earlier delay. A backward step during a loss shows only as a delay that stays higher.
  Timestamp get_continuity_start(Timestamp proof_start) const {
    return last_unchanged_delay_time_ > proof_start ? continuous_since_ : kNever;
  }

 private:
  struct StepSuspicion {
    /// Until this time, a delay under `delay_before_skip` shows that the latest skip was a forward step.
    Timestamp observed_until;
    Duration delay_before_skip{};
    Timestamp distrusted_until;
    /// Exceeds `delay_before_skip` if the clock has drifted behind, which a step can undo.
    Duration base_delay_before_skip{};
  };
  /// The samples between two times have not arrived.
  struct Skip {
    Timestamp after;
    Timestamp before;
    StepSuspicion previous_suspicion;
  };

  bool has_missing_sample_between(Timestamp first, Timestamp second) const;
  /// Withdraws the suspicion of `skip_` once all its samples have arrived, as on the slower of two networks.
  void fill_skip(Timestamp time);
  void track_continuity(Timestamp time, Duration delay);
  void add_delay(Timestamp time, Duration delay);

  /// Samples a second.
  int sample_rate_;
  Timestamp newest_time_;
  Duration base_delay_{};
  Timestamp period_end_;
  /// Of the period that ends at `period_end_`, and of the previous period with samples.
  std::array<Duration, 2> least_delays_{Duration::max(), Duration::max()};
  /// The latest sample whose delay fell as after a forward step, and the latest whose delay equaled the least one.
  Timestamp continuous_since_;
  Timestamp last_unchanged_delay_time_;
  StepSuspicion suspicion_;
  /// The latest one.
  std::optional<Skip> skip_;
  SkipState skip_state_ = SkipState::none;
  /// No sample has arrived promptly since the start, or since the latest skip or repetition.
  bool may_be_behind_ = true;
};

}  // namespace wabp
