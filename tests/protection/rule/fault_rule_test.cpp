#include <gmock/gmock.h>

#include "protection/rule/config_hash.hpp"
#include "protection/rule/end_fault.hpp"
#include "protection/rule/line_model.hpp"
#include "protection/rule/refusal_format.hpp"
#include "protection/rule/window_tracker.hpp"
#include "support/ct_cores_test.hpp"
#include "support/sole_master_bounds.hpp"

namespace wabp {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::SizeIs;

auto repeats_window(const Window& window, std::size_t min_count) { return AllOf(SizeIs(Ge(min_count)), Each(window)); }

class FaultRuleTest : public testing::Test {
 protected:
  Window make_next_window(ZoneId zone) const { return {zone, 1, model.get_next_tick()}; }

  void trip_line(const Window& window) {
    model.get_monitor(0).on_trip(TerminalId{0}, window, model.get_next_tick());
    model.get_monitor(1).on_trip(TerminalId{1}, window, model.get_next_tick());
  }

  void apply_and_trip_line_fault() {
    model.state.line_fault_pu = kBoltedGroundFault;
    trip_line(model.collect_trips(kLineZone, 10ms).at(0));
  }

  void record_history(std::chrono::milliseconds duration) {
    std::ranges::copy(model.advance_time(duration), std::back_inserter(history));
  }

  /// Expects that no zone trips in `history`, and clears it. Returns format_refusals() for the zone and start of
  /// `window`.
  std::vector<std::string> collect_refusals(const Window& window) {
    const ZoneConfig& zone = model.get_config().zones[to_underlying(window.zone)];
    const TimingSettings timing;
    WindowTracker tracker(zone, timing, Timestamp{}, kSoleMasterBounds);
    std::vector<Refusal> refusals;
    for (const LineRecords& records : std::exchange(history, {})) {
      for (const ZoneConfig& any_zone : model.get_config().zones) {
        EXPECT_FALSE(model.evaluate_rule(any_zone.id, records).is_trip);
      }
      const std::array zone_records{&records.records[to_underlying(zone.terminals[0].terminal)],
                                    &records.records[to_underlying(zone.terminals[1].terminal)]};
      tracker.on_records(records.tick, zone_records, records.tick);
      if (tracker.has_candidate() && tracker.get_refusal_time(true) <= records.tick) {
        refusals.push_back(tracker.take_refusal(records.tick));
      }
    }
    return format_refusals(refusals, window.start);
  }

  LineModel model;
  std::vector<LineRecords> history;
};

TEST_F(FaultRuleTest, TripsBoltedLineFaultFromItsSecondTickToAtLeastIts64th) {
  model.advance_time(31ms);
  const Window expected = make_next_window(kLineZone);
  model.state.line_fault_pu = kBoltedGroundFault;
  EXPECT_THAT(model.collect_trips(kLineZone, 2ms), repeats_window(expected, 1));
  EXPECT_THAT(model.collect_trips(kLineZone, 400ms), repeats_window(expected, 62));
}

TEST_F(FaultRuleTest, TripsGroundFaultAtTheDocumentedPickupUnderHeavyLoad) {
  model = LineModel(kDefaultLineSettings, {.load_angle_radians = 0.6});
  model.state.line_fault_pu = {get_detectable_current_pu(kDefaultLineSettings), 0, 0};
  EXPECT_THAT(model.collect_trips(kLineZone, 60ms), SizeIs(Ge(30)));
}

TEST_F(FaultRuleTest, RestrikeOntoARadialLinesFaultIsNoEndFault) {
  ZoneSettings settings = kDefaultLineSettings;
  settings.trip_delay = 100ms;
  model = LineModel(settings, {.far_source_voltage = 0, .far_source_impedance = 1.25, .has_second_cores = true});
  model.advance_time(300ms);
  model.state.line_fault_pu = kBoltedGroundFault;
  model.advance_time(45ms);
  model.state.fixed_positions = {false, true};
  model.state.is_closed = false;
  model.advance_time(55ms);
  model.state.is_closed = true;
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  EXPECT_THAT(model.collect_trips(kLineZone, 130ms), testing::Not(testing::IsEmpty()));
}

TEST_F(FaultRuleTest, CurrentAfterAnInterruptedFaultMayBeAnEndFaultUnlessTheFarEndIsDead) {
  ZoneSettings settings = kDefaultLineSettings;
  settings.trip_delay = 100ms;
  TerminalRecord near{.direction = Direction::forward, .end = {.voltage_change = 100}};
  near.currents = {.exponent = 4, .mantissas = {2560}};
  near.set_conduction(Conduction::resumed_after_fault);
  TerminalRecord far{.direction = Direction::weak_infeed, .end = {.voltage_change = 95}};
  far.set_flag(TerminalFlag::breaker_closed);
  far.set_conduction(Conduction::passive);
  const std::array<const TerminalRecord*, 2> records{&near, &far};
  EXPECT_TRUE(may_be_end_fault(settings, records));
  far.end.voltage_change = 200;
  EXPECT_FALSE(may_be_end_fault(settings, records));
}

TEST_F(FaultRuleTest, BusFaultBesideAnUnmeasuredBayIsACandidate) {
  model = LineModel(kDefaultLineSettings, {.has_second_cores = true});
  model.state.are_line_cores_valid = false;
  EXPECT_FALSE(model.evaluate_rule(kBusZones[0], model.advance_time(400ms).back()).window);
  model.state.bus_fault_pu = kBoltedThreePhaseFault;
  const RuleResult result = model.evaluate_rule(kBusZones[0], model.advance_time(10ms).back());
  EXPECT_TRUE(result.window);
  EXPECT_FALSE(result.is_trip);
}

TEST_F(FaultRuleTest, TripsLineSoonAfterItsCtHasReturned) {
  model = LineModel(kDefaultLineSettings, {.has_second_cores = true});
  model.state.are_line_cores_valid = false;
  model.advance_time(400ms);
  model.state.are_line_cores_valid = true;
  model.advance_time(45ms);
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  EXPECT_THAT(model.collect_trips(kLineZone, 60ms), testing::Not(testing::IsEmpty()));
}

TEST_F(FaultRuleTest, TripsLineWithoutInfeedAtOneEnd) {
  model = LineModel(kDefaultLineSettings, {.far_source_voltage = 0, .far_source_impedance = 1e3});
  const Window expected = make_next_window(kLineZone);
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  EXPECT_THAT(model.collect_trips(kLineZone, 20ms), repeats_window(expected, 19));
  EXPECT_EQ(model.advance_time(1ms)[0].records[1].direction, Direction::weak_infeed);
}

TEST_F(FaultRuleTest, IgnoresExternalFaultAndTheCurrentReversalAtItsClearance) {
  model.state.external_fault_pu = kBoltedThreePhaseFault;
  EXPECT_FALSE(model.has_any_trip(50ms));
  const LineRecords during = model.advance_time(1ms)[0];
  EXPECT_EQ(during.records[0].direction, Direction::reverse);
  EXPECT_EQ(during.records[1].direction, Direction::forward);
  model.state.external_fault_pu = {};
  EXPECT_FALSE(model.has_any_trip(200ms));
}

TEST_F(FaultRuleTest, IgnoresTwoSaturatedCtsWhoseErrorsCancelInTheBusSum) {
  model.state.external_fault_pu = kBoltedThreePhaseFault;
  model.advance_time(4ms);
  model.state.line_ct_gain = model.state.feeder_ct_gain = std::polar(0.45, 0.6);
  EXPECT_FALSE(model.has_any_trip(80ms));
}

TEST_F(FaultRuleTest, IgnoresTwoCtsThatAGroundFaultSaturatesInItsPhase) {
  model.state.external_fault_pu = kBoltedGroundFault;
  model.advance_time(4ms);
  model.state.phase_a_ct_gain = std::polar(0.45, 0.6);
  EXPECT_FALSE(model.has_any_trip(80ms));
}

TEST_F(FaultRuleTest, IgnoresSaturationWhileAnEarlierFaultIsInTheReference) {
  for (const double conductance_pu : {20.0, 50.0, 200.0}) {
    model = LineModel(kDefaultLineSettings, {.load_angle_radians = -0.4});
    model.state.external_fault_pu = kBoltedGroundFault;
    model.advance_time(64ms);
    model.state.external_fault_pu = {};
    model.advance_time(45ms);
    model.state.external_fault_pu = {conductance_pu, 0, 0};
    model.advance_time(4ms);
    model.state.phase_a_ct_gain = std::polar(0.45, 0.6);
    EXPECT_FALSE(model.has_any_trip(40ms)) << "conductance " << conductance_pu << " pu";
  }
}

TEST_F(FaultRuleTest, IgnoresAReversedCtWhoseErrorASaturatedCtPartlyCancels) {
  model.state.external_fault_pu = kBoltedThreePhaseFault;
  model.advance_time(4ms);
  model.state.feeder_ct_gain = std::polar(0.45, 0.6);
  model.advance_time(30ms);
  model.state.line_ct_gain = -1;
  EXPECT_THAT(model.collect_trips(kLineZone, 60ms), IsEmpty());
}

TEST_F(FaultRuleTest, IgnoresThroughCurrentWithAnUndetectedClockError) {
  for (const double clock_error_ms : {-2.0, -0.9, -0.8, 0.8, 0.9, 2.0}) {
    const Phasor rotation = std::polar(1.0, 0.377 * clock_error_ms);
    model = LineModel(
        kDefaultLineSettings,
        {.load_angle_radians = 0.02, .line_ct_gain = rotation, .feeder_ct_gain = rotation, .vt_gain = rotation});
    model.state.external_fault_pu = kBoltedThreePhaseFault;
    EXPECT_FALSE(model.has_any_trip(300ms)) << "clock error " << clock_error_ms << " ms";
  }
}

TEST_F(FaultRuleTest, IgnoresAnExternalFaultThatOneEndMeasuresOneTickEarly) {
  model = LineModel(kDefaultLineSettings, {.load_angle_radians = 0.02});
  LineRecords previous = model.advance_time(2ms).back();
  model.state.external_fault_pu = kBoltedThreePhaseFault;
  for (LineRecords current : model.advance_time(25ms)) {
    std::swap(current.records[0], previous.records[0]);
    EXPECT_FALSE(model.evaluate_rule(kLineZone, current).is_trip);
  }
}

TEST_F(FaultRuleTest, IgnoresPoleSlip) {
  for (int step = 0; step < 1000; ++step) {
    model.state.load_angle_radians += 0.0063;
    ASSERT_FALSE(model.has_any_trip(1ms)) << "step " << step;
  }
}

TEST_F(FaultRuleTest, IgnoresFailedCtUnderLoadAndDuringAnExternalFault) {
  for (const double gain : {0.0, -1.0}) {
    model.state.line_ct_gain = gain;
    EXPECT_FALSE(model.has_any_trip(200ms)) << "gain " << gain;
    EXPECT_TRUE(model.get_monitor(0).has_bad_quality());
    model.state.external_fault_pu = kBoltedThreePhaseFault;
    EXPECT_FALSE(model.has_any_trip(80ms)) << "gain " << gain;
    model.state = {};
    EXPECT_FALSE(model.has_any_trip(300ms)) << "gain " << gain;
    EXPECT_FALSE(model.get_monitor(0).has_bad_quality());
  }
}

TEST_F(FaultRuleTest, IgnoresTwoFailedCtsWhoseErrorsCancelInTheBusSum) {
  for (const double gain : {0.0, -1.0}) {
    for (const auto interval : {0ms, 5ms, 200ms}) {
      SCOPED_TRACE(testing::Message() << "gain " << gain << ", interval " << interval.count() << " ms");
      model = LineModel();
      model.state.line_ct_gain = gain;
      model.advance_time(interval);
      model.state.feeder_ct_gain = gain;
      EXPECT_THAT(model.collect_trips(kLineZone, 800ms), IsEmpty());
      model.state.external_fault_pu = kBoltedGroundFault;
      EXPECT_THAT(model.collect_trips(kLineZone, 100ms), IsEmpty());
    }
  }
}

TEST_F(FaultRuleTest, TripsALineFaultThatItsVoltagesLocateWhileAnotherCtOfTheBusIsWrong) {
  model.state.feeder_ct_gain = 0.8;
  model.advance_time(200ms);
  model.state.line_fault_pu = kBoltedGroundFault;
  LineModel close_in = model;
  close_in.state.fault_position = 0;
  EXPECT_THAT(model.collect_trips(kLineZone, 40ms), SizeIs(Ge(30)));
  EXPECT_THAT(close_in.collect_trips(kLineZone, 40ms), IsEmpty());
}

TEST_F(FaultRuleTest, RefusesAFaultThatBothEndsFeedEquallyOnlyAtTheVeryEnd) {
  expect_known_failure(kOneCoreRefusalIssue, [&] {
    for (const double position : {0.98, 1.0}) {
      const Phasor far_impedance = Phasor{0.005, 0.05} + (2 * position - 1) * Phasor{0.01, 0.1};
      model = LineModel(kDefaultLineSettings,
                        {.fault_position = position, .load_angle_radians = 0, .far_source_impedance = far_impedance});
      model.state.line_fault_pu = kBoltedThreePhaseFault;
      EXPECT_EQ(model.collect_trips(kLineZone, 60ms).empty(), position == 1) << "position " << position;
    }
  });
}

TEST_F(FaultRuleTest, RefusesAFaultThatBothEndsFeedEquallyOnlyInTheLastFourPercent) {
  for (const double position : {0.96, 0.98, 1.0}) {
    SCOPED_TRACE(position);
    const Phasor far_impedance = Phasor{0.005, 0.05} + (2 * position - 1) * Phasor{0.01, 0.1};
    model = LineModel(kDefaultLineSettings,
                      {.fault_position = position, .load_angle_radians = 0, .far_source_impedance = far_impedance});
    const Window expected = make_next_window(kLineZone);
    model.state.line_fault_pu = kBoltedThreePhaseFault;
    if (position < 0.97) {
      EXPECT_THAT(model.collect_trips(kLineZone, 60ms), repeats_window(expected, 1));
    } else {
      record_history(150ms);
      EXPECT_THAT(collect_refusals(expected), ElementsAre("line 0 contradictory_evidence"));
    }
  }
}

TEST_F(FaultRuleTest, FailedVtRaisesAnAlarmAndLeavesTheLineProtected) {
  model.state.vt_gain = 0;
  EXPECT_FALSE(model.has_any_trip(200ms));
  EXPECT_TRUE(model.get_monitor(0).has_bad_quality());
  const Window expected = make_next_window(kLineZone);
  model.state.line_fault_pu = kBoltedGroundFault;
  EXPECT_THAT(model.collect_trips(kLineZone, 20ms), repeats_window(expected, 18));
}

TEST_F(FaultRuleTest, TripsBoltedAndResistiveBusFaults) {
  for (const double conductance_pu : {1e4, 2.0}) {
    const Window expected = make_next_window(kBusZones[0]);
    model.state.bus_fault_pu = {conductance_pu, 0, 0};
    EXPECT_THAT(LineModel(model).collect_trips(kLineZone, 60ms), IsEmpty());
    EXPECT_THAT(model.collect_trips(kBusZones[0], 90ms),
                has_known_bug(kOneCoreRefusalIssue, repeats_window(expected, 50), IsEmpty()));
    model.state = {};
    model.advance_time(200ms);
  }
}

TEST_F(FaultRuleTest, RefusesBoltedAndResistiveBusFaultsWithOneCore) {
  for (const double conductance_pu : {1e4, 2.0}) {
    const Window expected = make_next_window(kBusZones[0]);
    model.state.bus_fault_pu = {conductance_pu, 0, 0};
    record_history(150ms);
    model.state = {};
    record_history(200ms);
    EXPECT_THAT(collect_refusals(expected), ElementsAre("bus 0 contradictory_evidence", "bus 90 bad_quality"));
  }
}

TEST_F(FaultRuleTest, LineFaultMaskedByABusFaultGetsItsWindowWhenTheBusClears) {
  model.state.bus_fault_pu = kBoltedThreePhaseFault;
  model.state.line_fault_pu = {20, 20, 20};
  EXPECT_THAT(model.collect_trips(kLineZone, 110ms), IsEmpty());
  model.state.bus_fault_pu = {};
  const std::vector<Window> windows = model.collect_trips(kLineZone, 200ms);
  const Window first_window = windows.empty() ? Window{} : windows.front();
  EXPECT_THAT(windows, has_known_bug(kOneCoreRefusalIssue, repeats_window(first_window, 30), IsEmpty()));
}

TEST_F(FaultRuleTest, RefusesALineFaultMaskedByABusFaultWithOneCore) {
  const Window expected = make_next_window(kLineZone);
  model.state.bus_fault_pu = kBoltedThreePhaseFault;
  model.state.line_fault_pu = {20, 20, 20};
  record_history(110ms);
  model.state.bus_fault_pu = {};
  record_history(200ms);
  EXPECT_THAT(collect_refusals(expected),
              ElementsAre("line 1 contradictory_evidence", "line 91 window_closed", "line 181 window_closed"));
}

TEST_F(FaultRuleTest, BadClockGivesACandidateWindowAndNoTrip) {
  model.is_clock_good = false;
  const Window expected = make_next_window(kLineZone);
  model.state.line_fault_pu = kBoltedGroundFault;
  EXPECT_EQ(model.evaluate_rule(kLineZone, model.advance_time(20ms).back()),
            (RuleResult{.window = expected, .reason = RefusalReason::bad_quality}));
  model.advance_time(100ms);
  model.is_clock_good = true;
  model.state.line_fault_pu = kBoltedThreePhaseFault;
  EXPECT_FALSE(model.has_any_trip(200ms));
}

TEST_F(FaultRuleTest, TripDelayPostponesTheTripAndTheWindowClose) {
  const ZoneSettings settings{.trip_delay = 200ms};
  model = LineModel(settings);
  const Window expected = make_next_window(kLineZone);
  model.state.line_fault_pu = kBoltedGroundFault;
  EXPECT_FALSE(model.has_any_trip(200ms));
  EXPECT_THAT(model.collect_trips(kLineZone, 200ms), repeats_window(expected, 64));
  EXPECT_EQ(get_window_close_time(expected, settings, {}), expected.start + 290ms);
}

TEST_F(FaultRuleTest, StuckBreakerStartsAStage2WindowAtTheTimerExpiry) {
  apply_and_trip_line_fault();
  const Window expected{kBreakerFailureZone, 2, model.get_next_tick() + 120ms};
  EXPECT_THAT(model.collect_trips(kBreakerFailureZone, 120ms), IsEmpty());
  EXPECT_THAT(model.collect_trips(kBreakerFailureZone, 90ms), repeats_window(expected, 90));
  EXPECT_TRUE(model.get_monitor(0).is_picked_up());
}

TEST_F(FaultRuleTest, RecloseOntoAFaultStartsANewWindowAndNoBreakerFailure) {
  apply_and_trip_line_fault();
  model.advance_time(40ms);
  model.state.is_closed = false;
  EXPECT_THAT(model.collect_trips(kBreakerFailureZone, 150ms), IsEmpty());
  const Window expected = make_next_window(kLineZone);
  model.state.is_closed = true;
  EXPECT_THAT(LineModel(model).collect_trips(kBreakerFailureZone, 100ms), IsEmpty());
  EXPECT_THAT(model.collect_trips(kLineZone, 60ms), repeats_window(expected, 58));
}

TEST_F(FaultRuleTest, RecloseAfterAShortDeadTimeStartsOneNewWindowWithinACycle) {
  for (auto elapsed = 0ms; elapsed < 3 * kCheckpointInterval; ++elapsed) {
    const auto dead_time = 20ms + 15ms * (elapsed / kCheckpointInterval);
    model = LineModel(kDefaultLineSettings, {.fault_position = 0.3});
    model.advance_time(elapsed);
    apply_and_trip_line_fault();
    const Tick trip_tick = model.get_next_tick();
    model.advance_time(40ms);
    model.state.is_closed = false;
    model.advance_time(dead_time);
    model.state.is_closed = true;
    const std::vector<Window> windows = model.collect_trips(kLineZone, 20ms);
    ASSERT_FALSE(windows.empty()) << "inception after " << elapsed.count() << " ms";
    EXPECT_THAT(model.collect_trips(kLineZone, 60ms), Each(windows[0]));
    EXPECT_GT(windows[0].start, trip_tick);
  }
}

TEST_F(FaultRuleTest, EndsThatOpenOnDifferentTicksKeepTheWindow) {
  const Window expected = make_next_window(kLineZone);
  apply_and_trip_line_fault();
  model.advance_time(33ms);
  model.state.is_far_end_open = true;
  EXPECT_THAT(model.collect_trips(kLineZone, 10ms), repeats_window(expected, 10));
  model.state.is_closed = false;
  EXPECT_THAT(model.collect_trips(kLineZone, 100ms), Each(expected));
}

TEST_F(FaultRuleTest, CurrentThatReturnsAsBothEndsOpenStartsNoWindow) {
  apply_and_trip_line_fault();
  model.state.line_fault_pu = {};
  model.advance_time(110ms);
  model.state.line_fault_pu = kBoltedGroundFault;
  EXPECT_THAT(model.collect_trips(kLineZone, 5ms), IsEmpty());
  model.state.is_closed = false;
  EXPECT_THAT(model.collect_trips(kLineZone, 20ms), IsEmpty());
}

TEST(ConfigHashTest, DependsOnEveryDecisionInputAndNotOnTheName) {
  const ZoneConfig zone = make_line_master_config().zones[0];
  const auto compute_changed_hash = [&](auto change_zone) {
    ZoneConfig changed = zone;
    change_zone(changed);
    return compute_config_hash(changed, changed.settings);
  };
  const ConfigHash original = compute_config_hash(zone, zone.settings);
  EXPECT_EQ(original, compute_changed_hash([](ZoneConfig& changed) { changed.name = "renamed"; }));
  EXPECT_NE(original, compute_changed_hash([](ZoneConfig& changed) { changed.settings.trip_delay = 1ms; }));
  EXPECT_NE(original, compute_changed_hash([](ZoneConfig& changed) { changed.kind = ZoneKind::bus; }));
  EXPECT_NE(original, compute_changed_hash([](ZoneConfig& changed) { changed.breakers.pop_back(); }));
  EXPECT_NE(original, compute_changed_hash([](ZoneConfig& changed) { changed.terminals[1].substation = NodeId{9}; }));
}

}  // namespace
}  // namespace wabp
