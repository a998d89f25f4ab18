#include <fmt/core.h>
#include <chrono>
#include <future>

#include "apps/cli/command.hpp"
#include "grid/grid_generator.hpp"
#include "grid/grid_import.hpp"
#include "planner/output/node_files.hpp"
#include "planner/output/plan_report.hpp"
#include "planner/plan_assembly.hpp"
#include "planner/plan_file.hpp"

namespace wabp {
namespace {

struct PlanArguments {
  std::string grid_path;
  std::string verified_path;
  std::string output_directory;
  std::string links_path;
  std::string addresses_path;
  std::size_t first_port = 10'000;
  bool compares_baselines = false;
  GeneratorOptions generator;
  ImportOptions import;
  PlannerOptions planner;
};

ProgressCallback make_progress_printer() {
  return [start = std::chrono::steady_clock::now()](std::string_view message) {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    fmt::print(stderr, "[{:5.1f} s] {}\n", elapsed.count(), message);
  };
}

ExitStatus report_plan(const PlanArguments& arguments, const Plan& plan, PlanAssessment assessment) {
  const ProgressCallback& report_progress = arguments.planner.report_progress;
  if (arguments.compares_baselines) {
    compare_with_baselines(plan, report_progress, assessment);
  }
  if (!arguments.output_directory.empty()) {
    const std::vector<std::string> addresses = arguments.addresses_path.empty()
                                                   ? make_loopback_addresses(plan, arguments.first_port)
                                                   : read_address_table(plan, arguments.addresses_path);
    report_progress(fmt::format("writing plan.json, report.html and {} nodes' files to {}", plan.nodes.size(),
                                arguments.output_directory));
    try {
      std::filesystem::create_directories(arguments.output_directory);
      auto reports =
          std::async(std::launch::async, [&] { write_plan_reports(plan, assessment, arguments.output_directory); });
      write_node_files(plan, addresses, arguments.output_directory);
      reports.get();
    } catch (const std::system_error& error) {
      throw InputError(fmt::format("--output {}: {}", arguments.output_directory, error.what()));
    }
  }
  fmt::print("{}", format_plan_summary(plan, assessment));
  return assessment.violations.empty() ? ExitStatus::success : ExitStatus::violation;
}

ExitStatus verify_plan(const PlanArguments& arguments) {
  try {
    const std::filesystem::path path = arguments.verified_path;
    const Plan plan = read_plan_file(path);
    PlanAssessment assessment = assess_plan(plan);
    if (arguments.output_directory.empty() && std::filesystem::is_directory(path)) {
      verify_node_files(plan, path, assessment);
    }
    return report_plan(arguments, plan, std::move(assessment));
  } catch (const LayoutError& error) {
    fmt::print("violation: {}\n", error.what());
    return ExitStatus::violation;
  }
}

/// A size limit that the user did not give yields to --areas and to the other limit.
void resolve_size_limits(const CLI::App& parser, std::size_t substation_count, PlannerOptions& options) {
  PlanConstraints& limits = options.constraints;
  const PlanConstraints fitted = fit_size_limits(limits, substation_count, options.area_count.value_or(0));
  if (parser.count("--max-area-size") == 0) {
    const bool is_below_minimum = parser.count("--min-area-size") > 0 && fitted.max_area_size < limits.min_area_size;
    limits.max_area_size = is_below_minimum ? 2 * limits.min_area_size : fitted.max_area_size;
  }
  if (parser.count("--min-area-size") == 0) {
    limits.min_area_size = std::min(fitted.min_area_size, (limits.max_area_size + 1) / 2);
  }
  if (limits.min_area_size > limits.max_area_size) {
    throw InputError(
        fmt::format("--min-area-size {} exceeds --max-area-size {}", limits.min_area_size, limits.max_area_size));
  }
}

ExitStatus plan_grid(const CLI::App& parser, PlanArguments& arguments) {
  if (arguments.output_directory.empty() || (arguments.grid_path.empty() && parser.count("--generate") == 0)) {
    throw InputError("expected GRID --output DIR, --generate N --output DIR, or --verify DIR");
  }
  if (!arguments.links_path.empty()) {
    arguments.import.links_path = arguments.links_path;
  }
  PlannerOptions& options = arguments.planner;
  options.report_progress(arguments.grid_path.empty() ? "generating the grid" : "reading " + arguments.grid_path);
  const GridInput input = arguments.grid_path.empty() ? generate_grid(arguments.generator)
                                                      : import_grid(arguments.grid_path, arguments.import);
  resolve_size_limits(parser, input.grid.substations.size(), options);
  const Plan plan = find_best_plan(input, options);
  options.report_progress("checking constraints and predicting latencies");
  return report_plan(arguments, plan, assess_plan(plan));
}

void add_planning_options(CLI::App& group, PlannerOptions& options) {
  PlanConstraints& limits = options.constraints;
  const auto add_limit = [&](const char* name, auto& value, const char* description, double minimum, double maximum) {
    group.add_option(name, value, description)
        ->check(CLI::Range(minimum, maximum).description(""))
        ->capture_default_str();
  };
  group.add_option("--areas", options.area_count, "Number of areas (default: from the size limits)")
      ->check(CLI::Range(std::size_t{1}, kMaxAreaCount).description(""));
  add_limit("--min-area-size", limits.min_area_size, "Fewest substations of an area", 2, 1e6);
  add_limit("--max-area-size", limits.max_area_size, "Most substations of an area", 2, 1e6);
  add_limit("--min-master-distance-km", limits.min_master_distance_km, "Between an area's masters", 0, 1e6);
  add_limit("--max-path-delay-ms", limits.max_path_delay_ms, "One way, from a substation to a master", 0.01, 1e6);
  add_limit("--max-link-load-percent", limits.max_link_load_percent, "With all areas in a storm", 0.01, 100);
  group.add_flag("!--allow-single-paths", limits.requires_redundant_paths,
                 "Allow one cut to separate a substation from both masters");
  group.add_flag("!--allow-witness-cuts", limits.requires_witness_diversity,
                 "Allow one cut to take a majority of the witnesses");
  add_limit("--effort", options.search_effort, "Factor on the search time", 0.01, 1000);
}

CommandHandler configure_plan_parser(CLI::App& parser) {
  const auto arguments = std::make_shared<PlanArguments>();
  auto* grid =
      parser.add_option("GRID", arguments->grid_path, "A MATPOWER file, or a directory of PyPSA or plain CSV tables");
  parser.add_option("--links", arguments->links_path, "A CSV table of communication links")->needs(grid);
  parser.add_option("--frequency", arguments->import.frequency_hz, "In Hz (default: from the input)")
      ->check(CLI::IsMember({50.0, 60.0}))
      ->needs(grid);
  auto* generate = parser
                       .add_option("--generate", arguments->generator.substation_count,
                                   "Plan a generated grid of this many substations (Velmora: 1400)")
                       ->excludes(grid);
  parser.add_option("--seed", arguments->generator.seed, "Of the generated grid")
      ->capture_default_str()
      ->needs(generate);
  add_planning_options(parser, arguments->planner);
  const std::vector<CLI::Option*> planning_options = parser.get_options();
  auto* verify = parser.add_option("--verify", arguments->verified_path,
                                   "Check the plan in this directory; with --output, also write its files again");
  for (CLI::Option* option : planning_options) {
    if (option != parser.get_help_ptr()) {
      verify->excludes(option);
    }
  }
  parser.add_option("--output", arguments->output_directory, "Directory for plan.json, report.html and nodes/");
  parser.add_option("--addresses", arguments->addresses_path, "A CSV table with each node's host:port");
  parser
      .add_option("--first-port", arguments->first_port,
                  "Without --addresses, nodes listen on 127.0.0.1 from this port")
      ->check(CLI::Range(1, 65'535).description(""))
      ->capture_default_str();
  parser.add_flag("--compare", arguments->compares_baselines,
                  "Add two baseline plans and a lower bound of the worst path");
  return [arguments, &parser] {
    arguments->planner.report_progress = make_progress_printer();
    return arguments->verified_path.empty() ? plan_grid(parser, *arguments) : verify_plan(*arguments);
  };
}

const CommandRegistration kPlanCommand("plan", "Plan areas, master sites and witnesses for a grid",
                                       configure_plan_parser);

}  // namespace
}  // namespace wabp
