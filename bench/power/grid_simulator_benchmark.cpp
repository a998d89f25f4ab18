#include <benchmark/benchmark.h>

#include "planning/planner/scenario_plan.hpp"
#include "testbed/power/virtual_equipment.hpp"

namespace wabp {
namespace {

constexpr Timestamp kTimeZero{1000s};
constexpr std::chrono::seconds kStormLength = 5s;

/// A storm in every area, with each fault tripped 12 ms after its inception. The counters are per simulated second.
void simulate_storms(benchmark::State& state) {
  const Plan plan = make_scenario_plan({static_cast<std::size_t>(state.range(0)), state.range(1)}, 1, std::nullopt);
  std::vector<GridEvent> events;
  for (const AreaConfig& area : plan.areas) {
    const auto count = static_cast<std::size_t>(state.range(2) * kStormLength.count());
    events.emplace_back(GridEvent{.area = area.id}).action = StormAction{count, kStormLength, 1.2};
  }
  while (state.KeepRunning()) {
    GridSimulator simulator(plan, events, 1);
    simulator.start_scenario(kTimeZero);
    const std::vector<InjectedFault>& faults = simulator.get_record().faults;
    std::size_t fault_count = 0;
    std::size_t update_count = 0;
    for (Timestamp now = kTimeZero; now < kTimeZero + kStormLength; now += 2ms) {
      simulator.advance_to(now, [&](const StationUpdate& /*update*/) { ++update_count; });
      for (; fault_count < faults.size() && faults[fault_count].periods[0].from + 12ms <= now; ++fault_count) {
        for (const TerminalId breaker : faults[fault_count].necessary_breakers) {
          simulator.trip_breaker(breaker, now);
        }
      }
    }
    state.counters["faults"] = static_cast<double>(fault_count) / kStormLength.count();
    state.counters["updates"] = static_cast<double>(update_count) / kStormLength.count();
    state.counters["invalid"] = static_cast<double>(simulator.get_invalid_reasons().size());
  }
}
BENCHMARK(simulate_storms)
    ->ArgNames({"substations", "areas", "faults_per_second"})
    ->Args({120, 1, 20})
    ->Args({120, 1, 200})
    ->Args({1400, 16, 20})
    ->Args({2000, 16, 20})
    ->Unit(benchmark::kMillisecond);

/// One tick of a substation with one bus and four terminals, whose state changes every `update_interval` ticks.
void read_measurement(benchmark::State& state) {
  SimulatedSource source({.bus_count = 1, .terminal_count = 4, .has_second_core = std::vector(4, true)});
  StationUpdate update;
  update.channels.resize(5);
  Tick tick = to_tick(kTimeZero);
  while (state.KeepRunning()) {
    tick += 1ms;
    if (tick >= update.effective_tick + state.range(0) * 1ms) {
      update.effective_tick = tick;
      source.add_update(update);
    }
    source.set_horizon(tick);
    benchmark::DoNotOptimize(source.read_measurement(tick));
  }
}
BENCHMARK(read_measurement)->ArgName("update_interval")->Arg(1000)->Arg(10);

}  // namespace
}  // namespace wabp
