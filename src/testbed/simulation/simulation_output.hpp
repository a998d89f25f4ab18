#pragma once

#include <filesystem>

#include "testbed/simulation/simulation.hpp"

namespace wabp {

/// Creates `output_directory` and removes an earlier run's record from it. Throws InputError.
void prepare_simulation_output(const std::filesystem::path& output_directory);

/// Writes the record, the plan and the masters' logs, in the layout of a real run.
void write_simulation_output(const std::filesystem::path& output_directory, const Plan& plan,
                             const SimulationResult& result);

}  // namespace wabp
