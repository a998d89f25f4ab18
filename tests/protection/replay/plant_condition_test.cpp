#include "common/core/phasor_math.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/planner.hpp"
#include "protection/replay/record_replay.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Returns a positive sequence of `positive`, with `phase_a_change` added to phase A.
ThreePhase make_phasors(Phasor positive, Phasor phase_a_change = 0) {
  const Phasor lag = std::polar(1.0, -2 * std::numbers::pi / 3);
  return {positive + phase_a_change, positive * lag, positive / lag};
}

Phasor make_shift(double degrees) { return std::polar(1.0, degrees * std::numbers::pi / 180); }

auto is_trip_after(const std::string& zone, int inception_ms) {
  return testing::AllOf(testing::Eq(zone), testing::Field(&ReplayedTrip::time, testing::Ge(inception_ms * 1ms)));
}

/// The parameter is StationRecord::has_second_cores.
class PlantConditionTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr Phasor kSourcePu{0.001, 0.01};
  using Waveform = std::function<Phasor(double time_ms)>;

  /// Also sets `refusals`.
  std::vector<ReplayedTrip> replay_stations(const Plan& plan, std::vector<StationRecord> stations) {
    for (StationRecord& station : stations) {
      station.has_second_cores = GetParam();
    }
    const ReplayOutcome outcome = collect_replay_outcome(plan, stations);
    refusals = outcome.refusals;
    return outcome.trips;
  }

  static Plan make_line_plan() {
    return make_plan(import_files({{"substations.csv", "name,kv,frequency_hz,load_mw\nA,220,50,100\nB,220,50,100\n"},
                                   {"lines.csv", "name,from,to,length_km,r_ohm,x_ohm,b_us\nL,A,B,20,0.484,4.84,1\n"}}),
                     {});
  }

  /// Transformer T is planned with a ratio of 1 and a reactance of 0.02 pu. Its first bus has the source.
  std::vector<ReplayedTrip> replay_transformer(const Waveform& get_tap, const Waveform& get_load) {
    const Plan plan =
        make_plan(import_files({{"substations.csv", "name,frequency_hz\nA,50\nB,50\n"},
                                {"buses.csv", "name,substation,kv,load_mw\nA1,A,220,100\nA2,A,220,100\nB1,B,220,100\n"},
                                {"lines.csv", "name,from,to,length_km,b_us\nL,A1,B1,60,1\n"},
                                {"transformers.csv", "name,from,to,rating_mva,impedance_percent\nT,A1,A2,600,12\n"}}),
                  {});
    const auto compute_phasors = [&](double time_ms) {
      const Phasor tap = get_tap(time_ms);
      const Phasor load = get_load(time_ms);
      const Phasor fault = time_ms < fault_ms ? 0 : 1.0 / (kSourcePu + fault_resistance_pu);
      const Phasor voltage = 1.0 - kSourcePu * load;
      const Phasor vt_gain = time_ms < 200 || time_ms > vt_recovery_ms ? 1 : failed_vt_gain;
      const Phasor outflow = load / std::conj(tap);
      return StationPhasors{
          {make_phasors(voltage, -kSourcePu * fault),
           make_phasors(vt_gain * tap * (voltage - Phasor(0, reactance_pu) * load), -kSourcePu * fault)},
          {{}, make_phasors(load, fault), make_phasors(-outflow), make_phasors(-load, -fault), make_phasors(outflow)}};
    };
    return replay_stations(plan, {synthesize_record(fault_ms * 1ms + 80ms, compute_phasors)});
  }

  void expect_only_the_fault_to_trip(const Waveform& get_tap, const Waveform& get_load) {
    EXPECT_THAT(replay_transformer(get_tap, get_load), ElementsAre(is_trip_after("T", fault_ms)))
        << "tap " << get_tap(fault_ms) << ", load " << get_load(0) << ", reactance " << reactance_pu;
  }

  /// Ignores the zones of substation B, which has no record.
  void expect_one_core_refusals(const std::vector<ReplayedRefusal>& expected) {
    std::erase_if(refusals,
                  [](const ReplayedRefusal& refusal) { return refusal.reason == RefusalReason::missing_frames; });
    EXPECT_EQ(refusals, GetParam() ? std::vector<ReplayedRefusal>{} : expected);
  }

  /// Line L is open and earthed at A. A ground fault on A's feeder induces a current in it; a bus fault follows.
  std::vector<ReplayedTrip> replay_open_line(double load_pu, double induced_pu, bool is_bus_faulted) {
    StationRecord station = synthesize_record(400ms, [=](double time_ms) {
      const Phasor fault = time_ms < 300 ? 0 : 1.0 / (kSourcePu + 0.02);
      const Phasor induced = time_ms < 300 ? 0 : -induced_pu * fault / std::abs(fault);
      const Phasor infeed = is_bus_faulted ? -fault : 0;
      // With a load, the position is wrong, and the line is the only source.
      return StationPhasors{
          {make_phasors(1, -kSourcePu * fault)},
          load_pu > 0 ? std::vector{make_phasors(-load_pu, infeed), make_phasors(load_pu, -load_pu * kSourcePu * fault)}
                      : std::vector{ThreePhase{induced, induced, induced}, make_phasors(0, infeed)}};
    });
    station.closed_channel = 1;
    station.record.status_channels.emplace_back().values.resize(station.record.sample_offsets.size());
    return replay_stations(make_line_plan(), {station});
  }

  std::vector<ReplayedRefusal> refusals;
  int fault_ms = 1200;
  double fault_resistance_pu = 0.03;
  double reactance_pu = 0.02;
  Phasor failed_vt_gain = 1;
  double vt_recovery_ms = std::numeric_limits<double>::infinity();
};

TEST_P(PlantConditionTest, PhaseShifterAwayFromItsPlannedAngleTripsOnlyForAFault) {
  for (const double degrees : {-40, 30}) {
    for (const double first_load_pu : {0.0, 0.3}) {
      for (const double second_load_pu : {1, 15}) {
        expect_only_the_fault_to_trip([=](double) { return make_shift(degrees); },
                                      [=](double time_ms) {
                                        const double later_load_pu = time_ms < 400 ? second_load_pu : 0.3;
                                        return time_ms < 300 ? first_load_pu : later_load_pu;
                                      });
      }
    }
  }
  expect_only_the_fault_to_trip([](double time_ms) { return make_shift(4.5 * std::floor(time_ms / 170)); },
                                [](double) { return 1.1; });
}

TEST_P(PlantConditionTest, PhaseShifterThatMovedUnobservedTripsOnlyForAFault) {
  failed_vt_gain = 0;
  const auto get_tap = [](double time_ms) { return make_shift(time_ms < 400 ? 30 : 0); };
  const auto get_load = [](double time_ms) {
    const double later_load_pu = time_ms > 600 && time_ms < 700 ? 15 : 0;
    return time_ms < 200 ? 1 : later_load_pu;
  };
  EXPECT_THAT(replay_transformer(get_tap, get_load), testing::Each(is_trip_after("T", fault_ms)));
  if (GetParam()) {
    vt_recovery_ms = 700;
    expect_only_the_fault_to_trip(get_tap, get_load);
  }
}

TEST_P(PlantConditionTest, MirroredVectorGroupTripsNothingBeforeItsFault) {
  for (const double degrees : {-60, 60}) {
    EXPECT_THAT(replay_transformer([=](double) { return make_shift(degrees); },
                                   [](double time_ms) { return time_ms < 300 ? 0.3 : 1.3; }),
                ElementsAre(is_trip_after("T", fault_ms)));
  }
}

TEST_P(PlantConditionTest, LoadedTransformerTripsAtAnyTapPositionAndWithAGuessedImpedance) {
  for (const double true_reactance_pu : {0.012, 0.02, 0.035}) {
    reactance_pu = true_reactance_pu;
    for (const double tap_step : {-0.0125, 0.0125}) {
      expect_only_the_fault_to_trip(
          [=](double time_ms) { return 1 + tap_step * std::min(std::floor(time_ms / 70), 10.0); },
          [](double time_ms) { return time_ms < 800 ? 4.5 : 5; });
    }
  }
}

TEST_P(PlantConditionTest, NeitherAFailedVtNorAWeakFaultIsTakenForATapChange) {
  fault_resistance_pu = 0.7;
  for (const Phasor gain : {Phasor(1), Phasor(0.85), make_shift(30)}) {
    failed_vt_gain = gain;
    const auto get_tap = [](double) { return 1; };
    const auto get_load = [](double time_ms) { return time_ms < 500 ? 0 : 3; };
    EXPECT_THAT(replay_transformer(get_tap, get_load), testing::Each(is_trip_after("T", fault_ms)));
    expect_with_two_cores(GetParam() ? CtCores::two : CtCores::one,
                          [&] { expect_only_the_fault_to_trip(get_tap, get_load); });
  }
}

TEST_P(PlantConditionTest, WeakTransformerFaultIsRefusedOnlyWithOneCore) {
  fault_resistance_pu = 0.7;
  for (const Phasor gain : {Phasor(1), Phasor(0.85), make_shift(30)}) {
    failed_vt_gain = gain;
    EXPECT_THAT(replay_transformer([](double) { return 1; }, [](double time_ms) { return time_ms < 500 ? 0 : 3; }),
                testing::SizeIs(GetParam() ? 1 : 0));
    expect_one_core_refusals({{"T", fault_ms * 1ms + 2ms, RefusalReason::contradictory_evidence}});
  }
}

TEST_P(PlantConditionTest, CurrentInTheCtOfAnOpenBreakerDoesNotTripTheBus) {
  EXPECT_THAT(replay_open_line(0, 2, false), IsEmpty());
  if (GetParam()) {
    EXPECT_THAT(replay_open_line(1, 0, true), ElementsAre("A 220kV"));
    EXPECT_THAT(replay_open_line(0, 2, true), ElementsAre("A 220kV"));
  } else {
    EXPECT_THAT(replay_open_line(1, 0, true), has_known_bug(kOneCoreRefusalIssue, ElementsAre("A 220kV"), IsEmpty()));
  }
}

TEST_P(PlantConditionTest, BusFaultFedThroughABreakerThatReadsOpenIsRefusedOnlyWithOneCore) {
  EXPECT_THAT(replay_open_line(1, 0, true), testing::SizeIs(GetParam() ? 1 : 0));
  expect_one_core_refusals({{"A 220kV", 300ms, RefusalReason::contradictory_evidence},
                            {"A 220kV", 390ms, RefusalReason::contradictory_evidence}});
}

TEST_P(PlantConditionTest, ReplayTripsNothingBeforeARecordHasStarted) {
  const auto replay_fault = [this](std::chrono::milliseconds second_start, bool is_internal) {
    const auto compute_phasors = [is_internal](double end, double time_ms) {
      const Phasor fault = time_ms > 100 && time_ms < 165 ? 5 : 0;
      const ThreePhase current = end == 0 ? make_phasors(1, fault) : make_phasors(-1, is_internal ? 0 : -fault);
      return StationPhasors{{make_phasors(1.0 - end * kSourcePu, -(1 + end / 2) * kSourcePu * fault)},
                            {current, scale_phasors(current, -1)}};
    };
    StationRecord second = synthesize_record(
        300ms, [&](double time_ms) { return compute_phasors(1, time_ms + to_milliseconds(second_start)); });
    second.start_offset = second_start;
    return replay_stations(make_line_plan(), {synthesize_record(300ms, std::bind_front(compute_phasors, 0)), second});
  };
  EXPECT_THAT(replay_fault(200ms, false), IsEmpty());
  EXPECT_THAT(replay_fault(60ms, true), testing::Contains("L"));
}

INSTANTIATE_TEST_SUITE_P(SecondCores, PlantConditionTest, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
