#include "apps/cli/monitoring/common_options.hpp"
#include "common/core/errors.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/text_output.hpp"
#include "operations/monitor/trace_export.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/adapters/comtrade/comtrade_writer.hpp"

namespace wabp {
namespace {

struct ExplainOptions {
  std::string id;
  std::string path;
  bool is_json = false;
  std::filesystem::path comtrade_stem;
  std::optional<double> frequency_hz;
};

void export_frames(const FaultHistory& fault, const ExplainOptions& options) {
  if (!options.frequency_hz && !std::filesystem::exists(std::filesystem::path(options.path) / "plan.json")) {
    throw InputError(fmt::format("{} has no plan.json, so --comtrade needs --frequency-hz", options.path));
  }
  const double frequency_hz =
      options.frequency_hz ? *options.frequency_hz : read_plan_file(options.path).grid.frequency_hz;
  std::filesystem::path stem = options.comtrade_stem;
  if (std::filesystem::is_directory(stem)) {
    stem /= options.id;
  } else if (stem.extension() == ".cfg") {
    stem.replace_extension();
  }
  write_comtrade(stem, make_trace_record(fault, frequency_hz));
  fmt::print(stderr, "Wrote {0}.cfg and {0}.dat\n", stem.string());
}

ExitStatus print_explanation(const ExplainOptions& options) {
  const Window window = parse_decision_id(options.id);
  const MasterClients masters = find_masters(options.path, window.zone);
  const auto [history, fault] =
      search_fault([&](std::optional<ZoneId> zone) { return get_history_sources(masters, zone); }, window);
  print_history_warnings(history);
  if (!fault) {
    throw InputError(describe_missing_fault(history, window));
  }
  OrderedJson explanation = explain_fault(*fault);
  explanation.update(describe_completeness(history));
  fmt::print("{}", options.is_json ? format_json(explanation, 2) + "\n" : format_explanation(explanation));
  if (!options.comtrade_stem.empty()) {
    export_frames(*fault, options);
  }
  return ExitStatus::success;
}

CommandHandler configure_explain(CLI::App& parser) {
  const auto options = std::make_shared<ExplainOptions>();
  parser.add_option("id", options->id, "An id from `wabp decisions`")->required();
  add_deployment_option(parser, options->path);
  parser.add_flag("--json", options->is_json, "Print JSON");
  parser.add_option("--comtrade", options->comtrade_stem, "Write the frames around it to STEM.cfg and STEM.dat")
      ->type_name("STEM");
  parser.add_option("--frequency-hz", options->frequency_hz, "Nominal frequency for --comtrade; by default the plan's")
      ->check(CLI::Range(1.0, 1000.0));
  return [options] { return print_explanation(*options); };
}

const CommandRegistration kExplainCommand("explain", "Show the frames, rule values and steps of a decision or refusal",
                                          configure_explain);

}  // namespace
}  // namespace wabp
