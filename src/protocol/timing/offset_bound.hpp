#pragma once

#include <optional>

#include "protocol/timing/peer_clock.hpp"

namespace wabp {

/// Up to this offset between a branch's ends, their voltage angles show it at 50 and 60 Hz. A larger one may be a
/// cycle.
inline constexpr Duration kMaxVisibleOffset = 14ms;

/// Sums how far the local clock may have moved against a peer's since the start; see docs/internals/clocks.md.
class DriftAccumulator {
 public:
  explicit DriftAccumulator(const ClockReading& start) : last_reading_(start), last_slew_reading_(start) {}

  /// `step` is the step that ClockMonitor has detected since the previous reading, or 0.
  void add_reading(const ClockReading& clock, Duration step);
  /// Never falls.
  Duration get_total() const { return total_; }

 private:
  ClockReading last_reading_;
  /// The latest reading with a changed ClockReading::slew_offset.
  ClockReading last_slew_reading_;
  Duration total_{};
};

/// A proven bound on the offset between the local clock and one peer's. It holds only while the peer's bound for this
/// clock is proven too, because each node accounts for the steps and fast slews of its own clock alone. Each
/// `drift_total` is a value of DriftAccumulator::get_total().
class OffsetBound {
 public:
  /// Takes the `delays` of a round trip that began at `drift_total`. No datagram arrives before it was sent, so neither
  /// clock leads by more than the delay that it measured.
  void add_round_trip(const PathDelays& delays, Duration drift_total);
  /// Takes a measurement, from `drift_total` or later, that the offset is within `error` of a multiple of `cycle`.
  void add_phase_offset(Duration error, Duration cycle, Duration drift_total);

  /// Returns how much more the drift total may grow until the bound is unproven; 0 if it is.
  Duration get_margin(Duration drift_total) const;
  /// Continues the bound of a replaced process, whose get_margin() was `margin`.
  void restore_margin(Duration margin, Duration drift_total);

 private:
  /// Returns Duration::max() before the first round trip.
  Duration get_bound(Duration drift_total) const;

  /// The latest bound minus the drift total of its time.
  std::optional<Duration> base_;
};

}  // namespace wabp
