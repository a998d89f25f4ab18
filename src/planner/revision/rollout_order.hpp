#pragma once

#include "core/config.hpp"

namespace wabp {

/// Returns whether a substation must get its new configuration before the masters get theirs; the others follow the
/// masters. A master decides on a bus only with a record of each terminal that it knows, so in this order the old and
/// the new master never both decide, with different breakers.
bool precedes_masters(const SubstationConfig& existing, const SubstationConfig& revised);

}  // namespace wabp
