#pragma once

#include <filesystem>
#include <string_view>

#include "testbed/record/run_record.hpp"

namespace wabp {

// A run directory holds record/<part>.record for each part, report.json and report.html; see docs/internals/reports.md.

/// Writes the record of one host or emulator shard into `run_directory`, atomically.
void write_run_record(const std::filesystem::path& run_directory, std::string_view part_name, const RunRecord& record);

/// Merges every record file and stream file at any depth under `run_directory`. Throws InputError unless they make up
/// one run.
RunRecord read_run_record(const std::filesystem::path& run_directory);

}  // namespace wabp
