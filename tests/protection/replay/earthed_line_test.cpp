#include <gmock/gmock.h>

#include "common/core/phasor_math.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/planner.hpp"
#include "protection/replay/record_replay.hpp"

namespace wabp {
namespace {

/// Line L reads open at both ends. The parameter is whether the feeder of A is metered.
class EarthedLineTest : public testing::TestWithParam<bool> {
 protected:
  /// From 300 ms, the voltage of A falls in phase A, and its line and feeder CTs read these currents.
  static std::vector<ReplayedTrip> replay_currents(const ThreePhase& line_current, const ThreePhase& feeder_current) {
    const Plan plan =
        make_plan(import_files({{"substations.csv", "name,kv,frequency_hz,load_mw\nA,220,50,100\nB,220,50,100\n"},
                                {"lines.csv", "name,from,to,length_km,r_ohm,x_ohm,b_us\nL,A,B,20,0.484,4.84,1\n"}}),
                  {});
    std::vector<StationRecord> stations;
    for (const bool is_station_a : {true, false}) {
      StationRecord& station = stations.emplace_back(synthesize_record(480ms, [&](double time_ms) {
        const Phasor lag = std::polar(1.0, -2 * std::numbers::pi / 3);
        return is_station_a && time_ms >= 300 ? StationPhasors{{{0.6, lag, 1.0 / lag}}, {line_current, feeder_current}}
                                              : StationPhasors{{{1, lag, 1.0 / lag}}, {ThreePhase{}, ThreePhase{}}};
      }));
      station.has_second_cores = true;
      station.closed_channel = 1;
      station.record.status_channels.emplace_back().values.resize(station.record.sample_offsets.size());
    }
    if (!GetParam()) {
      stations[0].first_channels.pop_back();
    }
    return replay_records(plan, stations);
  }
};

TEST_P(EarthedLineTest, InducedCurrentTripsNeitherTheLineNorItsBus) {
  EXPECT_THAT(replay_currents({1.1, 1, 0.9}, {}), testing::IsEmpty());
}

TEST_P(EarthedLineTest, FaultBehindAWrongPositionTrips) {
  EXPECT_THAT(replay_currents({5, 0, 0}, {-5, 0, 0}), testing::Contains("L"));
}

INSTANTIATE_TEST_SUITE_P(MeteredFeeder, EarthedLineTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
