#include <fmt/core.h>

#include "support/station_examples.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

constexpr int kFaultSpacingMs = 2000;

/// Events in one grid of examples/stations, each with the breakers that must get a trip.
class StationExample : public testing::TestWithParam<std::string> {
 protected:
  void add_event(const std::string& keys, int duration_ms = kFaultSpacingMs) {
    events_ += fmt::format("[[event]]\nat_ms = {}\n{}\n", end_ms_, keys);
    end_ms_ += duration_ms;
  }

  void add_fault(const std::string& keys, std::vector<std::string> breakers) {
    add_event("action = 'fault'\n" + keys);
    expected_breakers_.push_back(std::move(breakers));
  }

  void expect_trips(const std::string& grid) const {
    const Scenario scenario = parse_scenario(fmt::format("seed = 1\nduration_ms = {}\ngrid.case = '{}'\n{}", end_ms_,
                                                         get_station_example_path(grid).string(), events_),
                                             "stations.toml");
    const Plan plan = make_plan(scenario);
    const Report report = check_run(simulate_scenario(scenario, plan).record, {.is_strict = true});
    for (const Violation& violation : report.violations) {
      ADD_FAILURE() << violation.detail;
    }
    ASSERT_EQ(report.faults.size(), expected_breakers_.size());
    for (std::size_t index = 0; index < report.faults.size(); ++index) {
      std::vector<std::string> names;
      std::ranges::transform(report.faults[index].tripped_breakers, std::back_inserter(names),
                             [&](TerminalId breaker) { return get_terminal(plan, breaker).config.name; });
      EXPECT_THAT(names, testing::UnorderedElementsAreArray(expected_breakers_[index])) << "fault " << index;
      EXPECT_EQ(report.faults[index].outcome, FaultOutcome::on_time) << "fault " << index;
    }
  }

 private:
  std::string events_;
  int end_ms_ = 300;
  std::vector<std::vector<std::string>> expected_breakers_;
};

TEST_P(StationExample, EachFaultTripsTheBreakersOfTheDiagram) {
  for (StationFault& fault : list_station_faults()) {
    if (fault.grid == GetParam()) {
      const std::string keys = fmt::format("element_name = '{}'\ntype = '{}'", fault.element, fault.fault_type);
      add_fault(keys, fault.breakers);
      std::ranges::copy(fault.backup_breakers, std::back_inserter(fault.breakers));
      add_fault(fmt::format("{}\nstuck_breaker_name = '{}'", keys, fault.stuck_breaker), fault.breakers);
    }
  }
  expect_trips(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Grids, StationExample, testing::Values("breaker-and-a-half", "ring", "three-winding"),
                         [](const testing::TestParamInfo<std::string>& grid) { return std::to_string(grid.index); });

using IsolatedLine = StationExample;

TEST_F(IsolatedLine, AFaultTripsOnlyItsSideOfTheDisconnector) {
  add_fault("element_name = 'ASH_N0'", {"CB01", "CB02", "ASH-BEL-1 at BEL400"});
  add_event("action = 'switch'\nname = 'DS01'\nstate = 'open'");
  add_fault("element_name = 'ASH_N0'", {"CB01", "CB02"});
  add_fault("element_name = 'ASH-BEL-1'", {"ASH-BEL-1 at BEL400"});
  add_fault("element_name = 'ASH-CAR'\nstuck_breaker_name = 'CB02'", {"CB02", "CB03", "ASH-CAR at CAR400", "CB01"});
  expect_trips("breaker-and-a-half");
}

/// CB1 and CB3 start on BEL400A, and CB2 and CB4 on BEL400B.
class DoubleBusbar : public StationExample {
 protected:
  void add_switching(const std::string& name, const std::string& state, int position_delay_ms = 0) {
    add_event(fmt::format("action = 'switch'\nname = '{}'\nstate = '{}'\nposition_delay_ms = {}", name, state,
                          position_delay_ms),
              200);
  }
};

TEST_F(DoubleBusbar, AFaultOrAStuckBreakerTripsOnlyItsBusbar) {
  add_fault("element_name = 'BEL400A'", {"BC", "CB1", "CB3"});
  add_fault("element_name = 'BEL_S2'", {"BC", "CB2", "CB4"});
  add_fault("element_name = 'BEL400A'\nstuck_breaker_name = 'BC'", {"BC", "CB1", "CB2", "CB3", "CB4"});
  add_fault("element_name = 'BEL400B'\nstuck_breaker_name = 'CB2'", {"BC", "CB2", "CB4", "ASH-BEL-2 at ASH400"});
  add_fault("element_name = 'BEL-CAR'\nstuck_breaker_name = 'CB3'", {"BC", "CB1", "CB3", "BEL-CAR at CAR400"});
  expect_trips("double-busbar");
}

TEST_F(DoubleBusbar, TheZonesFollowABayTransfer) {
  add_switching("DS3B", "closed");
  add_fault("element_name = 'BEL400A'", {"CB1", "CB2", "CB3", "CB4"});
  add_switching("DS3A", "open");
  add_fault("element_name = 'BEL400A'", {"BC", "CB1"});
  add_fault("element_name = 'BEL-CAR'\nstuck_breaker_name = 'CB3'", {"BC", "CB2", "CB3", "CB4", "BEL-CAR at CAR400"});
  expect_trips("double-busbar");
}

TEST_F(DoubleBusbar, TheCurrentsOverruleALatePosition) {
  add_switching("DS3B", "closed");
  add_switching("DS3A", "open", 1500);
  add_fault("element_name = 'BEL400A'", {"BC", "CB1"});
  add_switching("DS1B", "closed", 1500);
  add_switching("DS1A", "open", 1500);
  add_fault("element_name = 'BEL400B'", {"BC", "CB1", "CB2", "CB3", "CB4"});
  expect_trips("double-busbar");
}

TEST_F(DoubleBusbar, ABayUsesTheVoltageOfItsOwnBusbar) {
  add_switching("BC", "open");
  add_fault("element_name = 'BEL400B'", {"BC", "CB2", "CB4"});
  add_switching("CB1", "open");
  add_switching("CB3", "open");
  add_fault("element_name = 'ASH-BEL-2'", {"CB2", "ASH-BEL-2 at ASH400"});
  add_fault("element_name = 'BEL400B'", {"BC", "CB2", "CB4"});
  expect_trips("double-busbar");
}

}  // namespace
}  // namespace wabp
