#pragma once

#include <algorithm>
#include <numbers>

namespace wabp {

/// The share of a DC offset that remains after a tick, at the longest time constant of 100 ms.
inline constexpr double kOffsetRetention = 0.99;

/// Bounds the RMS current that one phase of a CT loses while the DC offset of a through current saturates it. That
/// needs no overcurrent, and hardly distorts a load. A saturated core no longer reads the offset, so the bound decays
/// from the largest offset that was read.
class OffsetLossBound {
 public:
  /// Takes each tick's offset, which is 0 unless it may pass through the zone, and its RMS current.
  void update_bound(double through_offset_pu, double current_pu) {
    // The exciting current is unipolar, so the peak of its fundamental is at most twice its mean.
    decaying_loss_pu_ =
        std::min(std::max(kOffsetRetention * decaying_loss_pu_, std::numbers::sqrt2 * through_offset_pu),
                 kMaxCurrentMultiple * current_pu);
    bound_pu_ = std::min(decaying_loss_pu_, current_pu);
  }

  double get_bound() const { return bound_pu_; }

 private:
  /// The value for a fully offset current. It discards the offset of a fault current that has ended.
  static constexpr double kMaxCurrentMultiple = 2;

  double decaying_loss_pu_ = 0;
  double bound_pu_ = 0;
};

}  // namespace wabp
