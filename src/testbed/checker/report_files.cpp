#include <fmt/core.h>

#include "operations/page/html_page.hpp"
#include "platform/config/config_file.hpp"
#include "platform/files/file_writer.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/checker/report_json.hpp"

namespace wabp {
namespace {

constexpr std::string_view kReportScript =
#include "run_report.js.inc"
    ;

}  // namespace

void write_report_files(const std::filesystem::path& run_directory, const ReportJson& json) {
  std::filesystem::create_directories(run_directory);
  const auto dump_json = [&](int indent) {
    return json.dump(indent, ' ', false, ReportJson::error_handler_t::replace);
  };
  write_file_atomically(run_directory / "report.json", dump_json(2) + '\n');
  write_file_atomically(run_directory / "report.html", make_html_page("wabp run report", kReportScript, dump_json(-1)));
}

int check_and_report(const std::filesystem::path& run_directory, const RunRecord& record, const CheckOptions& options) {
  CheckOptions run_options = options;
  if (const std::filesystem::path key_file = run_directory / "operator.key"; std::filesystem::exists(key_file)) {
    run_options.default_operator = make_operator_config(read_operator_key(key_file));
  }
  const Report report = check_run(record, run_options);
  const ReportJson json = make_report_json(record, report);
  write_report_files(run_directory, json);
  fmt::print("{}", format_summary(json));
  return get_exit_status(report);
}

}  // namespace wabp
