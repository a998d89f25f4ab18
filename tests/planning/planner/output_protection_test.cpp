#include <map>

#include "apps/end_to_end/program_test.hpp"
#include "planning/grid/grid_fixtures.hpp"

namespace wabp {
namespace {

/// Gives the commands that take an output path the directory "plan".
class OutputProtection : public ProgramTest {
 protected:
  void plan_deployment() const {
    run_program({"wabp", "plan", get_example_grid_path(), "--output", get_path("plan"), "--skip-block-check"});
  }

  void simulate_scenario(const std::string& output_name = "plan") const {
    run_program({"wabp", "simulate", scenario_file, "--output", get_path(output_name)});
  }

  std::map<std::filesystem::path, std::string> read_files() const {
    std::map<std::filesystem::path, std::string> files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_path("plan"))) {
      files[entry.path()] = entry.is_directory() ? "" : directory.read_file(entry.path());
    }
    return files;
  }

  void expect_refusals() const {
    const auto files = read_files();
    run_program({"wabp", "simulate", scenario_file, "--output", get_path("plan")}, 2);
    run_program({"wabp", "run", scenario_file, "--output", get_path("plan")}, 2);
    run_program({"wabp", "demo", "--output", get_path("plan")}, 2);
    run_program({"wabp", "keygen", "name", "--output", get_path("plan/operator.key")}, 2);
    EXPECT_TRUE(read_files() == files);
  }

  const std::filesystem::path scenario_file =
      write_scenario(200, R"({at_ms = 50, action = "fault"})", "case = '" + get_example_grid_path().string() + "'");
};

TEST_F(OutputProtection, KeepsADeployment) {
  plan_deployment();
  simulate_scenario("plan/study");
  expect_refusals();
  const auto files = read_files();
  run_program({"wabp", "check", get_path("plan")}, 2);
  run_program({"wabp", "campaign", "--runs", "1", "--substations", "8", "8", "--output", get_path("plan")});
  EXPECT_TRUE(std::ranges::includes(read_files(), files));
}

TEST_F(OutputProtection, KeepsADeploymentInTheDirectoryOfAnEarlierRun) {
  simulate_scenario();
  plan_deployment();
  expect_refusals();
}

TEST_F(OutputProtection, KeepsDeployedNodesWithoutTheirPlan) {
  plan_deployment();
  std::filesystem::remove(get_path("plan/plan.json"));
  expect_refusals();
  directory.write_file("plan/.wabp-run", "");
  expect_refusals();
}

TEST_F(OutputProtection, ReplacesASimulationWithOrWithoutItsMarker) {
  simulate_scenario();
  simulate_scenario();
  std::filesystem::remove(get_path("plan/.wabp-run"));
  simulate_scenario();
  run_program({"wabp", "check", get_path("plan")});
}

}  // namespace
}  // namespace wabp
