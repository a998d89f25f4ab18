#include <fmt/format.h>

#include "planning/planner/described_json.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/zone_settings.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

template <class Element>
OrderedJson encode_names(const std::vector<Element>& elements, std::span<const std::uint32_t> indices) {
  OrderedJson names = OrderedJson::array();
  for (const std::uint32_t index : indices) {
    names.push_back(elements[index].name);
  }
  return names;
}

OrderedJson encode_areas(const Plan& plan) {
  OrderedJson areas = OrderedJson::array();
  for (const AreaLayout& layout : get_area_layouts(plan)) {
    const AreaConfig& area = plan.areas[areas.size()];
    areas.push_back({{"id", *layout.id},
                     {"masters", encode_names(plan.grid.substations, layout.master_hosts)},
                     {"witnesses", encode_names(plan.grid.substations, layout.witnesses)},
                     {"substations", encode_names(plan.grid.substations, layout.substations)},
                     {"tie_lines", encode_names(plan.grid.branches, layout.tie_lines)},
                     {"late_substations", encode_names(plan.grid.substations, layout.late_substations)},
                     {"timing", encode_json(area.timing)},
                     {"authority", encode_json(area.authority)},
                     {"operators", encode_json(area.operators)},
                     {"starts_in_shadow_mode", area.starts_in_shadow_mode}});
  }
  return areas;
}

/// Omits a trip delay that the override did not give, so that it follows an edit of the plan's default.
OrderedJson encode_zone_settings(const ZoneSettings& settings, bool is_own_delay) {
  OrderedJson json = encode_json(settings);
  if (!is_own_delay) {
    json.erase("trip_delay_ms");
  }
  return json;
}

OrderedJson encode_zone_overrides(const Plan& plan) {
  OrderedJson overrides = OrderedJson::array();
  for (const ZoneConfig& zone : plan.zones) {
    if (has_override(plan, zone)) {
      overrides.push_back(
          {{"zone", zone.name}, {"settings", encode_zone_settings(zone.settings, has_own_delay(plan, zone))}});
    }
    if (zone.alternate_settings) {
      overrides.back()["alternate_settings"] =
          encode_zone_settings(*zone.alternate_settings, has_own_alternate_delay(plan, zone));
    }
  }
  return overrides;
}

/// Formats `json` for editing: one line for each substation, branch or link.
std::string format_json(const OrderedJson& json, std::size_t depth) {
  if (depth > 2 || json.is_primitive() || json.empty()) {
    return json.dump(-1, ' ', false, OrderedJson::error_handler_t::replace);
  }
  std::string text = json.is_object() ? "{" : "[";
  for (const auto& item : json.items()) {
    const std::string key = json.is_object() ? fmt::format("\"{}\": ", item.key()) : "";
    text += fmt::format("\n{:{}}{}{},", "", 2 * depth + 2, key, format_json(item.value(), depth + 1));
  }
  text.back() = '\n';
  return text + std::string(2 * depth, ' ') + (json.is_object() ? "}" : "]");
}

OrderedJson encode_plan(const Plan& plan) {
  const CommunicationGraph graph = get_wide_area_graph(plan);
  OrderedJson document = {{"version", kPlanFormatVersion},     {"constraints", encode_json(plan.constraints)},
                          {"areas", encode_areas(plan)},       {"zone_overrides", encode_zone_overrides(plan)},
                          {"links", encode_json(graph.links)}, {"repeaters", encode_json(graph.repeaters)},
                          {"grid", encode_json(plan.grid)},    {"ids", encode_json(plan.registry)}};
  std::vector<GridSubstation> sites = plan.grid.substations;
  sites.insert(sites.end(), graph.repeaters.begin(), graph.repeaters.end());
  for (LinkIndex link = 0; link < graph.links.size(); ++link) {
    document["links"][link]["sites"] = encode_names(sites, graph.links[link].sites);
  }
  // Releases up to 0.6.0 reject the key.
  if (plan.grid.switches.empty()) {
    document["grid"].erase("switches");
  }
  if (plan.delay_range) {
    document["delay_range"] = encode_json(*plan.delay_range);
  }
  if (plan.default_trip_delay) {
    document["protection"] = {{"trip_delay_ms", encode_json(*plan.default_trip_delay)}};
  }
  if (plan.dead_station_delay) {
    document["protection"]["dead_station_delay_ms"] = encode_json(*plan.dead_station_delay);
  }
  return document;
}

}  // namespace

std::string format_plan(const Plan& plan) { return format_json(encode_plan(plan), 0); }

std::string format_plan_as_written(const Plan& plan, std::string_view text) {
  const OrderedJson current_document = encode_plan(plan);
  const OrderedJson stored_document = OrderedJson::parse(text);
  OrderedJson document = OrderedJson::object();
  for (const auto& item : stored_document.items()) {
    if (current_document.contains(item.key())) {
      document[item.key()] = item.value();
    }
  }
  return format_json(document, 0);
}

void write_plan_file(const Plan& plan, const OrderedJson& results, const std::filesystem::path& path) {
  OrderedJson document = encode_plan(plan);
  document.update(results);
  write_file_atomically(path, format_json(document, 0) + '\n');
}

void write_plan_file(const Plan& plan, const std::filesystem::path& path) {
  write_plan_file(plan, OrderedJson::object(), path);
}

}  // namespace wabp
