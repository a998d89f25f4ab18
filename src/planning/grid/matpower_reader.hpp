#pragma once

#include <string>
#include <string_view>

#include "planning/grid/grid_draft.hpp"

namespace wabp {

/// Parses a MATPOWER case of format version 1 or 2. Throws InputError.
GridDraft parse_matpower_case(std::string_view source, const std::string& file_name);

}  // namespace wabp
