#pragma once

#include <filesystem>

#include "planner/plan.hpp"
#include "record/run_record.hpp"

namespace wabp {

/// Creates `output_directory` and removes an earlier run's record from it. Throws InputError.
void prepare_simulation_output(const std::filesystem::path& output_directory);

/// Writes the record, the plan and the masters' logs, in the layout of a real run.
void write_simulation_output(const std::filesystem::path& output_directory, const Plan& plan, const RunRecord& record);

}  // namespace wabp
