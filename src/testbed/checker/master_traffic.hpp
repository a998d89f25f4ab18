#pragma once

#include "testbed/checker/report.hpp"

namespace wabp {

/// Sets Report::masters and Report::peak_frames_per_second. `record` must have a description.
void count_master_traffic(const RunRecord& record, Report& report);

}  // namespace wabp
