#include "platform/adapters/simulated/magnetizing_branch.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace wabp {
namespace {

constexpr double kCurveExponent = 22;
/// At a flux of 1. The RMS value of sin^22 is 0.346.
constexpr double kPeakExcitation = 0.1 / 0.346;
/// Below it, the exciting current is under 0.01% of the knee current.
constexpr double kMaxLinearFlux = 0.69;
constexpr double kFluxTolerance = 1e-9;

}  // namespace

double MagnetizingBranch::advance_flux(double primary_current, double angle) {
  const double flux_per_current = angle / std::numbers::sqrt2;
  flux_ += flux_per_current * primary_current;
  const double linear_flux = std::abs(flux_);
  if (linear_flux <= kMaxLinearFlux) {
    return 0;
  }
  // A backward Euler step: flux + factor * flux^22 = linear_flux. Newton's method descends from an upper bound.
  const double factor = flux_per_current * kPeakExcitation;
  double flux = std::min(linear_flux, std::pow(linear_flux / factor, 1 / kCurveExponent));
  double correction = 1;
  while (correction > kFluxTolerance) {
    const double slope = factor * std::pow(flux, kCurveExponent - 1);
    correction = (flux + slope * flux - linear_flux) / (1 + kCurveExponent * slope);
    flux -= correction;
  }
  const double unsaturated_flux = flux_;
  flux_ = std::copysign(flux, flux_);
  return (unsaturated_flux - flux_) / flux_per_current;
}

void MagnetizingBranch::advance_linear_flux(double primary_current, double angle) {
  flux_ = std::clamp(flux_ + angle / std::numbers::sqrt2 * primary_current, -kMaxLinearFlux, kMaxLinearFlux);
}

}  // namespace wabp
