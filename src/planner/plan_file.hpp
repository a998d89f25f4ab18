#pragma once

#include <filesystem>

#include "planner/plan.hpp"

namespace wabp {

/// Writes `plan` as JSON. The file holds no keys.
void write_plan_file(const Plan& plan, const std::filesystem::path& path);

/// Reads a plan.json, or the one in the directory `path`. Throws InputError.
Plan read_plan_file(const std::filesystem::path& path);

}  // namespace wabp
