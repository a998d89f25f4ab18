#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/scenario_builder.hpp"

namespace wabp {

std::string generate_zone_move_scenario(std::uint64_t seed, const AreaSizes& area_sizes) {
  // A run ends with its last rollout, which is nearly always earlier.
  constexpr int kMaxRunDurationMs = 40'000;
  constexpr int kTieFaultIntervalMs = 450;
  ScenarioBuilder builder(seed);
  const int area_count = builder.draw_choice({2, 2, 3});
  const int area_size = builder.draw_area_size(area_sizes, {7, 10});
  builder.set_table("grid", toml::table{{"substations", area_size * area_count}, {"areas", area_count}});
  builder.set_table("network", toml::table{{"delay_ms", toml::array{2, builder.draw_integer(3, 9)}},
                                           {"jitter_ms", 0.2},
                                           {"loss_percent", builder.draw_choice({0.0, 0.1, 1.0})}});
  for (int area = 0; area < area_count; ++area) {
    builder.select_area(area);
    builder.add_event(0, "storm", toml::table{{"count", kMaxRunDurationMs / 500}, {"duration_ms", kMaxRunDurationMs}});
    builder.add_event(builder.draw_integer(0, kTieFaultIntervalMs), "fault",
                      toml::table{{"element", "tie_line"},
                                  {"repeat", kMaxRunDurationMs / kTieFaultIntervalMs - 1},
                                  {"every_ms", kTieFaultIntervalMs}});
  }
  return builder.format_scenario(kMaxRunDurationMs);
}

}  // namespace wabp
