#include <gtest/gtest.h>
#include <boost/math/constants/constants.hpp>
#include <functional>

#include "protection/measurement/two_cores/ct_monitor.hpp"
#include "protection/measurement/two_cores/swing_filter.hpp"

namespace wabp {
namespace {

using boost::math::double_constants::root_two;
using boost::math::double_constants::two_pi;

constexpr int kFrequencyHz = 50;
constexpr int kCycleMs = 1000 / kFrequencyHz;
constexpr int kEventMs = 500;
constexpr CurrentThresholds kThresholdsPu{.rating = 10, .noise = 0.025, .pickup = 0.05, .detector = 0.2};

/// Returns the phasor of phase A at a time in milliseconds. The three phases are balanced.
using Signal = std::function<Phasor(int)>;

Signal make_step(Phasor before, Phasor after, int step_ms = kEventMs) {
  return [=](int time_ms) { return time_ms < step_ms ? before : after; };
}

Signal add_slip(const Signal& signal, double amplitude_pu) {
  constexpr double kSlipHz = 3;
  return [=](int time_ms) { return signal(time_ms) + std::polar(amplitude_pu, two_pi * kSlipHz * time_ms / 1000); };
}

CoreMeasurement measure_signal(const Signal& signal, int time_ms) {
  CoreMeasurement reading{.is_valid = true};
  for (int phase = 0; phase < 3; ++phase) {
    const Phasor shift = std::polar(1.0, -two_pi * phase / 3);
    for (int age_ms = 0; age_ms < kCycleMs; ++age_ms) {
      reading.current[phase] += signal(time_ms - age_ms) * shift / double{kCycleMs};
    }
    reading.tick_current[phase] = signal(time_ms) * shift;
    const Phasor change = (signal(time_ms) - signal(time_ms - kCycleMs)) * shift;
    reading.increment[phase] = root_two * (change * std::polar(1.0, two_pi * time_ms / kCycleMs)).real();
  }
  return reading;
}

/// One terminal with its bus voltage.
struct Signals {
  Signal voltage;
  Signal first_core;
  Signal second_core;

  BusMeasurement measure_bus(int time_ms) const {
    const CoreMeasurement reading = measure_signal(voltage, time_ms);
    return {reading.current, true, reading.increment};
  }
  TerminalMeasurement measure_terminal(int time_ms) const {
    return {measure_signal(first_core, time_ms), true, true, measure_signal(second_core, time_ms)};
  }
};

CtMonitor run_ct_monitor(const Signals& signals, int last_ms) {
  CtMonitor ct(kThresholdsPu);
  VoltageMonitor voltage;
  for (int time_ms = 0; time_ms <= last_ms; ++time_ms) {
    voltage.add_sample(Tick{1s + 1ms * time_ms}, signals.measure_bus(time_ms), 0, false, false);
    ct.add_measurement(signals.measure_terminal(time_ms), voltage, {});
    ct.select_core(std::nullopt, false);
  }
  return ct;
}

SwingFilter run_swing_filter(const Signals& signals, int last_ms) {
  SwingFilter filter(kFrequencyHz);
  filter.add_terminal(kThresholdsPu.pickup);
  for (int time_ms = 0; time_ms <= last_ms; ++time_ms) {
    const TerminalMeasurement terminal = signals.measure_terminal(time_ms);
    filter.add_measurements(Tick{1s + 1ms * time_ms}, signals.measure_bus(time_ms), std::array{&terminal});
  }
  return filter;
}

bool may_be_external(const CtMonitor& ct) {
  return ct.get_core(0).may_be_external() || ct.get_core(1).may_be_external();
}

TEST(CoreComparisonTest, CoreThatWasRepairedUnderALightLoadIsInUseWhenTheOtherFails) {
  const Signal load = make_step(1, 0.15, 700);
  const Signal repaired = [&](int time_ms) { return time_ms < kEventMs || time_ms >= 900 ? load(time_ms) : 0; };
  const Signal failing = [&](int time_ms) { return time_ms < 1200 ? load(time_ms) : 0; };
  const Signals signals{make_step(1, 1), repaired, failing};
  ASSERT_EQ(run_ct_monitor(signals, 1190).find_failed_core(), 0);
  EXPECT_NE(run_ct_monitor(signals, 1250).find_failed_core(), 0);
}

TEST(CoreComparisonTest, IdentifiesACoreThatFailsUnderLoadWithoutTheBusSum) {
  const Signal steady = make_step(1, 1);
  for (const double gain : {0.0, -1.0, 0.5, 1.8}) {
    const CtMonitor first_failed = run_ct_monitor({steady, make_step(1, gain), steady}, kEventMs + 5);
    EXPECT_EQ(first_failed.find_failed_core(), 0) << "gain " << gain;
    EXPECT_FALSE(may_be_external(first_failed)) << "gain " << gain;
    EXPECT_EQ(run_ct_monitor({steady, steady, make_step(1, gain)}, kEventMs + 5).find_failed_core(), 1)
        << "gain " << gain;
  }
}

TEST(CoreComparisonTest, ExcludesNoCoreWhileTheVoltageChanges) {
  // The current reverses, and so does the second core, whose reading therefore stays the same.
  const Signals signals{make_step(1, 0.95), make_step(1, -1), make_step(1, 1)};
  EXPECT_EQ(run_ct_monitor(signals, kEventMs + 10).find_failed_core(), std::nullopt);
}

TEST(CoreComparisonTest, TakesNoDirectionFromACoreThatOpensAtTheInception) {
  const Signal voltage = make_step(1, 0.5);
  EXPECT_FALSE(may_be_external(run_ct_monitor({voltage, make_step(1, 20), make_step(1, 0)}, kEventMs + 3)));
  EXPECT_TRUE(may_be_external(run_ct_monitor({voltage, make_step(1, -20), make_step(1, 0)}, kEventMs + 3)));
}

TEST(CoreComparisonTest, KeepsTheDirectionOfACoreThatSaturatesWhileTheOtherIsReversed) {
  const Signal saturated = [](int time_ms) { return time_ms == kEventMs ? -20 : make_step(1, 0)(time_ms); };
  EXPECT_TRUE(may_be_external(run_ct_monitor({make_step(1, 0.5), make_step(1, 20), saturated}, kEventMs + 10)));
}

TEST(CoreMonitorTest, LocatesAFaultOnAnUnloadedLineOnceTheVoltageCollapses) {
  const Signal current = make_step(0, 20);
  EXPECT_TRUE(may_be_external(run_ct_monitor({make_step(1, 0.2), current, current}, kEventMs + 1)));
  EXPECT_FALSE(may_be_external(run_ct_monitor({make_step(1, 0.2), current, current}, kEventMs + 8)));
  // A pole that closes can cause this smaller change.
  EXPECT_TRUE(may_be_external(run_ct_monitor({make_step(1, 0.9), current, current}, kEventMs + 20)));
}

TEST(SwingFilterTest, LeavesOnlyTheIncrementOfAFault) {
  const Signal fault_current = make_step(5, 9);
  const Signals signals{add_slip(make_step(0.7, 0.5), 0.3), add_slip(fault_current, 10), add_slip(fault_current, 10)};
  for (int time_ms = kEventMs - 10; time_ms < kEventMs + 5; ++time_ms) {
    const SwingFilter filter = run_swing_filter(signals, time_ms);
    const TerminalMeasurement measured = signals.measure_terminal(time_ms);
    const double expected_pu = measure_signal(fault_current, time_ms).increment[1];
    ASSERT_TRUE(filter.is_active());
    ASSERT_GT(get_max_value(measured.increment), 1);
    EXPECT_NEAR(filter.filter_terminal(0, measured).increment[1], expected_pu, 0.15) << time_ms << " ms";
    EXPECT_NEAR(filter.filter_terminal(0, measured).second_core->increment[1], expected_pu, 0.15) << time_ms << " ms";
    EXPECT_FALSE(filter.has_vt_step());
  }
}

TEST(SwingFilterTest, IsInactiveInASteadyStateAndAfterTheFirstCycleOfAnEvent) {
  const Signal current = make_step(1, 20);
  EXPECT_FALSE(run_swing_filter({make_step(1, 0.5), current, current}, kEventMs + 1).is_active());
  const Signals swing{add_slip(make_step(0.7, 0.5), 0.3), add_slip(current, 10), add_slip(current, 10)};
  EXPECT_FALSE(run_swing_filter(swing, kEventMs + 2 * kCycleMs).is_active());
}

TEST(SwingFilterTest, DetectsAVtThatReversesDuringASwing) {
  const Signal current = add_slip(make_step(5, 5), 10);
  const Signal voltage = [](int time_ms) {
    return make_step(1, -1)(time_ms) * add_slip(make_step(0.7, 0.7), 0.3)(time_ms);
  };
  EXPECT_FALSE(run_swing_filter({voltage, current, current}, kEventMs - 1).has_vt_step());
  EXPECT_TRUE(run_swing_filter({voltage, current, current}, kEventMs + 1).has_vt_step());
}

}  // namespace
}  // namespace wabp
