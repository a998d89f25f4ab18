#include "testbed/campaign/scenario_builder.hpp"

#include <fmt/core.h>
#include <cmath>
#include <mutex>
#include <sstream>

namespace wabp {
namespace {

constexpr std::uint64_t kRandomStream = 0x6361'6D00;
/// From inception until the slowest command has arrived.
constexpr int kDecisionSpanMs = 22;
constexpr int kTriggerTimeoutMs = 50;

/// Writes the events last.
std::string format_document(const toml::table& settings, const toml::array& events) {
  std::ostringstream text;
  text << settings << "\n\n";
  // An empty array would be written as a key of the last table.
  if (!events.empty()) {
    text << toml::table{{"event", events}} << '\n';
  }
  return text.str();
}

}  // namespace

Plan make_plan_exclusively(const Scenario& scenario) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  return make_plan(scenario);
}

std::string add_ct_cores(const std::string& scenario_text, std::uint64_t seed, std::optional<double> one_core_percent) {
  constexpr std::array kOneCorePercents{0.0, 100.0, 25.0};
  toml::table settings = toml::parse(scenario_text);
  const toml::array events = settings["event"].ref<toml::array>();
  settings.erase("event");
  settings["grid"].ref<toml::table>().insert(
      "one_core_percent", one_core_percent.value_or(kOneCorePercents[seed % kOneCorePercents.size()]));
  return format_document(settings, events);
}

ScenarioBuilder::ScenarioBuilder(std::uint64_t seed)
    : random_(seed, kRandomStream), document_{{"seed", static_cast<std::int64_t>(seed)}} {}

int ScenarioBuilder::draw_integer(int low, int high) {
  return std::uniform_int_distribution(low, high)(random_.get_engine());
}

int ScenarioBuilder::draw_log_uniform(int low, int high) {
  return static_cast<int>(std::lround(std::exp(random_.draw_uniform(std::log(low), std::log(high)))));
}

void ScenarioBuilder::vary_failure_scope() {
  const char* scope = std::getenv("WABP_FAILURE_SCOPE");
  has_host_failures_ =
      document_["seed"].value_or(std::int64_t{}) % 2 != 0 && (scope == nullptr || std::string_view(scope) != "process");
}

void ScenarioBuilder::add_event(int at_ms, std::string_view action, toml::table keys) {
  keys.insert("at_ms", at_ms);
  keys.insert("action", action);
  keys.insert("area", area_);
  if (has_host_failures_ && (action == "kill" || action == "restart" || action == "pause")) {
    keys.insert("scope", "host");
  }
  events_.push_back(std::move(keys));
}

void ScenarioBuilder::add_event_at_decision(int at_ms, std::string_view action, toml::table keys) {
  keys.insert("timeout_ms", kTriggerTimeoutMs);
  if (draw_bernoulli(0.5)) {
    keys.insert("on", "decision");
    keys.insert("sent_count", draw_integer(0, 1));
  } else {
    keys.insert("on", "fault");
    keys.insert("after_ms", toml::array{0, kDecisionSpanMs});
  }
  add_event(at_ms, action, std::move(keys));
}

std::string ScenarioBuilder::add_fault(int at_ms, toml::table keys) {
  std::string name = fmt::format("f{}", events_.size());
  keys.insert("name", name);
  keys.insert("resistance_ohm", draw_bernoulli(0.5) ? 0 : draw_log_uniform(1, 50));
  add_event(at_ms, "fault", std::move(keys));
  return name;
}

std::string ScenarioBuilder::format_scenario(int duration_ms) const {
  toml::table document = document_;
  document.insert("duration_ms", duration_ms);
  return format_document(document, events_);
}

}  // namespace wabp
