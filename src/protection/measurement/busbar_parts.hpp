#pragma once

#include "protection/measurement/busbar_selection.hpp"

namespace wabp {

constexpr std::array<std::size_t, 2> kCoreIndexes{0, 1};

/// Busbars that bays tie to each other, or a bay that is on no busbar.
struct BusbarPart {
  BusbarSet busbars;
  /// The bays whose currents leave the part, and the couplers whose currents enter it.
  BaySet leaving_bays;
  BaySet entering_bays;
};

using BusbarParts = StaticVector<BusbarPart, kMaxBusbars + kMaxBusbarBays>;

struct PartSum {
  ThreePhase current{};
  std::array<double, 3> tolerances_pu{};

  bool is_balanced() const;
};

BusbarParts divide_busbars(const BusbarLayout& layout, const BayConnections& connections);

/// Sums the changes from `reference` if there is one, which removes the errors of the load currents.
PartSum sum_part_currents(const BusbarLayout& layout, const BusbarPart& part, std::size_t core,
                          const BayCurrents& currents, const BayCurrents* reference = nullptr);

/// Returns whether either core of `bay` reads more than `min_ratio` times BusbarLayout::tolerance_pu.
bool has_bay_current(const BusbarLayout& layout, const BayCurrents& currents, std::size_t bay, double min_ratio = 1);

/// Returns whether a part outside `selection` is unbalanced with both sets of cores. Each phase has its own tolerance,
/// so the selected part's fault hides none in another phase.
bool has_unselected_mismatch(const BusbarLayout& layout, const BusbarSelection& selection, const BayCurrents& currents);

/// With one failed instrument, all first cores or all second cores are right.
bool is_busbar_part_balanced(const BusbarLayout& layout, const BusbarPart& part, const BayCurrents& currents,
                             const BayCurrents* reference = nullptr);

}  // namespace wabp
