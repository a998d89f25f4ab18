#include "measurement/one_core/mismatch_decay.hpp"

#include "core/phasor_math.hpp"
#include "measurement/one_core/mismatch_signatures.hpp"

namespace wabp {
namespace {

constexpr double kMinPolarizingVoltagePu = 0.02;
/// In kDecayTestTickCount ticks, the loss of a saturated CT decays by more than this share.
constexpr double kMinLossDecayRatio = 0.1;
constexpr std::size_t kDecayTestTickCount = 10;
/// Of the mismatch. The decay of a loss that exceeds the CTs' accuracy by less cannot be measured.
constexpr double kUnverifiableLossRatio = 0.015;
/// Of the mismatch. Within the window, the decay of a smaller loss can become too slow to measure.
constexpr double kMaxSmallLossRatio = 0.15;
/// The limits of the change that counts as a decay, as shares of the mismatch.
constexpr double kMinDecayTolerance = 0.003;
constexpr double kMaxDecayTolerance = 0.02;

/// Returns the share of the mismatch that remains if the CT that reads `current` is reversed.
double compute_reversal_residual(const BusSample& sample, const ThreePhase& current) {
  return get_magnitude(1.0 + 2.0 * project_on_mismatch(current, sample) / sample.mismatch_pu);
}

/// Returns the share of the mismatch by which the smallest loss that could hide a reversed CT would decay.
double compute_decay_tolerance(const BusSample& sample) {
  double tolerance = kMaxDecayTolerance;
  for (const ThreePhase& current : sample.currents) {
    tolerance = std::min(tolerance, kMinLossDecayRatio * compute_reversal_residual(sample, current));
  }
  return std::max(tolerance, kMinDecayTolerance);
}

bool is_mismatch_unchanged(const BusSample& sample, const BusSample& earlier) {
  const double tolerance = compute_decay_tolerance(sample);
  const Phasor voltage = project_on_mismatch(sample.voltage, sample);
  const bool has_constant_resistance =
      voltage.real() > kMinPolarizingVoltagePu &&
      get_magnitude(project_on_mismatch(earlier.voltage, earlier) * sample.mismatch_pu / earlier.mismatch_pu -
                    voltage) < tolerance * voltage.real();
  const auto is_current_constant = [&](const ThreePhase& current, const ThreePhase& earlier_current) {
    return get_magnitude(project_on_mismatch(current, sample) -
                         project_on_mismatch(earlier_current, earlier) * sample.mismatch_pu / earlier.mismatch_pu) <
           kCtNoisePu + tolerance * sample.mismatch_pu / 2;
  };
  return has_constant_resistance || std::ranges::equal(sample.currents, earlier.currents, is_current_constant);
}

}  // namespace

bool is_mismatch_constant(const SampleHistory& history) {
  const BusSample& sample = history.get_sample(0);
  return is_mismatch_unchanged(sample, history.get_sample(kDecayTestTickCount)) &&
         is_mismatch_unchanged(sample, history.get_sample(kDecayTestTickCount / 2));
}

TerminalSet find_reversals_with_decay(const BusSample& sample, const BusSample& settled_sample) {
  TerminalSet terminals = find_reversed_cts(sample, kUnverifiableLossRatio);
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    const double residual = compute_reversal_residual(sample, sample.currents[index]);
    const double settled_residual = compute_reversal_residual(settled_sample, settled_sample.currents[index]);
    terminals[index] = terminals[index] || (settled_residual < kMaxSmallLossRatio &&
                                            residual < (1 - kMinLossDecayRatio) * settled_residual);
  }
  return terminals;
}

}  // namespace wabp
