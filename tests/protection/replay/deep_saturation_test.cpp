#include <gmock/gmock.h>

#include "common/core/phasor_math.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/planner.hpp"
#include "protection/replay/record_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// The parameter is StationRecord::has_second_cores.
class DeepSaturationTest : public testing::TestWithParam<bool> {
 protected:
  /// Phase A of the unloaded transformer T takes `get_current` of the angle since a zero of its voltage at 295 ms.
  ReplayOutcome replay_current(const std::string& vector_group, const std::function<double(double angle)>& get_current,
                               Duration duration = 420ms) const {
    const Plan plan = make_plan(
        import_files({{"substations.csv", "name,frequency_hz\nA,50\nB,50\n"},
                      {"buses.csv", "name,substation,kv,load_mw\nA1,A,220,100\nA2,A,220,100\nB1,B,220,100\n"},
                      {"lines.csv", "name,from,to,length_km,b_us\nL,A1,B1,60,1\n"},
                      {"transformers.csv", "name,from,to,rating_mva,vector_group\nT,A1,A2,200," + vector_group}}),
        {});
    StationRecord station = synthesize_record(duration, [&](double time_ms) {
      const double angle = std::numbers::pi * (time_ms - 295) / 10;
      const Phasor scale = (angle > 0 ? 1.0 : 0.0) / std::polar(std::numbers::sqrt2, std::numbers::pi * time_ms / 10);
      const Phasor current = scale * get_current(angle);
      const Phasor drop = 0.05 * scale * (get_current(angle + 0.001) - get_current(angle)) / 0.001;
      const Phasor lag = std::polar(1.0, -2 * std::numbers::pi / 3);
      const ThreePhase voltage{1.0 - drop, lag, 1.0 / lag};
      return StationPhasors{{voltage, voltage}, {{}, {current}, {}, {-current}, {}}};
    });
    station.has_second_cores = GetParam();
    return collect_replay_outcome(plan, {station});
  }
};

TEST_P(DeepSaturationTest, CoreThatStaysSaturatedForWholeCyclesTripsNothing) {
  for (const std::string vector_group : {"YNyn0", "YNd1"}) {
    for (const double decay_per_radian : {0.003, 0.01, 0.03}) {
      const auto get_current = [=](double angle) {
        return 3 * std::max(1 - decay_per_radian * angle - std::cos(angle), 0.0);
      };
      EXPECT_THAT(replay_current(vector_group, get_current).trips, testing::IsEmpty())
          << vector_group << ", decay " << decay_per_radian;
    }
  }
}

TEST_P(DeepSaturationTest, FullyOffsetFaultTrips) {
  for (const std::string vector_group : {"YNyn0", "YNd1"}) {
    for (const double x_over_r : {10, 30}) {
      const auto get_current = [=](double angle) { return 28 * (std::exp(-angle / x_over_r) - std::cos(angle)); };
      EXPECT_THAT(replay_current(vector_group, get_current).trips, testing::Contains("T"))
          << vector_group << ", X/R " << x_over_r;
    }
  }
}

TEST_P(DeepSaturationTest, FaultDuringTheTransformersOwnInrushTrips) {
  // The resistive fault begins two cycles after the inrush.
  const auto replay_fault = [&](double inrush_pu) {
    return replay_current(
        "YNyn0",
        [=](double angle) {
          return inrush_pu * std::max(-0.003 * angle - std::cos(angle), 0.0) +
                 (angle > 4 * std::numbers::pi ? 5 * std::sin(angle) : 0);
        },
        600ms);
  };
  ASSERT_THAT(replay_fault(0).trips, testing::Contains("T"));
  const ReplayOutcome outcome = replay_fault(6);
  EXPECT_THAT(outcome.trips, testing::Each("T"));
  if (outcome.trips.empty()) {
    EXPECT_THAT(outcome.refusals, testing::Contains(testing::Field(&ReplayedRefusal::zone, "T")));
  }
  expect_known_failure("a transformer's fault during its own inrush is refused",
                       [&] { EXPECT_THAT(outcome.trips, testing::Contains("T")); });
}

INSTANTIATE_TEST_SUITE_P(SecondCores, DeepSaturationTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
