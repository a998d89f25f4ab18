// Measures the time that a station monitor takes for each terminal and tick, and a decision engine for each frame.

#include <benchmark/benchmark.h>

#include "planning/planner/node_config.hpp"
#include "planning/planner/scenario_plan.hpp"
#include "protection/decision/decision_engine.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "support/sole_master_bounds.hpp"
#include "testbed/power/virtual_equipment.hpp"

namespace wabp {
namespace {

/// The state of 120 substations 20 ms after the start of a storm with `fault_count` faults.
struct AreaSnapshot {
  explicit AreaSnapshot(std::size_t fault_count) {
    GridSimulator simulator(plan, {{.at = 200ms, .action = StormAction{fault_count, 1ms}}}, 1);
    VirtualEquipment equipment(plan, simulator, 1);
    simulator.start_scenario(tick);
    for (const NodeId substation : substations) {
      monitors.emplace_back(make_substation_config(plan, substation));
    }
    for (const Tick end = tick + 220ms; tick < end; tick += 1ms) {
      equipment.advance_to(tick);
      for (std::size_t index = 0; index < substations.size(); ++index) {
        while (const Measurement* measurement = equipment.get_source(substations[index]).read_measurement(tick)) {
          measurements[index] = *measurement;
          frames[index].clear();
          for (const TerminalRecord& record : monitors[index].process_measurement(*measurement, true)) {
            frames[index].push_back({record, {Tag{}}});
          }
        }
      }
    }
  }

  Plan plan = make_scenario_plan({.area_count = 1}, 1, std::nullopt);
  std::vector<NodeId> substations = plan.areas[0].substations;
  Tick tick{1'000'000ms};
  std::vector<StationMonitor> monitors;
  std::vector<Measurement> measurements{substations.size()};
  std::vector<std::vector<TaggedRecord>> frames{substations.size()};
};

struct DiscardingListener final : DecisionListener {
  void on_decision(const ZoneConfig&, const Window&, const Evidence&, Timestamp) override {}
  void on_refusal(const Refusal&) override {}
};

benchmark::Counter make_time_counter(std::size_t items_per_iteration) {
  return {static_cast<double>(items_per_iteration),
          benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void measure_station_monitor(benchmark::State& state) {
  AreaSnapshot area(state.range(0));
  while (state.KeepRunning()) {
    area.tick += 1ms;
    for (std::size_t index = 0; index < area.monitors.size(); ++index) {
      area.measurements[index].tick = area.tick;
      benchmark::DoNotOptimize(area.monitors[index].process_measurement(area.measurements[index], true));
    }
  }
  state.counters["terminal_tick"] = make_time_counter(area.plan.terminals.size());
}

void measure_decision_engine(benchmark::State& state) {
  AreaSnapshot area(state.range(0));
  const MasterConfig config = make_master_config(area.plan, area.plan.areas[0].masters[0]);
  DiscardingListener listener;
  DecisionEngine engine(config, area.tick, listener, kSoleMasterBounds);
  while (state.KeepRunning()) {
    area.tick += 1ms;
    for (std::size_t index = 0; index < area.frames.size(); ++index) {
      engine.on_records(area.substations[index], area.tick, area.frames[index], area.tick);
    }
    engine.on_timer(area.tick);
  }
  state.counters["frame"] = make_time_counter(area.frames.size());
  state.counters["record"] = make_time_counter(area.plan.terminals.size());
}

BENCHMARK(measure_station_monitor)->Arg(0);
BENCHMARK(measure_decision_engine)->Arg(0)->Arg(3);

}  // namespace
}  // namespace wabp

BENCHMARK_MAIN();
