#pragma once

#include "testbed/record/run_record.hpp"

namespace wabp {

/// Lists, in the order of true time, what the record holds about the zones whose name contains `name_part`, together
/// with all injected events and leader terms. Throws InputError if there is no such zone.
std::string format_zone_trace(const RunRecord& record, std::string_view name_part);

}  // namespace wabp
