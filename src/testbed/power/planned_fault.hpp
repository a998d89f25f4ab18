#pragma once

#include <vector>

#include "testbed/power/element_index.hpp"

namespace wabp {

/// One fault of a `fault` or `storm` event.
struct PlannedFault {
  std::size_t event_index = 0;
  Duration at{};
  AreaId area{};
  /// Its `type` and `position` are set.
  FaultAction action;
  double zipf_exponent = 0;
  /// Set in advance for a fault with a name, a relation or named plant. Any other draws its element when it strikes.
  std::optional<FaultPlacement> placement;

  bool repeats_element() const { return !action.relative_to.empty() && action.relation == FaultRelation::same; }
  bool is_placed_in_advance() const {
    return !action.name.empty() || !action.relative_to.empty() || action.has_named_plant();
  }
};

/// Returns the faults of `events` in the order of time.
std::vector<PlannedFault> make_planned_faults(const std::vector<GridEvent>& events, Random& random);

}  // namespace wabp
