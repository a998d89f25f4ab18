#include "protection/measurement/busbar_ties.hpp"

#include <algorithm>
#include <limits>
#include <numeric>

#include "common/core/phasor_math.hpp"
#include "protection/measurement/busbar_parts.hpp"

namespace wabp {
namespace {

/// Of its reading: what a DC offset can take from a CT without distorting its waveform.
constexpr double kUndistortedLossRatio = 0.25;
/// The same for a CT that a larger phase has saturated: the harmonics of a small current can stay under the noise.
constexpr double kSmallCurrentLossRatio = 2.5;
/// A coupler's path has a breaker and a disconnector to each busbar, so it has over twice the impedance of one
/// selector. A position that reads closed is overruled only with a wider margin.
constexpr double kMinCouplerImpedanceRatio = 1.5;
constexpr double kMinOverrulingImpedanceRatio = 0.5;
constexpr double kMaxCouplerImpedanceRatio = 20;
/// Of the tolerance of a sum: what the errors of linear CTs can hide of a tie's current.
constexpr double kTieErrorShare = 0.5;
/// Of a tie's current: the error if the impedances of its two selectors differ by half.
constexpr double kSelectorMismatchRatio = 0.25;
/// In each tick. It keeps the bound of an angle error through the zero crossings of its current.
constexpr double kIncrementErrorRetention = 0.85;
/// Of TieOnsetDetector's mean noise: about five standard deviations of one part's sum.
constexpr double kIncrementNoiseMultiple = 3;
constexpr double kIncrementNoiseWeight = 1.0 / 256;
constexpr std::array kPhaseIndexes{0U, 1U, 2U};

double bound_saturation_error(const BusbarLayout& layout, const BusbarPart& part, const BusbarEvidence& evidence,
                              std::size_t core, unsigned phase) {
  double error_pu = 0;
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    if (!part.leaving_bays[bay] && !part.entering_bays[bay]) {
      continue;
    }
    if ((evidence.linearities[bay].saturated_phases >> phase & 1U) != 0) {
      return std::numeric_limits<double>::infinity();
    }
    const ThreePhase& current = evidence.currents[bay][core];
    const auto is_larger_and_saturated = [&](unsigned other) {
      return (evidence.linearities[bay].saturated_phases >> other & 1U) != 0 &&
             std::norm(current[other]) > std::norm(current[phase]);
    };
    if (std::ranges::any_of(kPhaseIndexes, is_larger_and_saturated)) {
      error_pu += kSmallCurrentLossRatio * get_magnitude(current[phase]);
    } else if ((evidence.linearities[bay].unproven_phases >> phase & 1U) != 0) {
      error_pu += kUndistortedLossRatio * get_magnitude(current[phase]);
    }
  }
  return error_pu;
}

/// A closed interval of the impedance of a coupler's path over that of a selector.
struct ImpedanceRatios {
  double lowest = 0;
  double highest = kMaxCouplerImpedanceRatio;

  bool is_empty() const { return lowest > highest; }

  /// Keeps the ratios at which the voltages around the loop of a tie and a coupler sum to zero. `selector_current` is
  /// the sum over both selectors, and `error_pu` bounds the error of each.
  void restrict_to_loop(Phasor selector_current, Phasor coupler_current, double error_pu) {
    const double norm = std::max(std::norm(coupler_current), std::numeric_limits<double>::epsilon());
    const double center = project_phasor(selector_current, coupler_current) / norm;
    const double squared_radius = center * center + (4 * error_pu * error_pu - std::norm(selector_current)) / norm;
    lowest = std::max(lowest, center - std::sqrt(std::max(squared_radius, 0.0)));
    highest = squared_radius < 0 ? 0 : std::min(highest, center + std::sqrt(squared_radius));
  }
};

/// Returns whether `bay` may be on `other_busbar` too, and not only on that of `connections`: one ratio of impedances
/// must fit the load and the fault. Such a tie carries the sum of `healthy`, which is the part of either busbar. That
/// is zero while the bay's and the coupler's currents are in this ratio, as those of parallel circuits can be.
bool may_be_tied(const BusbarLayout& layout, const BusbarEvidence& evidence, const BayConnections& connections,
                 std::size_t bay, std::size_t other_busbar, const BusbarPart& healthy) {
  if ((evidence.separate_busbars[other_busbar] & connections[bay]).any()) {
    return false;
  }
  if (evidence.is_reference_outdated) {
    return true;
  }
  const auto fits_coupler = [&](std::size_t coupler, double sign, std::size_t core) {
    ImpedanceRatios ratios{evidence.connections[bay].count() > 1 ? kMinOverrulingImpedanceRatio
                                                                 : kMinCouplerImpedanceRatio};
    const BayCurrents none{};
    for (const auto& [currents, reference] :
         {std::pair(&evidence.reference, &none), std::pair(&evidence.currents, &evidence.reference)}) {
      const PartSum sum = sum_part_currents(layout, healthy, core, *currents, reference);
      for (std::size_t phase = 0; phase < sum.current.size(); ++phase) {
        const Phasor bay_current = (*reference)[bay][core][phase] - (*currents)[bay][core][phase];
        const Phasor coupler_current = (*currents)[coupler][core][phase] - (*reference)[coupler][core][phase];
        // From the other busbar to the bay.
        const Phasor tie_current = healthy.busbars[other_busbar] ? -sum.current[phase] : sum.current[phase];
        ratios.restrict_to_loop(
            bay_current + 2.0 * tie_current, sign * coupler_current,
            kTieErrorShare * sum.tolerances_pu[phase] + kSelectorMismatchRatio * get_magnitude(tie_current));
      }
    }
    return !ratios.is_empty();
  };
  bool has_closed_coupler = false;
  for (std::size_t coupler = 0; coupler < layout.bays.size(); ++coupler) {
    const std::optional<std::size_t> entered = layout.bays[coupler].coupled_busbar;
    if (!entered || evidence.open_bays[coupler] || !(healthy.leaving_bays[coupler] || healthy.entering_bays[coupler])) {
      continue;
    }
    has_closed_coupler = true;
    // The sign is that of a current from the other busbar to the bay's.
    const double sign = healthy.leaving_bays[coupler] == healthy.busbars[other_busbar] ? 1 : -1;
    if (std::ranges::any_of(kCoreIndexes, [&](std::size_t core) { return fits_coupler(coupler, sign, core); })) {
      return true;
    }
  }
  return !has_closed_coupler;
}

std::size_t count_moved_bays(const BayConnections& first, const BayConnections& second) {
  return std::inner_product(first.begin(), first.end(), second.begin(), std::size_t{0}, std::plus(),
                            std::not_equal_to());
}

}  // namespace

bool has_lasting_sum(const BusbarLayout& layout, const BusbarPart& part, const BusbarEvidence& evidence) {
  return std::ranges::all_of(kCoreIndexes, [&](std::size_t core) {
    const ThreePhase center =
        scale_phasors(sum_part_currents(layout, part, core, evidence.reference).current, evidence.is_settled ? 0 : 0.5);
    const PartSum sum = sum_part_currents(layout, part, core, evidence.currents);
    return std::ranges::any_of(kPhaseIndexes, [&](unsigned phase) {
      return get_magnitude(sum.current[phase] - center[phase]) >
             get_magnitude(center[phase]) + sum.tolerances_pu[phase] +
                 bound_saturation_error(layout, part, evidence, core, phase);
    });
  });
}

bool is_tie_conducting(const BusbarLayout& layout, const BusbarEvidence& evidence, const BayConnections& untied,
                       BusbarSet busbars) {
  BusbarParts parts = divide_busbars(layout, untied);
  parts.erase(std::remove_if(parts.begin(), parts.end(),
                             [&](const BusbarPart& part) { return (part.busbars & busbars).none(); }),
              parts.end());
  return parts.size() == 1 ||
         std::ranges::all_of(parts, [&](const BusbarPart& part) { return has_lasting_sum(layout, part, evidence); });
}

bool may_have_hidden_tie(const BusbarLayout& layout, const BusbarEvidence& evidence, const BusbarSelection& selection) {
  for (const BusbarPart& part : divide_busbars(layout, selection.connections)) {
    if ((part.busbars & selection.busbars).any() ||
        ((part.leaving_bays | part.entering_bays) & ~selection.bays & ~evidence.open_bays).none()) {
      continue;
    }
    for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
      const BusbarSet present = selection.connections[bay];
      const BusbarSet others = (present & part.busbars).any()        ? selection.busbars
                               : (present & selection.busbars).any() ? part.busbars
                                                                     : BusbarSet();
      for (std::size_t busbar = 0; busbar < layout.busbar_count; ++busbar) {
        BayConnections tied = selection.connections;
        tied[bay].set(busbar);
        if ((others & layout.bays[bay].selectable_busbars)[busbar] &&
            count_moved_bays(tied, evidence.connections) <= 1 &&
            may_be_tied(layout, evidence, selection.connections, bay, busbar, part)) {
          return true;
        }
      }
    }
  }
  return false;
}

bool may_tie_carry_mismatch(const BusbarLayout& layout, const BusbarEvidence& evidence) {
  const BusbarParts parts = divide_busbars(layout, evidence.connections);
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    const BusbarSet others = layout.bays[bay].selectable_busbars & ~evidence.connections[bay];
    for (std::size_t busbar = 0; evidence.connections[bay].any() && busbar < layout.busbar_count; ++busbar) {
      BayConnections tied = evidence.connections;
      tied[bay].set(busbar);
      const auto fits_as_healthy = [&](const BusbarPart& part) {
        return (part.busbars & tied[bay]).any() &&
               may_be_tied(layout, evidence, evidence.connections, bay, busbar, part);
      };
      if (others[busbar] && are_busbars_balanced(layout, tied, evidence.reference) &&
          std::ranges::any_of(parts, fits_as_healthy)) {
        return true;
      }
    }
  }
  return false;
}

void TieOnsetDetector::add_increments(Tick tick, const BusbarLayout& layout, const BayConnections& connections,
                                      const BayCurrents& increments, bool is_quiet) {
  const BusbarParts parts = divide_busbars(layout, connections);
  std::array<std::array<double, 3>, 2> sums{};
  std::array<std::array<double, 3>, 2> magnitude_sums{};
  std::ranges::for_each(errors_pu_, [](double& error_pu) { error_pu *= kIncrementErrorRetention; });
  for (const std::size_t core : kCoreIndexes) {
    for (const BusbarPart& part : parts) {
      const PartSum sum = sum_part_currents(layout, part, core, increments);
      for (std::size_t phase = 0; phase < errors_pu_.size(); ++phase) {
        sums[core][phase] += sum.current[phase].real();
        magnitude_sums[core][phase] += std::abs(sum.current[phase].real());
        errors_pu_[phase] = std::max(errors_pu_[phase], sum.tolerances_pu[phase] - layout.tolerance_pu);
      }
    }
  }
  for (std::size_t phase = 0; phase < errors_pu_.size(); ++phase) {
    const auto shows_tie = [&](std::size_t core) {
      const double mismatch_pu = std::abs(sums[core][phase]);
      return (magnitude_sums[core][phase] - mismatch_pu) / 2 > mismatch_pu + kTieErrorShare * layout.tolerance_pu +
                                                                   errors_pu_[phase] +
                                                                   kIncrementNoiseMultiple * noise_pu_;
    };
    last_tick_ = std::ranges::all_of(kCoreIndexes, shows_tie) ? tick : last_tick_;
  }
  if (is_quiet && last_tick_ != tick) {
    noise_pu_ += kIncrementNoiseWeight * (std::min(magnitude_sums[0][0], magnitude_sums[1][0]) - noise_pu_);
  }
}

}  // namespace wabp
