#include "protection/measurement/one_core/mismatch_signatures.hpp"

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr double kMismatchPickupPu = 0.04;
constexpr double kMismatchPickupRatio = 0.03;
constexpr double kDeadBusLimitPu = 0.1;
/// Of the largest mismatch. A smaller one may be the error of a CT in a healthy phase.
constexpr double kMinFaultedPhaseRatio = 0.3;

PhaseSet find_phases_above(const BusSample& sample, double mismatch_pu) {
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] = get_magnitude(sample.mismatch[phase]) >= mismatch_pu;
  }
  return phases;
}

}  // namespace

TerminalSet find_reversed_cts(const BusSample& sample) {
  return find_matching_terminals(sample, get_reversible_phases(find_unbalanced_phases(sample)),
                                 [&](std::size_t index, std::size_t phase) {
                                   return get_magnitude(sample.mismatch[phase] + 2.0 * sample.currents[index][phase]) <
                                          compute_accuracy_limit(sample, phase);
                                 });
}

TerminalSet find_open_cts(const BusSample& sample) {
  return find_matching_terminals(sample, find_unbalanced_phases(sample), [&](std::size_t index, std::size_t phase) {
    return reads_zero(sample, index, phase);
  });
}

TerminalSet find_changed_cts(const BusSample& sample, const BusSample& baseline) {
  const double limit_pu = get_max_magnitude(subtract_phasors(sample.mismatch, baseline.mismatch)) / 2;
  TerminalSet terminals;
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    terminals[index] = get_max_magnitude(subtract_phasors(sample.currents[index], baseline.currents[index])) >
                       std::max(limit_pu, kNoiseCurrentPu);
  }
  return terminals;
}

double get_mismatch_pickup(const BusSample& sample) {
  return kMismatchPickupPu + kMismatchPickupRatio * sample.restraint_pu;
}

bool reads_zero(const BusSample& sample, std::size_t index, std::size_t phase) {
  const double limit_pu = kNoiseCurrentPu + kOffsetLeakage * sample.offset_bounds_pu[index][phase];
  return std::norm(sample.currents[index][phase]) < limit_pu * limit_pu;
}

bool is_dead(const BusSample& sample) {
  return get_max_magnitude(sample.voltage) + sample.restraint_pu < kDeadBusLimitPu;
}

double get_mismatch_noise(const BusSample& sample) { return kCtNoisePu * std::sqrt(sample.currents.size()); }

PhaseSet find_unbalanced_phases(const BusSample& sample) {
  return find_phases_above(sample, std::min(get_mismatch_pickup(sample), sample.mismatch_pu));
}

PhaseSet find_dominant_phases(const BusSample& sample) {
  return find_phases_above(sample, kMinFaultedPhaseRatio * sample.mismatch_pu);
}

double compute_accuracy_limit(const BusSample& sample, std::size_t phase) {
  double limit_pu = get_mismatch_noise(sample);
  for (const ThreePhase& current : sample.currents) {
    limit_pu += kCtAccuracyRatio * get_magnitude(current[phase]);
  }
  return std::min(limit_pu, get_mismatch_pickup(sample));
}

PhaseSet find_inaccurate_phases(const BusSample& sample) {
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] = get_magnitude(sample.mismatch[phase]) > compute_accuracy_limit(sample, phase);
  }
  return phases;
}

bool exceeds_ct_accuracy(const BusSample& sample) {
  return sample.mismatch_pu > kCtNoisePu && find_inaccurate_phases(sample).any();
}

Phasor project_on_mismatch(const ThreePhase& phasors, const BusSample& sample) {
  const PhaseSet phases = find_dominant_phases(sample);
  ThreePhase reference{};
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    reference[phase] = phases[phase] ? sample.mismatch[phase] : 0;
  }
  return compute_complex_power(phasors, reference) * sample.mismatch_pu / sum_norms(reference);
}

TerminalSet find_unloaded_cts(const BusSample& sample, const BusSample& baseline) {
  const TerminalSet lightly_loaded =
      find_matching_terminals(sample, find_unbalanced_phases(sample), [&](std::size_t index, std::size_t phase) {
        return 2 * get_magnitude(baseline.currents[index][phase]) <
               get_magnitude(baseline.mismatch[phase]) + get_mismatch_pickup(baseline) / 2;
      });
  return (lightly_loaded & find_reversed_cts(sample)) |
         find_matching_terminals(sample, find_unbalanced_phases(sample), [&](std::size_t index, std::size_t phase) {
           return get_magnitude(sample.currents[index][phase]) < kNoiseCurrentPu &&
                  get_magnitude(baseline.currents[index][phase]) < kNoiseCurrentPu;
         });
}

}  // namespace wabp
