#include <algorithm>
#include <map>
#include <set>

#include "planning/grid/ct_class.hpp"
#include "planning/grid/grid_draft.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/grid/name_folding.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "planning/planner/described_json.hpp"
#include "planning/planner/id_assignment.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/plan_file.hpp"
#include "planning/planner/zone_settings.hpp"
#include "platform/config/config_validation.hpp"

namespace wabp {
namespace {

/// Resolves names to indices in the order in which they were added.
class NameTable {
 public:
  explicit NameTable(std::string_view noun) : expected_(fmt::format("the name of a {}", noun)) {}

  /// Adds the "name" of each element of `array`.
  void add_names(const JsonReader& array) {
    for (const JsonReader& element : array.get_elements()) {
      const JsonReader name = element.get_member("name");
      name.check_value(indices_.emplace(name.decode_value<std::string>(), indices_.size()).second, "a unique name");
    }
  }

  [[nodiscard]] std::vector<std::uint32_t> resolve_names(const JsonReader& array) const {
    std::vector<std::uint32_t> indices;
    for (const JsonReader& element : array.get_elements()) {
      const auto entry = indices_.find(element.decode_value<std::string>());
      element.check_value(entry != indices_.end(), expected_);
      indices.push_back(entry->second);
    }
    return indices;
  }

  [[nodiscard]] std::array<std::uint32_t, 2> resolve_pair(const JsonReader& array) const {
    const std::vector<std::uint32_t> indices = resolve_names(array);
    array.check_value(indices.size() == 2, "two names");
    return {indices[0], indices[1]};
  }

 private:
  std::string expected_;
  std::unordered_map<std::string, std::uint32_t> indices_;
};

void check_ct_class(const JsonReader& json, const CurrentTransformer& ct) {
  if (const std::optional<std::string> error = find_ct_class_error(ct.accuracy_class.value_or(""))) {
    throw InputError(
        fmt::format(R"({}: the accuracy_class "{:.100}" {})", json.get_location(), *ct.accuracy_class, *error));
  }
}

void check_branch(const JsonReader& json, const Branch& branch, std::size_t bus_count) {
  const std::set<BusIndex> ends(branch.buses.begin(), branch.buses.end());
  json.check_value(ends.size() == branch.buses.size() && ends.size() >= 2 && ends.size() <= kMaxZoneSubstations &&
                       *ends.rbegin() < bus_count,
                   "two to four distinct indices into the buses");
  json.check_value(branch.sections.size() == (ends.size() == 2 ? 1 : ends.size()),
                   "one section, or one for each end of a tapped line");
  json.check_value(branch.third_winding.has_value() == (branch.kind == BranchKind::transformer && ends.size() > 2) &&
                       (!branch.third_winding || ends.size() == 3),
                   "a third_winding if and only if it is a transformer with three buses");
  json.check_value(branch.ratio > 0, "a positive ratio");
  json.check_value(branch.ends.empty() || branch.ends.size() == ends.size(), "no ends, or one for each bus");
  for (const BranchSection& section : branch.sections) {
    json.check_value(section.impedance_pu != 0.0 && section.zero_sequence_impedance_pu != 0.0, "nonzero impedances");
  }
  for (const BranchEnd& end : branch.ends) {
    check_ct_class(json, end.ct);
  }
}

void check_switches(const JsonReader& json, const GridModel& grid) {
  NameTable("switch").add_names(json);
  std::size_t index = 0;
  for (const JsonReader& element : json.get_elements()) {
    const Switch& device = grid.switches[index++];
    const auto [from, to] = device.buses;
    element.get_member("buses").check_value(from != to && std::max(from, to) < grid.buses.size() &&
                                                grid.buses[from].substation == grid.buses[to].substation &&
                                                grid.buses[from].base_kv == grid.buses[to].base_kv,
                                            "two distinct indices into the buses, of one substation and voltage");
    check_ct_class(element, device.ct);
  }
}

GridModel read_grid(const JsonReader& json) {
  auto grid = json.decode_value<GridModel>();
  json.get_member("substations")
      .check_value(grid.substations.size() >= 2 && grid.substations.size() <= kMaxSubstationCount,
                   fmt::format("2 to {} substations", kMaxSubstationCount));
  json.get_member("frequency_hz").check_value(grid.frequency_hz == 50 || grid.frequency_hz == 60, "50 or 60");
  std::size_t index = 0;
  for (const JsonReader& bus : json.get_member("buses").get_elements()) {
    bus.get_member("base_kv").check_value(grid.buses[index].base_kv > 0, "a positive voltage");
    check_ct_class(bus, grid.buses[index].feeder_ct);
    bus.get_member("substation")
        .check_value(grid.buses[index++].substation < grid.substations.size(), "an index into the substations");
  }
  index = 0;
  for (const JsonReader& branch : json.get_member("branches").get_elements()) {
    check_branch(branch, grid.branches[index++], grid.buses.size());
  }
  index = 0;
  for (const JsonReader& source : json.get_member("sources").get_elements()) {
    source.get_member("bus").check_value(grid.sources[index++].bus < grid.buses.size(), "an index into the buses");
  }
  if (json.has_member("switches")) {
    check_switches(json.get_member("switches"), grid);
  }
  return grid;
}

CommunicationLink read_link(const JsonReader& json, const NameTable& sites) {
  const JsonReader delay = json.get_member("delay_ms");
  const JsonReader bandwidth = json.get_member("bandwidth_mbit_s");
  CommunicationLink link{json.get_member("name").decode_value<std::string>(),
                         sites.resolve_pair(json.get_member("sites")),
                         json.get_member("medium").decode_value<LinkMedium>(),
                         delay.decode_value<double>(),
                         bandwidth.decode_value<double>(),
                         json.get_member("risk_groups").decode_value<std::vector<std::string>>()};
  delay.check_value(link.delay_ms >= 0, "a delay of 0 or more");
  bandwidth.check_value(link.bandwidth_mbit_s > 0, "a positive bandwidth");
  link.risk_groups = fold_names(link.risk_groups);
  return link;
}

CommunicationGraph read_communication(const JsonReader& root, NameTable sites, std::size_t substation_count) {
  CommunicationGraph graph{.repeaters = root.get_member("repeaters").decode_value<std::vector<GridSubstation>>()};
  graph.site_count = substation_count + graph.repeaters.size();
  sites.add_names(root.get_member("repeaters"));
  for (const JsonReader& link : root.get_member("links").get_elements()) {
    graph.links.push_back(read_link(link, sites));
  }
  return graph;
}

AreaLayout read_layout(const JsonReader& area, const NameTable& substations, const NameTable& branches) {
  area.check_keys({"id", "masters", "witnesses", "substations", "tie_lines", "late_substations", "timing", "authority",
                   "operators", "starts_in_shadow_mode"});
  AreaLayout layout{
      substations.resolve_pair(area.get_member("masters")), substations.resolve_names(area.get_member("witnesses")),
      substations.resolve_names(area.get_member("substations")), branches.resolve_names(area.get_member("tie_lines"))};
  area.get_member("witnesses").check_value(!layout.witnesses.empty(), "at least one name");
  if (area.has_member("late_substations")) {
    layout.late_substations = substations.resolve_names(area.get_member("late_substations"));
  }
  if (area.has_member("id")) {
    layout.id = area.get_member("id").decode_value<AreaId>();
  }
  return layout;
}

void read_zone_overrides(const JsonReader& root, Plan& plan) {
  // Releases up to 0.6.0 wrote neither of these keys, and every setting of an override whether it was given or not.
  const bool has_expanded_overrides = !root.has_member("dead_stations") && !root.has_member("protection");
  const auto gives_delay = [&](const JsonReader& settings) {
    return settings.has_member("trip_delay_ms") &&
           (!has_expanded_overrides || settings.get_size() < encode_json(ZoneSettings{}).size());
  };
  for (const JsonReader& entry : root.get_member("zone_overrides").get_elements()) {
    entry.check_value(entry.get_size() == (entry.has_member("alternate_settings") ? 3 : 2),
                      "only the keys zone, settings and optionally alternate_settings");
    const JsonReader name = entry.get_member("zone");
    const auto zone = std::ranges::find(plan.zones, name.decode_value<std::string>(), &ZoneConfig::name);
    name.check_value(zone != plan.zones.end(), "the name of a zone");
    const auto read_values = [&](const char* key, std::set<ZoneId>& zones_with_delay) {
      const JsonReader json = entry.get_member(key);
      const ZoneSettings settings = json.decode_value(zone->settings);
      validate_settings(settings, json.get_location());
      if (gives_delay(json)) {
        zones_with_delay.insert(zone->id);
      }
      return settings;
    };
    zone->settings = read_values("settings", plan.zones_with_own_delay);
    if (entry.has_member("alternate_settings")) {
      zone->alternate_settings = read_values("alternate_settings", plan.zones_with_own_alternate_delay);
    }
  }
}

void read_settings(const JsonReader& root, Plan& plan) {
  plan.constraints = root.get_member("constraints").decode_value<PlanConstraints>();
  root.get_member("constraints")
      .check_value(plan.constraints.max_link_load_percent > 0, "a positive max_link_load_percent");
  if (root.has_member("delay_range")) {
    plan.delay_range = root.get_member("delay_range").decode_value<DelayRange>();
  }
  const std::vector<JsonReader> areas = root.get_member("areas").get_elements();
  for (AreaConfig& area : plan.areas) {
    const JsonReader& json = areas[to_underlying(area.id)];
    area.timing = json.get_member("timing").decode_value<TimingSettings>();
    area.authority = json.get_member("authority").decode_value<AuthoritySettings>();
    area.operators = json.get_member("operators").decode_value<std::vector<OperatorConfig>>();
    area.starts_in_shadow_mode = json.get_member("starts_in_shadow_mode").decode_value<bool>();
    validate_settings(area, json.get_location());
  }
  if (root.has_member("protection")) {
    const JsonReader protection = root.get_member("protection");
    protection.check_keys({"trip_delay_ms", "dead_station_delay_ms"});
    if (protection.has_member("trip_delay_ms")) {
      const auto trip_delay = protection.get_member("trip_delay_ms").decode_value<Duration>();
      validate_settings(ZoneSettings{.trip_delay = trip_delay}, protection.get_location());
      set_default_trip_delay(plan, trip_delay);
    }
    if (protection.has_member("dead_station_delay_ms")) {
      const JsonReader json = protection.get_member("dead_station_delay_ms");
      const auto delay = json.decode_value<Duration>();
      json.check_value(is_valid_dead_station_delay(delay), describe_dead_station_delays());
      set_dead_station_delay(plan, delay);
    }
  }
  read_zone_overrides(root, plan);
}

/// Rejects a name in the grid's `table` that the registry spells differently, because its plant would get new ids.
void check_registered_names(const JsonReader& root, const std::string& table) {
  std::set<std::string> names;
  std::map<std::string, std::string> spellings;
  for (const JsonReader& identity : root.get_member("ids").get_member(table).get_elements()) {
    const auto name = identity.get_member("name").decode_value<std::string>();
    names.insert(name);
    spellings[fold_name(name)] = name;
  }
  for (const JsonReader& element : root.get_member("grid").get_member(table).get_elements()) {
    const JsonReader json = element.get_member("name");
    if (const auto name = json.decode_value<std::string>(); !names.contains(name)) {
      const std::string& spelling = spellings[fold_name(name)];
      json.check_value(spelling.empty(), fmt::format(R"("{}", with the letter case and spaces of /ids)", spelling));
    }
  }
}

/// A plan of a release up to 0.4.0 has no registry. Its ids were indices, which an empty registry assigns again.
IdRegistry read_registry(const JsonReader& root) {
  if (!root.has_member("ids")) {
    return {};
  }
  auto registry = root.get_member("ids").decode_value<IdRegistry>();
  for (const JsonReader& substation : root.get_member("ids").get_member("substations").get_elements()) {
    const JsonReader name = substation.get_member("node_name");
    name.check_value(name.decode_value<std::string>().find_first_of("/.") == std::string::npos, "a file name");
  }
  for (const char* table : {"substations", "buses", "branches"}) {
    check_registered_names(root, table);
  }
  return registry;
}

Plan read_plan(const JsonReader& root) {
  const JsonReader version = root.get_member("version");
  version.check_value(version.decode_value<int>() == kPlanFormatVersion, fmt::format("version {}", kPlanFormatVersion));
  // The keys from `summary` on are results, which a new plan.json replaces.
  root.check_keys({"version",         "constraints", "areas",      "zone_overrides", "links",
                   "repeaters",       "grid",        "ids",        "delay_range",    "protection",
                   "summary",         "violations",  "advice",     "warnings",       "unknown_class_cts",
                   "late_zone_count", "zones",       "comparison", "lower_bound_ms", "network_routes",
                   "dead_stations"});
  GridInput input{read_grid(root.get_member("grid")), {}};
  NameTable substations("substation");
  substations.add_names(root.get_member("grid").get_member("substations"));
  NameTable branches("branch");
  branches.add_names(root.get_member("grid").get_member("branches"));
  input.communication = read_communication(root, substations, input.grid.substations.size());
  std::vector<AreaLayout> layouts;
  for (const JsonReader& area : root.get_member("areas").get_elements()) {
    layouts.push_back(read_layout(area, substations, branches));
  }
  root.get_member("areas").check_value(layouts.size() <= kMaxAreaCount, fmt::format("at most {} areas", kMaxAreaCount));
  Plan plan = assemble_plan(std::move(input), layouts, read_registry(root));
  read_settings(root, plan);
  return plan;
}

/// The parser would keep only the last value of a repeated key.
void check_unique_keys(std::string_view text, const std::string& file_name) {
  using Event = OrderedJson::parse_event_t;
  std::vector<std::set<std::string>> object_keys;
  std::ignore = OrderedJson::parse(text, [&](int /*depth*/, Event event, const OrderedJson& value) {
    if (event == Event::object_start) {
      object_keys.emplace_back();
    } else if (event == Event::object_end) {
      object_keys.pop_back();
    } else if (event == Event::key && !object_keys.back().insert(value.get<std::string>()).second) {
      throw InputError(fmt::format("{}: an object has the key {:.100} twice", file_name, value.dump()));
    }
    // With a callback, the parser scans an array after each of its objects, so none is kept.
    return event != Event::object_end;
  });
}

}  // namespace

Plan parse_plan(std::string_view text, const std::string& file_name) {
  try {
    check_unique_keys(text, file_name);
    return read_plan({OrderedJson::parse(text), file_name + ": "});
  } catch (const OrderedJson::exception& error) {
    const std::string_view message = error.what();
    throw InputError(fmt::format("{}:{}", file_name, message.substr(message.find(']') + 1)));
  } catch (const IdError& error) {
    throw InputError(fmt::format("{}: {}", file_name, error.what()));
  } catch (const LayoutError& error) {
    throw LayoutError(fmt::format("{}: {}", file_name, error.what()));
  }
}

Plan read_plan_file(const std::filesystem::path& path) {
  const std::filesystem::path file = std::filesystem::is_directory(path) ? path / "plan.json" : path;
  return parse_plan(read_input_file(file), file.string());
}

}  // namespace wabp
