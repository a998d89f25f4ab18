#include <fmt/core.h>

#include "apps/cli/command.hpp"
#include "platform/runtime/scheduling.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/output/output_directory.hpp"
#include "testbed/simulation/simulation.hpp"
#include "testbed/simulation/simulation_output.hpp"

namespace wabp {
namespace {

struct SimulateOptions {
  std::string scenario_file;
  std::string output_directory;
  std::optional<std::uint64_t> seed;
  std::size_t thread_count = count_available_cores();
  double master_slowdown = 0;
  CheckOptions check;
};

/// Prints a line to standard error every few seconds, and so nothing in a short run.
auto make_simulation_progress_printer() {
  using Clock = std::chrono::steady_clock;
  static constexpr auto kInterval = 2s;
  return [next_print_time = Clock::now() + kInterval](Duration elapsed, Duration total) mutable {
    if (elapsed > Duration{} && Clock::now() >= next_print_time) {
      next_print_time = Clock::now() + kInterval;
      fmt::print(stderr, "Simulated {:.1f} of {:.1f} s\n", to_milliseconds(elapsed) / 1000,
                 to_milliseconds(total) / 1000);
    }
  };
}

ExitStatus run_simulate(const SimulateOptions& options) {
  Scenario scenario = read_scenario(options.scenario_file);
  scenario.seed = options.seed.value_or(scenario.seed);
  const Plan plan = make_plan(scenario);
  const FileDescriptor directory_lock = claim_output_directory(options.output_directory, /*is_shared=*/false);
  const SimulationResult result = simulate_scenario(scenario, plan,
                                                    {.get_thread_limit = [&] { return options.thread_count; },
                                                     .report_progress = make_simulation_progress_printer(),
                                                     .master_slowdown = options.master_slowdown});
  write_simulation_output(options.output_directory, plan, result);
  return static_cast<ExitStatus>(check_and_report(options.output_directory, result.record, options.check));
}

CommandHandler configure_simulate(CLI::App& parser) {
  const auto options = std::make_shared<SimulateOptions>();
  parser.add_option("scenario", options->scenario_file, "Scenario file")->required();
  parser.add_option("-o,--output", options->output_directory, "Directory for the record and the reports")->required();
  parser.add_option("--seed", options->seed, "Overrides the scenario's seed")->check(CLI::Range(INT64_MAX));
  parser.add_option("--threads", options->thread_count, "The most threads to use. Default: one for each core")
      ->check(CLI::Range(1, 4096));
  parser
      .add_option("--master-slowdown", options->master_slowdown,
                  "Charges the masters for each record, on a core that is this many times slower than the reference")
      ->check(CLI::Range(0.0, 1000.0));
  parser.add_flag("--strict", options->check.is_strict,
                  "A late or refused fault violates P4 if the injected failures allowed it on time");
  return [options] { return run_simulate(*options); };
}

const CommandRegistration kSimulateCommand("simulate", "Run a scenario in virtual time", configure_simulate);

}  // namespace
}  // namespace wabp
