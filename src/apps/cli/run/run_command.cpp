#include "apps/cli/command.hpp"
#include "testbed/launcher/launcher.hpp"

namespace wabp {
namespace {

struct RunArguments {
  std::filesystem::path scenario_file;
  std::optional<std::uint64_t> seed;
  LaunchOptions options;
};

void add_scheduling_options(CLI::App& parser, SchedulingOptions& options) {
  parser.add_flag_function(
      "--busy-polling,!--no-busy-polling",
      [&options](std::int64_t count) { options.master_polling = count > 0 ? PollingMode::busy : PollingMode::sleep; },
      "Masters poll instead of sleeping (default: on an idle machine with dedicated or spare cores)");
  parser.add_flag("!--no-dedicated-cores", options.uses_dedicated_cores, "All processes share all cores");
  parser.add_option("--emulator-cores", options.emulator_core_count, "Dedicated cores of the link emulator")
      ->check(CLI::Range(1, CPU_SETSIZE));
  parser.add_option("--substation-cores", options.substation_core_count, "Dedicated cores of the substations")
      ->check(CLI::Range(1, CPU_SETSIZE));
  parser.add_flag("--idle-polling,!--no-idle-polling", options.is_idle_polling, "Dedicated cores never halt");
  // Scripts for releases up to 0.6.0 may pass it. An empty group hides it.
  parser.add_flag("--receive-ring,!--no-receive-ring")->group("");
}

CommandHandler configure_run(CLI::App& parser) {
  const auto arguments = std::make_shared<RunArguments>();
  LaunchOptions& options = arguments->options;
  parser.add_option("scenario", arguments->scenario_file, "Scenario file")->required();
  parser
      .add_option("-o,--output", options.output_directory, "Directory for the nodes' files, the record and the reports")
      ->required();
  parser.add_option("--seed", arguments->seed, "Replaces the scenario's seed");
  parser.add_flag("--strict", options.check.is_strict, "An avoidable late or refused fault is a violation");
  add_scheduling_options(parser, options.scheduling);
  CLI::Option* hosts = parser.add_option("--hosts", options.hosts_file, "Hosts file of a run on several machines");
  hosts->needs(parser.add_option("--host", options.host_name, "This machine's name in the hosts file")->needs(hosts));
  parser
      .add_option_function<int>(
          "--join-timeout", [&options](int seconds) { options.join_timeout = std::chrono::seconds{seconds}; },
          "Seconds after which the coordinator starts without the hosts that have not joined (default: 300)")
      ->check(CLI::Range(1, 86'400))
      ->needs(hosts);
  parser
      .add_option_function<std::string>(
          "--delay-mode", [&options](const std::string& name) { options.delay_mode = *parse_enum<DelayMode>(name); },
          "added (default): the real network's delay adds to the scenario's. total: a path takes the larger of the two")
      ->check(CLI::IsMember({"added", "total"}));
  parser
      .add_option("--outstation-port", options.outstation_port,
                  "The masters serve IEC 60870-5-104 on 127.0.0.1, at consecutive ports from this one")
      ->check(CLI::Range(1, 65'000));
  parser.add_flag("--process-bus", options.has_process_bus,
                  "Substations use Sampled Values and GOOSE, over veth pairs");
  return [arguments] {
    Scenario scenario = read_scenario(arguments->scenario_file);
    if (scenario.grid_change) {
      throw InputError(scenario.name + ": only `wabp simulate` runs a scenario with the table [grid_change]");
    }
    if (scenario.uses_waveforms) {
      throw InputError(scenario.name + ": only `wabp simulate` runs a scenario with grid.waveforms = true");
    }
    scenario.seed = arguments->seed.value_or(scenario.seed);
    return ExitStatus{launch_scenario(std::move(scenario), arguments->options)};
  };
}

const CommandRegistration kRunCommand("run", "Run a scenario on real processes, sockets and disks", configure_run);

}  // namespace
}  // namespace wabp
