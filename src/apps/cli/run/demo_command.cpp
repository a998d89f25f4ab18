#include <fmt/core.h>

#include "apps/cli/command.hpp"
#include "platform/runtime/file_descriptor.hpp"
#include "platform/runtime/scheduling.hpp"
#include "testbed/clock/elastic_clock.hpp"
#include "testbed/launcher/host_load.hpp"
#include "testbed/launcher/host_scheduler.hpp"
#include "testbed/launcher/launcher.hpp"
#include "testbed/launcher/run_setup.hpp"

namespace wabp {
namespace {

constexpr const char* kDemoScenario =
#include "demo.toml.inc"
    ;

constexpr std::size_t kSubstationsPerCore = 8;
constexpr std::size_t kMinSubstationCount = 16;
/// Without a real-time priority, 16 substations can saturate two cores. 10 have too few lines for 20 faults.
constexpr std::size_t kUnprivilegedSubstationCount = 10;
constexpr std::size_t kUnprivilegedFaultCount = 10;

/// Without a real-time priority, a core that another task is using does not count.
int count_usable_cores() {
  return std::max(1, count_available_cores() - (is_realtime_permitted() ? 0 : count_other_runnable_threads()));
}

Scenario make_demo_scenario() {
  Scenario scenario = parse_scenario(kDemoScenario, "demo.toml");
  const int core_count = count_usable_cores();
  std::size_t supported_count = std::max(kMinSubstationCount, kSubstationsPerCore * core_count);
  auto& storm = std::get<StormAction>(std::get<GridAction>(scenario.events.front().action));
  if (supported_count == kMinSubstationCount && !is_realtime_permitted()) {
    supported_count = kUnprivilegedSubstationCount;
    storm.count = kUnprivilegedFaultCount;
  }
  fmt::print("Demo: a storm of {} faults in one second, with the commanding master killed in mid-decision.\n",
             storm.count);
  if (supported_count < scenario.grid.substation_count) {
    fmt::print("This machine offers {} core{}, so the demo runs a smaller area: {} substations instead of {}.\n",
               core_count, core_count == 1 ? "" : "s", supported_count, scenario.grid.substation_count);
    scenario.grid.substation_count = supported_count;
  }
  return scenario;
}

std::filesystem::path create_temporary_directory() {
  std::string path = std::filesystem::temp_directory_path() / "wabp-demo-XXXXXX";
  check_system_call(::mkdtemp(path.data()) != nullptr ? 0 : -1, "cannot create " + path);
  return path;
}

CommandHandler configure_demo(CLI::App& parser) {
  const auto options = std::make_shared<LaunchOptions>();
  parser.add_option("-o,--output", options->output_directory, "Output directory (default: a new temporary directory)");
  return [options] {
    restart_with_elastic_clock(find_programs().clock_supervisor);
    if (options->output_directory.empty()) {
      options->output_directory = create_temporary_directory();
    }
    return ExitStatus{launch_scenario(make_demo_scenario(), *options)};
  };
}

const CommandRegistration kDemoCommand("demo", "Run one storm with a master crash on real processes", configure_demo);

}  // namespace
}  // namespace wabp
