#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/scenario_builder.hpp"

namespace wabp {

std::string generate_grid_change_scenario(std::uint64_t seed, const AreaSizes& area_sizes) {
  constexpr int kChangeAtMs = 700;
  constexpr int kMillisecondsPerFault = 100;
  ScenarioBuilder builder(seed);
  const int area_count = builder.draw_choice({1, 1, 2});
  const int area_size = builder.draw_area_size(area_sizes, {10, 24});
  const bool is_substation = builder.draw_bernoulli(0.4);
  // The removal of a substation reaches every node of its area.
  const int change_ms = 2 * (3000 + 1400 * (area_count - 1) + (is_substation ? 150 * area_size * area_count : 0));
  const int duration_ms = kChangeAtMs + change_ms + 1500;
  builder.set_table("grid", toml::table{{"substations", area_size * area_count}, {"areas", area_count}});
  builder.set_table("network", toml::table{{"delay_ms", toml::array{2, builder.draw_integer(3, 9)}},
                                           {"jitter_ms", 0.2},
                                           {"loss_percent", builder.draw_choice({0.0, 0.1})}});
  builder.set_table("grid_change", toml::table{{"at_ms", kChangeAtMs},
                                               {"duration_ms", change_ms},
                                               {"element", is_substation ? "substation" : "line"}});
  builder.add_event(0, "storm",
                    toml::table{{"count", duration_ms / kMillisecondsPerFault}, {"duration_ms", duration_ms}});
  // Each block precedes a rollout, and its fault follows that.
  for (int count = builder.draw_integer(1, 4); count > 0; --count) {
    const int order_ms = builder.draw_integer(0, kChangeAtMs + change_ms / 2);
    const int fault_ms = std::min(order_ms + builder.draw_integer(change_ms / 3, change_ms), duration_ms);
    builder.add_event(order_ms, "block",
                      toml::table{{"scope", builder.draw_choice({"zone", "breaker"})},
                                  {"target", "terminal:" + builder.add_fault(fault_ms)}});
  }
  if (builder.draw_bernoulli(0.4)) {
    const int kill_ms = builder.draw_integer(0, kChangeAtMs + change_ms);
    builder.add_event(kill_ms, "kill", toml::table{{"target", builder.draw_choice({"holder", "standby"})}});
    builder.add_event(
        kill_ms + builder.draw_log_uniform(5, 300), "restart",
        toml::table{{"target", "killed"}, {"disk", builder.draw_choice({"keep", "power_loss", "empty", "old"})}});
  }
  return builder.format_scenario(duration_ms);
}

}  // namespace wabp
