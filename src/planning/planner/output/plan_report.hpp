#pragma once

#include <filesystem>

#include "planning/planner/assessment/assessment.hpp"
#include "platform/files/directory_transaction.hpp"

namespace wabp {

/// Stages plan.json and report.html.
void write_plan_reports(const Plan& plan, const PlanAssessment& assessment, const std::filesystem::path& directory,
                        DirectoryTransaction& transaction);

/// Returns the summary for the terminal.
std::string format_plan_summary(const Plan& plan, const PlanAssessment& assessment);

}  // namespace wabp
