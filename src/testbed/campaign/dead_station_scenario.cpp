#include "testbed/campaign/scenario_builder.hpp"

// Episodes in each of which one eligible station is silent, and the grid is disturbed in or near it.

namespace wabp {
namespace {

constexpr int kDeadStationDelayMs = 250;
constexpr int kSilentEpisodeCount = 10;
/// Leaves time for the last local backup, the return to service and the station's restart.
constexpr int kSilentEpisodeMs = 2200;
constexpr int kSilenceMs = 1600;
constexpr int kMaxFaultResistanceOhm = 20;

class SilentEpisodeWriter {
 public:
  SilentEpisodeWriter(ScenarioBuilder& builder, const Plan& plan) : builder_(builder), plan_(plan) {
    for (const ZoneConfig& zone : plan.zones) {
      if (zone.dead_station) {
        zones_.push_back(&zone);
      }
    }
  }

  /// The station loses its DC supply, and then one of its buses or lines is faulted.
  void add_dead_episode(int start_ms) {
    const NodeId station = draw_item(zones_)->dead_station->substation;
    add_silence(start_ms, "dc_loss", station);
    add_fault(start_ms + builder_.draw_integer(0, 500), station, {});
  }

  /// The station is cut off or killed, but its relays work.
  void add_silent_episode(int start_ms) {
    const DeadStationConfig& station = *draw_item(zones_)->dead_station;
    const FarTerminal& far = draw_item(station.far_terminals);
    if (builder_.draw_bernoulli(0.7)) {
      add_silence(start_ms, "cut", station.substation);
    } else {
      const std::string& name = get_node(plan_, station.substation).name;
      builder_.add_event(start_ms, "kill", toml::table{{"target", name}});
      builder_.add_event(start_ms + kSilenceMs, "restart", toml::table{{"target", name}});
    }
    const int at_ms = start_ms + builder_.draw_integer(200, 500);
    if (builder_.draw_bernoulli(0.4)) {
      builder_.add_event(
          at_ms + builder_.draw_integer(-150, 100), "instrument_failure",
          toml::table{
              {"target", get_terminal(plan_, get_terminal(plan_, far.terminal).config.get_breaker()).config.name},
              {"kind", builder_.draw_choice({"ct_open", "ct_reversed", "vt_fuse"})},
              {"duration_ms", 900}});
    }
    const int kind = builder_.draw_integer(0, 13);
    if (kind >= 10) {
      add_fault_pair(at_ms, station.substation);
    } else if (kind < 5) {
      // Half of these end in the last 20 ms of the delay.
      const int clearing_ms =
          builder_.draw_integer(builder_.draw_choice({60, kDeadStationDelayMs - 20}), kDeadStationDelayMs);
      add_fault(at_ms, station.substation, toml::table{{"local_clear_ms", clearing_ms}});
    } else if (kind < 8) {
      add_external_fault(at_ms, far, station.substation);
    } else {
      builder_.add_event(at_ms, builder_.draw_choice({"power_swing", "power_swing", "overload"}),
                         toml::table{{"duration_ms", 1000}});
    }
  }

  bool has_zones() const { return !zones_.empty(); }

 private:
  template <class T>
  const T& draw_item(const std::vector<T>& items) {
    return items[builder_.draw_integer(0, static_cast<int>(items.size()) - 1)];
  }

  void add_silence(int start_ms, std::string_view action, NodeId station) {
    builder_.add_event(start_ms, action,
                       toml::table{{"target", get_node(plan_, station).name}, {"duration_ms", kSilenceMs}});
  }

  /// Returns the bus and line zones with a terminal in `substation` and, if given, none in `excluded`.
  std::vector<const ZoneConfig*> list_elements(NodeId substation, std::optional<NodeId> excluded) const {
    std::vector<const ZoneConfig*> elements;
    for (const ZoneId id : plan_.substation_zones[to_underlying(substation)]) {
      const ZoneConfig& zone = plan_.zones[to_underlying(id)];
      if ((zone.kind == ZoneKind::line || zone.kind == ZoneKind::bus) &&
          std::ranges::count(zone.terminals, excluded, &ZoneTerminal::substation) == 0) {
        elements.push_back(&zone);
      }
    }
    return elements;
  }

  void add_element_fault(int at_ms, const ZoneConfig& zone, toml::table keys) {
    const GridModel& grid = plan_.grid;
    const bool is_bus = zone.kind == ZoneKind::bus;
    keys.insert("element", is_bus ? "bus" : "line");
    keys.insert("element_name", is_bus ? grid.buses[to_underlying(zone.id) - grid.branches.size()].name : zone.name);
    keys.insert("resistance_ohm", builder_.draw_integer(0, kMaxFaultResistanceOhm));
    keys.insert("ct_saturation", builder_.draw_bernoulli(0.2));
    builder_.add_fault(at_ms, std::move(keys));
  }

  void add_fault(int at_ms, NodeId station, toml::table keys) {
    add_element_fault(at_ms, *draw_item(list_elements(station, std::nullopt)), std::move(keys));
  }

  /// Two faults that overlap or nearly do. The station's relays clear each within the delay, but not both.
  void add_fault_pair(int at_ms, NodeId station) {
    std::vector<const ZoneConfig*> elements = list_elements(station, std::nullopt);
    const char* type = builder_.draw_choice({"ag", "bc", "abc"});
    const bool has_same_type = builder_.draw_bernoulli(0.5);
    int clearing_ms = builder_.draw_integer(40, kDeadStationDelayMs);
    for (int count = 0; count < 2; ++count) {
      const ZoneConfig* zone = draw_item(elements);
      std::erase(elements, zone);
      toml::table keys{{"local_clear_ms", clearing_ms}};
      if (has_same_type) {
        keys.insert("type", type);
      }
      add_element_fault(at_ms, *zone, std::move(keys));
      const int lag_ms = std::max(1, clearing_ms + builder_.draw_integer(builder_.draw_choice({-100, -20}), 10));
      at_ms += lag_ms;
      clearing_ms = builder_.draw_integer(std::clamp(kDeadStationDelayMs + 30 - lag_ms, 40, kDeadStationDelayMs),
                                          kDeadStationDelayMs);
    }
  }

  /// Without the far end's own trips, a fault behind it outlasts the delay.
  void add_external_fault(int at_ms, const FarTerminal& far, NodeId station) {
    const std::vector<const ZoneConfig*> elements = list_elements(far.substation, station);
    if (elements.empty()) {
      return;
    }
    const ZoneConfig& zone = *draw_item(elements);
    builder_.add_event(at_ms - 190, "block",
                       toml::table{{"target", zone.name}, {"scope", "zone"}, {"duration_ms", 1000}});
    add_element_fault(at_ms, zone, {});
  }

  ScenarioBuilder& builder_;
  const Plan& plan_;
  std::vector<const ZoneConfig*> zones_;
};

}  // namespace

std::string generate_dead_station_scenario(std::uint64_t seed, const AreaSizes& area_sizes, bool has_dc_loss) {
  ScenarioBuilder builder(seed);
  const int area_count = builder.draw_choice({1, 1, 1, 2});
  builder.set_table("grid", toml::table{{"substations", area_count * builder.draw_area_size(area_sizes, {10, 20})},
                                        {"areas", area_count},
                                        {"station_layouts", builder.draw_choice({"single", "mixed"})},
                                        {"waveforms", builder.draw_bernoulli(0.25)},
                                        {"one_core_percent", 0}});
  builder.set_table("network", toml::table{{"delay_ms", toml::array{2, 9}}, {"jitter_ms", 0.2}, {"loss_percent", 0.1}});
  builder.set_table("protection", toml::table{{"dead_station_delay_ms", kDeadStationDelayMs}});
  const Plan plan = make_plan_exclusively(parse_scenario(builder.format_scenario(0), "dead_station"));
  SilentEpisodeWriter writer(builder, plan);
  if (!writer.has_zones()) {
    builder.add_fault(0);
    return builder.format_scenario(0);
  }
  for (int episode = 0; episode < kSilentEpisodeCount; ++episode) {
    if (has_dc_loss) {
      writer.add_dead_episode(episode * kSilentEpisodeMs);
    } else {
      writer.add_silent_episode(episode * kSilentEpisodeMs);
    }
  }
  return builder.format_scenario(kSilentEpisodeCount * kSilentEpisodeMs);
}

}  // namespace wabp
