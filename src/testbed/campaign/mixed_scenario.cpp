#include <fmt/core.h>
#include <array>

#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/order_episodes.hpp"

// A mixed scenario is a storm with random episodes, each a few related events. All are then repaired, and after a
// recovery time each area gets one more fault, which must be cleared on time.

namespace wabp {
namespace {

constexpr int kMaxEpisodeMs = 800;
constexpr int kRecoveryMs = 2500;
constexpr int kMaxDriftPpm = 5000;
constexpr int kMaxAsymmetryMs = 5;

int draw_duration_ms(ScenarioBuilder& builder) { return builder.draw_log_uniform(2, kMaxEpisodeMs - 200); }

std::string draw_master(ScenarioBuilder& builder) { return builder.draw_choice({"holder", "holder", "standby"}); }

std::string draw_substations(ScenarioBuilder& builder) {
  const std::string_view group = builder.draw_choice({"random_substations", "witnesses"});
  return fmt::format("{}:{}", group, builder.draw_choice({1, 1, 1, 2, 2, 3}));
}

std::string draw_nodes(ScenarioBuilder& builder) {
  return builder.draw_bernoulli(0.6) ? draw_master(builder) : draw_substations(builder);
}

toml::table draw_target_and_duration(ScenarioBuilder& builder) {
  return toml::table{{"target", draw_nodes(builder)}, {"duration_ms", draw_duration_ms(builder)}};
}

toml::table draw_path_keys(ScenarioBuilder& builder) {
  toml::table keys = draw_target_and_duration(builder);
  keys.insert("peer", builder.draw_choice<std::string>({"all", "substations", "masters", draw_nodes(builder)}));
  keys.insert("one_way", builder.draw_bernoulli(0.4));
  return keys;
}

void add_restart(ScenarioBuilder& builder, int at_ms, int node_count) {
  const char* disk = builder.draw_choice({"keep", "power_loss", "power_loss", "empty", "old", "corrupt"});
  builder.add_event(
      at_ms, "restart",
      toml::table{
          {"target", "killed"}, {"disk", disk}, {"repeat", node_count}, {"every_ms", builder.draw_integer(0, 30)}});
}

/// Returns the number of killed nodes.
int add_kill(ScenarioBuilder& builder, int at_ms) {
  const auto [target, node_count] = builder.draw_choice<std::pair<const char*, int>>({{"holder", 1},
                                                                                      {"standby", 1},
                                                                                      {"masters", 2},
                                                                                      {"random_substations:1", 1},
                                                                                      {"witnesses:2", 2},
                                                                                      {"witnesses:3", 3}});
  builder.add_event(at_ms, "kill", toml::table{{"target", target}});
  return node_count;
}

void add_crash(ScenarioBuilder& builder, int at_ms) {
  const int node_count = add_kill(builder, at_ms);
  add_restart(builder, at_ms + draw_duration_ms(builder), node_count);
}

void add_crash_at_decision(ScenarioBuilder& builder, int at_ms) {
  const std::string terminal = "terminal:" + builder.add_fault(at_ms);
  builder.add_event_at_decision(at_ms, "kill",
                                toml::table{{"target", builder.draw_bernoulli(0.8) ? draw_master(builder) : terminal}});
  add_restart(builder, at_ms + 60 + draw_duration_ms(builder), 1);
}

void add_outage_at_decision(ScenarioBuilder& builder, int at_ms) {
  const std::string terminal = "terminal:" + builder.add_fault(at_ms);
  const toml::table keys{{"target", builder.draw_bernoulli(0.8) ? draw_master(builder) : terminal},
                         {"duration_ms", builder.draw_log_uniform(2, 150)}};
  builder.add_event_at_decision(at_ms, builder.draw_choice({"pause", "cut"}), keys);
}

/// Most of a campaign's handovers come from these short outages.
void add_repeated_holder_outage(ScenarioBuilder& builder, int at_ms) {
  const toml::table keys{{"target", "holder"},
                         {"duration_ms", builder.draw_integer(2, 45)},
                         {"repeat", builder.draw_integer(3, 8)},
                         {"every_ms", builder.draw_integer(5, 100)}};
  builder.add_event(at_ms, builder.draw_choice({"pause", "cut"}), keys);
}

void add_pause(ScenarioBuilder& builder, int at_ms) {
  builder.add_event(at_ms, "pause", draw_target_and_duration(builder));
}

void add_cut(ScenarioBuilder& builder, int at_ms) { builder.add_event(at_ms, "cut", draw_path_keys(builder)); }

void add_end_cut(ScenarioBuilder& builder, int at_ms) {
  const int lead_ms = builder.draw_log_uniform(1, 200);
  toml::table keys{{"target", "terminal:" + builder.add_fault(at_ms + lead_ms)},
                   {"duration_ms", lead_ms + draw_duration_ms(builder)}};
  if (builder.draw_bernoulli(0.3)) {
    builder.add_event(at_ms, "cut_link", keys);
    return;
  }
  keys.insert("peer", builder.draw_choice({"all", "holder", "standby"}));
  keys.insert("one_way", builder.draw_bernoulli(0.3));
  builder.add_event(at_ms, "cut", keys);
}

void add_impairment(ScenarioBuilder& builder, int at_ms) {
  toml::table keys = draw_path_keys(builder);
  keys.insert("extra_delay_ms", builder.draw_choice({0, 1, 3, 6, 6, 12, 30}));
  keys.insert("loss_percent", builder.draw_choice({0, 0, 2, 20, 60}));
  builder.add_event(at_ms, "impair", keys);
}

void add_link_cut(ScenarioBuilder& builder, int at_ms) {
  builder.add_event(at_ms, "cut_link", draw_target_and_duration(builder));
}

double draw_clock_offset_ms(ScenarioBuilder& builder) {
  const int sign = builder.draw_choice({-1, 1});
  return sign * builder.draw_log_uniform(1, 64'000) / 32.0;
}

void add_clock_error(ScenarioBuilder& builder, int at_ms) {
  toml::table keys = draw_target_and_duration(builder);
  if (builder.draw_bernoulli(0.7)) {
    keys.insert("offset_ms", draw_clock_offset_ms(builder));
    builder.add_event(at_ms, "clock_step", keys);
  } else {
    const int sign = builder.draw_choice({-1, 1});
    keys.insert("drift_ppm", sign * builder.draw_log_uniform(10, kMaxDriftPpm));
    builder.add_event(at_ms, "clock_drift", keys);
  }
}

/// One direction of the paths between masters and substations is slower, which looks like a clock offset.
void add_asymmetry(ScenarioBuilder& builder, int at_ms, int duration_ms) {
  const std::string substations = builder.draw_choice<std::string>({"substations", draw_substations(builder)});
  const std::string masters = builder.draw_choice({"masters", "masters", "holder"});
  const bool is_upstream = builder.draw_bernoulli(0.5);
  builder.add_event(at_ms, "impair",
                    toml::table{{"target", is_upstream ? substations : masters},
                                {"peer", is_upstream ? masters : substations},
                                {"one_way", true},
                                {"extra_delay_ms", builder.draw_integer(1, 2 * kMaxAsymmetryMs) / 2.0},
                                {"duration_ms", duration_ms}});
}

/// Lasting asymmetry, and substations that drift at once, so that the ends of some lines move up to cycles apart.
void add_clock_stress(ScenarioBuilder& builder, int storm_ms) {
  if (builder.draw_bernoulli(0.7)) {
    const int start_ms = builder.draw_choice({0, builder.draw_integer(0, storm_ms / 2)});
    add_asymmetry(builder, start_ms, storm_ms - start_ms);
  }
  for (int count = builder.draw_integer(1, 4); count > 0; --count) {
    const int start_ms = builder.draw_integer(0, storm_ms - kMaxEpisodeMs);
    const int drift_ppm = builder.draw_bernoulli(0.3) ? kMaxDriftPpm : builder.draw_log_uniform(50, kMaxDriftPpm);
    builder.add_event(start_ms, "clock_drift",
                      toml::table{{"target", fmt::format("random_substations:{}", builder.draw_integer(1, 3))},
                                  {"drift_ppm", builder.draw_choice({-1, 1}) * drift_ppm},
                                  {"duration_ms", builder.draw_log_uniform(100, storm_ms - start_ms)}});
  }
}

/// Nodes start with one wrong clock, from 0.1 ms to a day ahead or behind, which a step then corrects.
void add_wrong_clock_at_boot(ScenarioBuilder& builder, int at_ms) {
  const int node_count = add_kill(builder, at_ms);
  const int boot_ms = at_ms + builder.draw_log_uniform(1, 100);
  const double offset_ms = builder.draw_choice({-1, 1}) * builder.draw_log_uniform(1, 864'000'000) / 10.0;
  for (int index = 0; index < node_count; ++index) {
    builder.add_event(
        boot_ms + index, "clock_step",
        toml::table{{"target", "killed"}, {"offset_ms", offset_ms}, {"duration_ms", draw_duration_ms(builder)}});
    add_restart(builder, boot_ms + index, 1);
  }
}

void add_disk_failure(ScenarioBuilder& builder, int at_ms) {
  const toml::table keys = draw_target_and_duration(builder);
  builder.add_event(at_ms, builder.draw_choice({"disk_stall", "disk_full"}), keys);
}

void add_power_loss_during_stall(ScenarioBuilder& builder, int at_ms) {
  const std::string target = draw_master(builder);
  const int stall_ms = builder.draw_integer(60, 300);
  builder.add_fault(at_ms);
  builder.add_event(at_ms, "disk_stall", toml::table{{"target", target}, {"duration_ms", stall_ms + 1}});
  builder.add_event(at_ms + stall_ms, "restart", toml::table{{"target", target}, {"disk", "power_loss"}});
}

void add_flood(ScenarioBuilder& builder, int at_ms) {
  builder.add_event(at_ms, "flood",
                    toml::table{{"target", "random_substations:1"},
                                {"datagrams_per_second", builder.draw_log_uniform(1000, 100'000)},
                                {"duration_ms", draw_duration_ms(builder)}});
}

void add_area_failure(ScenarioBuilder& builder, int at_ms) {
  const std::string_view action = builder.draw_choice({"pause", "cut", "clock_step", "kill"});
  const int duration_ms = draw_duration_ms(builder);
  toml::table keys{{"target", "substations"}};
  if (action == "kill") {
    builder.add_event(at_ms + duration_ms, "restart", keys);
  } else {
    keys.insert("duration_ms", duration_ms);
  }
  if (action == "clock_step") {
    keys.insert("offset_ms", draw_clock_offset_ms(builder));
  }
  builder.add_event(at_ms, action, keys);
}

void add_load_disturbance(ScenarioBuilder& builder, int at_ms) {
  const toml::table keys{{"duration_ms", builder.draw_integer(300, kMaxEpisodeMs)}};
  builder.add_event(at_ms, builder.draw_choice({"power_swing", "overload"}), keys);
}

void add_terminal_failure(ScenarioBuilder& builder, int at_ms) {
  toml::table keys{{"duration_ms", builder.draw_integer(100, kMaxEpisodeMs)}};
  if (builder.draw_bernoulli(0.5)) {
    keys.insert("target", "terminal:" + builder.add_fault(at_ms + builder.draw_integer(0, 300)));
  }
  if (builder.draw_bernoulli(0.25)) {
    builder.add_event(at_ms, "open_end", keys);
    return;
  }
  keys.insert("kind", builder.draw_choice({"vt_fuse", "ct_open", "ct_reversed"}));
  builder.add_event(at_ms, "instrument_failure", keys);
}

void add_complex_fault(ScenarioBuilder& builder, int at_ms) {
  toml::table keys{
      {"element", builder.draw_choice({"line", "bus", "tie_line", "parallel_line", "radial_line", "transformer"})},
      {"stuck_breaker", builder.draw_bernoulli(0.25)},
      {"ct_saturation", builder.draw_bernoulli(0.25)}};
  if (builder.draw_bernoulli(0.25)) {
    keys.insert("local_clear_ms", builder.draw_integer(35, 100));
  }
  if (builder.draw_bernoulli(0.25)) {
    keys.insert("reclose_after_ms", builder.draw_integer(200, 500));
    keys.insert("permanent", builder.draw_bernoulli(0.6));
  }
  if (builder.draw_bernoulli(0.25)) {
    keys.insert("evolve_to", builder.draw_choice({"abc", "bcg"}));
    keys.insert("evolve_after_ms", builder.draw_integer(2, 60));
  }
  builder.add_fault(at_ms, keys);
}

void add_simultaneous_faults(ScenarioBuilder& builder, int at_ms) {
  const bool is_parallel = builder.draw_bernoulli(0.4);
  const std::string first = builder.add_fault(at_ms, toml::table{{"element", is_parallel ? "parallel_line" : "line"}});
  builder.add_fault(at_ms + builder.draw_integer(0, 80),
                    toml::table{{"relative_to", first}, {"relation", is_parallel ? "parallel" : "adjacent"}});
}

struct EpisodeKind {
  void (*add_episode)(ScenarioBuilder& builder, int at_ms);
  /// The share of scenarios that have this kind. Omitting kinds lets the others reach states that they would mask.
  double probability = 0;
  int max_count = 0;
};

constexpr std::array<EpisodeKind, 18> kEpisodeKinds{{{add_crash, 0.4, 3},
                                                     {add_crash_at_decision, 0.4, 4},
                                                     {add_outage_at_decision, 0.6, 12},
                                                     {add_repeated_holder_outage, 0.7, 10},
                                                     {add_pause, 0.4, 6},
                                                     {add_cut, 0.5, 8},
                                                     {add_end_cut, 0.4, 4},
                                                     {add_impairment, 0.4, 6},
                                                     {add_link_cut, 0.3, 4},
                                                     {add_clock_error, 0.25, 3},
                                                     {add_disk_failure, 0.3, 4},
                                                     {add_power_loss_during_stall, 0.2, 2},
                                                     {add_flood, 0.1, 2},
                                                     {add_load_disturbance, 0.25, 2},
                                                     {add_terminal_failure, 0.3, 3},
                                                     {add_complex_fault, 0.5, 8},
                                                     {add_simultaneous_faults, 0.4, 4},
                                                     {add_area_failure, 0.1, 2}}};

void add_area_events(ScenarioBuilder& builder, int substation_count, int storm_ms) {
  const int fault_count = std::min(substation_count, 40) * storm_ms / builder.draw_log_uniform(500, 1500);
  builder.add_event(
      0, "storm",
      toml::table{
          {"count", fault_count}, {"duration_ms", storm_ms}, {"zipf_exponent", builder.draw_choice({0.0, 1.25})}});
  for (const EpisodeKind& kind : kEpisodeKinds) {
    const int episode_count = builder.draw_bernoulli(kind.probability) ? builder.draw_integer(1, kind.max_count) : 0;
    for (int index = 0; index < episode_count; ++index) {
      kind.add_episode(builder, builder.draw_integer(0, storm_ms - kMaxEpisodeMs));
    }
  }
  if (builder.draw_bernoulli(0.5)) {
    add_order_episodes(builder, substation_count, storm_ms - kMaxEpisodeMs - 100, storm_ms + kRecoveryMs / 2);
  }
  if (builder.draw_bernoulli(0.5)) {
    add_clock_stress(builder, storm_ms);
  }
  for (int count = builder.draw_choice({0, 0, 1, 3}); count > 0; --count) {
    add_wrong_clock_at_boot(builder, builder.draw_integer(0, storm_ms - kMaxEpisodeMs));
  }
  builder.add_event(storm_ms + 100, "restore_nodes");
  builder.add_event(storm_ms + kRecoveryMs, "fault", toml::table{{"name", kProbeFaultName}, {"type", "abc"}});
}

/// Draws from a stream of its own, so the scenario's other values do not depend on it. The change ends with the storm.
void add_grid_change(ScenarioBuilder& builder, std::uint64_t seed, int area_count, int storm_ms) {
  constexpr std::uint64_t kGridChangeStream = 0x6361'6D01;
  // In less time, most nodes would be restarted at once at the deadline of each rollout.
  constexpr int kMinChangeMs = 5000;
  Random random(seed, kGridChangeStream);
  if (storm_ms < kMinChangeMs || !random.draw_bernoulli(0.4)) {
    return;
  }
  const auto at_ms = static_cast<int>(random.draw_index(storm_ms - kMinChangeMs + 1));
  builder.set_table("grid_change", toml::table{{"at_ms", at_ms},
                                               {"duration_ms", storm_ms - at_ms},
                                               {"area", static_cast<int>(random.draw_index(area_count))},
                                               {"element", "any"}});
}

/// Cuts of both networks may overlap. All end with the storm.
void add_second_network(ScenarioBuilder& builder, int area_count, int storm_ms) {
  builder.set_key("network", "network_count", 2);
  builder.set_key("network", "one_network_percent", builder.draw_choice({0, 0, 25}));
  for (int area = 0; area < area_count; ++area) {
    builder.select_area(area);
    for (int count = builder.draw_integer(1, 4); count > 0; --count) {
      const int at_ms = builder.draw_integer(0, storm_ms - kMaxEpisodeMs);
      const toml::table keys{{"network", builder.draw_choice({0, 0, 1})},
                             {"duration_ms", builder.draw_log_uniform(10, storm_ms - at_ms)}};
      if (builder.draw_bernoulli(0.5)) {
        builder.add_event(at_ms, "cut_network", keys);
      } else {
        builder.add_fault(at_ms);
        builder.add_event_at_decision(at_ms, "cut_network", keys);
      }
    }
  }
}

}  // namespace

std::string generate_mixed_scenario(std::uint64_t seed, const AreaSizes& area_sizes, bool has_two_networks) {
  ScenarioBuilder builder(seed);
  builder.vary_failure_scope();
  const int area_count = builder.draw_choice({1, 1, 1, 1, 2, 3});
  const int area_size = builder.draw_area_size(area_sizes, {7, builder.draw_bernoulli(0.05) ? 120 : 30});
  builder.set_table("grid", toml::table{{"substations", area_count * area_size}, {"areas", area_count}});
  builder.set_table(
      "network", toml::table{{"delay_ms", toml::array{builder.draw_integer(1, 2), builder.draw_choice({3, 6, 9, 9})}},
                             {"jitter_ms", builder.draw_choice({0.0, 0.25, 0.25, 0.5})},
                             {"loss_percent", builder.draw_choice({0.0, 0.125, 0.125, 1.0})},
                             {"loss_burst_length", builder.draw_integer(1, 3)},
                             {"duplicate_percent", builder.draw_choice({0, 0, 2})}});
  const int storm_ms = builder.draw_integer(3000, 8000);
  for (int area = 0; area < area_count; ++area) {
    builder.select_area(area);
    add_area_events(builder, area_size, storm_ms);
  }
  add_grid_change(builder, seed, area_count, storm_ms);
  if (has_two_networks) {
    add_second_network(builder, area_count, storm_ms);
  }
  return builder.format_scenario(storm_ms + kRecoveryMs);
}

}  // namespace wabp
