#pragma once

#include "planning/scl/scl_model.hpp"

namespace wabp {

/// Lists each CT, VT, breaker and disconnector with its signal or the reason why it has none, and then the signals of
/// each control block.
std::string format_source_listing(const SclModel& model);

}  // namespace wabp
