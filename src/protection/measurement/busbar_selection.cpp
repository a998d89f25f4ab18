#include "protection/measurement/busbar_selection.hpp"

#include <algorithm>

#include "protection/measurement/busbar_couplers.hpp"
#include "protection/measurement/busbar_parts.hpp"
#include "protection/measurement/busbar_ties.hpp"

namespace wabp {
namespace {

/// A bay's load shows its busbar from this multiple of BusbarLayout::tolerance_pu.
constexpr double kMinBayLoadRatio = 2;
/// And a coupler's load shows a tie, which takes at least a third of it.
constexpr double kMinCouplerLoadRatio = 3.5;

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

/// A transfer closes both selectors for a while, and they then take a part of each closed coupler's load. Returns
/// whether an unloaded bay may have been moved although neither of its inputs followed.
bool may_have_missed_transfer(const BusbarLayout& layout, const BusbarEvidence& evidence) {
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    if (layout.bays[bay].coupled_busbar && !evidence.open_bays[bay] &&
        !has_bay_current(layout, evidence.reference, bay, kMinCouplerLoadRatio)) {
      return true;
    }
  }
  return evidence.has_unreported_switching;
}

/// Only a selector that reads closed may add a busbar to a trip.
bool has_unknown_tie(const BusbarLayout& layout, const BusbarEvidence& evidence, const BusbarSelection& selection) {
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    if (evidence.unknown_bays[bay] && (selection.connections[bay] & selection.busbars).count() > 1) {
      return true;
    }
  }
  return false;
}

/// `select(connections)` returns the selection if those connections explain the present currents. An explanation must
/// balance the reference too. The position inputs hold unless another explanation needs other closed breakers.
/// That one holds if it is the only one, and the load of the bay that it moves supports it.
std::optional<BusbarSelection> reconcile_selections(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                                    const auto& select) {
  if (has_too_few_positions(evidence.unknown_bays)) {
    return std::nullopt;
  }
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
      is_ambiguous |= !has_bay_current(layout, evidence.reference, bay, kMinBayLoadRatio) ||
                      (!reads_tied && fits_reference) || (corrected && corrected != other);
      corrected = other;
    }
  });
  is_ambiguous |=
      corrected && (evidence.has_unverified_coupler || (!fits_reference && may_tie_carry_mismatch(layout, evidence)));
  const std::optional<BusbarSelection> selection = corrected ? corrected : read;
  is_ambiguous |= selection && has_unknown_tie(layout, evidence, *selection);
  return is_ambiguous || !selection || may_have_hidden_tie(layout, evidence, *selection) ? std::nullopt : selection;
}

std::optional<BusbarSelection> select_unbalanced_part(const BusbarLayout& layout, const BusbarEvidence& evidence) {
  const auto select = [&](const BayConnections& connections) {
    BusbarSelection selection{.connections = connections};
    std::size_t faulted_count = 0;
    for (const BusbarPart& part : divide_busbars(layout, connections)) {
      if (!is_busbar_part_balanced(layout, part, evidence.currents, &evidence.reference)) {
        add_busbar_part(part, selection);
        ++faulted_count;
      }
    }
    return faulted_count == 1 ? std::optional(selection) : std::nullopt;
  };
  const std::optional<BusbarSelection> selection = reconcile_selections(layout, evidence, select);
  const bool is_ambiguous = selection && (may_be_behind_open_coupler(layout, evidence, *selection) ||
                                          may_coupler_core_hide_fault(layout, evidence, *selection));
  return is_ambiguous ? std::nullopt : selection;
}

}  // namespace

bool are_busbars_balanced(const BusbarLayout& layout, const BayConnections& connections, const BayCurrents& currents,
                          const BayCurrents* reference) {
  return std::ranges::all_of(divide_busbars(layout, connections), [&](const BusbarPart& part) {
    return is_busbar_part_balanced(layout, part, currents, reference);
  });
}

std::optional<BusbarSelection> select_faulted_busbars(const BusbarLayout& layout, const BusbarEvidence& evidence) {
  // A coupler's CT that reads 0 moves a fault that only it feeds to the other busbar.
  if (evidence.has_unverified_coupler) {
    return std::nullopt;
  }
  const BaySet faulted_couplers = find_faulted_open_couplers(layout, evidence);
  if (faulted_couplers.none()) {
    return select_unbalanced_part(layout, evidence);
  }
  // Without the CT's current, the fault belongs to the busbar that feeds it.
  BusbarEvidence corrected = evidence;
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    corrected.currents[bay] = faulted_couplers[bay] ? evidence.reference[bay] : evidence.currents[bay];
  }
  corrected.open_bays |= faulted_couplers;
  return select_unbalanced_part(layout, corrected);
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

BaySet find_unproven_bays(const BusbarLayout& layout, const BayConnections& connections, const BayCurrents& currents) {
  if (!are_busbars_balanced(layout, connections, currents)) {
    return BaySet().set();
  }
  BaySet bays;
  visit_alternatives(layout, connections, [&](std::size_t bay, const BayConnections& alternative) {
    bays[bay] = bays[bay] || are_busbars_balanced(layout, alternative, currents);
  });
  return bays;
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
