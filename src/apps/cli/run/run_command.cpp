#include "apps/cli/command.hpp"
#include "testbed/launcher/launcher.hpp"

namespace wabp {
namespace {

struct RunArguments {
  std::filesystem::path scenario_file;
  std::optional<std::uint64_t> seed;
  LaunchOptions options;
};

CommandHandler configure_run(CLI::App& parser) {
  const auto arguments = std::make_shared<RunArguments>();
  LaunchOptions& options = arguments->options;
  parser.add_option("scenario", arguments->scenario_file, "Scenario file")->required();
  parser
      .add_option("-o,--output", options.output_directory, "Directory for the nodes' files, the record and the reports")
      ->required();
  parser.add_option("--seed", arguments->seed, "Replaces the scenario's seed");
  parser.add_flag("--strict", options.check.is_strict, "An avoidable late or refused fault is a violation");
  parser.add_flag("--busy-polling", options.is_master_busy_polling,
                  "Masters poll instead of sleeping; needs idle cores");
  CLI::Option* hosts = parser.add_option("--hosts", options.hosts_file, "Hosts file of a run on several machines");
  hosts->needs(parser.add_option("--host", options.host_name, "This machine's name in the hosts file")->needs(hosts));
  return [arguments] {
    Scenario scenario = read_scenario(arguments->scenario_file);
    scenario.seed = arguments->seed.value_or(scenario.seed);
    return ExitStatus{launch_scenario(std::move(scenario), arguments->options)};
  };
}

const CommandRegistration kRunCommand("run", "Run a scenario on real processes, sockets and disks", configure_run);

}  // namespace
}  // namespace wabp
