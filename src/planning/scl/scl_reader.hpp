#pragma once

#include "planning/scl/scl_model.hpp"

namespace wabp {

/// Throws InputError. An error within a control block or its data set only sets SclControlBlock::error.
SclModel parse_scl(std::string text, const std::string& file_name);

}  // namespace wabp
