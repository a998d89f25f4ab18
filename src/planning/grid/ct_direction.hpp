#pragma once

#include "common/core/config.hpp"

namespace wabp {

/// Returns the direction in which the current of `terminal`, one of `config`, is positive, such as "away from BB1".
std::string describe_ct_direction(const SubstationConfig& config, const TerminalConfig& terminal);

}  // namespace wabp
