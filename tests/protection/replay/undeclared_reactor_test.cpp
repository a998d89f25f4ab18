#include <gmock/gmock.h>
#include <numbers>

#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/planner.hpp"
#include "protection/replay/record_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Returns the trips after a reactor of `rating_pu` is switched on in `zone`, "L" or "T", at its terminal in A. Line L
/// has a reactance of 0.2 pu. A reactor of 4 pu lowers the voltage by about 3%.
std::vector<ReplayedTrip> replay_undeclared_reactor(const std::string& zone, double rating_pu) {
  const Plan plan =
      make_plan(import_files({{"substations.csv", "name,frequency_hz\nA,50\nB,50\n"},
                              {"buses.csv", "name,substation,kv,load_mw\nA1,A,220,100\nB1,B,220,100\n"},
                              {"lines.csv", "name,from,to,length_km,r_ohm,x_ohm,b_us\nL,A1,B1,240,9.7,97,1\n"},
                              {"transformers.csv", "name,rating_mva,impedance_percent,from,to\nT,600,12,A1,B1\n"}}),
                {});
  const auto make_three_phase = [](Phasor phasor) {
    const Phasor lag = std::polar(1.0, -2 * std::numbers::pi / 3);
    return ThreePhase{phasor, phasor * lag, phasor / lag};
  };
  const Phasor source_impedance_pu{0.001, 0.008};
  std::vector<StationRecord> stations;
  for (const double infeed_ratio : {1, 0}) {
    stations.push_back(synthesize_record(400ms, [&](double time_ms) {
      const Phasor current = time_ms < 300 ? 0 : 1.0 / (source_impedance_pu + Phasor(0, 1 / rating_pu));
      StationPhasors phasors{{make_three_phase(1.0 - source_impedance_pu * current)},
                             {{}, {}, make_three_phase(-infeed_ratio * current)}};
      phasors.currents[zone == "L" ? 0 : 1] = make_three_phase(infeed_ratio * current);
      return phasors;
    }));
    stations.back().has_second_cores = true;
  }
  return replay_records(plan, stations);
}

TEST(UndeclaredReactorTest, ReactorOf400MvarTripsNoTransformerOrHighImpedanceLine) {
  for (const std::string zone : {"L", "T"}) {
    SCOPED_TRACE(zone);
    EXPECT_THAT(replay_undeclared_reactor(zone, 1.5), testing::IsEmpty());
    const std::vector<ReplayedTrip> trips = replay_undeclared_reactor(zone, 4);
    EXPECT_THAT(trips, testing::Each(zone));
    expect_known_failure("undeclared plant over 230 Mvar trips a transformer or a high-impedance line",
                         [&] { EXPECT_THAT(trips, testing::IsEmpty()); });
  }
}

}  // namespace
}  // namespace wabp
