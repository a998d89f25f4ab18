#include "measurement/mismatch_explanations.hpp"

#include "core/phasor_math.hpp"
#include "measurement/mismatch_signatures.hpp"

namespace wabp {
namespace {

/// The current that a saturated CT loses, over its reading, is in the triangle of 0 and these: it lags by 40 to 80
/// degrees, and is up to 1.8 times as large.
constexpr std::array<Phasor, 2> kSaturationLosses{Phasor{1.379, -1.157}, Phasor{0.313, -1.773}};
constexpr double kMaxSaturationLossRatio = 1.8;
/// The triangle's outward unit normals.
constexpr std::array<Phasor, 3> kSaturationNormals{Phasor{0.643, 0.766}, Phasor{-0.985, -0.174}, Phasor{0.5, -0.866}};

double project_phasor(Phasor phasor, Phasor direction) { return multiply_phasor(phasor, std::conj(direction)).real(); }

/// Returns whether the saturable CTs can lose the mismatch, within `tolerance_pu`. Their losses add up to a convex
/// polygon, so the mismatch is outside it if one direction separates the two.
bool is_within_saturation(const PhaseEstimate& estimate, double tolerance_pu) {
  TerminalSet saturable_cts;
  for (std::size_t index = 0; index < estimate.terminals.size(); ++index) {
    const CurrentEstimate& terminal = estimate.terminals[index];
    saturable_cts[index] =
        get_magnitude(terminal.current) + terminal.uncertainty_pu + estimate.noise_gain * kCtNoisePu / 2 >
        terminal.saturation_pu;
    tolerance_pu += saturable_cts[index] ? kMaxSaturationLossRatio * terminal.uncertainty_pu : 0;
  }
  const auto is_separating = [&](Phasor direction) {
    double limit = tolerance_pu * get_magnitude(direction);
    for (std::size_t index = 0; index < estimate.terminals.size(); ++index) {
      if (saturable_cts[index]) {
        const Phasor relative = multiply_phasor(direction, std::conj(estimate.terminals[index].current));
        limit += std::max(
            {0.0, project_phasor(kSaturationLosses[0], relative), project_phasor(kSaturationLosses[1], relative)});
      }
    }
    return project_phasor(estimate.mismatch.current, direction) > limit;
  };
  bool is_outside = is_separating(estimate.mismatch.current);
  for (std::size_t index = 0; !is_outside && index < estimate.terminals.size(); ++index) {
    is_outside = saturable_cts[index] && std::ranges::any_of(kSaturationNormals, [&](Phasor normal) {
                   return is_separating(multiply_phasor(normal, estimate.terminals[index].current));
                 });
  }
  return !is_outside;
}

/// Returns the largest mismatch that unsaturated, healthy CTs can cause in `estimate`.
double compute_tolerance(const PhaseEstimate& estimate) {
  double tolerance_pu =
      estimate.mismatch.uncertainty_pu + estimate.noise_gain * kCtNoisePu * std::sqrt(estimate.terminals.size());
  for (const CurrentEstimate& terminal : estimate.terminals) {
    tolerance_pu += kCtAccuracyRatio * get_magnitude(terminal.current);
  }
  return tolerance_pu;
}

void reverse_current(PhaseEstimate& estimate, std::size_t index) {
  Phasor& current = estimate.terminals[index].current;
  estimate.mismatch.current += 2.0 * current;
  current = -current;
}

TerminalSet find_reversal_explanations(PhaseEstimate estimate, TerminalSet candidates, bool may_be_saturated) {
  const double tolerance_pu = compute_tolerance(estimate);
  for (std::size_t index = 0; index < estimate.terminals.size(); ++index) {
    if (candidates[index]) {
      reverse_current(estimate, index);
      const double limit_pu = tolerance_pu + 2 * estimate.terminals[index].uncertainty_pu;
      candidates[index] = may_be_saturated ? is_within_saturation(estimate, limit_pu)
                                           : get_magnitude(estimate.mismatch.current) < limit_pu;
      reverse_current(estimate, index);
    }
  }
  return candidates;
}

TerminalSet find_zero_currents(const PhaseEstimate& estimate) {
  TerminalSet terminals;
  for (std::size_t index = 0; index < estimate.terminals.size(); ++index) {
    const CurrentEstimate& terminal = estimate.terminals[index];
    terminals[index] =
        get_magnitude(terminal.current) < terminal.uncertainty_pu + estimate.noise_gain * kNoiseCurrentPu;
  }
  return terminals;
}

/// Returns the phases whose mismatch is comparable to the largest, and which saturation alone cannot explain.
PhaseSet find_unexplained_phases(const BusEstimate& estimate) {
  const double largest_pu =
      get_max_magnitude({estimate[0].mismatch.current, estimate[1].mismatch.current, estimate[2].mismatch.current});
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] = get_magnitude(estimate[phase].mismatch.current) > kMinFaultedPhaseRatio * largest_pu &&
                    !is_within_saturation(estimate[phase], compute_tolerance(estimate[phase]));
  }
  return phases;
}

/// Returns whether a CT's current, in the last cycle, has been high enough for long enough to saturate it.
bool has_had_overcurrent(const SampleHistory& history, const LoadEstimator& loads, std::size_t index) {
  constexpr std::size_t kSaturationAge = kMinTimeToSaturate / 1ms;
  constexpr double kFilterGain = SampleHistory::kMaxAge;
  const ThreePhase& oldest = history.get_sample(SampleHistory::kMaxAge).currents[index];
  const ThreePhase& newest = history.get_sample(kSaturationAge).currents[index];
  const ThreePhase fall = subtract_phasors(history.get_sample(kSaturationAge + 1).currents[index], newest);
  const double unfiltered_pu =
      get_max_magnitude(subtract_phasors(oldest, scale_phasors(fall, kFilterGain))) - kFilterGain * kCtNoisePu;
  return std::max({get_max_magnitude(oldest), get_max_magnitude(newest), unfiltered_pu}) >
         loads.get_saturation_current(index);
}

}  // namespace

MismatchExplanations operator&(const MismatchExplanations& left, const MismatchExplanations& right) {
  return {left.is_saturation && right.is_saturation, left.open_cts & right.open_cts,
          left.reversed_cts & right.reversed_cts};
}

MismatchExplanations operator|(const MismatchExplanations& left, const MismatchExplanations& right) {
  return {left.is_saturation || right.is_saturation, left.open_cts | right.open_cts,
          left.reversed_cts | right.reversed_cts};
}

bool has_new_overcurrent(const SampleHistory& history, const LoadEstimator& loads) {
  const BusSample& oldest = history.get_sample(SampleHistory::kMaxAge);
  for (std::size_t index = 0; index < oldest.currents.size(); ++index) {
    if (get_max_magnitude(oldest.currents[index]) < loads.get_saturation_current(index) &&
        has_had_overcurrent(history, loads, index)) {
      return true;
    }
  }
  return false;
}

BusEstimate estimate_last_cycle(const SampleHistory& history, const LoadEstimator& loads) {
  const BusSample& sample = history.get_sample(0);
  BusEstimate estimate;
  for (std::size_t phase = 0; phase < estimate.size(); ++phase) {
    estimate[phase].mismatch.current = sample.mismatch[phase];
  }
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    // A saturated CT stays so for a while after its current has fallen.
    const double saturation_pu = has_had_overcurrent(history, loads, index) ? 0 : loads.get_saturation_current(index);
    for (std::size_t phase = 0; phase < estimate.size(); ++phase) {
      estimate[phase].terminals.push_back({.current = sample.currents[index][phase], .saturation_pu = saturation_pu});
    }
  }
  return estimate;
}

MismatchExplanations explain_mismatch(const BusEstimate& estimate, TerminalSet closed_breakers, bool may_be_saturated) {
  const PhaseSet phases = find_unexplained_phases(estimate);
  if (phases.none()) {
    return {};
  }
  // A mismatch in another phase shows that saturation has begun.
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    may_be_saturated |=
        !phases[phase] && get_magnitude(estimate[phase].mismatch.current) > compute_tolerance(estimate[phase]);
  }
  MismatchExplanations explanations{false, closed_breakers, closed_breakers};
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    if (phases[phase]) {
      explanations.open_cts &= find_zero_currents(estimate[phase]);
    }
    if (get_reversible_phases(phases)[phase]) {
      explanations.reversed_cts =
          find_reversal_explanations(estimate[phase], explanations.reversed_cts, may_be_saturated);
    }
  }
  return explanations;
}

}  // namespace wabp
