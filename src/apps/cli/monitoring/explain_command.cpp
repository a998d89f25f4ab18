#include "apps/cli/monitoring/common_options.hpp"
#include "core/errors.hpp"
#include "history/text_formats.hpp"
#include "monitor/text_output.hpp"

namespace wabp {
namespace {

struct ExplainOptions {
  std::string id;
  std::string path;
  bool is_json = false;
};

ExitStatus print_explanation(const ExplainOptions& options) {
  const Window window = parse_decision_id(options.id);
  const MasterClients masters = find_masters(options.path);
  MergedHistory history(get_history_sources(masters, window.zone), make_fault_query(window));
  print_history_warnings(history);
  const std::optional<FaultHistory> fault = find_fault(history, window);
  if (!fault) {
    throw InputError(describe_missing_fault(history, window));
  }
  OrderedJson explanation = explain_fault(*fault);
  explanation["complete"] = history.is_complete();
  fmt::print("{}", options.is_json ? format_json(explanation, 2) + "\n" : format_explanation(explanation));
  return ExitStatus::success;
}

CommandHandler configure_parser(CLI::App& parser) {
  const auto options = std::make_shared<ExplainOptions>();
  parser.add_option("id", options->id, "An id from `wabp decisions`")->required();
  add_deployment_option(parser, options->path);
  parser.add_flag("--json", options->is_json, "Print JSON");
  return [options] { return print_explanation(*options); };
}

const CommandRegistration registration("explain", "Show the frames, rule values and steps of a decision or refusal",
                                       configure_parser);

}  // namespace
}  // namespace wabp
