#include <fmt/core.h>
#include <chrono>

#include "apps/cli/command.hpp"
#include "apps/cli/directory_change.hpp"
#include "operations/monitor/order_continuity.hpp"
#include "operations/monitor/point_list_export.hpp"
#include "planning/grid/grid_generator.hpp"
#include "planning/grid/grid_import.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "planning/planner/id_assignment.hpp"
#include "planning/planner/output/area_operators.hpp"
#include "planning/planner/output/change_report.hpp"
#include "planning/planner/output/plan_report.hpp"
#include "planning/planner/output/running_files.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/revision/plan_revision.hpp"
#include "planning/planner/zone_settings.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

struct PlanArguments {
  std::string grid_path;
  std::string verified_path;
  std::string output_directory;
  std::string links_path;
  AddressOptions addresses;
  bool compares_baselines = false;
  bool is_dry_run = false;
  bool skips_block_check = false;
  RevisionOptions revision;
  GeneratorOptions generator;
  ImportOptions import;
  PlannerOptions planner;
  /// Holds the lock of `output_directory` if the command writes files.
  std::unique_ptr<DirectoryChange> change;
};

ProgressCallback make_progress_printer() {
  return [start = std::chrono::steady_clock::now()](std::string_view message) {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    fmt::print(stderr, "[{:5.1f} s] {}\n", elapsed.count(), message);
  };
}

struct DirectoryUpdate {
  /// Describes the changes to the existing files.
  std::string changes;
  bool needs_rollout = false;
};

std::vector<MasterDaemonConfig> make_primary_configs(const Plan& plan, const NodeFileUpdate& update) {
  std::vector<MasterDaemonConfig> configs;
  for (const AreaConfig& area : plan.areas) {
    configs.push_back(std::get<MasterDaemonConfig>(update.make_config(get_node(plan, area.masters[0]))));
  }
  return configs;
}

/// Stages the files of `plan` unless it is a dry run.
DirectoryUpdate update_directory(const PlanArguments& arguments, const Plan* previous, Plan& plan,
                                 PlanAssessment& assessment) {
  const std::filesystem::path directory = arguments.output_directory;
  const ExistingNodes existing = read_existing_nodes(directory, (previous != nullptr ? *previous : plan).registry);
  const bool needs_rollout = plan_rollout(existing, previous, directory, plan);
  if ((previous != nullptr || !index_area_configs(existing).empty()) && !arguments.skips_block_check) {
    std::set<ZoneId> renumbered_zones;
    for (const ZoneId zone : previous != nullptr ? find_renumbered_circuits(*previous, plan, arguments.revision.renames)
                                                 : std::vector<ZoneId>{}) {
      renumbered_zones.insert(previous->permanent_ids.get_id(zone));
    }
    check_order_continuity(directory, plan, renumbered_zones);
  }
  adopt_operators(existing, directory, plan);
  const NodeFileUpdate update(previous != nullptr ? *previous : plan, plan, existing, directory, arguments.addresses);
  update.assess_addresses(assessment);
  const bool is_reported =
      arguments.change && arguments.change->is_resumed() &&
      std::ranges::none_of(plan.nodes, [&](const PlanNode& node) { return update.needs_new_files(node); });
  std::string changes = existing.empty() || is_reported ? "" : format_changes(previous, plan, existing, update);
  if (previous != nullptr && existing.empty()) {
    changes = "The directory has no node files, so every node gets new keys and default site settings.\n";
  }
  if (needs_rollout) {
    changes += fmt::format(
        "Zones change area: run `wabp rollout begin {0}` before you deploy any file, and `wabp rollout commit {0}` "
        "afterwards.\n",
        directory.string());
  }
  if (arguments.is_dry_run) {
    return {changes + "Dry run: nothing was written.\n"};
  }
  arguments.planner.report_progress("writing plan.json, report.html and the nodes' files to " + directory.string());
  const std::vector<MasterDaemonConfig> primary_configs = make_primary_configs(plan, update);
  if (needs_rollout) {
    stage_running_files(existing, primary_configs, plan.registry, directory, arguments.change->get_transaction());
  }
  write_plan_reports(plan, assessment, directory, arguments.change->get_transaction());
  write_file_atomically(arguments.change->get_transaction().stage_path(directory / kPointListFileName),
                        format_point_list(primary_configs));
  update.write_files(arguments.change->get_transaction());
  return {changes, needs_rollout};
}

ExitStatus report_plan(const PlanArguments& arguments, const Plan* previous, Plan plan, PlanAssessment assessment) {
  if (arguments.compares_baselines) {
    compare_with_baselines(plan, arguments.planner.report_progress, assessment);
  }
  const auto [changes, needs_rollout] =
      arguments.output_directory.empty() ? DirectoryUpdate() : update_directory(arguments, previous, plan, assessment);
  fmt::print("{}", format_plan_summary(plan, assessment));
  if (arguments.change) {
    arguments.change->commit(changes);
    if (!needs_rollout) {
      remove_running_files(arguments.output_directory);
    }
  } else {
    fmt::print("{}", changes);
  }
  return assessment.violations.empty() ? ExitStatus::success : ExitStatus::violation;
}

ExitStatus verify_plan(const PlanArguments& arguments) {
  try {
    const std::filesystem::path path = arguments.verified_path;
    Plan plan = read_plan_file(path);
    set_default_trip_delay(plan, arguments.planner.default_trip_delay);
    set_dead_station_delay(plan, arguments.planner.dead_station_delay);
    PlanAssessment assessment = assess_plan(plan);
    if (arguments.output_directory.empty() && std::filesystem::is_directory(path)) {
      verify_node_files(plan, path, assessment);
    }
    return report_plan(arguments, nullptr, std::move(plan), std::move(assessment));
  } catch (const LayoutError& error) {
    fmt::print("violation: {}\n", error.what());
    return ExitStatus::violation;
  }
}

/// Takes each constraint that the user did not give from the existing plan.
void keep_constraints(const CLI::App& parser, const PlanConstraints& previous, PlanConstraints& limits) {
  const auto keep_limit = [&](const char* option, auto member) {
    if (parser.count(option) == 0) {
      limits.*member = previous.*member;
    }
  };
  keep_limit("--min-area-size", &PlanConstraints::min_area_size);
  keep_limit("--max-area-size", &PlanConstraints::max_area_size);
  keep_limit("--min-master-distance-km", &PlanConstraints::min_master_distance_km);
  keep_limit("--max-path-delay-ms", &PlanConstraints::max_path_delay_ms);
  keep_limit("--max-link-load-percent", &PlanConstraints::max_link_load_percent);
  keep_limit("--allow-single-paths", &PlanConstraints::requires_redundant_paths);
  keep_limit("--allow-witness-cuts", &PlanConstraints::requires_witness_diversity);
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
  if (!arguments.links_path.empty()) {
    arguments.import.links_path = arguments.links_path;
  }
  PlannerOptions& options = arguments.planner;
  std::optional<Plan> previous;
  if (std::filesystem::exists(std::filesystem::path(arguments.output_directory) / "plan.json")) {
    previous = read_plan_file(arguments.output_directory);
    keep_constraints(parser, previous->constraints, options.constraints);
    if (!options.default_trip_delay) {
      options.default_trip_delay = previous->default_trip_delay;
    }
    if (!options.dead_station_delay) {
      options.dead_station_delay = previous->dead_station_delay;
    }
    arguments.import.default_frequency_hz = previous->grid.frequency_hz;
    arguments.import.infeed_buses = list_source_bus_names(previous->grid, arguments.revision.renames);
  } else if (!arguments.revision.renames.empty()) {
    throw InputError(fmt::format("--rename: {} has no plan.json", arguments.output_directory));
  }
  options.report_progress(arguments.grid_path.empty() ? "generating the grid" : "reading " + arguments.grid_path);
  const GridInput input = arguments.grid_path.empty() ? generate_grid(arguments.generator)
                                                      : import_grid(arguments.grid_path, arguments.import);
  if (!previous || options.area_count.value_or(previous->areas.size()) != previous->areas.size() ||
      parser.count("--min-area-size") + parser.count("--max-area-size") > 0) {
    resolve_size_limits(parser, input.grid.substations.size(), options);
  }
  Plan plan = previous ? revise_plan(*previous, input, options, arguments.revision) : find_best_plan(input, options);
  if (previous) {
    check_added_zone_delays(*previous, plan);
  } else {
    plan.registry.plan_id = compute_plan_id(plan);
  }
  options.report_progress("checking constraints and predicting latencies");
  PlanAssessment assessment = assess_plan(plan);
  return report_plan(arguments, previous ? &*previous : nullptr, std::move(plan), std::move(assessment));
}

/// Returns the command with the options that must not take effect twice.
std::string describe_plan_command(const RevisionOptions& revision) {
  std::string command = revision.repartitions ? "wabp plan --repartition" : "wabp plan";
  for (const auto& [old_name, new_name] : revision.renames) {
    command += fmt::format(R"( --rename "{}" "{}")", old_name, new_name);
  }
  return command;
}

ExitStatus run_plan_command(const CLI::App& parser, PlanArguments arguments) {
  if (arguments.verified_path.empty() &&
      (arguments.output_directory.empty() || (arguments.grid_path.empty() && parser.count("--generate") == 0))) {
    throw InputError("expected GRID --output DIR, --generate N --output DIR, or --verify DIR");
  }
  arguments.planner.report_progress = make_progress_printer();
  try {
    if (!arguments.output_directory.empty() && !arguments.is_dry_run) {
      arguments.change =
          std::make_unique<DirectoryChange>(arguments.output_directory, describe_plan_command(arguments.revision));
      if (arguments.change->is_resumed()) {
        arguments.revision = {};
      }
    }
    for (const std::string& directory : {arguments.verified_path, arguments.output_directory}) {
      if (!directory.empty()) {
        DirectoryTransaction::check_finished(directory);
      }
    }
    return arguments.verified_path.empty() ? plan_grid(parser, arguments) : verify_plan(arguments);
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

void add_revision_options(CLI::App& parser, RevisionOptions& options) {
  const auto add_renames = [&options](const std::vector<std::pair<std::string, std::string>>& renames) {
    for (const auto& rename : renames) {
      if (!options.renames.insert(rename).second) {
        throw CLI::ValidationError("--rename", fmt::format(R"("{}" is renamed twice)", rename.first));
      }
    }
  };
  parser
      .add_option_function<std::vector<std::pair<std::string, std::string>>>(
          "--rename", add_renames, "The existing plan's substation, bus, branch or switch OLD is now NEW")
      ->type_name("OLD NEW")
      ->allow_extra_args(false);
  parser.add_flag("--repartition", options.repartitions, "Choose the existing plan's areas and sites anew");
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

CLI::Option* add_trip_delay_option(CLI::App& parser, PlannerOptions& options) {
  const auto set_delay = [&options](double delay_ms) {
    if (!(delay_ms >= 0 && delay_ms <= to_milliseconds(kMaxTripDelay))) {
      throw CLI::ValidationError(
          "--trip-delay-ms", fmt::format("{} is outside the range 0 to {}", delay_ms, to_milliseconds(kMaxTripDelay)));
    }
    options.default_trip_delay = from_milliseconds(delay_ms);
  };
  return parser.add_option_function<double>(
      "--trip-delay-ms", set_delay, "Trip delay of each zone without an override (default: the existing plan's, or 0)");
}

CLI::Option* add_dead_station_option(CLI::App& parser, PlannerOptions& options) {
  const auto set_delay = [&options](double delay_ms) {
    if (!(std::abs(delay_ms) <= to_milliseconds(kMaxDeadStationDelay)) ||
        !is_valid_dead_station_delay(from_milliseconds(delay_ms))) {
      throw CLI::ValidationError("--dead-station-delay-ms",
                                 fmt::format("{} is invalid; expected {}", delay_ms, describe_dead_station_delays()));
    }
    options.dead_station_delay = from_milliseconds(delay_ms);
  };
  return parser.add_option_function<double>(
      "--dead-station-delay-ms", set_delay,
      "Delay of the dead-station stage (default: the existing plan's, or 0: off)");
}

CommandHandler configure_plan_parser(CLI::App& parser) {
  const auto arguments = std::make_shared<PlanArguments>();
  auto* grid = parser.add_option("GRID", arguments->grid_path,
                                 "A MATPOWER or PSS/E RAW file, or a directory of PyPSA or plain CSV tables");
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
  parser
      .add_option("--station-layouts", arguments->generator.station_layouts,
                  "Of the generated grid: single (default), or mixed from 230 kV up")
      ->transform(CLI::CheckedTransformer(std::map<std::string, StationLayouts>{{"single", StationLayouts::single},
                                                                                {"mixed", StationLayouts::mixed}})
                      .description(""))
      ->type_name("LAYOUTS")
      ->needs(generate);
  add_planning_options(parser, arguments->planner);
  add_revision_options(parser, arguments->revision);
  const std::vector<CLI::Option*> planning_options = parser.get_options();
  auto* verify = parser.add_option("--verify", arguments->verified_path,
                                   "Check the plan in this directory; with --output, also write its files again");
  for (CLI::Option* option : planning_options) {
    if (option != parser.get_help_ptr()) {
      verify->excludes(option);
    }
  }
  auto* output = parser.add_option("--output", arguments->output_directory,
                                   "Directory for plan.json, report.html and nodes/; a plan in it is revised");
  add_trip_delay_option(parser, arguments->planner)->needs(output);
  add_dead_station_option(parser, arguments->planner)->needs(output);
  parser.add_flag("--dry-run", arguments->is_dry_run, "Print the changes, and write nothing")->needs(output);
  parser.add_flag("--skip-block-check", arguments->skips_block_check,
                  "Do not ask the masters whether the changed plant is blocked");
  parser.add_option("--addresses", arguments->addresses.table_path,
                    "A CSV table with the nodes' host:port on one or two networks");
  parser
      .add_option("--first-port", arguments->addresses.first_port,
                  "Without --addresses, nodes listen on 127.0.0.1 from this port (in a new plan, default 10000)")
      ->check(CLI::Range(1, 65'535).description(""));
  parser.add_flag("--compare", arguments->compares_baselines,
                  "Add two baseline plans and a lower bound of the worst path");
  return [arguments, &parser] { return run_plan_command(parser, std::move(*arguments)); };
}

const CommandRegistration kPlanCommand("plan", "Plan areas, master sites and witnesses for a grid",
                                       configure_plan_parser);

}  // namespace
}  // namespace wabp
