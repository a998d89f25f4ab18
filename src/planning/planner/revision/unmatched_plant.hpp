#pragma once

#include "planning/planner/revision/plant_index.hpp"

namespace wabp {

/// Adds the plant of `previous` that has no identified successor to IdRegistry::unmatched_plant, and pairs each element
/// of that list with the added plant that may continue it. It only adds to `successors`, so that a wrong pair can
/// inhibit too much, which the status shows and `wabp unblock` lifts, but can lose no order.
void pair_unmatched_plant(const PlantIndex& previous, const PlantIndex& revised, PlantSuccessors& successors,
                          IdRegistry& registry);

}  // namespace wabp
