#include "protection/measurement/busbar_selection.hpp"

#include <algorithm>

#include "common/core/phasor_math.hpp"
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

bool has_load(const BusbarLayout& layout, const BayCurrents& currents, std::size_t bay,
              double min_ratio = kMinBayLoadRatio) {
  return std::ranges::any_of(currents[bay], [&](const ThreePhase& current) {
    return get_max_magnitude(current) > min_ratio * layout.tolerance_pu;
  });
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

bool are_connections_proven(const BusbarLayout& layout, const BayConnections& connections, const BayCurrents& currents,
                            BaySet open_bays) {
  bool is_proven = are_busbars_balanced(layout, connections, currents);
  visit_alternatives(layout, connections, [&](std::size_t bay, const BayConnections& alternative) {
    is_proven = is_proven && (open_bays[bay] || !are_busbars_balanced(layout, alternative, currents));
  });
  return is_proven;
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
