#include <benchmark/benchmark.h>
#include <ctime>

#include "planning/planner/scenario_plan.hpp"
#include "testbed/power/grid_simulator.hpp"

namespace wabp {
namespace {

Duration read_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// The replica of one area of 1,400 substations, with 20 faults a second in each of 16 areas. Each fault is tripped
/// 12 ms after its inception, except for `outage_ms` from 2 s on, and except for `missed_percent` of the faults. The
/// lag is that of a replica with a core of its own.
void replicate_storms(benchmark::State& state) {
  constexpr Timestamp kStormStart{1000s};
  constexpr std::chrono::seconds kRunLength = 8s;
  constexpr Duration kLookahead = 45ms;
  const Timestamp outage_start = kStormStart + 2s;
  const Timestamp outage_end = outage_start + state.range(0) * 1ms;
  const Plan plan = make_scenario_plan({1400, 16}, 1, std::nullopt);
  std::vector<GridEvent> events;
  for (const AreaConfig& area : plan.areas) {
    events.emplace_back(GridEvent{.area = area.id}).action = StormAction{20 * kRunLength.count(), kRunLength, 1.2};
  }
  while (state.KeepRunning()) {
    GridSimulator simulator(plan, events, 1);
    simulator.enable_adaptive_step();
    simulator.restrict_updates(AreaId{});
    simulator.simulate_to(to_tick(kStormStart - 1s), [](const StationUpdate& /*update*/) {});
    simulator.start_scenario(kStormStart);
    const std::vector<InjectedFault>& faults = simulator.get_record().faults;
    std::size_t fault_count = 0;
    std::vector<Duration> lags{Duration{}};
    Duration cpu_time{};
    for (Timestamp now = kStormStart - kLookahead; now < kStormStart + kRunLength; now += 2ms) {
      const Duration started_at = read_thread_cpu_time();
      simulator.simulate_to(to_tick(now + kLookahead), [](const StationUpdate& /*update*/) {});
      const Duration step_time = read_thread_cpu_time() - started_at;
      cpu_time += step_time;
      lags.push_back(std::max(lags.back() - 2ms, Duration{}) + step_time);
      for (; fault_count < faults.size() && faults[fault_count].periods[0].from + 12ms <= now; ++fault_count) {
        for (const TerminalId breaker : faults[fault_count].necessary_breakers) {
          if ((now < outage_start || now >= outage_end) &&
              std::cmp_greater_equal(fault_count * 37 % 100, state.range(1))) {
            simulator.trip_breaker(breaker, now);
          }
        }
      }
    }
    state.counters["final_lag_ms"] = to_milliseconds(lags.back());
    std::ranges::sort(lags);
    state.counters["cores"] = to_milliseconds(cpu_time) / to_milliseconds(kRunLength);
    state.counters["lag_p99.9_ms"] = to_milliseconds(lags[lags.size() * 999 / 1000]);
    state.counters["lag_max_ms"] = to_milliseconds(lags.back());
  }
}
BENCHMARK(replicate_storms)
    ->ArgNames({"outage_ms", "missed_percent"})
    ->Args({0, 0})
    ->Args({0, 20})
    ->Args({0, 50})
    ->Args({2000, 0})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace wabp
