#pragma once

#include <string>
#include <vector>

#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns one sentence for each distinct voltage and CT of the plan, with its thresholds in amperes.
std::vector<std::string> describe_current_thresholds(const Plan& plan);

}  // namespace wabp
