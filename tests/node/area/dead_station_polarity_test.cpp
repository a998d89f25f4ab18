#include <gmock/gmock.h>

#include "common/core/phasor_math.hpp"
#include "node/area_harness/area_harness.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

/// The generating station C has one line, to B. Its process is down from 1.5 s, and a bus is faulted at 3 s.
class DeadStationPolarity : public testing::Test {
 protected:
  DeadStationPolarity() {
    directory_.write_file("substations.csv",
                          "name,x_km,y_km,kv,frequency_hz,load_mw\nA,0,0,220,50,0\nB,60,0,220,50,100\n"
                          "C,120,0,220,50,0\nD,0,60,220,50,20\n");
    directory_.write_file("lines.csv",
                          "name,from,to,r_pu,x_pu,b_pu\nAB,A,B,0.005,0.05,0.03\nBC,B,C,0.005,0.05,0.03\n"
                          "AD,A,D,0.005,0.05,0.03\n");
    directory_.write_file("generators.csv",
                          "substation,rating_mva,output_mw,subtransient_x_pu\nA,700,80,0.2\nC,500,40,0.2\n");
  }

  /// Sets `decision_count` and `refusal_count` of the dead-station zone of C. No trip signal opens a breaker.
  void simulate_fault(const std::string& station, bool is_reversed, bool restarts_far_end = false) {
    AreaHarness harness(parse_scenario(
        fmt::format("seed = 1\nduration_ms = 5000\ngrid.case = '{}'\nprotection.dead_station_delay_ms = 250\n"
                    "event = [{{at_ms = 3000, action = 'fault', element_name = '{} 220kV', resistance_ohm = 5, "
                    "type = 'abc'}}]",
                    directory_.get_path().string(), station),
        "polarity.toml"));
    const ZoneConfig& zone = *std::ranges::find(harness.plan.zones, "dead station C", &ZoneConfig::name);
    const NodeId far_end = zone.breakers.front().substation;
    for (const NodeId substation : harness.area.substations) {
      harness.get_host(substation).is_trip_output_down = true;
    }
    harness.get_host(far_end).alter_measurement = [is_reversed](Measurement& measurement) {
      for (BusMeasurement& bus : measurement.buses) {
        bus.voltage = scale_phasors(bus.voltage, is_reversed ? -1 : 1);
      }
    };
    harness.run_for(1500ms);
    harness.kill_node(zone.dead_station->substation);
    if (restarts_far_end) {
      harness.kill_node(far_end);
      harness.start_node(far_end);
    }
    harness.run_for(2500ms);
    const NodeId holder = harness.get_holder();
    decision_count = std::ranges::count(harness.read_entries<DecisionEntry>(holder), zone.id,
                                        [](const DecisionEntry& entry) { return entry.decision.window.zone; });
    refusal_count = std::ranges::count(harness.read_entries<RefusalEntry>(holder), zone.id,
                                       [](const RefusalEntry& entry) { return entry.refusal.window.zone; });
  }

  std::ptrdiff_t decision_count = 0;
  std::ptrdiff_t refusal_count = 0;

 private:
  TemporaryDirectory directory_;
};

TEST_F(DeadStationPolarity, ReversedVtOfTheOnlyFarEndTripsNothingForAnExternalFault) {
  simulate_fault("A", /*is_reversed=*/true);
  EXPECT_EQ(decision_count, 0);
}

TEST_F(DeadStationPolarity, FarEndThatRestartsAfterTheStationsLossComparesWithItsOtherNeighbors) {
  simulate_fault("A", /*is_reversed=*/true, /*restarts_far_end=*/true);
  EXPECT_EQ(decision_count, 0);
}

TEST_F(DeadStationPolarity, FaultOfTheStationTripsOnlyWithTheRightPolarityAndIsOtherwiseRefused) {
  simulate_fault("C", /*is_reversed=*/false);
  EXPECT_GE(decision_count, 1);
  simulate_fault("C", /*is_reversed=*/true);
  EXPECT_EQ(decision_count, 0);
  EXPECT_GE(refusal_count, 1);
}

}  // namespace
}  // namespace wabp
