#include "protection/measurement/busbar_selection.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// The composite error of a class 5P CT. A larger error causes a refusal, and a larger ratio hides the current of a
/// tie.
constexpr double kBusbarSumErrorRatio = 0.05;
/// A bay's load shows its busbar from this multiple of BusbarLayout::tolerance_pu.
constexpr double kMinBayLoadRatio = 2;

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

/// With one failed instrument, all first cores or all second cores are right. Tests the change from `reference` if
/// there is one, which removes the errors of the load currents.
bool is_busbar_part_balanced(const BusbarLayout& layout, const BusbarPart& part, const BayCurrents& currents,
                             const BayCurrents* reference = nullptr) {
  return std::ranges::any_of(std::array{0, 1}, [&](std::size_t core) {
    ThreePhase sum{};
    double largest_pu = 0;
    for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
      if (part.leaving_bays[bay] || part.entering_bays[bay]) {
        const ThreePhase current =
            subtract_phasors(currents[bay][core], reference != nullptr ? (*reference)[bay][core] : ThreePhase{});
        sum = part.leaving_bays[bay] ? add_phasors(sum, current) : subtract_phasors(sum, current);
        largest_pu = std::max(largest_pu, get_max_magnitude(current));
      }
    }
    return get_max_magnitude(sum) <= layout.tolerance_pu + kBusbarSumErrorRatio * largest_pu;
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

/// A real tie carries no current while its bay's and a coupler's currents are in the ratio of the busbars' impedances,
/// as those of parallel circuits can be. Returns whether the load is in the same ratio as the fault's currents.
bool may_tie_be_idle(const BusbarLayout& layout, const BusbarEvidence& evidence, std::size_t bay) {
  // A tie takes about a third of the deviation from that ratio.
  constexpr double kTieShare = 1.0 / 3;
  for (std::size_t coupler = 0; coupler < layout.bays.size(); ++coupler) {
    for (std::size_t core = 0; layout.bays[coupler].coupled_busbar && core < evidence.currents[bay].size(); ++core) {
      const ThreePhase& load = evidence.reference[bay][core];
      const ThreePhase& coupler_load = evidence.reference[coupler][core];
      const ThreePhase change = subtract_phasors(evidence.currents[bay][core], load);
      const ThreePhase coupler_change = subtract_phasors(evidence.currents[coupler][core], coupler_load);
      const double projection =
          std::inner_product(change.begin(), change.end(), coupler_change.begin(), 0.0, std::plus(), project_phasor);
      const double change_pu = std::sqrt(sum_norms(change)) + layout.tolerance_pu;
      const double ratio = projection / (change_pu * change_pu);
      const auto get_tolerance_pu = [&](const ThreePhase& first, const ThreePhase& second) {
        return layout.tolerance_pu +
               kBusbarSumErrorRatio * std::max(get_max_magnitude(first), get_max_magnitude(second));
      };
      // A weak infeed leaves the ratio uncertain.
      const double ratio_error_pu = get_max_magnitude(load) * get_tolerance_pu(change, coupler_change) / change_pu;
      if (kTieShare * get_max_magnitude(subtract_phasors(coupler_load, scale_phasors(load, ratio))) <=
          get_tolerance_pu(load, coupler_load) + ratio_error_pu) {
        return true;
      }
    }
  }
  return false;
}

/// `select(connections)` returns the selection if those connections explain the present currents. An explanation must
/// balance the reference too. The position inputs hold unless another explanation spares a busbar that they select.
/// That one holds if it is the only one, and the load of the bay that it moves supports it.
std::optional<BusbarSelection> reconcile_selections(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                                    const auto& select) {
  const bool fits_reference = are_busbars_balanced(layout, evidence.connections, evidence.reference);
  const std::optional<BusbarSelection> read = fits_reference ? select(evidence.connections) : std::nullopt;
  std::optional<BusbarSelection> corrected;
  bool is_ambiguous = false;
  visit_alternatives(layout, evidence.connections, [&](std::size_t bay, const BayConnections& alternative) {
    const bool reads_tied = evidence.connections[bay].count() > 1;
    if (!are_busbars_balanced(layout, alternative, evidence.reference)) {
      is_ambiguous |= reads_tied && !evidence.is_reference_recent && select(alternative);
      return;
    }
    const std::optional<BusbarSelection> other = select(alternative);
    // A tie explains any currents, also those of a saturated CT beside a position that wrongly reads closed.
    is_ambiguous |= !other && reads_tied && !evidence.are_cts_linear;
    if (!other || (read && (read->busbars & ~other->busbars).none())) {
      return;
    }
    const bool has_load = std::ranges::any_of(evidence.reference[bay], [&](const ThreePhase& current) {
      return get_max_magnitude(current) > kMinBayLoadRatio * layout.tolerance_pu;
    });
    is_ambiguous |= !has_load || (reads_tied ? may_tie_be_idle(layout, evidence, bay) : fits_reference) ||
                    (corrected && corrected != other);
    corrected = other;
  });
  if (is_ambiguous) {
    return std::nullopt;
  }
  return corrected ? corrected : read;
}

}  // namespace

bool are_busbars_balanced(const BusbarLayout& layout, const BayConnections& connections, const BayCurrents& currents) {
  return std::ranges::all_of(divide_busbars(layout, connections),
                             [&](const BusbarPart& part) { return is_busbar_part_balanced(layout, part, currents); });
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
