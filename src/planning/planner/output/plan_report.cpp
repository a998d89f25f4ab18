#include "planning/planner/output/plan_report.hpp"

#include <fmt/format.h>

#include "operations/page/html_page.hpp"
#include "planning/grid/ct_direction.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "planning/planner/described_json.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/output/threshold_summary.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/storm_traffic.hpp"
#include "planning/planner/zone_settings.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

constexpr std::string_view kPlanScript =
#include "grid_map.js.inc"
#include "map_navigation.js.inc"
#include "plan_report.js.inc"
    ;

/// Omits the substations without listed switches, where every current is positive away from its bus.
std::vector<std::string> list_ct_directions(const Plan& plan) {
  std::set<SubstationIndex> substations;
  for (const Switch& device : plan.grid.switches) {
    substations.insert(plan.grid.buses[device.buses[0]].substation);
  }
  std::vector<std::string> sentences;
  for (const SubstationIndex substation : substations) {
    const SubstationConfig config = make_substation_config(plan, plan.nodes[substation].id);
    for (const TerminalConfig& terminal : config.terminals) {
      if (!terminal.opposite_of) {
        sentences.push_back(fmt::format("{}, {}: {}", plan.grid.substations[substation].name, terminal.name,
                                        describe_ct_direction(config, terminal)));
      }
    }
  }
  return sentences;
}

OrderedJson encode_page_data(const Plan& plan, const OrderedJson& results) {
  const CommunicationGraph graph = get_wide_area_graph(plan);
  OrderedJson lines = OrderedJson::array();
  for (BranchIndex index = 0; index < plan.grid.branches.size(); ++index) {
    const Branch& branch = plan.grid.branches[index];
    lines.push_back({{"name", branch.name},
                     {"substations", get_branch_substations(plan.grid, branch)},
                     {"is_tie", is_tie_line(plan, index)}});
  }
  OrderedJson bus_zones = OrderedJson::array();
  for (const ZoneConfig& zone : plan.zones) {
    if (zone.kind == ZoneKind::bus && !zone.terminals.empty()) {
      bus_zones.push_back(
          {{"name", zone.name}, {"substation", get_node(plan, zone.terminals[0].substation).substation}});
    }
  }
  OrderedJson areas = OrderedJson::array();
  for (const AreaLayout& layout : get_area_layouts(plan)) {
    areas.push_back({{"id", *layout.id},
                     {"masters", layout.master_hosts},
                     {"witnesses", layout.witnesses},
                     {"substations", layout.substations},
                     {"tie_line_count", layout.tie_lines.size()},
                     {"deadline_ms", to_milliseconds(plan.areas[areas.size()].timing.command_deadline)}});
  }
  return {{"name", plan.grid.name},
          {"frequency_hz", plan.grid.frequency_hz},
          {"assumptions", plan.grid.assumptions},
          {"thresholds", describe_current_thresholds(plan)},
          {"ct_directions", list_ct_directions(plan)},
          {"constraints", encode_json(plan.constraints)},
          {"substations", encode_json(plan.grid.substations)},
          {"repeaters", encode_json(graph.repeaters)},
          {"lines", lines},
          {"bus_zones", bus_zones},
          {"links", encode_json(graph.links)},
          {"link_loads_percent", compute_link_loads_percent(plan)},
          {"areas", areas},
          {"results", results}};
}

std::string format_list(std::string_view label, const std::vector<std::string>& items) {
  constexpr std::size_t kMaxItemCount = 20;
  std::string text;
  for (const std::string& item : std::span(items).first(std::min(kMaxItemCount, items.size()))) {
    text += fmt::format("{}: {:.400}\n", label, item);
  }
  if (items.size() > kMaxItemCount) {
    text += fmt::format("{}: {} more are in the report\n", label, items.size() - kMaxItemCount);
  }
  return text;
}

std::string format_comparison(const PlanAssessment& assessment) {
  if (assessment.comparison.empty()) {
    return "";
  }
  std::string text = "method     worst ms  mean ms  worst load %  mean load %  tie lines  area sizes  violations\n";
  for (const auto& [method, metrics, violation_count] : assessment.comparison) {
    text += fmt::format("{:9} {:9.2f} {:8.2f} {:13.1f} {:12.2f} {:10} {:>11} {:11}\n", get_name(method),
                        metrics.worst_path_delay_ms, metrics.mean_path_delay_ms, metrics.worst_link_load_percent,
                        metrics.mean_link_load_percent, metrics.tie_line_count,
                        fmt::format("{}-{}", metrics.min_area_size, metrics.max_area_size), violation_count);
  }
  return text + fmt::format("lower bound of the worst path: {:.2f} ms; the plan is {:.1f}% above it\n",
                            assessment.lower_bound_ms,
                            100 * (assessment.summary.worst_path_delay_ms / assessment.lower_bound_ms - 1));
}

std::string format_unknown_class_cts(const Plan& plan, const std::vector<std::string>& names) {
  constexpr std::size_t kMaxNameCount = 5;
  if (names.empty()) {
    return "";
  }
  const auto ct_count =
      std::ranges::count_if(plan.terminals, [](const PlanTerminal& terminal) { return !terminal.config.opposite_of; });
  const std::size_t listed_count = std::min(kMaxNameCount, names.size());
  return fmt::format("note: {} of {} CTs have an unknown class (ct_class); each must be of a protection class: {}{}\n",
                     names.size(), ct_count, fmt::join(std::span(names).first(listed_count), ", "),
                     listed_count < names.size() ? ", and more in the report" : "");
}

std::string describe_trip_delays(const Plan& plan) {
  const auto override_count = std::ranges::count_if(plan.zones, [&](const ZoneConfig& zone) {
    return zone.settings.trip_delay != get_default_settings(plan, zone.kind).trip_delay;
  });
  return fmt::format("trip delay: {:g} ms by default; zones with another: {}",
                     to_milliseconds(plan.default_trip_delay.value_or(0ms)), override_count);
}

/// Returns each substation's eligibility for the dead-station stage.
OrderedJson list_dead_stations(const Plan& plan) {
  OrderedJson rows = OrderedJson::array();
  for (SubstationIndex substation = 0; substation < plan.grid.substations.size(); ++substation) {
    const std::optional<std::string> error = find_dead_station_error(plan, substation);
    rows.push_back({{"substation", plan.grid.substations[substation].name},
                    {"eligible", !error},
                    {"reason", error ? OrderedJson(*error) : OrderedJson()}});
  }
  return rows;
}

std::string describe_dead_stations(const Plan& plan) {
  const OrderedJson rows = list_dead_stations(plan);
  return fmt::format(
      "dead-station stage: {}; {} of {} substations are eligible (dead_stations in plan.json)\n",
      plan.dead_station_delay ? fmt::format("{:g} ms", to_milliseconds(*plan.dead_station_delay)) : "off",
      std::count_if(rows.begin(), rows.end(), [](const OrderedJson& row) { return row["eligible"] == true; }),
      rows.size());
}

}  // namespace

void write_plan_reports(const Plan& plan, const PlanAssessment& assessment, const std::filesystem::path& directory,
                        DirectoryTransaction& transaction) {
  OrderedJson results = encode_json(assessment);
  results["dead_stations"] = list_dead_stations(plan);
  write_plan_file(plan, results, transaction.stage_path(directory / "plan.json"));
  const std::string data = encode_page_data(plan, results).dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
  write_file_atomically(transaction.stage_path(directory / "report.html"),
                        make_html_page("wabp plan", kPlanScript, data));
}

std::string format_plan_summary(const Plan& plan, const PlanAssessment& assessment) {
  const PlanMetrics& metrics = assessment.summary;
  std::string text = format_list("note", plan.grid.assumptions) +
                     format_unknown_class_cts(plan, assessment.unknown_class_cts) +
                     format_list("thresholds", describe_current_thresholds(plan)) + describe_trip_delays(plan) + "\n" +
                     describe_dead_stations(plan);
  text += fmt::format("{}: {} substations in {} {} ({} to {} each), {} tie lines, {} Hz\n", plan.grid.name,
                      metrics.substation_count, metrics.area_count, metrics.area_count == 1 ? "area" : "areas",
                      metrics.min_area_size, metrics.max_area_size, metrics.tie_line_count, plan.grid.frequency_hz);
  text += fmt::format("path delay: worst {:.2f} ms, mean {:.2f} ms; worst link load in a storm: {:.1f}%\n",
                      metrics.worst_path_delay_ms, metrics.mean_path_delay_ms, metrics.worst_link_load_percent);
  if (const std::vector<NetworkRoutes>& routes = assessment.network_routes; !routes.empty()) {
    text += fmt::format("second network (address_b): {} routes, worst {:.2f} ms; plan.json lists their links\n",
                        routes.size(), std::ranges::max(routes, {}, &NetworkRoutes::delay_b_ms).delay_b_ms);
  }
  text += fmt::format("zones that miss the deadline in a predicted case: {} of {}\n", assessment.late_zone_count,
                      assessment.zones.size());
  std::vector<std::string> violations(assessment.violations.size());
  std::ranges::transform(assessment.violations, violations.begin(), &ConstraintViolation::detail);
  text += format_comparison(assessment) + format_list("warning", assessment.warnings) +
          format_list("violation", violations) + format_list("advice", assessment.advice);
  return text + (violations.empty() ? "Every constraint is met.\n"
                                    : fmt::format("Constraint violations: {}.\n", violations.size()));
}

}  // namespace wabp
