#pragma once

#include <filesystem>
#include <string_view>

#include "record/run_record.hpp"

namespace wabp {

// A run directory holds record/<host>.record for each host, report.json and report.html; see docs/reports.md.

/// Writes one host's record into `run_directory`, atomically.
void write_run_record(const std::filesystem::path& run_directory, std::string_view host_name, const RunRecord& record);

/// Merges every record file at any depth under `run_directory`. Throws InputError unless they make up one run.
RunRecord read_run_record(const std::filesystem::path& run_directory);

}  // namespace wabp
