#pragma once

#include "common/core/recording.hpp"

namespace wabp {

/// Keeps only those samples of a terminal that no straight line between the kept ones approximates: the swinging door
/// algorithm, whose time is linear in the samples.
class RecordingCompressor {
 public:
  /// A real or imaginary part may be wrong by this share of its phasor's magnitude, plus an absolute tolerance.
  static constexpr double kRelativeTolerance = 0.003;
  static constexpr double kVoltageTolerancePu = 0.002;

  /// `entry` must have no points, and outlive the compressor.
  RecordingCompressor(RecordingEntry& entry, double current_tolerance_pu)
      : points_(entry.points), current_tolerance_pu_(current_tolerance_pu) {}

  /// Offsets must ascend. The entry always ends with the latest point that was added. Returns false, and adds nothing,
  /// if the entry is full.
  bool add_point(const RecordedPoint& point);

 private:
  /// The real and imaginary parts of the currents, and then of the voltages.
  using Components = std::array<double, 12>;

  static Components get_components(const RecordedSample& sample);
  /// Returns whether a line from the anchor to `point` passes near every point since the anchor.
  bool can_replace_last_point(const RecordedPoint& point, const Components& values) const;
  void narrow_slopes(const RecordedPoint& point, const Components& values);

  decltype(RecordingEntry::points)& points_;
  double current_tolerance_pu_;
  /// Of the last point but one, which is the anchor.
  Components anchor_values_{};
  Components min_slopes_{};
  Components max_slopes_{};
};

}  // namespace wabp
