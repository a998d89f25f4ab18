#include "testbed/campaign/order_episodes.hpp"

namespace wabp {
namespace {

/// Enough for a confirmation on a working network.
constexpr int kConfirmationMs = 220;

const char* draw_disk(ScenarioBuilder& builder) {
  return builder.draw_choice({"empty", "empty", "old", "corrupt", "power_loss", "keep"});
}

void add_restart(ScenarioBuilder& builder, int at_ms, const std::string& target, const char* disk) {
  builder.add_event(at_ms, "restart", toml::table{{"target", target}, {"disk", disk}});
}

void add_kill(ScenarioBuilder& builder, int at_ms, const std::string& target) {
  builder.add_event(at_ms, "kill", toml::table{{"target", target}});
}

/// Adds a fault and an order that inhibits its trip, and returns the target that selects one of its substations.
std::string add_inhibited_fault(ScenarioBuilder& builder, int order_ms, int fault_ms, const char* masters = "masters",
                                bool is_bus_fault = false) {
  is_bus_fault |= builder.draw_bernoulli(0.15);
  const bool is_stuck = builder.draw_bernoulli(0.15);
  const char* element = is_bus_fault ? "bus" : builder.draw_choice({"line", "line", "line", "tie_line"});
  std::string terminal =
      "terminal:" + builder.add_fault(fault_ms, toml::table{{"element", element}, {"stuck_breaker", is_stuck}});
  toml::table keys{{"masters", masters},
                   {"duration_ms", std::max(fault_ms - order_ms, 0) + builder.draw_log_uniform(20, 400)}};
  const char* zone_scope = is_stuck ? "breaker_failure" : is_bus_fault ? "bus" : "zone";
  const std::string_view scope = builder.draw_choice({zone_scope, zone_scope, "breaker", "breaker", "area", "shadow"});
  if (scope != "shadow") {
    keys.insert("scope", scope);
  }
  if (scope != "shadow" && scope != "area") {
    keys.insert("target", terminal);
  }
  builder.add_event(order_ms, scope == "shadow" ? "shadow_on" : "block", keys);
  return terminal;
}

/// The order arrives shortly before the fault, or while its commands are in flight.
void add_order_at_fault(ScenarioBuilder& builder, int at_ms, int /*substation_count*/) {
  const int lead_ms = builder.draw_bernoulli(0.5) ? builder.draw_integer(-25, 25) : builder.draw_log_uniform(1, 300);
  add_inhibited_fault(builder, at_ms + 300 - lead_ms, at_ms + 300,
                      builder.draw_choice({"masters", "holder", "standby"}));
}

/// The cut heals at about the time of the fault, or after it.
void add_order_during_cut(ScenarioBuilder& builder, int at_ms, int /*substation_count*/) {
  const int fault_ms = at_ms + builder.draw_integer(60, 400);
  const std::string terminal = add_inhibited_fault(builder, at_ms + 30, fault_ms);
  if (builder.draw_bernoulli(0.5)) {
    add_kill(builder, at_ms, "standby");
    add_restart(builder, fault_ms + 200, "killed", draw_disk(builder));
  }
  builder.add_event(at_ms + 10, "cut",
                    toml::table{{"target", builder.draw_choice({"holder", "masters"})},
                                {"peer", terminal},
                                {"one_way", builder.draw_bernoulli(0.6)},
                                {"duration_ms", fault_ms - at_ms + builder.draw_choice({-20, -12, -5, 150})}});
}

/// The holder learns of the order late, and asks the standby to relay its commands.
void add_order_at_slow_standby(ScenarioBuilder& builder, int at_ms, int /*substation_count*/) {
  add_inhibited_fault(builder, at_ms + 10, at_ms + builder.draw_integer(15, 60), "standby");
  builder.add_event(
      at_ms, "impair",
      toml::table{{"target", "standby"}, {"one_way", true}, {"extra_delay_ms", 60}, {"duration_ms", 120}});
}

/// The standby misses the order. Then the holder fails, and the fault's substation loses its disk.
void add_order_before_failover(ScenarioBuilder& builder, int at_ms, int /*substation_count*/) {
  const int failure_ms = at_ms + builder.draw_integer(30, kConfirmationMs);
  const int fault_ms = failure_ms + builder.draw_integer(100, 550);
  const std::string terminal = add_inhibited_fault(builder, at_ms + 5, fault_ms);
  if (builder.draw_bernoulli(0.5)) {
    add_kill(builder, at_ms, "standby");
    add_restart(builder, failure_ms + 1, "standby", draw_disk(builder));
  } else {
    builder.add_event(at_ms, "cut", toml::table{{"target", "standby"}, {"duration_ms", failure_ms - at_ms}});
  }
  add_kill(builder, failure_ms, "holder");
  // Compilers evaluate arguments in different orders, so each call has at most one draw.
  const int terminal_restart_ms = failure_ms + builder.draw_integer(0, 60);
  add_restart(builder, terminal_restart_ms, terminal, draw_disk(builder));
  const int holder_restart_ms = builder.draw_choice({failure_ms + 70, fault_ms + 100});
  add_restart(builder, holder_restart_ms, "killed", draw_disk(builder));
}

/// The substations cannot sync the order, and then the whole area loses power. The masters may lose their disks.
void add_order_before_power_loss(ScenarioBuilder& builder, int at_ms, int /*substation_count*/) {
  const int failure_ms = at_ms + kConfirmationMs;
  add_inhibited_fault(builder, at_ms + 5, failure_ms + builder.draw_integer(200, 550));
  if (builder.draw_bernoulli(0.7)) {
    builder.add_event(at_ms, "disk_stall",
                      toml::table{{"target", "substations"}, {"duration_ms", kConfirmationMs + 1}});
  }
  add_restart(builder, failure_ms, "substations", "power_loss");
  add_restart(builder, failure_ms, "masters", draw_disk(builder));
}

/// After an outage of the area, the first nodes to return can hold authority and have all lost their disks. They are
/// too few to recover the order.
void add_order_before_partial_return(ScenarioBuilder& builder, int at_ms, int substation_count) {
  constexpr int kMinSubstationCount = 12;
  if (substation_count < kMinSubstationCount) {
    return;
  }
  const int failure_ms = at_ms + kConfirmationMs;
  const int fault_ms = failure_ms + builder.draw_integer(450, 600);
  const std::string terminal = add_inhibited_fault(builder, at_ms + 5, fault_ms, "holder", true);
  const bool is_standby_behind = builder.draw_bernoulli(0.5);
  if (is_standby_behind) {
    builder.add_event(at_ms, "cut", toml::table{{"target", "standby"}, {"duration_ms", kConfirmationMs + 12}});
  }
  add_kill(builder, failure_ms, "substations");
  add_restart(builder, failure_ms, is_standby_behind ? "holder" : "masters", "empty");
  add_restart(builder, failure_ms + 1, "witnesses:3", "empty");
  add_restart(builder, failure_ms + 2, terminal, "empty");
  add_restart(builder, fault_ms + 60, "substations", "keep");
}

/// Short blocks of drawn zones and breakers, which meet the storm and the other episodes by chance.
void add_order_series(ScenarioBuilder& builder, int at_ms, int /*substation_count*/) {
  builder.add_event(at_ms, "block",
                    toml::table{{"scope", builder.draw_choice({"zone", "zone", "breaker", "bus", "breaker_failure"})},
                                {"masters", builder.draw_choice({"masters", "masters", "holder", "standby"})},
                                {"duration_ms", builder.draw_log_uniform(5, 400)},
                                {"repeat", builder.draw_integer(1, 30)},
                                {"every_ms", builder.draw_integer(0, 16)}});
}

struct OrderEpisodeKind {
  void (*add_episode)(ScenarioBuilder& builder, int at_ms, int substation_count);
  double probability = 0;
  int max_count = 0;
};

constexpr std::array<OrderEpisodeKind, 7> kOrderEpisodeKinds{{{add_order_at_fault, 0.7, 8},
                                                              {add_order_during_cut, 0.5, 3},
                                                              {add_order_at_slow_standby, 0.3, 2},
                                                              {add_order_before_failover, 0.5, 2},
                                                              {add_order_before_power_loss, 0.3, 1},
                                                              {add_order_before_partial_return, 0.3, 1},
                                                              {add_order_series, 0.8, 8}}};

}  // namespace

void add_order_episodes(ScenarioBuilder& builder, int substation_count, int last_start_ms, int lift_at_ms) {
  for (const OrderEpisodeKind& kind : kOrderEpisodeKinds) {
    const int episode_count = builder.draw_bernoulli(kind.probability) ? builder.draw_integer(1, kind.max_count) : 0;
    for (int index = 0; index < episode_count; ++index) {
      kind.add_episode(builder, builder.draw_integer(0, last_start_ms), substation_count);
    }
  }
  builder.add_event(lift_at_ms, "unblock", toml::table{{"target", "all"}});
  builder.add_event(lift_at_ms, "shadow_off");
}

}  // namespace wabp
