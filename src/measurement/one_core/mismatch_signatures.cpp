#include "measurement/one_core/mismatch_signatures.hpp"

#include <numeric>

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr double kMismatchPickupPu = 0.04;
constexpr double kMismatchPickupRatio = 0.03;
constexpr double kDeadBusLimitPu = 0.1;
constexpr double kLoadAdmittanceTolerance = 0.1;
constexpr double kMaxOutflowRatio = 0.12;

PhaseSet find_phases_above(const BusSample& sample, double mismatch_pu) {
  PhaseSet phases;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    phases[phase] = get_magnitude(sample.mismatch[phase]) >= mismatch_pu;
  }
  return phases;
}

}  // namespace

TerminalSet find_reversed_cts(const BusSample& sample, double tolerance_ratio) {
  return find_matching_terminals(sample, get_reversible_phases(find_unbalanced_phases(sample)),
                                 [&](std::size_t index, std::size_t phase) {
                                   return get_magnitude(sample.mismatch[phase] + 2.0 * sample.currents[index][phase]) <
                                          compute_accuracy_limit(sample, phase) + tolerance_ratio * sample.mismatch_pu;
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

TerminalSet find_passive_loads(const BusSample& sample, const BusSample& baseline) {
  return find_matching_terminals(sample, ~PhaseSet{}, [&](std::size_t index, std::size_t phase) {
    const Phasor load = baseline.currents[index][phase];
    const Phasor deviation = multiply_phasor(sample.currents[index][phase], baseline.voltage[phase]) -
                             multiply_phasor(load, sample.voltage[phase]);
    return multiply_phasor(baseline.voltage[phase], std::conj(load)).real() > -kNoiseCurrentPu &&
           get_magnitude(deviation) <
               std::min(2 * kNoiseCurrentPu, get_magnitude(load) / 2) +
                   kLoadAdmittanceTolerance * get_magnitude(load) * get_magnitude(sample.voltage[phase]);
  });
}

double get_mismatch_pickup(const BusSample& sample) {
  return kMismatchPickupPu + kMismatchPickupRatio * sample.restraint_pu;
}

ThreePhase compute_tick_mismatch(const BusSample& sample) {
  return std::accumulate(sample.tick_currents.begin(), sample.tick_currents.end(), ThreePhase{}, subtract_phasors);
}

double get_tick_mismatch(const BusSample& sample) { return get_max_magnitude(compute_tick_mismatch(sample)); }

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

TerminalSet find_equal_circuits(const BusSample& sample, std::span<const TerminalSet> parallel_circuits,
                                double tolerance_ratio) {
  TerminalSet terminals;
  for (std::size_t first = 0; first < sample.currents.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      if (parallel_circuits[first][second] &&
          get_max_magnitude(subtract_phasors(sample.currents[first], sample.currents[second])) <
              tolerance_ratio * get_max_magnitude(sample.currents[first])) {
        terminals.set(first).set(second);
      }
    }
  }
  return terminals;
}

bool has_outflow(const BusSample& sample) {
  return std::any_of(sample.currents.begin(), sample.currents.end(), [&](const ThreePhase& current) {
    return project_on_mismatch(current, sample).real() > kMaxOutflowRatio * sample.mismatch_pu;
  });
}

bool is_resistive_mismatch(const BusSample& sample, ReactanceLimit limit) {
  const Phasor voltage = project_on_mismatch(sample.voltage, sample);
  // Between two phases the fault's voltage can be zero while theirs are not, and errors scale with the latter.
  const double tolerance_pu =
      limit.voltage_pu + limit.ratio * std::max(voltage.real(), get_min_magnitude(sample.voltage));
  return std::abs(voltage.imag()) < tolerance_pu && voltage.real() > -tolerance_pu &&
         (voltage.real() > kCollapsedVoltagePu || !has_outflow(sample));
}

}  // namespace wabp
