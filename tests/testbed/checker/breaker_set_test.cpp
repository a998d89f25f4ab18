#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

constexpr TerminalId kWestBreaker{0};
constexpr TerminalId kBayBreaker{1};
constexpr TerminalId kMiddleBreaker{2};
constexpr TerminalId kEastBreaker{3};

/// The plant between the test topology's breakers, which its zones need not match:
///
///   west bus -t0- west line -disconnector- stub -t2- east line -t3- east bus
///                                           '-t1- middle bus - load
class BreakerSetTest : public ScriptedRun {
 protected:
  enum Vertex : VertexIndex { west_bus, stub, middle_bus, east_bus, west_line, east_line, load, vertex_count };
  static constexpr ConnectionIndex kDisconnector = 0;

  BreakerSetTest() {
    record.description->topology.plant = {west_line,
                                          vertex_count,
                                          {{{stub, west_line}},
                                           {{west_bus, west_line}, kWestBreaker},
                                           {{middle_bus, stub}, kBayBreaker},
                                           {{stub, east_line}, kMiddleBreaker},
                                           {{east_bus, east_line}, kEastBreaker},
                                           {{middle_bus, load}},
                                           {{west_bus, load}, TerminalId{4}},
                                           {{east_bus, load}, TerminalId{5}}}};
    record.description->topology.terminal_names.resize(6, "feeder");
    record.grid.faults[0].element = west_line;
    record.grid.disturbances.emplace();
    add_leader_term();
    logs[kPrimary].entries.emplace_back(
        CoverageEntry{kPrimary, AreaId{}, to_tick(kEnd), {{kWest, kStart}, {kMiddle, kStart}, {kEast, kStart}}});
  }

  /// Gives the west line's zone `breakers`, as a planner might, and trips them all.
  void trip_breakers(const std::vector<TerminalId>& breakers) {
    const std::array substations{kWest, kMiddle, kMiddle, kEast};
    std::vector<ZoneTerminal>& zone_breakers = topology.zones[to_underlying(kWestLine)].breakers;
    zone_breakers.clear();
    ScriptedTrip trip{.decision = {kWindow}};
    for (const TerminalId breaker : breakers) {
      zone_breakers.push_back({breaker, substations.at(to_underlying(breaker))});
      trip.decision.breakers.push_back(breaker);
    }
    const SubstationSet targets = get_substations(zone_breakers);
    trip.targets.assign(targets.begin(), targets.end());
    record.description->topology.zones = topology.zones;
    add_trip(trip);
  }

  void isolate_line_and_fault_stub() {
    record.grid.disturbances->push_back({kStart, kStart, std::nullopt, kDisconnector});
    record.grid.faults[0].element = stub;
  }
};

TEST_F(BreakerSetTest, NecessaryBreakersComeFromThePlantAndNotFromTheRecordedList) {
  trip_breakers({kWestBreaker, kBayBreaker, kMiddleBreaker});
  const FaultReport fault = expect_no_violation().faults.at(0);
  EXPECT_EQ(fault.outcome, FaultOutcome::on_time);
  EXPECT_THAT(fault.necessary_breakers, testing::ElementsAre(kWestBreaker, kBayBreaker, kMiddleBreaker));
}

TEST_F(BreakerSetTest, OneBreakerTooManyIsAViolationAlthoughTheZoneHasIt) {
  trip_breakers({kWestBreaker, kBayBreaker, kMiddleBreaker, kEastBreaker});
  expect_violation(Promise::p6, "with breaker t3, which is not needed");
}

TEST_F(BreakerSetTest, OneBreakerTooFewIsAViolationAlthoughTheZoneLacksIt) {
  trip_breakers({kWestBreaker, kBayBreaker});
  expect_violation(Promise::p4, "without breaker t2, which is needed");
}

TEST_F(BreakerSetTest, OpenBreakerIsNotNecessary) {
  record.grid.disturbances->push_back({kStart, kStart, kMiddleBreaker});
  trip_breakers({kWestBreaker, kBayBreaker});
  EXPECT_EQ(expect_no_violation().faults.at(0).outcome, FaultOutcome::on_time);
}

TEST_F(BreakerSetTest, StubFaultNeedsOnlyTheBreakersOfItsBay) {
  isolate_line_and_fault_stub();
  trip_breakers({kBayBreaker, kMiddleBreaker});
  EXPECT_EQ(expect_no_violation().faults.at(0).outcome, FaultOutcome::on_time);
}

TEST_F(BreakerSetTest, StubFaultMustNotTripTheIsolatedLine) {
  isolate_line_and_fault_stub();
  trip_breakers({kWestBreaker, kBayBreaker, kMiddleBreaker});
  expect_violation(Promise::p6, "with breaker t0, which is not needed");
}

TEST_F(BreakerSetTest, OnlyAnOpenBreakerLeavesTheOthersToItsFailureStage) {
  // Of the zone's terminals, only `kBayBreaker` bounds this element.
  record.grid.faults[0].element = middle_bus;
  trip_breakers({kBayBreaker});
  expect_violation(Promise::p4, "without breaker feeder, which is needed");
  record.grid.disturbances->push_back({kStart, kStart, kBayBreaker});
  EXPECT_THAT(check_record().faults.at(0).necessary_breakers, testing::ElementsAre(kBayBreaker));
  expect_violation(Promise::p4, "the breaker_failure stage of the fault on west-line");
}

}  // namespace
}  // namespace wabp
