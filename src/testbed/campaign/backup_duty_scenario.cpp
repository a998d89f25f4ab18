#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/scenario_builder.hpp"

// Zones that wait for main protection, which fails for a tenth of the faults.

namespace wabp {
namespace {

constexpr int kBackupDutyDurationMs = 12'000;
constexpr int kMinFaultIntervalMs = 20;
constexpr int kMaxFaultIntervalMs = 900;
/// A failed master has recovered after this time.
constexpr int kMasterFailureIntervalMs = 1500;
constexpr int kMasterOutageMs = 400;
constexpr int kShadowLeadMs = 200;
/// The breakers open up to this long before `local_clear_ms`.
constexpr int kOpeningSpreadMs = 17;

toml::table draw_main_protection(ScenarioBuilder& builder, int delay_ms, bool is_line) {
  toml::table keys;
  const bool has_failed = builder.draw_bernoulli(0.1);
  if (!has_failed) {
    const bool is_near_delay = builder.draw_bernoulli(0.2);
    keys.insert("local_clear_ms", is_near_delay ? delay_ms + builder.draw_integer(-10, kOpeningSpreadMs + 10)
                                                : builder.draw_integer(50, 90));
  }
  if (builder.draw_bernoulli(0.08)) {
    keys.insert("stuck_breaker", true);
  } else if (is_line && builder.draw_bernoulli(0.4)) {
    const bool is_permanent = builder.draw_bernoulli(0.4);
    keys.insert("reclose_after_ms", builder.draw_integer(200, 600));
    keys.insert("permanent", is_permanent);
    keys.insert("obeys_lockout", builder.draw_bernoulli(0.5));
    keys.insert("fails_at_reclose", is_permanent && !has_failed && builder.draw_bernoulli(0.3));
    if (!has_failed && builder.draw_bernoulli(0.5)) {
      keys.insert("type", "ag");
      keys.insert("single_pole", true);
    }
  }
  return keys;
}

/// Fails a trip input: one of the fault's own, at most `max_own_lag_ms` after its inception, or another line's.
void add_input_failure(ScenarioBuilder& builder, int fault_ms, const std::string& fault_name, int max_own_lag_ms) {
  toml::table keys{{"kind", builder.draw_choice({"trip_input_stuck", "trip_input_stuck", "trip_input_lost"})},
                   {"duration_ms", builder.draw_log_uniform(5, 3000)}};
  const bool is_own = builder.draw_bernoulli(0.3);
  if (is_own) {
    keys.insert("target", "terminal:" + fault_name);
  }
  builder.add_event(
      std::max(0, fault_ms + (is_own ? builder.draw_integer(-200, max_own_lag_ms) : builder.draw_integer(0, 60))),
      "instrument_failure", std::move(keys));
}

/// Fails a master at a drawn instant from the inception until after the trip delay.
void add_master_failure(ScenarioBuilder& builder, int fault_ms, int delay_ms) {
  const int at_ms = fault_ms + builder.draw_integer(0, delay_ms + 20);
  const char* action = builder.draw_choice({"kill", "kill", "pause", "cut"});
  toml::table keys{{"target", builder.draw_choice({"holder", "holder", "standby"})}};
  if (std::string_view(action) == "kill") {
    builder.add_event(at_ms + kMasterOutageMs, "restore_nodes");
  } else {
    keys.insert("duration_ms", builder.draw_log_uniform(5, kMasterOutageMs));
  }
  builder.add_event(at_ms, action, std::move(keys));
}

}  // namespace

std::string generate_backup_duty_scenario(std::uint64_t seed, const AreaSizes& area_sizes) {
  ScenarioBuilder builder(seed);
  const bool has_mixed_layouts = builder.draw_bernoulli(0.5);
  const bool has_master_failures = builder.draw_bernoulli(0.5);
  const int delay_ms = builder.draw_choice({100, 100, 100, 128, has_mixed_layouts ? 100 : 256});
  builder.set_table("grid", toml::table{{"substations", builder.draw_area_size(area_sizes, {16, 30})},
                                        {"areas", 1},
                                        {"station_layouts", has_mixed_layouts ? "mixed" : "single"}});
  builder.set_table("network", toml::table{{"delay_ms", toml::array{2, 9}}, {"jitter_ms", 0.2}, {"loss_percent", 0.1}});
  builder.set_table("protection", toml::table{{"trip_delay_ms", delay_ms}});
  int next_failure_ms = 0;
  for (int at_ms = 0; at_ms + 2 * kMasterOutageMs < kBackupDutyDurationMs;
       at_ms += builder.draw_log_uniform(kMinFaultIntervalMs, kMaxFaultIntervalMs)) {
    const std::string_view element = builder.draw_choice({"line", "line", "line", "line", "bus", "transformer"});
    toml::table keys = draw_main_protection(builder, delay_ms, element == "line");
    keys.insert("element", element);
    const std::string name = builder.add_fault(at_ms, std::move(keys));
    if (at_ms > 0 && builder.draw_bernoulli(0.3)) {
      add_input_failure(builder, at_ms, name, delay_ms);
    }
    if (at_ms > kShadowLeadMs && builder.draw_bernoulli(0.03)) {
      builder.add_event(at_ms - builder.draw_integer(-delay_ms, kShadowLeadMs), "shadow_on",
                        toml::table{{"target", "terminal:" + name},
                                    {"scope", element == "bus" ? "bus" : "zone"},
                                    {"duration_ms", builder.draw_integer(100, 800)}});
    }
    if (has_master_failures && at_ms >= next_failure_ms) {
      add_master_failure(builder, at_ms, delay_ms);
      next_failure_ms = at_ms + kMasterFailureIntervalMs;
    }
  }
  return builder.format_scenario(kBackupDutyDurationMs);
}

}  // namespace wabp
