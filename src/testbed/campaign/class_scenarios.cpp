#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/scenario_builder.hpp"

namespace wabp {
namespace {

constexpr int kStormDurationMs = 5000;
constexpr int kStormFaultCount = 100;

/// A cycle has one fault and one failure. It leaves a restarted master the time to become fit before the next fault.
constexpr int kCycleCount = 50;
constexpr int kCycleMs = 650;
constexpr int kFaultOffsetMs = 500;
constexpr int kMaxFailureMs = 120;
constexpr int kStandbyExtraDelayMs = 6;

void add_crash(ScenarioBuilder& builder, int fault_ms, std::string_view target) {
  builder.add_event_at_decision(fault_ms, "kill", toml::table{{"target", target}});
  builder.add_event(fault_ms + kMaxFailureMs, "restore_nodes");
}

/// Cuts the first link from one end of the faulted line, or the whole first network, just before the fault.
void add_network_cut(ScenarioBuilder& builder, int fault_ms, const std::string& fault_name) {
  const int cut_ms = fault_ms - builder.draw_integer(0, 25);
  if (builder.draw_bernoulli(0.5)) {
    builder.add_event(cut_ms, "cut_link",
                      toml::table{{"target", "terminal:" + fault_name}, {"duration_ms", kMaxFailureMs}});
  } else {
    builder.add_event(cut_ms, "cut_network", toml::table{{"network", 0}, {"duration_ms", kMaxFailureMs}});
  }
}

void add_cycle(ScenarioBuilder& builder, FailureClass failure_class, int start_ms) {
  const int fault_ms = start_ms + kFaultOffsetMs;
  const std::string fault_name = builder.add_fault(fault_ms);
  const toml::table holder_keys{{"target", "holder"}, {"duration_ms", builder.draw_log_uniform(5, kMaxFailureMs)}};
  if (get_name(failure_class).ends_with("slow_standby")) {
    builder.add_event(
        start_ms, "impair",
        toml::table{{"target", "standby"}, {"extra_delay_ms", kStandbyExtraDelayMs}, {"duration_ms", kCycleMs}});
  }
  toml::table cut_keys{{"target", "holder"}, {"peer", "standby"}, {"duration_ms", kMaxFailureMs}};
  switch (failure_class) {
    case FailureClass::holder_crash:
    case FailureClass::holder_crash_slow_standby:
      return add_crash(builder, fault_ms, "holder");
    case FailureClass::standby_crash:
      return add_crash(builder, fault_ms, "standby");
    case FailureClass::holder_pause:
    case FailureClass::holder_pause_slow_standby:
      return builder.add_event_at_decision(fault_ms, "pause", holder_keys);
    case FailureClass::holder_isolation:
    case FailureClass::holder_isolation_slow_standby:
      return builder.add_event_at_decision(fault_ms, "cut", holder_keys);
    case FailureClass::network_cut:
      return add_network_cut(builder, fault_ms, fault_name);
    case FailureClass::end_cut:
      cut_keys.insert_or_assign("target", builder.draw_choice({"holder", "holder", "standby"}));
      cut_keys.insert_or_assign("peer", "terminal:" + fault_name);
      break;
    default:
      break;
  }
  if (builder.draw_bernoulli(0.5)) {
    builder.add_event_at_decision(fault_ms, "cut", cut_keys);
  } else {
    const int lead_ms = builder.draw_log_uniform(1, 300);
    cut_keys.insert_or_assign("duration_ms", lead_ms + kMaxFailureMs);
    builder.add_event(fault_ms - lead_ms, "cut", cut_keys);
  }
}

}  // namespace

std::string generate_scenario(FailureClass failure_class, std::uint64_t seed, const AreaSizes& area_sizes) {
  if (failure_class == FailureClass::mixed || failure_class == FailureClass::two_networks) {
    return generate_mixed_scenario(seed, area_sizes, failure_class == FailureClass::two_networks);
  }
  if (failure_class == FailureClass::classic) {
    return generate_classic_scenario(seed, area_sizes);
  }
  if (failure_class == FailureClass::grid_change) {
    return generate_grid_change_scenario(seed, area_sizes);
  }
  if (failure_class == FailureClass::zone_move) {
    return generate_zone_move_scenario(seed, area_sizes);
  }
  if (failure_class == FailureClass::lasting_paths) {
    return generate_lasting_paths_scenario(seed, area_sizes);
  }
  if (failure_class == FailureClass::staggered_steps) {
    return generate_staggered_steps_scenario(seed, area_sizes);
  }
  if (failure_class == FailureClass::backup_duty) {
    return generate_backup_duty_scenario(seed, area_sizes);
  }
  if (failure_class == FailureClass::consecutive_faults) {
    return generate_consecutive_faults_scenario(seed, area_sizes);
  }
  if (failure_class == FailureClass::stations || failure_class == FailureClass::station_failures) {
    return generate_stations_scenario(seed, area_sizes, failure_class == FailureClass::station_failures);
  }
  if (failure_class == FailureClass::station_positions) {
    return generate_station_positions_scenario(seed, area_sizes);
  }
  if (failure_class == FailureClass::dead_station || failure_class == FailureClass::silent_station) {
    return generate_dead_station_scenario(seed, area_sizes, failure_class == FailureClass::dead_station);
  }
  ScenarioBuilder builder(seed);
  const bool is_storm = failure_class == FailureClass::storm;
  const int substation_count = builder.draw_area_size(area_sizes, is_storm ? std::array{60, 120} : std::array{10, 40});
  builder.set_table("grid", toml::table{{"substations", substation_count}, {"areas", 1}});
  builder.set_table(
      "network",
      toml::table{
          {"delay_ms", toml::array{2, 9}}, {"jitter_ms", 0.2}, {"loss_percent", 0.1}, {"loss_burst_length", 2}});
  if (failure_class == FailureClass::network_cut) {
    builder.set_key("network", "network_count", 2);
  }
  if (is_storm) {
    builder.add_event(
        0, "storm",
        toml::table{{"count", kStormFaultCount}, {"duration_ms", kStormDurationMs}, {"zipf_exponent", 1.2}});
    return builder.format_scenario(kStormDurationMs);
  }
  for (int cycle = 0; cycle < kCycleCount; ++cycle) {
    add_cycle(builder, failure_class, cycle * kCycleMs);
  }
  return builder.format_scenario(kCycleCount * kCycleMs);
}

}  // namespace wabp
