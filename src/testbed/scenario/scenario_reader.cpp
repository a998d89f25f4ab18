#include "planning/grid/grid_draft.hpp"
#include "planning/planner/dead_station_zones.hpp"
#include "testbed/scenario/bounded_keys.hpp"
#include "testbed/scenario/event_reader.hpp"

namespace wabp {
namespace {

constexpr int kFormatVersion = 1;
constexpr KeyBounds kSubstationCountBounds{2, kMaxSubstationCount};
constexpr KeyBounds kAreaCountBounds{1, 5'000};
constexpr KeyBounds kBurstLengthBounds{1, 1e6};
constexpr KeyBounds kBandwidthBounds{0.001, 1e6};

void read_input_path(TomlTableReader& reader, std::string_view key, const std::filesystem::path& base_directory,
                     std::optional<std::filesystem::path>& path) {
  if (!reader.read_optional(key, path)) {
    return;
  }
  path = base_directory / *path;
  if (std::error_code error; !std::filesystem::exists(*path, error)) {
    reader.throw_error(key, fmt::format("{} does not exist", path->string()));
  }
}

double read_one_core_percent(TomlTableReader& reader) {
  std::size_t core_count = 2;
  double percent = 0;
  read_bounded(reader, "ct_cores", core_count, {1, 2});
  if (read_bounded(reader, "one_core_percent", percent, kPercentBounds) && core_count == 1) {
    reader.throw_error("one_core_percent", "this key excludes ct_cores = 1");
  }
  return core_count == 1 ? 100 : percent;
}

void read_grid(const toml::table& table, const std::filesystem::path& base_directory, Scenario& scenario) {
  TomlTableReader reader(table);
  GridSpecification& grid = scenario.grid;
  scenario.one_core_percent = read_one_core_percent(reader);
  reader.read_optional("waveforms", scenario.uses_waveforms);
  const bool is_generated = read_bounded(reader, "substations", grid.substation_count, kSubstationCountBounds);
  read_bounded(reader, "areas", grid.area_count, kAreaCountBounds);
  read_input_path(reader, "case", base_directory, grid.case_path);
  read_input_path(reader, "plan", base_directory, grid.plan_path);
  const bool has_layouts = reader.read_optional("station_layouts", grid.station_layouts);
  reader.reject_unknown_keys();
  if (has_layouts && (grid.case_path || grid.plan_path)) {
    reader.throw_error("station_layouts", "this key excludes case and plan");
  }
  if (grid.plan_path && (is_generated || grid.case_path || grid.area_count)) {
    reader.throw_error("plan", "this key excludes substations, areas and case");
  }
  if (grid.case_path && is_generated) {
    reader.throw_error("case", "this key excludes substations");
  }
  if (!grid.case_path && grid.area_count > grid.substation_count) {
    reader.throw_error("areas", fmt::format("exceeds the {} substations", grid.substation_count));
  }
}

void read_network(const toml::table& table, Scenario& scenario) {
  TomlTableReader reader(table);
  if (const auto range = read_delay_range(reader, "delay_ms")) {
    scenario.delay_range = {to_milliseconds(range->front()), to_milliseconds(range->back())};
  }
  NetworkSettings& network = scenario.network;
  read_bounded(reader, "jitter_ms", network.jitter, kDelayBounds);
  read_bounded(reader, "loss_percent", network.loss_percent, kPercentBounds);
  read_bounded(reader, "loss_burst_length", network.loss_burst_length, kBurstLengthBounds);
  read_bounded(reader, "duplicate_percent", network.duplicate_percent, kPercentBounds);
  read_bounded(reader, "bandwidth_mbit_s", network.bandwidth_mbit_s, kBandwidthBounds);
  read_bounded(reader, "substation_access_mbit_s", network.substation_access_mbit_s, kBandwidthBounds);
  read_bounded(reader, "master_access_mbit_s", network.master_access_mbit_s, kBandwidthBounds);
  read_bounded(reader, "network_count", network.network_count, {1, kMaxNetworkCount});
  if (read_bounded(reader, "one_network_percent", network.one_network_percent, kPercentBounds) &&
      network.network_count == 1) {
    reader.throw_error("one_network_percent", "this key requires network_count = 2");
  }
  read_bounded(reader, "reroute_ms", network.reroute, kDelayBounds);
  reader.reject_unknown_keys();
}

void read_protection(const toml::table& table, Scenario& scenario) {
  TomlTableReader reader(table);
  read_bounded(reader, "trip_delay_ms", scenario.default_trip_delay, {0, to_milliseconds(kMaxTripDelay)});
  if (read_bounded(reader, "dead_station_delay_ms", scenario.dead_station_delay,
                   {0, to_milliseconds(kMaxDeadStationDelay)}) &&
      !is_valid_dead_station_delay(*scenario.dead_station_delay)) {
    reader.throw_error("dead_station_delay_ms", "expected " + describe_dead_station_delays());
  }
  reader.reject_unknown_keys();
}

/// An interval of zero would make a node's timer fire without end.
template <class Settings>
void read_settings(TomlTableReader& reader, std::string_view table_key, std::optional<Settings>& settings) {
  constexpr KeyBounds kIntervalBounds{0.01, kDelayBounds.maximum};
  if (!reader.read_optional(table_key, settings)) {
    return;
  }
  for (const auto& [key, node] : *reader.find_node(table_key)->as_table()) {
    if (key.str().ends_with("_ms")) {
      check_bounds({node, key.str()}, key.str().ends_with("interval_ms") ? kIntervalBounds : kDelayBounds);
    }
  }
}

GridChangeSpecification read_grid_change(const toml::table& table) {
  constexpr KeyBounds kChangeDurationBounds{2000, kTimeBounds.maximum};
  TomlTableReader reader(table);
  GridChangeSpecification change;
  read_required_bounded(reader, "at_ms", change.at, kTimeBounds);
  read_required_bounded(reader, "duration_ms", change.duration, kChangeDurationBounds);
  reader.read_optional("area", change.area);
  reader.read_optional("element", change.element);
  reader.reject_unknown_keys();
  return change;
}

Scenario convert_document(const toml::table& document, const std::filesystem::path& file) {
  TomlTableReader reader(document);
  Scenario scenario{.name = file.stem().string()};
  if (reader.find_node("version") != nullptr) {
    reader.check_version(kFormatVersion);
  }
  reader.read_optional("seed", scenario.seed);
  const toml::node* grid = reader.find_node("grid");
  const toml::node* network = reader.find_node("network");
  const toml::node* events = reader.find_node("event");
  if (const toml::node* change = reader.find_node("grid_change")) {
    scenario.grid_change = read_grid_change(TomlValue{*change, "grid_change"}.get_table());
  }
  if (const toml::node* protection = reader.find_node("protection")) {
    read_protection(TomlValue{*protection, "protection"}.get_table(), scenario);
  }
  read_settings(reader, "timing", scenario.timing);
  read_settings(reader, "authority", scenario.authority);
  // A misspelled duration_ms is reported as an unknown key, with its line.
  reader.find_node("duration_ms");
  reader.reject_unknown_keys();
  read_required_bounded(reader, "duration_ms", scenario.duration, kTimeBounds);
  if (grid != nullptr) {
    read_grid(TomlValue{*grid, "grid"}.get_table(), file.parent_path(), scenario);
  }
  if (network != nullptr) {
    read_network(TomlValue{*network, "network"}.get_table(), scenario);
  }
  if (events != nullptr) {
    scenario.events = read_events({*events, "event"});
  }
  for (const ScenarioEvent& event : scenario.events) {
    if (const auto* action = std::get_if<NodeAction>(&event.action);
        action != nullptr && action->network >= scenario.network.network_count) {
      throw InputError(
          fmt::format("{}: network = {}: requires network_count = 2 in [network]", event.location, action->network));
    }
  }
  return scenario;
}

}  // namespace

Scenario read_scenario(const std::filesystem::path& file) { return convert_document(parse_toml_file(file), file); }

Scenario parse_scenario(std::string_view text, const std::filesystem::path& file) {
  return convert_document(parse_toml_text(text, file), file);
}

}  // namespace wabp
