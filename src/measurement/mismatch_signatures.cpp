#include "measurement/mismatch_signatures.hpp"

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr double kMismatchPickupPu = 0.04;
constexpr double kMismatchPickupRatio = 0.03;
/// An open CT reads less than this.
constexpr double kNoiseCurrentPu = 0.012;
constexpr double kParallelCurrentTolerance = 0.5;
constexpr double kMaxCurrentRiseRatio = 2;
constexpr double kMaxOutflowRatio = 0.12;
/// Share of a step that a one-cycle filter has passed after kRampTestTime, between those of 50 and 60 Hz.
constexpr double kRampTestShare = 0.65;
constexpr double kRampTestTolerance = 0.25;

/// Returns the closed terminals that satisfy `predicate(terminal_index, phase)` in every unbalanced phase.
template <class Predicate>
TerminalSet find_matching_terminals(const BusSample& sample, Predicate predicate) {
  TerminalSet matches = sample.closed_breakers;
  for (std::size_t phase = 0; phase < sample.mismatch.size(); ++phase) {
    if (get_magnitude(sample.mismatch[phase]) > get_mismatch_pickup(sample)) {
      for (std::size_t index = 0; index < sample.currents.size(); ++index) {
        matches[index] = matches[index] && predicate(index, phase);
      }
    }
  }
  return matches;
}

}  // namespace

TerminalSet find_reversed_cts(const BusSample& sample) {
  return find_matching_terminals(sample, [&](std::size_t index, std::size_t phase) {
    return get_magnitude(sample.mismatch[phase] + 2.0 * sample.currents[index][phase]) < get_mismatch_pickup(sample);
  });
}

TerminalSet find_open_cts(const BusSample& sample, const BusSample& baseline, bool has_voltage_collapsed) {
  return find_matching_terminals(sample, [&](std::size_t index, std::size_t phase) {
    const double load_pu = std::max(get_magnitude(baseline.currents[index][phase]), 4 * kNoiseCurrentPu);
    const bool is_load =
        multiply_phasor(baseline.voltage[phase], std::conj(baseline.currents[index][phase])).real() > -kNoiseCurrentPu;
    const bool has_lost_voltage =
        has_voltage_collapsed && is_load &&
        load_pu * get_magnitude(sample.voltage[phase]) < 2 * kNoiseCurrentPu * get_magnitude(baseline.voltage[phase]);
    return get_magnitude(sample.currents[index][phase]) < kNoiseCurrentPu && !has_lost_voltage;
  });
}

double get_mismatch_pickup(const BusSample& sample) {
  return kMismatchPickupPu + kMismatchPickupRatio * sample.restraint_pu;
}

Phasor project_on_mismatch(const ThreePhase& phasors, const BusSample& sample) {
  return compute_complex_power(phasors, sample.mismatch) * sample.mismatch_pu /
         compute_complex_power(sample.mismatch, sample.mismatch).real();
}

TerminalSet find_unverified_cts(const BusSample& sample, const BusSample& baseline) {
  const TerminalSet lightly_loaded = find_matching_terminals(sample, [&](std::size_t index, std::size_t phase) {
    return 2 * get_magnitude(baseline.currents[index][phase]) <
           get_magnitude(baseline.mismatch[phase]) + get_mismatch_pickup(baseline) / 2;
  });
  return (lightly_loaded & find_reversed_cts(sample)) |
         find_matching_terminals(sample, [&](std::size_t index, std::size_t phase) {
           return get_magnitude(sample.currents[index][phase]) < kNoiseCurrentPu &&
                  get_magnitude(baseline.currents[index][phase]) < kNoiseCurrentPu;
         });
}

bool has_parallel_pair(TerminalSet terminals, const BusSample& baseline) {
  for (std::size_t first = 0; first < baseline.currents.size(); ++first) {
    for (std::size_t second = 0; terminals[first] && second < first; ++second) {
      if (terminals[second] &&
          get_max_magnitude(subtract_phasors(baseline.currents[first], baseline.currents[second])) <
              kParallelCurrentTolerance * get_max_magnitude(baseline.currents[first])) {
        return true;
      }
    }
  }
  return false;
}

TerminalSet find_failing_cts(const BusSample& sample, const BusSample& baseline) {
  // The phasor filter still holds the rest of the CT's earlier current.
  const double decayed_share = to_milliseconds(sample.tick - baseline.tick) / to_milliseconds(kRampTestTime);
  const auto find_terminals = [&](double mismatch_share) {
    return find_matching_terminals(sample, [&](std::size_t index, std::size_t phase) {
      const Phasor before = baseline.currents[index][phase] + mismatch_share * baseline.mismatch[phase];
      const Phasor remainder = sample.currents[index][phase] + mismatch_share * sample.mismatch[phase];
      const double load_pu = get_magnitude(baseline.currents[index][phase]) + get_magnitude(baseline.mismatch[phase]);
      return get_magnitude(remainder - before) <
             decayed_share * load_pu + kNoiseCurrentPu + mismatch_share * get_mismatch_pickup(sample);
    });
  };
  // An open CT reads none of the mismatch, and a reversed one half of it.
  return find_terminals(0) | find_terminals(0.5);
}

bool is_load_mismatch(const BusSample& sample, const BusSample& baseline) {
  for (std::size_t phase = 0; phase < sample.mismatch.size(); ++phase) {
    const Phasor mismatch = sample.mismatch[phase];
    const auto matches_load = [&](const ThreePhase& load) {
      return std::min(get_magnitude(mismatch - kRampTestShare * load[phase]),
                      get_magnitude(mismatch - 2 * kRampTestShare * load[phase])) <
             kRampTestTolerance * get_magnitude(mismatch);
    };
    if (get_magnitude(mismatch) > get_mismatch_pickup(sample) &&
        std::any_of(baseline.currents.begin(), baseline.currents.end(), matches_load)) {
      return true;
    }
  }
  return false;
}

bool has_through_fault(const BusSample& sample, const BusSample& baseline) {
  for (std::size_t index = 0; index < sample.currents.size(); ++index) {
    if (get_max_magnitude(sample.currents[index]) - get_max_magnitude(baseline.currents[index]) >
        kMaxCurrentRiseRatio * sample.mismatch_pu) {
      return true;
    }
  }
  return false;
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
