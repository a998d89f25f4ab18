#include "common/core/terminal_ratings.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "common/core/measurement.hpp"

namespace wabp {
namespace {

struct CtClass {
  double max_kv;
  double rating_a;
};

constexpr std::array kCtClasses{CtClass{170, 1200}, CtClass{290, 2000}, CtClass{450, 3000}, CtClass{1500, 4000}};
/// One step of a 16-bit converter whose range is about 60 times the rated current.
constexpr double kNoiseToRatingRatio = 0.0025;
/// Above the current of grading capacitors and the subsidence current of a CT.
constexpr double kDetectorToRatingRatio = 0.02;
/// A change is the difference of two readings.
constexpr double kPickupToNoiseRatio = 2;
constexpr double kDetectorToNoiseRatio = 4;
/// A quarter of a zone's default pickup.
constexpr double kMinPickupPu = 0.05;

/// Below that of a line with four conductors in each bundle.
constexpr double kMinSurgeImpedanceOhm = 220;
/// About 500 km. Only a network equivalent has more.
constexpr double kMaxLineReactanceOhm = 150;

double get_typical_ct_rating_a(double base_kv) {
  return std::find_if(kCtClasses.begin(), kCtClasses.end() - 1,
                      [&](const CtClass& ct_class) { return base_kv <= ct_class.max_kv; })
      ->rating_a;
}

}  // namespace

double get_base_current_a(double base_kv) { return 1e3 * kBaseMva / (std::numbers::sqrt3 * base_kv); }

CurrentThresholds derive_thresholds_a(const TerminalConfig& terminal, double base_kv) {
  const double rating = terminal.ct_rating_a.value_or(get_typical_ct_rating_a(base_kv));
  const double noise = terminal.ct_noise_a.value_or(kNoiseToRatingRatio * rating);
  const double pickup = std::max(kMinPickupPu * get_base_current_a(base_kv), kPickupToNoiseRatio * noise);
  return {rating, noise, pickup, std::max({pickup, kDetectorToRatingRatio * rating, kDetectorToNoiseRatio * noise})};
}

CurrentThresholds derive_thresholds_pu(const TerminalConfig& terminal, double base_kv) {
  if (base_kv <= 0) {
    return {.pickup = kMinPickupPu, .detector = kMinPickupPu};
  }
  const auto [rating, noise, pickup, detector] = derive_thresholds_a(terminal, base_kv);
  const double base_a = get_base_current_a(base_kv);
  return {rating / base_a, noise / base_a, pickup / base_a, detector / base_a};
}

double estimate_max_charging_pu(double reactance_pu, double base_kv) {
  const double base_ohm = base_kv * base_kv / kBaseMva;
  // The square of a line's surge impedance is its reactance over its susceptance.
  return std::clamp(reactance_pu * base_ohm, 0.0, kMaxLineReactanceOhm) * base_ohm /
         (kMinSurgeImpedanceOhm * kMinSurgeImpedanceOhm);
}

double bound_series_impedance(const TerminalConfig& terminal) {
  constexpr double kMaxElementImpedancePu = 0.5;
  return terminal.impedance ? std::hypot(terminal.impedance->resistance_pu, terminal.impedance->reactance_pu)
                            : kMaxElementImpedancePu;
}

double get_unknown_charging_pu(const TerminalConfig& terminal, double base_kv) {
  const bool lacks_charging = terminal.kind == TerminalKind::line && terminal.charging_susceptance_pu == 0;
  const BranchImpedance impedance = terminal.impedance.value_or(BranchImpedance{});
  return terminal.unknown_charging_pu.value_or(
      lacks_charging ? impedance.share * estimate_max_charging_pu(impedance.reactance_pu, base_kv) : 0);
}

}  // namespace wabp
