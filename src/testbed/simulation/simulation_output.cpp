#include "testbed/simulation/simulation_output.hpp"

#include "planning/planner/deployment.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/storage/log_directory.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {

void write_simulation_output(const std::filesystem::path& output_directory, const Plan& plan,
                             const SimulationResult& result) {
  write_run_record(output_directory, result.record.hosts.front().name, result.record);
  write_plan_file(plan, output_directory / "plan.json");
  for (const auto& [master, disk] : result.master_disks) {
    write_log(get_node_directory(output_directory, get_node(plan, master)) / "data", disk.get_contents());
  }
}

}  // namespace wabp
