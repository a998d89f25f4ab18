#include <map>

#include "planning/grid/busbar_finder.hpp"
#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/scenario_builder.hpp"
#include "testbed/power/circuit.hpp"

// Faults in and around stations with listed switches, each in a drawn switching state.

namespace wabp {
namespace {

constexpr int kDurationMs = 14'000;
/// Episodes start this far apart, on plant that is free.
constexpr int kEpisodeIntervalMs = 150;
constexpr int kMaxDrawCount = 20;
/// An episode switches, has one fault, and restores the normal state once local relays would have cleared it.
constexpr int kEpisodeMs = 1800;
constexpr int kSwitchingStepMs = 60;
constexpr int kEarliestFaultMs = 350;
constexpr int kLatestFaultMs = 550;
constexpr int kRestorationMs = 1450;

class EpisodeWriter {
 public:
  EpisodeWriter(ScenarioBuilder& builder, const Plan& plan) : builder_(builder), plan_(plan), circuit_(plan) {}

  /// Adds none if the drawn plant is too close to that of an episode in progress.
  bool add_episode(int start_ms, bool has_instrument_failure) {
    start_ms_ = start_ms;
    const Switch& device = plan_.grid.switches[draw_index(plan_.grid.switches.size())];
    const Region region = circuit_.find_present_region(device.buses[draw_index(2)]);
    const TerminalId failed_breaker = draw_nearby_breaker(region);
    std::vector<TerminalId> central_breakers = region.breakers;
    if (has_instrument_failure) {
      central_breakers.push_back(failed_breaker);
    }
    if (!reserve_breakers(central_breakers)) {
      return false;
    }
    const int fault_ms = start_ms + builder_.draw_integer(kEarliestFaultMs, kLatestFaultMs);
    const std::vector<ConnectionIndex> disconnectors = list_disconnectors(region);
    const bool has_wrong_position = has_instrument_failure && !disconnectors.empty() && builder_.draw_bernoulli(0.3);
    const bool is_position_late = has_wrong_position && builder_.draw_bernoulli(0.5);
    change_switching_state(region, disconnectors, is_position_late);
    if (has_instrument_failure && !is_position_late) {
      const int at_ms =
          fault_ms - builder_.draw_choice({builder_.draw_integer(-10, 10), builder_.draw_integer(0, 350)});
      const std::string target =
          has_wrong_position ? plan_.grid.switches[draw_item(disconnectors)].name : get_breaker_name(failed_breaker);
      const char* kind =
          has_wrong_position ? "wrong_position" : builder_.draw_choice({"ct_open", "ct_reversed", "vt_fuse"});
      builder_.add_event(
          at_ms, "instrument_failure",
          toml::table{{"target", target}, {"kind", kind}, {"duration_ms", start_ms + kRestorationMs - at_ms}});
    }
    add_fault(fault_ms, region);
    return true;
  }

  /// The same with an end fault, or with positions that are missing, or wrong or late at a breaker.
  bool add_position_episode(int start_ms) {
    start_ms_ = start_ms;
    const Switch& device = plan_.grid.switches[draw_index(plan_.grid.switches.size())];
    const Region region = circuit_.find_present_region(device.buses[draw_index(2)]);
    const TerminalId breaker = draw_item(region.breakers);
    // A second fault in the station could take an end fault's current, whose return then equals a flashover.
    std::vector<TerminalId> breakers = plan_.substation_terminals[plan_.grid.buses[device.buses[0]].substation];
    std::erase_if(breakers, [this](TerminalId terminal) { return !circuit_.has_breaker(terminal); });
    breakers.insert(breakers.end(), region.breakers.begin(), region.breakers.end());
    if (!reserve_breakers(breakers)) {
      return false;
    }
    const int fault_ms = start_ms + builder_.draw_integer(kEarliestFaultMs, kLatestFaultMs);
    const int kind = builder_.draw_integer(0, 9);
    if (kind < 4 && !is_feeder(get_terminal(plan_, breaker))) {
      add_end_fault(fault_ms, breaker);
      return true;
    }
    if (kind < 6) {
      add_switching(0, get_breaker_name(breaker), "open");
      add_switching(fault_ms - start_ms - builder_.draw_integer(0, 20), get_breaker_name(breaker), "closed",
                    toml::table{{"position_delay_ms", builder_.draw_integer(1, 35)}});
    } else {
      const std::vector<ConnectionIndex> disconnectors = list_disconnectors(region);
      change_switching_state(region, disconnectors, false);
      const std::string& target = kind == 6 ? get_node(plan_, get_terminal(plan_, breaker).substation).name
                                  : kind == 7 && !disconnectors.empty()
                                      ? plan_.grid.switches[draw_item(disconnectors)].name
                                      : get_breaker_name(breaker);
      const int at_ms = fault_ms - builder_.draw_integer(-10, 350);
      builder_.add_event(
          at_ms, "instrument_failure",
          toml::table{{"target", target},
                      {"kind", kind == 9 ? "wrong_position" : "missing_position"},
                      {"duration_ms", kind == 6 ? builder_.draw_integer(1, 1000) : kRestorationMs - 500}});
    }
    add_fault(fault_ms, region);
    return true;
  }

  /// Isolates a line at one end, and takes the DC supply of another. The fault is there, or in the isolated bay.
  bool add_dead_station_episode(int start_ms) {
    start_ms_ = start_ms;
    const ConnectionIndex disconnector = draw_index(plan_.grid.switches.size());
    const Switch& device = plan_.grid.switches[disconnector];
    const Region region = circuit_.find_present_region(device.buses[0]);
    const TerminalId far_breaker = draw_item(region.breakers);
    const PlanNode& station = get_node(plan_, get_terminal(plan_, far_breaker).substation);
    if (device.kind != SwitchKind::disconnector ||
        to_underlying(station.id) == plan_.grid.buses[device.buses[0]].substation) {
      return false;
    }
    isolate_element(region, disconnector, builder_.draw_bernoulli(0.3));
    builder_.add_event(start_ms + 3 * kSwitchingStepMs, "dc_loss",
                       toml::table{{"target", station.name}, {"duration_ms", kRestorationMs - 4 * kSwitchingStepMs}});
    const BusIndex bus = builder_.draw_bernoulli(0.3) ? device.buses[0] : get_terminal(plan_, far_breaker).node;
    builder_.add_fault(start_ms + kLatestFaultMs, toml::table{{"element", "bus"},
                                                              {"element_name", plan_.grid.buses[bus].name},
                                                              {"resistance_ohm", builder_.draw_integer(0, 10)},
                                                              {"ct_saturation", builder_.draw_bernoulli(0.2)}});
    return true;
  }

 private:
  std::size_t draw_index(std::size_t count) { return builder_.draw_integer(0, static_cast<int>(count) - 1); }

  template <class Item>
  Item draw_item(const std::vector<Item>& items) {
    return items[draw_index(items.size())];
  }

  const std::string& get_breaker_name(TerminalId breaker) const { return get_terminal(plan_, breaker).config.name; }

  /// Returns a breaker of `region` or of a region next to it.
  TerminalId draw_nearby_breaker(const Region& region) {
    const TerminalId breaker = draw_item(region.breakers);
    const std::vector<TerminalId> neighbors = circuit_.find_backup_breakers(breaker);
    return neighbors.empty() || builder_.draw_bernoulli(0.5) ? breaker : draw_item(neighbors);
  }

  /// Reserves the breakers of the plant on both sides of each of `breakers`, unless another episode has one of
  /// `breakers`. So no zone has two failed instruments, or one and another episode's fault.
  bool reserve_breakers(const std::vector<TerminalId>& breakers) {
    if (std::ranges::any_of(breakers, [this](TerminalId breaker) { return reserved_until_ms_[breaker] > start_ms_; })) {
      return false;
    }
    for (const TerminalId breaker : breakers) {
      reserved_until_ms_[breaker] = start_ms_ + kEpisodeMs;
      for (const TerminalId neighbor : circuit_.find_backup_breakers(breaker)) {
        reserved_until_ms_[neighbor] = start_ms_ + kEpisodeMs;
      }
    }
    return true;
  }

  std::vector<ConnectionIndex> list_disconnectors(const Region& region) const {
    std::vector<ConnectionIndex> disconnectors;
    for (SwitchIndex index = 0; index < plan_.grid.switches.size(); ++index) {
      const Switch& device = plan_.grid.switches[index];
      if (device.kind == SwitchKind::disconnector && std::ranges::count(region.vertices, device.buses[0]) > 0) {
        disconnectors.push_back(index);
      }
    }
    return disconnectors;
  }

  void add_switching(int offset_ms, const std::string& name, std::string_view state, toml::table keys = {}) {
    keys.insert("name", name);
    keys.insert("state", state);
    builder_.add_event(start_ms_ + offset_ms, "switch", std::move(keys));
  }

  void open_breaker(TerminalId breaker) {
    add_switching(0, get_breaker_name(breaker), "open");
    add_switching(kRestorationMs, get_breaker_name(breaker), "closed");
  }

  void change_switching_state(const Region& region, const std::vector<ConnectionIndex>& disconnectors,
                              bool is_position_late) {
    if (!disconnectors.empty() && (is_position_late || builder_.draw_bernoulli(0.3))) {
      const ConnectionIndex disconnector = draw_item(disconnectors);
      if (const std::vector<BusbarLink>& links = busbar_links_[plan_.grid.switches[disconnector].buses[1]];
          links.size() == 2) {
        transfer_bay(links, is_position_late);
      } else {
        isolate_element(region, disconnector, is_position_late);
      }
    } else if (builder_.draw_bernoulli(0.4)) {
      open_breaker(draw_nearby_breaker(region));
    }
  }

  /// As an operator does, moves the disconnector only while the breakers of `region` are open.
  void isolate_element(const Region& region, ConnectionIndex disconnector, bool is_position_late) {
    const Switch& device = plan_.grid.switches[disconnector];
    const bool is_element_energized = builder_.draw_bernoulli(0.5);
    for (const TerminalId breaker : region.breakers) {
      const std::string& name = get_breaker_name(breaker);
      add_switching(0, name, "open");
      if (is_element_energized ||
          to_underlying(get_terminal(plan_, breaker).substation) == plan_.grid.buses[device.buses[0]].substation) {
        add_switching(2 * kSwitchingStepMs, name, "closed");
      }
      add_switching(kRestorationMs, name, "open");
      add_switching(kRestorationMs + 2 * kSwitchingStepMs, name, "closed");
    }
    add_switching(kSwitchingStepMs, device.name, "open",
                  toml::table{{"position_delay_ms", is_position_late ? builder_.draw_integer(200, 700) : 0}});
    add_switching(kRestorationMs + kSwitchingStepMs, device.name, "closed");
  }

  /// Closes the bay's open selector, and in two of three episodes opens the other.
  void transfer_bay(const std::vector<BusbarLink>& links, bool is_position_late) {
    const std::size_t new_index = plan_.grid.switches[*links[0].selector].is_normally_open ? 0 : 1;
    const std::string& new_selector = plan_.grid.switches[*links[new_index].selector].name;
    const std::string& old_selector = plan_.grid.switches[*links[1 - new_index].selector].name;
    const auto draw_delay = [&] {
      const bool is_late = is_position_late && builder_.draw_bernoulli(0.7);
      return toml::table{{"position_delay_ms", is_late ? builder_.draw_integer(200, 700) : 0}};
    };
    add_switching(0, new_selector, "closed", draw_delay());
    if (builder_.draw_bernoulli(2.0 / 3)) {
      add_switching(kSwitchingStepMs, old_selector, "open", draw_delay());
      add_switching(kRestorationMs, old_selector, "closed");
    }
    add_switching(kRestorationMs + kSwitchingStepMs, new_selector, "open");
  }

  toml::table draw_fault_keys(VertexIndex element) {
    const GridModel& grid = plan_.grid;
    const bool is_node = element < grid.buses.size();
    return toml::table{
        {"element_name", is_node ? grid.buses[element].name : grid.branches[element - grid.buses.size()].name},
        {"element", is_node ? "bus" : "line"},
        {"ct_saturation", builder_.draw_bernoulli(0.2)}};
  }

  void add_end_fault(int at_ms, TerminalId breaker) {
    if (builder_.draw_bernoulli(0.6)) {
      open_breaker(breaker);
    }
    toml::table keys =
        draw_fault_keys(circuit_.get_connection(circuit_.get_breaker_index(breaker)).vertices[draw_index(2)]);
    keys.insert("end_fault_breaker_name", get_breaker_name(breaker));
    builder_.add_fault(at_ms, std::move(keys));
  }

  void add_fault(int at_ms, const Region& region) {
    const VertexIndex last = std::ranges::max(region.vertices);
    toml::table keys = draw_fault_keys(builder_.draw_bernoulli(0.3) ? last : draw_item(region.vertices));
    if (builder_.draw_bernoulli(0.25)) {
      keys.insert("stuck_breaker_name", get_breaker_name(draw_item(region.breakers)));
    } else if (builder_.draw_bernoulli(0.15)) {
      keys.insert("reclose_after_ms", builder_.draw_integer(200, 350));
      keys.insert("permanent", builder_.draw_bernoulli(0.5));
    }
    builder_.add_fault(at_ms, std::move(keys));
  }

  ScenarioBuilder& builder_;
  const Plan& plan_;
  Circuit circuit_;
  std::vector<std::vector<BusbarLink>> busbar_links_ = find_busbar_links(plan_.grid);
  std::map<TerminalId, int> reserved_until_ms_;
  int start_ms_ = 0;
};

Plan draw_mixed_grid(ScenarioBuilder& builder, const AreaSizes& area_sizes) {
  const int area_count = builder.draw_choice({1, 1, 1, 2});
  const int substation_count = area_count * builder.draw_area_size(area_sizes, {10, 16});
  builder.set_table(
      "grid", toml::table{{"substations", substation_count}, {"areas", area_count}, {"station_layouts", "mixed"}});
  builder.set_table("network", toml::table{{"delay_ms", toml::array{2, 9}}, {"jitter_ms", 0.2}, {"loss_percent", 0.1}});
  return make_plan_exclusively(parse_scenario(builder.format_scenario(0), "stations"));
}

/// Calls `add_episode(start_ms)` once in each `interval_ms`, and again while it returns false.
void add_episodes(int interval_ms, const auto& add_episode) {
  for (int start_ms = 0; start_ms + kEpisodeMs <= kDurationMs; start_ms += interval_ms) {
    for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
      if (add_episode(start_ms)) {
        break;
      }
    }
  }
}

}  // namespace

std::string generate_stations_scenario(std::uint64_t seed, const AreaSizes& area_sizes, bool has_instrument_failures) {
  ScenarioBuilder builder(seed);
  const Plan plan = draw_mixed_grid(builder, area_sizes);
  EpisodeWriter writer(builder, plan);
  if (plan.grid.switches.empty()) {
    builder.add_fault(0);
    return builder.format_scenario(0);
  }
  if (has_instrument_failures && seed % 4 == 0) {
    const PlanNode& node = plan.nodes[plan.grid.buses[plan.grid.switches.front().buses[0]].substation];
    builder.add_event(builder.draw_integer(0, kDurationMs / 2), "dc_loss",
                      toml::table{{"target", node.name}, {"duration_ms", kEpisodeMs}});
  }
  add_episodes(kEpisodeIntervalMs, [&](int start_ms) { return writer.add_episode(start_ms, has_instrument_failures); });
  return builder.format_scenario(kDurationMs);
}

std::string generate_station_positions_scenario(std::uint64_t seed, const AreaSizes& area_sizes) {
  ScenarioBuilder builder(seed);
  const Plan plan = draw_mixed_grid(builder, area_sizes);
  EpisodeWriter writer(builder, plan);
  if (plan.grid.switches.empty()) {
    builder.add_fault(0);
    return builder.format_scenario(0);
  }
  if (seed % 4 == 0) {
    builder.set_table("protection", toml::table{{"dead_station_delay_ms", 250}});
    add_episodes(kEpisodeMs + kLatestFaultMs, [&](int start_ms) { return writer.add_dead_station_episode(start_ms); });
  } else {
    add_episodes(kEpisodeIntervalMs, [&](int start_ms) { return writer.add_position_episode(start_ms); });
  }
  return builder.format_scenario(kDurationMs);
}

}  // namespace wabp
