#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "testbed/checker/latency_samples.hpp"
#include "testbed/checker/report.hpp"
#include "testbed/checker/run_facts.hpp"

namespace wabp {

using ReportJson = nlohmann::ordered_json;

/// Returns the content of report.json; see docs/internals/reports.md.
ReportJson make_report_json(const RunRecord& record, const Report& report);

/// Returns the keys `testbed` and `bandwidth` of report.json.
ReportJson make_testbed_json(const RunFacts& facts);
ReportJson make_bandwidth_json(const RunFacts& facts);
/// Returns the key `probe` of the summary of `area`, or of all areas.
ReportJson make_probe_json(const RunRecord& record, std::optional<AreaId> area);

/// Returns the terminal summary of the result of make_report_json().
std::string format_summary(const ReportJson& report);

/// Writes report.json and report.html into `run_directory`.
void write_report_files(const std::filesystem::path& run_directory, const ReportJson& json);

}  // namespace wabp
