#pragma once

#include <string>
#include <string_view>

#include "planning/grid/grid_draft.hpp"

namespace wabp {

/// Parses a PSS/E RAW file of version 33 or 35. Throws InputError.
GridDraft parse_psse_case(std::string_view source, const std::string& file_name);

}  // namespace wabp
