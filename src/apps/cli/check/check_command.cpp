#include <fmt/core.h>

#include "apps/cli/command.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/checker/zone_trace.hpp"
#include "testbed/output/output_directory.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

struct CheckArguments {
  std::string run_directory;
  std::string traced_zone;
  CheckOptions options;
};

CommandHandler configure_check_parser(CLI::App& parser) {
  const auto arguments = std::make_shared<CheckArguments>();
  parser
      .add_option("DIR", arguments->run_directory, "A run's output directory, or one that holds those of all its hosts")
      ->required();
  parser.add_flag("--strict", arguments->options.is_strict,
                  "A late or refused fault violates P4 if the injected conditions allowed it on time");
  parser.add_option(
      "--trace", arguments->traced_zone,
      "First list the faults, decisions, commands and refusals of the zones whose name contains this text");
  return [arguments] {
    check_no_deployment(arguments->run_directory);
    const RunRecord record = read_run_record(arguments->run_directory);
    if (!arguments->traced_zone.empty()) {
      fmt::print("{}\n", format_zone_trace(record, arguments->traced_zone));
    }
    return static_cast<ExitStatus>(check_and_report(arguments->run_directory, record, arguments->options));
  };
}

const CommandRegistration kCheckCommand("check", "Judge a recorded run again and rewrite its reports",
                                        configure_check_parser);

}  // namespace
}  // namespace wabp
