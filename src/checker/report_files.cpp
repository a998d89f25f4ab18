#include <fmt/core.h>
#include <fmt/os.h>

#include "checker/checker.hpp"
#include "checker/report_json.hpp"

namespace wabp {
namespace {

void write_report_files(const std::filesystem::path& run_directory, const ReportJson& json) {
  std::filesystem::create_directories(run_directory);
  fmt::output_file((run_directory / "report.json").string())
      .print("{}\n", json.dump(2, ' ', false, ReportJson::error_handler_t::replace));
}

}  // namespace

std::string format_summary(const RunRecord& record, const Report& report) {
  return format_summary(make_report_json(record, report));
}

void write_reports(const std::filesystem::path& run_directory, const RunRecord& record, const Report& report) {
  write_report_files(run_directory, make_report_json(record, report));
}

int check_and_report(const std::filesystem::path& run_directory, const RunRecord& record, const CheckOptions& options) {
  const Report report = check_run(record, options);
  const ReportJson json = make_report_json(record, report);
  write_report_files(run_directory, json);
  fmt::print("{}", format_summary(json));
  return get_exit_status(report);
}

}  // namespace wabp
