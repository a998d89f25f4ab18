#pragma once

#include <filesystem>

#include "planner/assessment/assessment.hpp"

namespace wabp {

/// Writes plan.json and report.html.
void write_plan_reports(const Plan& plan, const PlanAssessment& assessment, const std::filesystem::path& directory);

/// Returns the summary for the terminal.
std::string format_plan_summary(const Plan& plan, const PlanAssessment& assessment);

}  // namespace wabp
