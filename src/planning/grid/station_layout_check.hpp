#pragma once

#include "planning/grid/grid_draft.hpp"

namespace wabp {

/// A zone needs a breaker of its own at each terminal. Throws InputError for a substation
/// whose elements share their breakers, and records an assumption for any other with a bus coupler. Call it once the
/// substations exist, while an unknown impedance or length is still 0.
void check_station_layouts(GridDraft& draft);

}  // namespace wabp
