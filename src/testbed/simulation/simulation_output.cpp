#include "testbed/simulation/simulation_output.hpp"

#include <fmt/core.h>

#include "core/errors.hpp"
#include "planner/deployment.hpp"
#include "planner/plan_file.hpp"
#include "record/run_directory.hpp"
#include "storage/log_directory.hpp"

namespace wabp {

void prepare_simulation_output(const std::filesystem::path& output_directory) {
  const std::filesystem::path record_directory = output_directory / "record";
  std::error_code error;
  std::filesystem::create_directories(record_directory, error);
  if (error) {
    throw InputError(fmt::format("{}: {}", record_directory.string(), error.message()));
  }
  for (const auto& entry : std::filesystem::directory_iterator(record_directory)) {
    if (entry.path().extension() == ".record") {
      std::filesystem::remove(entry.path());
    }
  }
}

void write_simulation_output(const std::filesystem::path& output_directory, const Plan& plan,
                             const SimulationResult& result) {
  write_run_record(output_directory, result.record.hosts.front().name, result.record);
  write_plan_file(plan, output_directory / "plan.json");
  for (const auto& [master, disk] : result.master_disks) {
    write_log(get_node_directory(output_directory, get_node(plan, master)) / "data", disk.get_contents());
  }
}

}  // namespace wabp
