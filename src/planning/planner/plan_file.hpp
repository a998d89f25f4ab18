#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "planning/planner/plan.hpp"

namespace wabp {

inline constexpr int kPlanFormatVersion = 1;

/// Writes `plan` as JSON. The file holds no keys.
void write_plan_file(const Plan& plan, const std::filesystem::path& path);

/// Also writes the members of `results`, which read_plan_file ignores.
void write_plan_file(const Plan& plan, const nlohmann::ordered_json& results, const std::filesystem::path& path);

/// Reads a plan.json, or the one in the directory `path`. Throws InputError.
Plan read_plan_file(const std::filesystem::path& path);

std::string format_plan(const Plan& plan);
/// Returns format_plan() of the release that wrote `text`, from which `plan` was parsed.
std::string format_plan_as_written(const Plan& plan, std::string_view text);
Plan parse_plan(std::string_view text, const std::string& file_name);

}  // namespace wabp
