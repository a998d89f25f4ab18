#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/scenario_builder.hpp"

// Zones with a trip delay, in which a second fault follows the first within about that delay.

namespace wabp {
namespace {

constexpr int kSequenceCount = 8;
/// Local relays have cleared both faults, and the elements have settled.
constexpr int kSequenceIntervalMs = 1400;
/// Faults with a shorter pause can share a row.
constexpr int kMinFaultPauseMs = 10;
constexpr int kMinClearingTimeMs = 45;

/// Adds the first fault and the second, which main protection clears after `clear_ms` unless `has_main_failure`.
/// Returns the first one's name.
std::string add_fault_sequence(ScenarioBuilder& builder, int at_ms, int clear_ms, bool has_main_failure) {
  const std::string_view kind =
      builder.draw_choice({"other_phases", "single_pole", "three_pole", "evolve", "adjacent"});
  toml::table first{{"local_clear_ms", clear_ms}};
  if (kind == "single_pole" || kind == "other_phases" || kind == "evolve") {
    first.insert("type", "ag");
    first.insert("single_pole", kind != "evolve");
  } else {
    first.insert("element", builder.draw_choice({"line", "line", "bus", "transformer"}));
  }
  if (kind == "evolve") {
    first.insert("evolve_to", builder.draw_choice({"bc", "bcg", "abc"}));
    first.insert("evolve_after_ms", builder.draw_integer(5, clear_ms));
    if (has_main_failure) {
      first.erase("local_clear_ms");
    }
    return builder.add_fault(at_ms, std::move(first));
  }
  if (kind == "single_pole" || kind == "three_pole") {
    first.insert("reclose_after_ms", builder.draw_log_uniform(kind == "single_pole" ? 50 : 20, 650));
    first.insert("permanent", true);
    first.insert("fails_at_reclose", has_main_failure);
    return builder.add_fault(at_ms, std::move(first));
  }
  toml::table second;
  if (kind == "other_phases") {
    first.insert("reclose_after_ms", 600);
    second.insert("type", builder.draw_choice({"bc", "bcg"}));
  } else {
    second.insert("relation", "adjacent");
  }
  if (!has_main_failure) {
    second.insert("local_clear_ms", clear_ms);
  }
  std::string name = builder.add_fault(at_ms, std::move(first));
  second.insert("relative_to", name);
  builder.add_fault(at_ms + clear_ms + builder.draw_log_uniform(kMinFaultPauseMs, 150), std::move(second));
  return name;
}

/// Makes the masters see different frames of the faults that begin at `at_ms` with the one named `fault_name`.
void add_frame_loss(ScenarioBuilder& builder, int at_ms, const std::string& fault_name) {
  const char* master = builder.draw_choice({"holder", "standby"});
  toml::table keys{
      {"target", "terminal:" + fault_name}, {"peer", master}, {"duration_ms", builder.draw_log_uniform(10, 500)}};
  const bool is_cut = builder.draw_bernoulli(0.5);
  if (!is_cut) {
    keys.insert("loss_percent", builder.draw_integer(10, 60));
  }
  builder.add_event(at_ms + builder.draw_integer(-20, 200), is_cut ? "cut" : "impair", std::move(keys));
}

}  // namespace

std::string generate_consecutive_faults_scenario(std::uint64_t seed, const AreaSizes& area_sizes) {
  ScenarioBuilder builder(seed);
  const bool has_mixed_layouts = builder.draw_bernoulli(0.4);
  const bool has_failures = builder.draw_bernoulli(0.5);
  const int delay_ms = builder.draw_choice({60, 100, 100, 128, has_mixed_layouts ? 100 : 256});
  builder.set_table("grid", toml::table{{"substations", builder.draw_area_size(area_sizes, {6, 12})},
                                        {"areas", 1},
                                        {"station_layouts", has_mixed_layouts ? "mixed" : "single"},
                                        {"waveforms", builder.draw_bernoulli(0.3)}});
  builder.set_table("network", toml::table{{"delay_ms", toml::array{2, 7}}, {"jitter_ms", 0.2}, {"loss_percent", 0.1}});
  builder.set_table("protection", toml::table{{"trip_delay_ms", delay_ms}});
  int at_ms = 100;
  for (int index = 0; index < kSequenceCount; ++index, at_ms += kSequenceIntervalMs + builder.draw_integer(0, 32)) {
    const int clear_ms = builder.draw_integer(kMinClearingTimeMs, std::min(delay_ms - 5, 90));
    const std::string name = add_fault_sequence(builder, at_ms, clear_ms, builder.draw_bernoulli(0.5));
    if (has_failures && builder.draw_bernoulli(0.7)) {
      add_frame_loss(builder, at_ms, name);
    } else if (has_failures) {
      builder.add_event(at_ms + builder.draw_integer(0, 250), "pause",
                        toml::table{{"target", "holder"}, {"duration_ms", builder.draw_log_uniform(5, 300)}});
    }
  }
  return builder.format_scenario(at_ms);
}

}  // namespace wabp
