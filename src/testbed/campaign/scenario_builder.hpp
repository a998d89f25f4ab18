#pragma once

#include <toml++/toml.h>
#include <string>

#include "common/core/random.hpp"
#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

/// Calls make_plan() in one thread at a time, because METIS keeps its random state in a global variable.
Plan make_plan_exclusively(const Scenario& scenario);

/// Assembles the text of a random scenario file. Times are whole milliseconds.
class ScenarioBuilder {
 public:
  explicit ScenarioBuilder(std::uint64_t seed);

  /// Uniform in [low, high].
  int draw_integer(int low, int high);
  /// Log-uniform in [low, high]; `low` must be positive.
  int draw_log_uniform(int low, int high);
  int draw_area_size(const AreaSizes& area_sizes, std::array<int, 2> default_sizes) {
    const auto [low, high] = area_sizes.value_or(default_sizes);
    return draw_log_uniform(low, high);
  }
  bool draw_bernoulli(double probability) { return random_.draw_bernoulli(probability); }

  template <class T>
  T draw_choice(std::initializer_list<T> choices) {
    return std::data(choices)[random_.draw_index(choices.size())];
  }

  void set_table(std::string_view name, toml::table table) { document_.insert_or_assign(name, std::move(table)); }
  /// `table` must have been set.
  void set_key(std::string_view table, std::string_view key, int value) {
    document_[table].as_table()->insert_or_assign(key, value);
  }
  /// Sets the area of the events that are added from now on.
  void select_area(int area) { area_ = area; }
  /// With an odd seed, gives every later kill, restart and pause the scope `host`, unless WABP_FAILURE_SCOPE is
  /// `process`.
  void vary_failure_scope();
  void add_event(int at_ms, std::string_view action, toml::table keys = {});
  /// Adds an event that occurs at a random instant of the decision on a fault at `at_ms`.
  void add_event_at_decision(int at_ms, std::string_view action, toml::table keys);
  /// Gives the fault a random resistance unless `keys` has one. Returns its generated name.
  std::string add_fault(int at_ms, toml::table keys = {});

  std::string format_scenario(int duration_ms) const;

 private:
  Random random_;
  toml::table document_;
  toml::array events_;
  int area_ = 0;
  bool has_host_failures_ = false;
};

}  // namespace wabp
