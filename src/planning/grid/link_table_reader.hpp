#pragma once

#include "planning/grid/communication_graph.hpp"
#include "planning/grid/grid_draft.hpp"
#include "planning/grid/table_set.hpp"

namespace wabp {

/// Completes `draft` and adds the communication links of the file `file_names`, or derived links if there is no such
/// file. Throws InputError.
GridInput complete_with_links(GridDraft draft, const TableSet& tables, ColumnNames file_names);

}  // namespace wabp
