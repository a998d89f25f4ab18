#include "protection/measurement/busbar_selection.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// The composite error of a class 5P CT. A larger error causes a refusal, and a larger ratio hides the current of a
/// tie.
constexpr double kBusbarSumErrorRatio = 0.05;
/// Of its reading: what a DC offset can take from a CT without distorting its waveform.
constexpr double kUndistortedLossRatio = 0.25;
/// The same for a CT that a larger phase has saturated: the harmonics of a small current can stay under the noise.
constexpr double kSmallCurrentLossRatio = 2.5;
/// A bay's load shows its busbar from this multiple of BusbarLayout::tolerance_pu.
constexpr double kMinBayLoadRatio = 2;
/// And a coupler's load shows a tie, which takes at least a third of it.
constexpr double kMinCouplerLoadRatio = 3.5;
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

/// Busbars that bays tie to each other, or a bay that is on no busbar.
struct BusbarPart {
  BusbarSet busbars;
  /// The bays whose currents leave the part, and the couplers whose currents enter it.
  BaySet leaving_bays;
  BaySet entering_bays;
};

using BusbarParts = StaticVector<BusbarPart, kMaxBusbars + kMaxBusbarBays>;

BusbarParts divide_busbars(const BusbarLayout& layout, const BayConnections& connections) {
  const std::span<const BusbarSet> bays(connections.data(), layout.bays.size());
  BusbarParts parts;
  BusbarSet assigned;
  for (std::size_t busbar = 0; busbar < layout.busbar_count; ++busbar) {
    if (assigned[busbar]) {
      continue;
    }
    BusbarPart part;
    for (BusbarSet grown = BusbarSet().set(busbar); std::exchange(part.busbars, grown) != grown;) {
      for (const BusbarSet& busbars : bays) {
        grown |= (busbars & grown).any() ? busbars : BusbarSet();
      }
    }
    for (std::size_t bay = 0; bay < bays.size(); ++bay) {
      const bool leaves = (bays[bay] & part.busbars).any();
      const bool enters = layout.bays[bay].coupled_busbar && part.busbars[*layout.bays[bay].coupled_busbar];
      part.leaving_bays[bay] = leaves && !enters;
      part.entering_bays[bay] = enters && !leaves;
    }
    assigned |= part.busbars;
    parts.push_back(part);
  }
  for (std::size_t bay = 0; bay < bays.size(); ++bay) {
    if (bays[bay].none()) {
      parts.push_back({.leaving_bays = BaySet().set(bay)});
    }
  }
  return parts;
}

constexpr std::array<std::size_t, 2> kCoreIndexes{0, 1};
constexpr std::array kPhaseIndexes{0U, 1U, 2U};

struct PartSum {
  ThreePhase current{};
  std::array<double, 3> tolerances_pu{};
};

/// Sums the changes from `reference` if there is one, which removes the errors of the load currents.
PartSum sum_part_currents(const BusbarLayout& layout, const BusbarPart& part, std::size_t core,
                          const BayCurrents& currents, const BayCurrents* reference = nullptr) {
  PartSum sum;
  sum.tolerances_pu.fill(layout.tolerance_pu);
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    for (std::size_t phase = 0; (part.leaving_bays[bay] || part.entering_bays[bay]) && phase < sum.current.size();
         ++phase) {
      const Phasor current = currents[bay][core][phase] - (reference != nullptr ? (*reference)[bay][core][phase] : 0);
      sum.current[phase] += part.leaving_bays[bay] ? current : -current;
      sum.tolerances_pu[phase] =
          std::max(sum.tolerances_pu[phase], layout.tolerance_pu + kBusbarSumErrorRatio * get_magnitude(current));
    }
  }
  return sum;
}

/// With one failed instrument, all first cores or all second cores are right.
bool is_busbar_part_balanced(const BusbarLayout& layout, const BusbarPart& part, const BayCurrents& currents,
                             const BayCurrents* reference = nullptr) {
  return std::ranges::any_of(kCoreIndexes, [&](std::size_t core) {
    const PartSum sum = sum_part_currents(layout, part, core, currents, reference);
    return get_max_magnitude(sum.current) <= std::ranges::max(sum.tolerances_pu);
  });
}

void add_busbar_part(const BusbarPart& part, BusbarSelection& selection) {
  selection.busbars |= part.busbars;
  selection.bays |= part.leaving_bays | part.entering_bays;
}

/// Calls `visit(bay, connections)` for each way to put one bay on another single busbar, or on none.
void visit_alternatives(const BusbarLayout& layout, const BayConnections& connections, const auto& visit) {
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    const BusbarSet selectable = layout.bays[bay].selectable_busbars;
    BayConnections alternative = connections;
    for (std::size_t busbar = 0; selectable.any() && busbar <= layout.busbar_count; ++busbar) {
      alternative[bay] = busbar < layout.busbar_count ? BusbarSet().set(busbar) : BusbarSet();
      if (alternative[bay] != connections[bay] && (alternative[bay] & ~selectable).none()) {
        visit(bay, alternative);
      }
    }
  }
}

bool has_load(const BusbarLayout& layout, const BayCurrents& currents, std::size_t bay,
              double min_ratio = kMinBayLoadRatio) {
  return std::ranges::any_of(currents[bay], [&](const ThreePhase& current) {
    return get_max_magnitude(current) > min_ratio * layout.tolerance_pu;
  });
}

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

/// Returns whether a current leaves `part` that saturation cannot explain. It must not be that of a tie which has
/// opened since the reference: the phasors then pass from the reference's sum to zero, in the circle of that diameter.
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

/// Returns whether the present currents show that a tie still joins the parts into which `untied` divides `busbars`.
bool is_tie_conducting(const BusbarLayout& layout, const BusbarEvidence& evidence, const BayConnections& untied,
                       BusbarSet busbars) {
  BusbarParts parts = divide_busbars(layout, untied);
  parts.erase(std::remove_if(parts.begin(), parts.end(),
                             [&](const BusbarPart& part) { return (part.busbars & busbars).none(); }),
              parts.end());
  return parts.size() == 1 ||
         std::ranges::all_of(parts, [&](const BusbarPart& part) { return has_lasting_sum(layout, part, evidence); });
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

/// Returns whether a tie without current may join `selection` to further closed breakers, with at most one bay's inputs
/// wrong.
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

/// Returns whether a closed selector that reads open can be what unbalances the reference.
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

/// A transfer closes both selectors for a while, and they then take a part of each closed coupler's load. Returns
/// whether an unloaded bay may have been moved although neither of its inputs followed.
bool may_have_missed_transfer(const BusbarLayout& layout, const BusbarEvidence& evidence) {
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    if (layout.bays[bay].coupled_busbar && !evidence.open_bays[bay] &&
        !has_load(layout, evidence.reference, bay, kMinCouplerLoadRatio)) {
      return true;
    }
  }
  return evidence.has_unreported_switching;
}

/// `select(connections)` returns the selection if those connections explain the present currents. An explanation must
/// balance the reference too. The position inputs hold unless another explanation needs other closed breakers.
/// That one holds if it is the only one, and the load of the bay that it moves supports it.
std::optional<BusbarSelection> reconcile_selections(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                                    const auto& select) {
  const bool fits_reference = are_busbars_balanced(layout, evidence.connections, evidence.reference);
  const std::optional<BusbarSelection> read = fits_reference ? select(evidence.connections) : std::nullopt;
  std::optional<BusbarSelection> corrected;
  bool is_ambiguous = false;
  visit_alternatives(layout, evidence.connections, [&](std::size_t bay, const BayConnections& alternative) {
    const BusbarSet read_busbars = evidence.connections[bay];
    const bool reads_tied = read_busbars.count() > 1;
    const std::optional<BusbarSelection> other =
        are_busbars_balanced(layout, alternative, evidence.reference) ? select(alternative) : std::nullopt;
    if (!other) {
      is_ambiguous |= read && reads_tied && (read->busbars & alternative[bay]).any() &&
                      !is_tie_conducting(layout, evidence, alternative, read_busbars);
    } else if (read && (read->busbars & ~other->busbars).none()) {
      // The breaker of a bay on no busbar leads nowhere, so its trip is harmless.
      is_ambiguous |= alternative[bay].any() && ((read->bays ^ other->bays) & ~evidence.open_bays).any() &&
                      (read_busbars.none() || may_have_missed_transfer(layout, evidence));
    } else {
      is_ambiguous |= !has_load(layout, evidence.reference, bay) || (!reads_tied && fits_reference) ||
                      (corrected && corrected != other);
      corrected = other;
    }
  });
  is_ambiguous |= corrected && !fits_reference && may_tie_carry_mismatch(layout, evidence);
  const std::optional<BusbarSelection> selection = corrected ? corrected : read;
  return is_ambiguous || !selection || may_have_hidden_tie(layout, evidence, *selection) ? std::nullopt : selection;
}

}  // namespace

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

bool are_busbars_balanced(const BusbarLayout& layout, const BayConnections& connections, const BayCurrents& currents,
                          const BayCurrents* reference) {
  return std::ranges::all_of(divide_busbars(layout, connections), [&](const BusbarPart& part) {
    return is_busbar_part_balanced(layout, part, currents, reference);
  });
}

std::optional<BusbarSelection> select_faulted_busbars(const BusbarLayout& layout, const BusbarEvidence& evidence) {
  return reconcile_selections(layout, evidence, [&](const BayConnections& connections) {
    BusbarSelection selection{.connections = connections};
    std::size_t faulted_count = 0;
    for (const BusbarPart& part : divide_busbars(layout, connections)) {
      if (!is_busbar_part_balanced(layout, part, evidence.currents, &evidence.reference)) {
        add_busbar_part(part, selection);
        ++faulted_count;
      }
    }
    return faulted_count == 1 ? std::optional(selection) : std::nullopt;
  });
}

BusbarSelection get_adjacent_busbars(const BusbarLayout& layout, const BayConnections& connections, std::size_t bay) {
  BusbarSelection selection{.connections = connections};
  for (const BusbarPart& part : divide_busbars(layout, connections)) {
    if (part.leaving_bays[bay] || part.entering_bays[bay] || (part.busbars & connections[bay]).any()) {
      add_busbar_part(part, selection);
    }
  }
  return selection;
}

std::optional<BusbarSelection> select_adjacent_busbars(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                                       std::size_t bay) {
  return reconcile_selections(layout, evidence, [&](const BayConnections& connections) {
    return are_busbars_balanced(layout, connections, evidence.currents)
               ? std::optional(get_adjacent_busbars(layout, connections, bay))
               : std::nullopt;
  });
}

bool has_unloaded_bay(const BusbarLayout& layout, const BayCurrents& currents, BaySet open_bays) {
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    if (layout.bays[bay].selectable_busbars.any() && !open_bays[bay] && !has_load(layout, currents, bay)) {
      return true;
    }
  }
  return false;
}

std::optional<BayConnections> correct_connections(const BusbarLayout& layout, const BayConnections& connections,
                                                  const BayCurrents& currents) {
  std::optional<BayConnections> corrected;
  std::size_t count = 0;
  visit_alternatives(layout, connections, [&](std::size_t /*bay*/, const BayConnections& alternative) {
    if (are_busbars_balanced(layout, alternative, currents)) {
      corrected = alternative;
      ++count;
    }
  });
  return count == 1 ? corrected : std::nullopt;
}

}  // namespace wabp
