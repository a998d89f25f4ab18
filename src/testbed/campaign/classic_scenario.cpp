#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/campaign/scenario_builder.hpp"

// A classic scenario resembles a hand-written one: one named fault, with up to two complications of its own and up to
// two other events around it.

namespace wabp {
namespace {

constexpr int kInceptionMs = 600;
constexpr int kClassicDurationMs = 1800;
constexpr const char* kFaultName = "main";
constexpr const char* kFaultTerminal = "terminal:main";

class ClassicGenerator {
 public:
  explicit ClassicGenerator(std::uint64_t seed) : builder_(seed) { builder_.vary_failure_scope(); }

  std::string generate_text(const AreaSizes& area_sizes) {
    const int area_count = builder_.draw_choice({1, 1, 1, 2});
    const int area_size = builder_.draw_area_size(area_sizes, {12, builder_.draw_bernoulli(0.2) ? 120 : 40});
    builder_.set_table("grid", toml::table{{"substations", area_count * area_size}, {"areas", area_count}});
    builder_.set_table("network", toml::table{{"delay_ms", toml::array{2, builder_.draw_choice({6, 8, 9, 9})}},
                                              {"jitter_ms", builder_.draw_choice({0.0, 0.25})},
                                              {"loss_percent", builder_.draw_choice({0.0, 0.125, 0.125, 1.0})},
                                              {"loss_burst_length", builder_.draw_integer(1, 2)},
                                              {"duplicate_percent", builder_.draw_choice({0, 0, 0, 5})}});
    element_ = area_count > 1 && builder_.draw_bernoulli(0.7)
                   ? "tie_line"
                   : builder_.draw_choice({"line", "line", "bus", "parallel_line", "radial_line"});
    add_main_fault();
    add_other_events();
    return builder_.format_scenario(kClassicDurationMs);
  }

 private:
  toml::table draw_fault_keys() {
    return toml::table{{"type", builder_.draw_choice({"abc", "ag", "bc", "bcg"})},
                       {"position", builder_.draw_choice({0.0, 0.0625, 0.25, 0.5, 0.5, 0.9375, 1.0})},
                       {"resistance_ohm", builder_.draw_choice({0, 0, 0, 0, 0, 0, 1, 5, 10, 25, 50, 100})}};
  }

  void add_main_fault() {
    toml::table keys = draw_fault_keys();
    keys.insert("name", kFaultName);
    keys.insert("element", element_);
    for (int count = builder_.draw_choice({0, 0, 1, 1, 2}); count > 0; --count) {
      add_complication(keys);
    }
    builder_.add_event(kInceptionMs, "fault", keys);
  }

  void add_complication(toml::table& keys) {
    const std::string_view key =
        builder_.draw_choice({"stuck_breaker", "ct_saturation", "local_clear_ms", "reclose_after_ms", "evolve_to"});
    if (key == "local_clear_ms") {
      keys.insert(key, builder_.draw_choice({20, 30, 40, 60, 80, 100}));
    } else if (key == "reclose_after_ms") {
      keys.insert(key, builder_.draw_choice({20, 100, 200, 300, 300, 500}));
      keys.insert("permanent", builder_.draw_bernoulli(0.7));
    } else if (key == "evolve_to") {
      keys.insert(key, builder_.draw_choice({"abc", "bcg"}));
      keys.insert("evolve_after_ms", builder_.draw_choice({2, 5, 10, 20, 40}));
    } else {
      keys.insert(key, true);
    }
  }

  void add_other_events() {
    if (builder_.draw_bernoulli(0.5)) {
      (this->*builder_.draw_choice({&ClassicGenerator::add_load_change, &ClassicGenerator::add_instrument_failure,
                                    &ClassicGenerator::add_open_end, &ClassicGenerator::add_related_fault,
                                    &ClassicGenerator::add_external_fault, &ClassicGenerator::add_storm}))();
    }
    if (builder_.draw_bernoulli(0.6)) {
      (this->*builder_.draw_choice({&ClassicGenerator::add_kill, &ClassicGenerator::add_timed_failure,
                                    &ClassicGenerator::add_failure_at_decision, &ClassicGenerator::add_clock_step,
                                    &ClassicGenerator::add_path_failure, &ClassicGenerator::add_path_failure}))();
    }
  }

  /// Long before the fault, just before it, or during its decision.
  int draw_start_ms() { return kInceptionMs + builder_.draw_choice({-500, -500, -300, -100, -50, -10, 0, 5}); }
  int draw_length_ms() { return builder_.draw_choice({5, 20, 100, 500, 1000}); }
  const char* draw_target() {
    return builder_.draw_choice({"holder", "holder", "standby", kFaultTerminal, "random_substations:3"});
  }

  void add_load_change() {
    const char* action = builder_.draw_choice({"power_swing", "overload"});
    builder_.add_event(draw_start_ms(), action, toml::table{{"duration_ms", 1000}});
  }

  void add_instrument_failure_at(int at_ms, const char* target) {
    const char* kind = builder_.draw_choice({"vt_fuse", "ct_open", "ct_reversed"});
    builder_.add_event(at_ms, "instrument_failure",
                       toml::table{{"target", target}, {"kind", kind}, {"duration_ms", 1000}});
  }

  void add_instrument_failure() { add_instrument_failure_at(draw_start_ms(), kFaultTerminal); }

  /// The main fault is external to the line with the failed instrument, which is faulted after the repair.
  void add_external_fault() {
    add_instrument_failure_at(builder_.draw_choice({0, 100, 300}), "terminal:neighbor");
    builder_.add_event(kClassicDurationMs, "fault",
                       toml::table{{"name", "neighbor"}, {"relative_to", kFaultName}, {"relation", "adjacent"}});
  }

  void add_open_end() {
    builder_.add_event(builder_.draw_choice({100, 300, 500}), "open_end",
                       toml::table{{"target", kFaultTerminal}, {"duration_ms", 1000}});
  }

  void add_related_fault() {
    toml::table keys = draw_fault_keys();
    const char* relation = element_ == "parallel_line" ? "parallel" : "adjacent";
    const bool is_same = builder_.draw_bernoulli(0.2);
    keys.insert("relative_to", kFaultName);
    keys.insert("relation", is_same ? "same" : relation);
    const int delay_ms =
        is_same ? builder_.draw_choice({5, 1100}) : builder_.draw_choice({0, 0, 2, 5, 10, 20, 30, 50, 100});
    builder_.add_event(kInceptionMs + delay_ms, "fault", keys);
  }

  void add_storm() {
    builder_.add_event(100, "storm", toml::table{{"count", 10}, {"duration_ms", 1000}, {"zipf_exponent", 1.25}});
  }

  void add_kill() {
    const int at_ms = draw_start_ms();
    builder_.add_event(at_ms, "kill", toml::table{{"target", draw_target()}});
    if (builder_.draw_bernoulli(0.7)) {
      const char* disk = builder_.draw_choice({"keep", "power_loss", "empty", "old"});
      builder_.add_event(at_ms + draw_length_ms(), "restart", toml::table{{"target", "killed"}, {"disk", disk}});
    }
  }

  void add_timed_failure() {
    const toml::table keys{{"target", draw_target()}, {"duration_ms", draw_length_ms()}};
    const char* action = builder_.draw_choice({"pause", "disk_stall", "cut_link"});
    builder_.add_event(draw_start_ms(), action, keys);
  }

  void add_failure_at_decision() {
    if (builder_.draw_bernoulli(0.4)) {
      builder_.add_event(0, "impair", toml::table{{"target", "standby"}, {"extra_delay_ms", 6}});
    }
    toml::table keys{{"target", builder_.draw_choice({"holder", "holder", "holder", "standby"})},
                     {"on", "decision"},
                     {"timeout_ms", 100}};
    const bool is_pause = builder_.draw_bernoulli(0.4);
    if (is_pause) {
      keys.insert("duration_ms", draw_length_ms());
    }
    builder_.add_event(kInceptionMs, is_pause ? "pause" : "kill", keys);
  }

  void add_clock_step() {
    const int sign = builder_.draw_choice({-1, 1});
    const toml::table keys{{"target", draw_target()},
                           {"offset_ms", sign * builder_.draw_choice({0.25, 0.75, 3.0, 50.0, 500.0, 60'000.0})}};
    builder_.add_event(draw_start_ms(), "clock_step", keys);
  }

  void add_path_failure() {
    toml::table keys{{"target", builder_.draw_bernoulli(0.2) ? "substations" : draw_target()},
                     {"peer", builder_.draw_choice({"all", "holder", "standby", "substations"})}};
    if (builder_.draw_bernoulli(0.5)) {
      keys.insert("duration_ms", draw_length_ms());
    }
    const bool is_cut = builder_.draw_bernoulli(0.5);
    if (is_cut) {
      keys.insert("one_way", builder_.draw_bernoulli(0.4));
    } else if (builder_.draw_bernoulli(0.5)) {
      keys.insert("extra_delay_ms", builder_.draw_choice({1, 3, 6, 12, 20, 50}));
    } else {
      keys.insert("loss_percent", builder_.draw_choice({2, 5, 10, 30, 100}));
    }
    builder_.add_event(draw_start_ms(), is_cut ? "cut" : "impair", keys);
  }

  ScenarioBuilder builder_;
  std::string_view element_;
};

}  // namespace

std::string generate_classic_scenario(std::uint64_t seed, const AreaSizes& area_sizes) {
  return ClassicGenerator(seed).generate_text(area_sizes);
}

}  // namespace wabp
