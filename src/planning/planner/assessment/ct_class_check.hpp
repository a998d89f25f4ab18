#pragma once

#include "planning/planner/plan.hpp"

namespace wabp {

/// Returns the names of the terminals whose CT has no known accuracy class.
std::vector<std::string> list_unknown_class_cts(const Plan& plan);

}  // namespace wabp
