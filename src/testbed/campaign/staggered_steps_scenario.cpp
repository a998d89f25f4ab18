#include <fmt/core.h>

#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/scenario_builder.hpp"

// Every clock steps by the same offset, each at its own instant, amid a storm.

namespace wabp {
namespace {

constexpr int kFirstStepMs = 500;
constexpr int kStepRecoveryMs = 2500;

/// A line's voltages cannot show an offset of whole cycles, which 100 ms are at 50 and at 60 Hz.
int draw_step_size_ms(ScenarioBuilder& builder) {
  return builder.draw_choice({1000, 100 * builder.draw_integer(1, 20), builder.draw_log_uniform(100, 2000)});
}

std::vector<std::string> list_node_names(int area_count, int substation_count) {
  std::vector<std::string> names;
  names.reserve(substation_count + 2 * area_count);
  for (int index = 0; index < substation_count; ++index) {
    names.push_back(fmt::format("s{:04}", index));
  }
  for (int area = 0; area < area_count; ++area) {
    names.push_back(fmt::format("area{}-primary", area));
    names.push_back(fmt::format("area{}-standby", area));
  }
  return names;
}

}  // namespace

std::string generate_staggered_steps_scenario(std::uint64_t seed, const AreaSizes& area_sizes) {
  ScenarioBuilder builder(seed);
  const int area_count = builder.draw_choice({1, 1, 1, 2});
  const int area_size = builder.draw_area_size(area_sizes, {7, 12});
  builder.set_table("grid", toml::table{{"substations", area_count * area_size}, {"areas", area_count}});
  builder.set_table("network",
                    toml::table{{"delay_ms", toml::array{2, 9}}, {"jitter_ms", 0.25}, {"loss_percent", 0.125}});
  const int size_ms = draw_step_size_ms(builder);
  const int offset_ms = builder.draw_choice({-size_ms, -size_ms, size_ms});
  const int spread_ms = builder.draw_log_uniform(5, 1000);
  for (const std::string& name : list_node_names(area_count, area_count * area_size)) {
    builder.add_event(kFirstStepMs + builder.draw_integer(0, spread_ms), "clock_step",
                      toml::table{{"target", name}, {"offset_ms", offset_ms}});
  }
  // After a backward step, the clocks pass the readings of the steps again until then.
  const int storm_ms = kFirstStepMs + spread_ms + std::max(size_ms, 1000) + 500;
  for (int area = 0; area < area_count; ++area) {
    builder.select_area(area);
    builder.add_event(0, "storm", toml::table{{"count", storm_ms / 300}, {"duration_ms", storm_ms}});
    for (const int start_ms : {kFirstStepMs, kFirstStepMs + size_ms}) {
      builder.add_fault(start_ms + builder.draw_integer(-100, spread_ms),
                        toml::table{{"element", builder.draw_choice({"line", "line", "bus"})},
                                    {"ct_saturation", builder.draw_bernoulli(0.25)}});
    }
    builder.add_event(storm_ms + kStepRecoveryMs, "fault", toml::table{{"name", kProbeFaultName}, {"type", "abc"}});
  }
  return builder.format_scenario(storm_ms + kStepRecoveryMs);
}

}  // namespace wabp
