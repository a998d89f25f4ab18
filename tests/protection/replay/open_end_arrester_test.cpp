#include <gmock/gmock.h>
#include <numbers>

#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/planner.hpp"
#include "protection/replay/record_replay.hpp"

namespace wabp {
namespace {

TEST(OpenEndArresterTest, ArresterCurrentTripsNothing) {
  const Plan plan =
      make_plan(import_files({{"substations.csv", "name,kv,frequency_hz,load_mw\nA,220,50,100\nB,220,50,100\n"},
                              {"lines.csv", "name,from,to,length_km,r_ohm,x_ohm,b_us\nL,A,B,60,2.42,24.2,1\n"}}),
                {});
  // A half sine of 3 ms in phase A. At a `scale` of 1 its peak is 2 kA.
  const auto make_station = [](double start_ms, double scale) {
    StationRecord station = synthesize_record(500ms, [=](double time_ms) {
      const double angle = std::numbers::pi * std::clamp((time_ms - start_ms) / 3, 0.0, 1.0);
      const Phasor pulse = scale * std::sin(angle) / std::polar(std::numbers::sqrt2, std::numbers::pi * time_ms / 10);
      const Phasor lag = std::polar(1.0, -2 * std::numbers::pi / 3);
      return StationPhasors{{ThreePhase{1.0 + 0.3 * pulse, lag, 1.0 / lag}},
                            {ThreePhase{7.6 * pulse}, ThreePhase{-7.6 * pulse}}};
    });
    station.has_second_cores = true;
    return station;
  };
  std::size_t trip_count = 0;
  for (const double start_ms : {398.5, 399.1, 399.3, 399.5, 399.7, 399.9, 400.5}) {
    StationRecord open_end = make_station(start_ms, 0);
    open_end.closed_channel = 1;
    open_end.record.status_channels.emplace_back().values.resize(open_end.record.sample_offsets.size());
    trip_count += replay_records(plan, {make_station(start_ms, 1), open_end}).size();
  }
  EXPECT_EQ(trip_count, 0);
}

}  // namespace
}  // namespace wabp
