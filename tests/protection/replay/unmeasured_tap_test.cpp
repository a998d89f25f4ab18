#include <gmock/gmock.h>

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/planner.hpp"
#include "platform/adapters/simulated/magnetizing_branch.hpp"
#include "protection/replay/record_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ThreePhase combine_sequences(Phasor positive, Phasor negative) {
  const Phasor lag = std::polar(1.0, -2 * std::numbers::pi / 3);
  return {positive + negative, positive * lag + negative / lag, positive / lag + negative * lag};
}

/// Saturates the CT whose phase A is `first_channel`, counted from 1.
void saturate_ct(std::size_t first_channel, double knee_pu, ComtradeRecord& record) {
  const double knee_a = knee_pu * get_base_current_a(220);
  for (std::size_t phase = 0; phase < PhaseSamples{}.size(); ++phase) {
    MagnetizingBranch branch(0);
    for (auto& sample : record.analog_channels.at(first_channel - 1 + phase).values) {
      sample -= knee_a * branch.advance_flux(sample / knee_a, std::numbers::pi / 40);
    }
  }
}

/// Transformer T is planned with a ratio of 1, and its first bus has the source. Its tap moves in five steps from
/// 250 ms, and a fault between phases B and C begins at kInceptionMs. The parameter is StationRecord::has_second_cores.
class UnmeasuredTapTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr int kInceptionMs = 700;
  static constexpr Phasor kSourceImpedancePu{0.001, 0.01};
  static constexpr Phasor kSeriesImpedancePu{0, 0.02};

  Plan make_transformer_plan() const {
    return make_plan(
        import_files({{"substations.csv", "name,frequency_hz\nA,50\nB,50\n"},
                      {"buses.csv", std::string("name,substation,kv,load_mw\nA1,A,220,100\nB1,B,220,100\n") +
                                        (has_remote_end ? "" : "A2,A,220,100\n")},
                      {"lines.csv", "name,from,to,length_km,b_us\nL,A1,B1,60,1\n"},
                      {"transformers.csv", std::string("name,rating_mva,impedance_percent,from,to\nT,600,12,A1,") +
                                               (has_remote_end ? "B1\n" : "A2\n")}}),
        {});
  }

  /// Returns both buses, and the currents of L, of T at each bus, and of each feeder.
  StationPhasors compute_phasors(double time_ms) const {
    const double travel = is_shifted_from_start ? 1 : std::clamp(std::floor((time_ms - 180) / 70), 0.0, 5.0) / 5;
    const Phasor tap = std::polar(1 + travel * (ratio - 1), travel * angle_degrees * std::numbers::pi / 180);
    const Phasor fault = time_ms < kInceptionMs ? 0 : fault_gain / Phasor(0.06, 0.08);
    const Phasor through_fault = is_internal_fault ? -second_infeed_ratio * fault : fault;
    const Phasor outflow = (load_pu + through_fault) / std::conj(tap);
    // The tap turns the negative sequence the other way.
    const Phasor negative = -fault * (is_internal_fault ? 1 : tap / std::conj(tap));
    const Phasor through_negative = is_internal_fault ? -second_infeed_ratio * negative : negative;
    const Phasor voltage = 1.0 - kSourceImpedancePu * (load_pu + fault);
    const Phasor negative_voltage = -kSourceImpedancePu * negative;
    const ThreePhase first = combine_sequences(load_pu + fault, negative);
    const ThreePhase second = combine_sequences(-outflow, -through_negative / tap);
    const ThreePhase second_voltage =
        combine_sequences(tap * (voltage - kSeriesImpedancePu * (load_pu + through_fault)),
                          std::conj(tap) * (negative_voltage - kSeriesImpedancePu * through_negative));
    const double gain = time_ms < 120 && !is_shifted_from_start ? 1 : vt_gain;
    return {{combine_sequences(voltage, negative_voltage), scale_phasors(second_voltage, gain)},
            {{}, first, second, scale_phasors(first, -1), scale_phasors(second, -1)}};
  }

  std::vector<ReplayedTrip> replay_fault() const {
    std::vector<StationRecord> stations;
    for (std::size_t end = 0; end < (has_remote_end ? 2 : 1); ++end) {
      stations.push_back(synthesize_record(kInceptionMs * 1ms + 80ms, [&](double time_ms) {
        const StationPhasors all = compute_phasors(time_ms);
        return has_remote_end ? StationPhasors{{all.voltages[end]}, {{}, all.currents[1 + end], all.currents[3 + end]}}
                              : all;
      }));
      stations.back().has_second_cores = GetParam();
    }
    if (second_knee_pu) {
      saturate_ct(stations.back().first_channels.at(has_remote_end ? 2 : 4), *second_knee_pu, stations.back().record);
    }
    return replay_records(make_transformer_plan(), stations);
  }

  void expect_no_trip_at_any_tap() {
    for (const auto& tap : {std::pair{1.0, 3.0}, {1.0, -9.0}, {1.0, 30.0}, {1.0, -60.0}, {0.8, 0.0}, {1.15, 12.0}}) {
      std::tie(ratio, angle_degrees) = tap;
      for (const double current_pu : {0.0, 0.3, 2.0}) {
        load_pu = current_pu;
        EXPECT_THAT(replay_fault(), IsEmpty())
            << "ratio " << ratio << ", " << angle_degrees << " degrees, load " << load_pu << ", VT gain " << vt_gain;
      }
    }
  }

  void expect_internal_fault_to_trip() {
    is_internal_fault = true;
    ratio = 1.05;
    angle_degrees = 3;
    for (const double current_pu : {0.0, 2.0}) {
      load_pu = current_pu;
      EXPECT_THAT(replay_fault(), ElementsAre("T")) << "load " << load_pu << ", VT gain " << vt_gain;
    }
  }

  bool has_remote_end = false;
  bool is_internal_fault = false;
  /// Multiplies the fault's sequence currents of 10 pu.
  double fault_gain = 1;
  /// In an internal fault, the second end's infeed divided by the first end's.
  double second_infeed_ratio = 0;
  double ratio = 1;
  double angle_degrees = 0;
  double load_pu = 0;
  /// Of the second bus, from 120 ms.
  double vt_gain = 1;
  /// The tap and the VT have their final values from the first sample.
  bool is_shifted_from_start = false;
  /// Of the CT of T at the second bus, which is otherwise linear.
  std::optional<double> second_knee_pu;
};

TEST_P(UnmeasuredTapTest, TransformerWithinASubstationTripsOnlyForItsOwnFault) {
  for (const double gain : {0.0, 0.85, 1.0}) {
    vt_gain = gain;
    expect_no_trip_at_any_tap();
  }
  expect_internal_fault_to_trip();
}

TEST_P(UnmeasuredTapTest, TransformerBetweenSubstationsTripsOnlyForItsOwnFault) {
  has_remote_end = true;
  for (const double gain : {0.0, 0.85, 1.0}) {
    vt_gain = gain;
    expect_no_trip_at_any_tap();
  }
  expect_internal_fault_to_trip();
}

using UnmeasuredTapTwoCoreTest = UnmeasuredTapTest;

TEST_P(UnmeasuredTapTwoCoreTest, AngleOver60DegreesTripsNothing) {
  vt_gain = 0;
  angle_degrees = -100;
  EXPECT_THAT(replay_fault(), IsEmpty());
}

TEST_P(UnmeasuredTapTest, ExternalFaultTripsNothingAtAnyAngle) {
  for (const auto& condition : {std::pair{false, 0.0}, {false, -1.0}, {true, 0.0}, {true, 1.0}}) {
    std::tie(has_remote_end, vt_gain) = condition;
    for (const auto& tap : {std::pair{1.0, 75.0}, {0.85, -100.0}, {1.15, 130.0}, {1.0, -160.0}}) {
      std::tie(ratio, angle_degrees) = tap;
      EXPECT_THAT(replay_fault(), IsEmpty())
          << angle_degrees << " degrees, VT gain " << vt_gain << ", has_remote_end " << has_remote_end;
    }
  }
}

TEST_P(UnmeasuredTapTest, HalfTurnThatAReversedVtHidesTripsNothing) {
  vt_gain = -1;
  for (const bool is_from_start : {false, true}) {
    is_shifted_from_start = is_from_start;
    for (const auto& tap : {std::pair{0.88, 180.0}, {1.02, 169.0}, {0.9, -174.0}, {1.1, 177.0}, {1.0, -165.0}}) {
      std::tie(ratio, angle_degrees) = tap;
      EXPECT_THAT(replay_fault(), IsEmpty()) << angle_degrees << " degrees, is_from_start " << is_from_start;
    }
  }
}

TEST_P(UnmeasuredTapTest, HalfTurnThatAReversedVtHidesTripsNothingWithASaturatedCt) {
  vt_gain = -1;
  ratio = 0.9;
  angle_degrees = -174;
  for (const bool is_remote : {false, true}) {
    has_remote_end = is_remote;
    for (const double knee_pu : {5, 12, 20}) {
      second_knee_pu = knee_pu;
      EXPECT_THAT(replay_fault(), IsEmpty()) << "knee " << knee_pu << " pu, has_remote_end " << has_remote_end;
    }
  }
}

TEST_P(UnmeasuredTapTwoCoreTest, FaultWithEqualInfeedsTripsOnceALoadHasVerifiedTheAngle) {
  is_internal_fault = true;
  second_infeed_ratio = 1;
  fault_gain = 0.4;
  load_pu = 0.15;
  EXPECT_THAT(replay_fault(), ElementsAre("T"));
}

TEST_P(UnmeasuredTapTwoCoreTest, FaultWithOneInfeedTripsAtAnUnverifiedAngle) {
  vt_gain = 0;
  angle_degrees = -100;
  is_internal_fault = true;
  for (const bool is_remote : {false, true}) {
    has_remote_end = is_remote;
    EXPECT_THAT(replay_fault(), ElementsAre("T")) << "has_remote_end " << has_remote_end;
  }
}

TEST_P(UnmeasuredTapTwoCoreTest, FaultWithTwoInfeedsTripsAtAnUnverifiedAngle) {
  is_internal_fault = true;
  second_infeed_ratio = 0.8;
  EXPECT_THAT(replay_fault(), ElementsAre("T"));
  vt_gain = 0;
  const std::vector<ReplayedTrip> trips = replay_fault();
  EXPECT_THAT(trips, testing::Each("T"));
  expect_known_failure("a phase shifter's fault needs a measured angle", [&] { EXPECT_THAT(trips, ElementsAre("T")); });
}

INSTANTIATE_TEST_SUITE_P(SecondCores, UnmeasuredTapTwoCoreTest, testing::Values(true),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(SecondCores, UnmeasuredTapTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
