#pragma once

namespace wabp {

/// One phase of a CT core with a resistive burden. As in the IEEE PSRC's model, the exciting current is a power of the
/// flux, and its RMS value is a tenth of the knee current at the knee.
class MagnetizingBranch {
 public:
  /// `flux` is relative to the peak that the knee current causes without an offset.
  explicit MagnetizingBranch(double flux = 0) : flux_(flux) {}

  /// Advances by `angle` radians of the nominal frequency, and returns the exciting current. Both it and
  /// `primary_current` are instantaneous values, in units of the RMS knee current.
  double advance_flux(double primary_current, double angle);
  /// Advances as if the initial flux had been low enough to keep the core linear.
  void advance_linear_flux(double primary_current, double angle);

 private:
  double flux_;
};

}  // namespace wabp
