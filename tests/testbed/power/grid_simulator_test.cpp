#include "testbed/power/grid_simulator.hpp"

#include <gmock/gmock.h>
#include <map>

#include "planning/planner/scenario_plan.hpp"
#include "testbed/power/network_solver.hpp"
#include "testbed/power/virtual_equipment.hpp"

namespace wabp {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Le;

constexpr Timestamp kTimeZero{1000s};

const Plan& get_test_plan() {
  static const Plan plan = make_scenario_plan({.substation_count = 120, .area_count = 2}, 3, std::nullopt);
  return plan;
}

/// A grid simulator and its sources, without protection.
class GridRun {
 public:
  explicit GridRun(const std::vector<GridEvent>& events, std::uint64_t seed = 1, double one_core_percent = 100)
      : simulator(plan, events, seed), equipment_(plan, simulator, seed, one_core_percent) {
    simulator.start_scenario(kTimeZero);
  }

  void advance_to(Duration time) {
    for (; now_ < kTimeZero + time; now_ += 1ms) {
      equipment_.advance_to(now_);
    }
  }

  const Measurement& read_station(TerminalId terminal) {
    SimulatedSource& source = equipment_.get_source(get_terminal(plan, terminal).substation);
    source.discard_backlog();
    return *source.read_measurement(now_);
  }

  TerminalMeasurement read_terminal(TerminalId terminal) {
    const auto& terminals = plan.substation_terminals[to_underlying(get_terminal(plan, terminal).substation)];
    return read_station(terminal).terminals[std::ranges::find(terminals, terminal) - terminals.begin()];
  }

  /// Returns the largest phase of the sum of the zone's currents.
  double read_differential(const ZoneConfig& zone) {
    ThreePhase sum{};
    for (const ZoneTerminal& end : zone.terminals) {
      std::ranges::transform(sum, read_terminal(end.terminal).current, sum.begin(), std::plus<>());
    }
    return get_max_magnitude(sum);
  }

  void trip_zone(ZoneId zone) {
    for (const ZoneTerminal& breaker : plan.zones[to_underlying(zone)].breakers) {
      simulator.trip_breaker(breaker.terminal, now_);
    }
  }

  const InjectedFault& get_fault(std::size_t index = 0) const { return simulator.get_record().faults.at(index); }
  const ZoneConfig& get_fault_zone() const { return plan.zones[to_underlying(get_fault().zone)]; }
  TerminalId get_named_terminal() const { return simulator.find_fault_terminal("first", 0ms).value(); }
  const ZoneConfig& get_named_bus_zone() const {
    return get_bus_zone(plan, to_underlying(get_terminal(plan, get_named_terminal()).config.bus));
  }

  const Plan& plan = get_test_plan();
  GridSimulator simulator;

 private:
  VirtualEquipment equipment_;
  Timestamp now_ = kTimeZero;
};

GridEvent make_event(Duration at, GridAction action) { return {.at = at, .action = std::move(action)}; }

double get_length_ms(const FaultPeriod& period) { return to_milliseconds(period.until.value() - period.from); }

TEST(GridSimulatorTest, TripClearsEachKindOfElementAndItReturnsToService) {
  for_each_enumerator<FaultElement>([](FaultElement element) {
    if (element == FaultElement::stub) {
      return;  // Only the grids of station_test.cpp have one.
    }
    SCOPED_TRACE(get_name(element));
    GridRun run({make_event(100ms, FaultAction{.element = element, .type = FaultType::abc, .name = "first"})});
    run.advance_to(125ms);
    EXPECT_GT(run.read_differential(run.get_fault_zone()), 1);
    run.trip_zone(run.get_fault().zone);
    run.advance_to(200ms);
    EXPECT_LT(run.read_differential(run.get_fault_zone()), 0.05);
    EXPECT_FALSE(run.read_terminal(run.get_named_terminal()).is_breaker_closed);
    EXPECT_TRUE(run.get_fault().is_detectable);
    EXPECT_EQ(run.get_fault().periods.at(0).cleared_by, TripOrigin::wabp);
    EXPECT_THAT(get_length_ms(run.get_fault().periods[0]), AllOf(Ge(25 + 33), Le(25 + 50)));
    run.advance_to(600ms);
    EXPECT_TRUE(run.read_terminal(run.get_named_terminal()).is_breaker_closed);
  });
}

TEST(GridSimulatorTest, LocalRelaysClearWhatIsNotTripped) {
  GridRun run({make_event(0s, FaultAction{}), make_event(1s, FaultAction{.local_clear = 70ms}),
               make_event(2s, FaultAction{.stuck_breaker = true})});
  run.advance_to(3s);
  EXPECT_EQ(run.get_fault(0).periods[0].cleared_by, TripOrigin::backup_relay);
  EXPECT_THAT(get_length_ms(run.get_fault(0).periods[0]), AllOf(Ge(333 + 33), Le(333 + 50)));
  EXPECT_EQ(run.get_fault(1).periods[0].cleared_by, TripOrigin::primary_relay);
  EXPECT_THAT(get_length_ms(run.get_fault(1).periods[0]), AllOf(Ge(53), Le(70)));
  EXPECT_EQ(run.get_fault(2).periods[0].cleared_by, TripOrigin::backup_relay);
  EXPECT_THAT(get_length_ms(run.get_fault(2).periods[0]), AllOf(Ge(453 + 33), Le(453 + 50)));
}

TEST(GridSimulatorTest, OnlyAPermanentFaultStrikesAgainAtTheReclose) {
  GridRun run({make_event(0s, FaultAction{.reclose_after = 500ms}),
               make_event(0s, FaultAction{.reclose_after = 500ms, .permanent = true})});
  run.advance_to(3s);
  EXPECT_EQ(run.get_fault(0).periods.size(), 1);
  const std::vector<FaultPeriod>& periods = run.get_fault(1).periods;
  ASSERT_EQ(periods.size(), 2);
  EXPECT_EQ(periods[1].from - periods[0].until.value(), 500ms);
  EXPECT_GT(get_length_ms(periods[1]), 333);
}

TEST(GridSimulatorTest, EvolvingFaultSpreadsToOtherPhases) {
  GridRun run({make_event(0s, FaultAction{.type = FaultType::ag,
                                          .position = 0.1,
                                          .name = "first",
                                          .evolve_to = FaultType::abc,
                                          .evolve_after = 40ms})});
  run.advance_to(39ms);
  const double current_before = std::abs(run.read_terminal(run.get_named_terminal()).current[1]);
  run.advance_to(60ms);
  EXPECT_GT(std::abs(run.read_terminal(run.get_named_terminal()).current[1]), 2 * current_before);
}

TEST(GridSimulatorTest, RelatedFaultsArePlacedOnAnySeedDuringAStorm) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    const auto relation = static_cast<FaultRelation>(seed % 3);
    GridRun run({make_event(0s, StormAction{.duration = 700ms}), make_event(800ms, FaultAction{.name = "first"}),
                 make_event(805ms, FaultAction{.relative_to = "first", .relation = relation})},
                seed);
    run.advance_to(900ms);
    ASSERT_THAT(run.simulator.get_invalid_reasons(), IsEmpty()) << "seed " << seed;
    const BranchIndex base = to_underlying(run.get_fault(20).zone);
    const BranchIndex related = to_underlying(run.get_fault(21).zone);
    EXPECT_EQ(base == related, relation == FaultRelation::same);
    EXPECT_EQ(std::ranges::count(find_parallel_lines(run.plan, base), related) > 0,
              relation == FaultRelation::parallel);
    EXPECT_THAT(get_substations(get_branch_zone(run.plan, related).terminals),
                testing::Contains(get_terminal(run.plan, run.get_named_terminal()).substation));
  }
}

TEST(GridSimulatorTest, FaultStrikesTheNamedElementWithTheNamedBreakerStuck) {
  const Plan& plan = get_test_plan();
  const ZoneConfig& line = get_branch_zone(plan, 7);
  const ZoneConfig& bus = get_bus_zone(plan, 90);
  const TerminalId breaker = line.breakers.back().terminal;
  const std::string& breaker_name = get_terminal(plan, breaker).config.name;
  GridRun run({make_event(0s, FaultAction{.element_name = line.name, .stuck_breaker_name = breaker_name}),
               make_event(2s, FaultAction{.element_name = bus.name, .stuck_breaker_name = breaker_name}),
               make_event(4s, FaultAction{.stuck_breaker_name = breaker_name})});
  run.advance_to(2450ms);
  EXPECT_TRUE(run.read_terminal(breaker).is_breaker_closed);
  run.advance_to(5s);
  ASSERT_THAT(run.simulator.get_invalid_reasons(), IsEmpty());
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(run.get_fault(index).zone, index == 1 ? bus.id : line.id);
    EXPECT_EQ(run.get_fault(index).stuck_breaker, breaker);
    EXPECT_EQ(get_length_ms(run.get_fault(index).periods[0]) > 453, index != 1);
  }
}

TEST(GridSimulatorTest, SmallOrMaskedFaultIsUndetectable) {
  GridRun run(
      {make_event(0s, FaultAction{.type = FaultType::ag, .resistance_ohm = 10'000}),
       make_event(1s, FaultAction{.type = FaultType::ag, .position = 0.5, .resistance_ohm = 300, .name = "first"}),
       make_event(1001ms, FaultAction{.type = FaultType::abc, .position = 0.5, .relative_to = "first"}),
       make_event(2s, FaultAction{.type = FaultType::ag, .resistance_ohm = 300, .relative_to = "first"})});
  run.advance_to(2100ms);
  for (std::size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(run.get_fault(index).is_detectable, index >= 2) << "fault " << index;
  }
}

TEST(GridSimulatorTest, LineWithAnOpenEndNeedsOnlyItsOtherBreakers) {
  GridRun run({make_event(0s, OpenEndAction{"terminal:first", 2s}), make_event(500ms, FaultAction{.name = "first"})});
  run.advance_to(1900ms);
  EXPECT_EQ(run.get_fault().necessary_breakers.size(), run.get_fault_zone().breakers.size() - 1);
  EXPECT_FALSE(run.read_terminal(run.get_named_terminal()).is_breaker_closed);
  run.advance_to(2001ms);
  EXPECT_TRUE(run.read_terminal(run.get_named_terminal()).is_breaker_closed);
}

TEST(GridSimulatorTest, FailedOrSaturatedCtUnbalancesItsBusUntilItRecovers) {
  const FaultAction fault{.type = FaultType::abc, .position = 0.1, .name = "first"};
  FaultAction saturating_fault = fault;
  saturating_fault.ct_saturation = true;
  const auto make_failure = [](InstrumentFailureKind kind) {
    return make_event(0s, InstrumentFailureAction{"terminal:first", kind, 100ms});
  };
  for (const std::vector<GridEvent>& events :
       {std::vector{make_event(0s, saturating_fault)},
        {make_event(0s, fault), make_failure(InstrumentFailureKind::ct_open)},
        {make_event(0s, fault), make_failure(InstrumentFailureKind::ct_reversed)}}) {
    GridRun run(events);
    double imbalance = 0;
    // A core's flux advances only in the ticks that are read.
    for (auto time = 1ms; time <= 25ms; ++time) {
      run.advance_to(time);
      imbalance = run.read_differential(run.get_named_bus_zone());
    }
    run.advance_to(250ms);
    EXPECT_GT(imbalance, 5 * run.read_differential(run.get_named_bus_zone()));
  }
}

TEST(GridSimulatorTest, InstrumentFailureFailsOneCoreThatTheSeedSelects) {
  std::set<bool> has_first_core_failed;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    GridRun run({make_event(0s, FaultAction{.type = FaultType::abc, .name = "first"}),
                 make_event(0s, InstrumentFailureAction{"terminal:first", InstrumentFailureKind::ct_open})},
                seed, 0);
    run.advance_to(25ms);
    const TerminalMeasurement reading = run.read_terminal(run.get_named_terminal());
    const double first_pu = get_min_magnitude(reading.current);
    const double second_pu = get_min_magnitude(reading.second_core.value().current);
    EXPECT_LT(std::min(first_pu, second_pu), 0.01);
    EXPECT_GT(std::max(first_pu, second_pu), 0.5);
    has_first_core_failed.insert(first_pu < second_pu);
  }
  EXPECT_EQ(has_first_core_failed.size(), 2);
}

TEST(GridSimulatorTest, OneCorePercentSelectsTheShareOfCtsWithoutASecondCore) {
  for (const double percent : {0, 30, 100}) {
    GridRun run({}, 1, percent);
    run.advance_to(1ms);
    const auto count = std::ranges::count_if(run.plan.terminals, [&](const PlanTerminal& terminal) {
      return !run.read_terminal(terminal.config.id).second_core;
    });
    EXPECT_NEAR(100.0 * static_cast<double>(count) / static_cast<double>(run.plan.terminals.size()), percent,
                percent == 30 ? 6 : 0);
  }
}

TEST(GridSimulatorTest, IncrementsOfAFaultRiseFromZeroAndBalanceAtEachBus) {
  GridRun run({make_event(10ms, FaultAction{.type = FaultType::abc, .position = 0.1, .name = "first"})}, 1, 0);
  std::vector<double> peaks_pu;
  for (auto time = 9ms; time < 60ms; ++time) {
    run.advance_to(time);
    PhaseSamples sum{};
    double peak_pu = 0;
    for (const ZoneTerminal& end : run.get_named_bus_zone().terminals) {
      const PhaseSamples increment = run.read_terminal(end.terminal).second_core.value().increment;
      std::ranges::transform(sum, increment, sum.begin(), std::plus<>());
      peak_pu = std::max({peak_pu, std::ranges::max(increment), -std::ranges::min(increment)});
    }
    EXPECT_THAT(sum, testing::Each(testing::DoubleNear(0, 0.05 + 0.05 * peak_pu))) << time.count();
    peaks_pu.push_back(peak_pu);
  }
  const double fault_pu = std::ranges::max(peaks_pu);
  EXPECT_LT(peaks_pu[0], 0.03);
  EXPECT_THAT(peaks_pu[1] / fault_pu, testing::AllOf(testing::Gt(0.05), Le(0.15)));
}

TEST(GridSimulatorTest, BlownFuseRemovesAPhaseVoltage) {
  GridRun run({make_event(0s, InstrumentFailureAction{.kind = InstrumentFailureKind::vt_fuse})});
  run.advance_to(50ms);
  std::vector<double> magnitudes;
  for (const BusMeasurement& bus :
       run.read_station(run.simulator.get_record().instrument_failures.at(0).terminal).buses) {
    std::ranges::transform(bus.voltage, std::back_inserter(magnitudes), [](Phasor value) { return std::abs(value); });
  }
  EXPECT_THAT(magnitudes, testing::Contains(Le(0.01)));
}

TEST(GridSimulatorTest, SwingAndOverloadChangeOnlyThroughCurrents) {
  for (const GridAction& action : {GridAction{PowerSwingAction{}}, GridAction{OverloadAction{}}}) {
    GridRun run({make_event(10ms, action)});
    const auto sum_line_currents = [&](Duration time) {
      run.advance_to(time);
      double sum = 0;
      for (const ZoneConfig& zone : run.plan.zones) {
        if (zone.kind == ZoneKind::line && zone.terminals.size() == 2) {
          const double current = get_max_magnitude(run.read_terminal(zone.terminals[0].terminal).current);
          const double charging = run.plan.grid.branches[to_underlying(zone.id)].sections[0].susceptance_pu;
          EXPECT_LT(run.read_differential(zone), 1.1 * charging + 0.03 * current + 0.06);
          sum += current;
        }
      }
      return sum;
    };
    const double initial_sum = sum_line_currents(5ms);
    EXPECT_GT(sum_line_currents(280ms), 1.1 * initial_sum);
    EXPECT_NEAR(sum_line_currents(1100ms), initial_sum, 0.01 * initial_sum);
  }
}

std::map<ZoneId, int> count_storm_faults(double zipf_exponent, std::uint64_t seed) {
  GridRun run({make_event(0s, StormAction{100, 20s, zipf_exponent})}, seed);
  run.advance_to(20s);
  EXPECT_THAT(run.simulator.get_invalid_reasons(), IsEmpty());
  std::map<ZoneId, int> counts;
  for (const InjectedFault& fault : run.simulator.get_record().faults) {
    ++counts[fault.zone];
  }
  return counts;
}

TEST(GridSimulatorTest, StormDependsOnlyOnItsSeedAndExponent) {
  EXPECT_EQ(count_storm_faults(1.2, 7), count_storm_faults(1.2, 7));
  EXPECT_NE(count_storm_faults(1.2, 7), count_storm_faults(1.2, 8));
  EXPECT_LT(2 * count_storm_faults(3, 7).size(), count_storm_faults(0, 7).size());
}

TEST(GridSimulatorTest, ReportsEventsThatWereNotPlacedOrDidNotFire) {
  GridRun run({{0, 0s, AreaId{}, StormAction{1000, 10ms}},
               {1, 0s, AreaId{}, OpenEndAction{"nowhere"}},
               {2, 9s, AreaId{}, FaultAction{}}});
  run.advance_to(100ms);
  EXPECT_THAT(run.simulator.get_invalid_reasons(), ElementsAre(HasSubstr("no energized, unfaulted line"),
                                                               HasSubstr("'nowhere'"), HasSubstr("did not fire")));
}

TEST(GridSimulatorTest, AdaptiveStepKeepsEveryFaultAndCoarsensOnlyDenseStorms) {
  for (const std::size_t count : {20, 120}) {
    GridRun run({{.action = StormAction{count / 2, 600ms}},
                 {.event_index = 1, .area = AreaId{1}, .action = StormAction{count / 2, 600ms}}});
    run.simulator.enable_adaptive_step();
    run.advance_to(700ms);
    const std::vector<InjectedFault>& faults = run.simulator.get_record().faults;
    ASSERT_EQ(faults.size(), count);
    const auto is_on_long_step = [](const InjectedFault& fault) {
      return to_tick(fault.periods[0].from + 1ms).time_since_epoch() % 15ms <= 1ms;
    };
    EXPECT_EQ(std::all_of(faults.end() - 10, faults.end(), is_on_long_step), count == 120);
  }
}

}  // namespace
}  // namespace wabp
