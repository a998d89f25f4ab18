#include <gmock/gmock.h>
#include <numbers>
#include <numeric>

#include "common/core/phasor_math.hpp"
#include "protection/rule/line_model.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

/// A bus section with three terminals, whose balanced phasors follow a three-phase fault with a straight ramp.
struct ThreeTerminalBus {
  /// Out of the bus.
  std::array<Phasor, 3> loads_pu{-1, 0.4, 0.6};
  std::array<Phasor, 3> fault_readings_pu{Phasor{0, 20}, Phasor{0, 6}, Phasor{0, 2}};
  Phasor fault_voltage_pu = 0;
  /// Of the first terminal, as a share of its reading.
  double distortion_ratio = 0;
  /// What the last terminal's second core reads in the fault, if it has one.
  std::optional<Phasor> second_core_pu{};
  /// From the inception to the last terminal's closed position.
  int closing_ms = -1000;
};

/// Returns the time from the inception to the first tick that trips the bus section. Without a trip, expects the
/// candidate of a refusal exactly if the readings leave a mismatch.
std::optional<int> find_bus_trip_ms(const ThreeTerminalBus& bus) {
  SubstationConfig config = make_line_substation_config(0);
  config.terminals.emplace_back(config.terminals.back()).id = TerminalId{9};
  StationMonitor monitor(config);
  bool has_candidate = false;
  for (int time_ms = -200; time_ms < 90; ++time_ms) {
    const auto interpolate_phasors = [&](Phasor before, Phasor after) {
      return make_balanced(before + (after - before) * std::clamp(time_ms / 17.0, 0.0, 1.0));
    };
    const auto make_reading = [&](std::size_t index, Phasor after) {
      const Phasor load = bus.loads_pu.at(index);
      return CoreMeasurement{interpolate_phasors(load, after), true, 0, make_balanced(time_ms > 0 ? after : load)};
    };
    Measurement measurement{Tick{1'000'000ms} + time_ms * 1ms, {{interpolate_phasors(1, bus.fault_voltage_pu), true}}};
    for (std::size_t index = 0; index < bus.loads_pu.size(); ++index) {
      measurement.terminals.push_back({make_reading(index, bus.fault_readings_pu.at(index))});
    }
    TerminalMeasurement& first = measurement.terminals.front();
    first.distortion_pu.fill(time_ms > 0 ? bus.distortion_ratio * get_max_magnitude(first.current) : 0);
    measurement.terminals.back().is_breaker_closed = time_ms >= bus.closing_ms;
    if (bus.second_core_pu) {
      measurement.terminals.back().second_core = make_reading(2, *bus.second_core_pu);
    }
    const auto records = monitor.process_measurement(measurement, true);
    const std::array pointers{records.data(), &records[1], &records[2]};
    const RuleResult result =
        evaluate_zone(kBusZones[0], ZoneKind::bus, kDefaultBusSettings, measurement.tick, pointers);
    if (result.is_trip) {
      return time_ms;
    }
    has_candidate |= time_ms > 0 && result.window.has_value();
  }
  EXPECT_EQ(has_candidate, std::reduce(bus.fault_readings_pu.begin(), bus.fault_readings_pu.end()) != Phasor{});
  return std::nullopt;
}

/// Expects the refusal of a bus fault, whose trip within `max_trip_ms` is a known failure.
void expect_known_bus_refusal(const ThreeTerminalBus& bus, int max_trip_ms) {
  const std::optional<int> trip_ms = find_bus_trip_ms(bus);
  EXPECT_EQ(trip_ms, std::nullopt);
  expect_known_failure(kOneCoreRefusalIssue,
                       [&] { EXPECT_THAT(trip_ms, testing::Optional(testing::Le(max_trip_ms))); });
}

TEST(OneCoreBusTest, UnequalInfeedsTripWithinTwoCycles) { expect_known_bus_refusal({}, 40); }

TEST(OneCoreBusTest, SaturationOfTheLargestInfeedDoesNotPreventTheTrip) {
  expect_known_bus_refusal({.distortion_ratio = 0.5}, 40);
}

TEST(OneCoreBusTest, FaultBehindACtWithAnyGainTripsNothing) {
  for (const double gain : {-1.0, 0.0, 0.02, 0.1, 0.5, 2.0, 5.0}) {
    for (const double voltage_pu : {0.0, 0.6}) {
      EXPECT_EQ(find_bus_trip_ms({.fault_readings_pu = {-20, -6, 26 * gain}, .fault_voltage_pu = voltage_pu}),
                std::nullopt)
          << "gain " << gain << ", voltage " << voltage_pu << " pu";
    }
  }
}

TEST(OneCoreBusTest, SaturatedInfeedDoesNotHideAReversedCt) {
  EXPECT_EQ(find_bus_trip_ms({.fault_readings_pu = {-8, -6, -26}, .distortion_ratio = 0.2}), std::nullopt);
  EXPECT_EQ(find_bus_trip_ms({.fault_readings_pu = {-17, -6, -26}}), std::nullopt);
  expect_known_bus_refusal({.fault_readings_pu = {-8, -6, -26}}, 90);
}

TEST(OneCoreBusTest, TwoCtsThatFailInOneExternalFaultTripNothing) {
  // The last CT is reversed, and the first has a wrong gain.
  for (const double gain : {-1.0, 0.0, 0.4, 2.0}) {
    EXPECT_EQ(find_bus_trip_ms({.fault_readings_pu = {-20 * gain, -6, -26}}), std::nullopt) << "gain " << gain;
  }
}

TEST(OneCoreBusTest, SpuriousCurrentDuringAnExternalFaultTripsNothing) {
  for (int degrees = 0; degrees < 360; degrees += 10) {
    const Phasor spurious_pu = std::polar(3.0, degrees * std::numbers::pi / 180);
    EXPECT_EQ(find_bus_trip_ms({.fault_readings_pu = {Phasor{-1, 0.7}, Phasor{0.4, 0.3} + spurious_pu, Phasor{0.6, -1}},
                                .fault_voltage_pu = 0.8}),
              std::nullopt)
        << degrees << " degrees";
  }
}

TEST(OneCoreBusTest, SpuriousInfeedDuringAFaultBehindItsCtTripsNothing) {
  ASSERT_EQ(find_bus_trip_ms({.fault_readings_pu = {Phasor{0, 20}, Phasor{0, 6}, Phasor{0, -26}}}), std::nullopt);
  // The last CT reads an infeed of 2 pu instead of its outflow of 26 pu. These are also the readings of a bus fault.
  EXPECT_EQ(find_bus_trip_ms({.fault_readings_pu = {Phasor{0, 20}, Phasor{0, 6}, Phasor{0, 2}}}), std::nullopt);
}

TEST(OneCoreBusTest, MismatchBehindAReactanceTripsNothing) {
  EXPECT_EQ(find_bus_trip_ms({.fault_voltage_pu = 0.3}), std::nullopt);
}

TEST(OneCoreBusTest, SecondCoreOfOneCtProvesNothingAboutTheOthers) {
  ThreeTerminalBus bus{.fault_readings_pu = {-20, -6, 0}};
  EXPECT_EQ(find_bus_trip_ms(bus), std::nullopt);
  bus.second_core_pu = 26;
  EXPECT_EQ(find_bus_trip_ms(bus), std::nullopt);
  bus.second_core_pu = 0;
  expect_known_bus_refusal(bus, 30);
}

TEST(OneCoreBusTest, OpenPositionOfOneBreakerProvesNothingAboutTheOthers) {
  ThreeTerminalBus bus{.loads_pu = {-1, 1, 0}, .fault_readings_pu = {-20, -6, 0}, .closing_ms = 50};
  EXPECT_EQ(find_bus_trip_ms(bus), std::nullopt);
  bus.closing_ms = 1000;
  expect_known_bus_refusal(bus, 60);
}

TEST(OneCoreBusTest, CtThatHasCarriedNoLoadProvesNothing) {
  EXPECT_EQ(find_bus_trip_ms({.loads_pu = {-1, 1, 0}}), std::nullopt);
}

}  // namespace
}  // namespace wabp
