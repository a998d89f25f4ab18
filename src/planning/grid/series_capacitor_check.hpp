#pragma once

#include "planning/grid/grid_draft.hpp"

namespace wabp {

/// Throws InputError for a series capacitor within a substation, and notes every other line with a negative reactance.
/// Call it after the substations exist and before lengths are derived.
void check_series_capacitors(GridDraft& draft);

}  // namespace wabp
