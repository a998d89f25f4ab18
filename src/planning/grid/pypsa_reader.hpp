#pragma once

#include "planning/grid/grid_draft.hpp"
#include "planning/grid/grid_import.hpp"
#include "planning/grid/table_set.hpp"

namespace wabp {

/// Returns whether `tables` has a buses.csv, and a lines.csv with the column bus0.
bool is_pypsa_network(const TableSet& tables);

/// Reads the static AC part of a network that PyPSA exported as CSV. Throws InputError.
GridDraft read_pypsa_network(const TableSet& tables, const ImportOptions& options);

}  // namespace wabp
