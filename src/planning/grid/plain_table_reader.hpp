#pragma once

#include "planning/grid/grid_draft.hpp"
#include "planning/grid/table_set.hpp"

namespace wabp {

/// Reads the tables of substations, buses, lines, transformers and generators that docs/grid-input.md describes.
/// Throws InputError.
GridDraft read_plain_tables(const TableSet& tables);

}  // namespace wabp
