#include <fmt/core.h>
#include <numbers>
#include <random>

#include "common/core/measurement.hpp"
#include "common/core/terminal_ratings.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/planner.hpp"
#include "protection/replay/record_replay.hpp"
#include "support/ct_cores_test.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kFrequencyHz = 50;
constexpr double kEventMs = 150;
constexpr double kFaultMs = 500;
constexpr Phasor kLeading{0, 1};
constexpr Phasor kLineImpedancePu{3.8 / 1600, 38.1 / 1600};
constexpr Phasor kSourceImpedancePu{0.001, 0.01};

/// The instantaneous values of one phase at one end of a line.
struct EndSample {
  double voltage_pu = 0;
  double current_pu = 0;
  bool is_closed = true;
};

/// One phase at one end and instant.
struct SamplePoint {
  std::size_t end = 0;
  std::size_t phase = 0;
  double time_ms = 0;

  double get_value(Phasor phase_a) const {
    const double cycles = kFrequencyHz * time_ms / 1000 - static_cast<double>(phase) / 3;
    return std::numbers::sqrt2 * (phase_a * std::polar(1.0, 2 * std::numbers::pi * cycles)).real();
  }

  /// Returns whether a pole that parts at `parting_ms` still conducts: until the next zero of its current.
  bool is_conducting(Phasor current, double parting_ms) const {
    const double parting_value = SamplePoint{end, phase, parting_ms}.get_value(current);
    return time_ms < parting_ms ||
           (time_ms < parting_ms + 500 / kFrequencyHz && get_value(current) * parting_value > 0);
  }

  /// Returns the current of a reactor that closes at `closing_ms`, with its DC offset.
  double get_reactor_current(double susceptance_pu, double closing_ms) const {
    const Phasor current = -kLeading * susceptance_pu;
    const double offset = SamplePoint{end, phase, closing_ms}.get_value(current);
    return time_ms < closing_ms ? 0 : get_value(current) - offset * std::exp((closing_ms - time_ms) / 500);
  }

  /// Returns the voltage of a bus that supplies `current_pu` of reactive current from `start_ms` on.
  double get_voltage(double current_pu = 0, double start_ms = kEventMs) const {
    return get_value(1 - (time_ms >= start_ms ? kSourceImpedancePu.imag() * current_pu : 0));
  }

  /// Returns `sample` with a fault of phase A in the middle of a 400 kV line, which end 0 feeds alone.
  EndSample add_fault(EndSample sample, Phasor current) const {
    if (phase == 0 && time_ms >= kFaultMs) {
      sample.voltage_pu -= get_value((kSourceImpedancePu + (end == 0 ? 0 : kLineImpedancePu / 2.0)) * current);
      sample.current_pu += end == 0 ? get_value(current) : 0;
    }
    return sample;
  }
};

/// The parameter is StationRecord::has_second_cores.
class LineEventTest : public testing::TestWithParam<bool> {
 protected:
  /// Replays 600 ms on line L, of 141 km and 38.1 ohm, whose row ends with `cells`.
  static ReplayOutcome collect_event_outcome(double base_kv, const std::string& cells,
                                             const std::function<EndSample(const SamplePoint&)>& compute_sample) {
    const Plan plan = make_plan(
        import_files(
            {{"substations.csv", fmt::format("name,kv,frequency_hz,load_mw\nA,{0},50,100\nB,{0},50,100\n", base_kv)},
             {"lines.csv", "name,from,to,length_km,r_ohm,x_ohm,b_us,to_reactor_mvar\nL,A,B,141,3.8,38.1," + cells}}),
        {});
    std::vector<StationRecord> stations(
        2, {.first_channels = {1, 4}, .closed_channel = 1, .has_second_cores = GetParam()});
    for (std::size_t end = 0; end < stations.size(); ++end) {
      ComtradeRecord& record = stations[end].record;
      record.analog_channels.resize(3, {.unit = "kV"});
      record.analog_channels.resize(6, {.unit = "A"});
      record.status_channels.resize(1);
      for (Duration time{}; time < 600ms; time += 500us) {
        record.sample_offsets.push_back(time);
        EndSample sample;
        for (std::size_t phase = 0; phase < 3; ++phase) {
          sample = compute_sample({end, phase, to_milliseconds(time)});
          record.analog_channels[phase].values.push_back(sample.voltage_pu * base_kv / std::numbers::sqrt3);
          record.analog_channels[3 + phase].values.push_back(sample.current_pu * get_base_current_a(base_kv));
        }
        record.status_channels[0].values.push_back(sample.is_closed);
      }
    }
    return collect_replay_outcome(plan, stations);
  }

  static std::vector<ReplayedTrip> replay_event(double base_kv, const std::string& cells,
                                                const std::function<EndSample(const SamplePoint&)>& compute_sample) {
    return collect_event_outcome(base_kv, cells, compute_sample).trips;
  }

  /// Replays a fault on a 500 kV line whose breakers open after 60 ms. End 0 then reads `compute_reading_a`.
  static ReplayOutcome collect_cleared_fault_outcome(
      const std::function<double(const SamplePoint&)>& compute_reading_a) {
    return collect_event_outcome(500, "1", [&](const SamplePoint& point) {
      const double base_a = get_base_current_a(500);
      if (point.time_ms > kEventMs + 60) {
        return EndSample{point.get_value(0.1), compute_reading_a(point) / base_a, false};
      }
      const bool is_faulted = point.phase == 0 && point.time_ms >= kEventMs;
      return EndSample{
          point.get_value(is_faulted ? 0.5 : 1),
          point.get_value(is_faulted ? -kLeading * (3500 / base_a) : (point.end == 0 ? 300 : -300) / base_a)};
    });
  }

  static std::vector<ReplayedTrip> replay_cleared_fault(
      const std::function<double(const SamplePoint&)>& compute_reading_a) {
    return collect_cleared_fault_outcome(compute_reading_a).trips;
  }
};

TEST_P(LineEventTest, ResidualCurrentOrNoiseOfAnOpenBreakerIsNoFailure) {
  EXPECT_THAT(replay_cleared_fault([](const SamplePoint& point) { return point.get_value(10); }), ElementsAre("L"));
  std::seed_seq seed{1};
  std::mt19937 generator(seed);
  std::normal_distribution<double> noise_a(0, 15);
  EXPECT_THAT(replay_cleared_fault([&](const SamplePoint&) { return noise_a(generator); }), ElementsAre("L"));
}

TEST_P(LineEventTest, OneStuckPoleIsOneFailure) {
  const std::vector<ReplayedTrip> trips = replay_cleared_fault(
      [](const SamplePoint& point) { return point.end == 0 && point.phase == 0 ? point.get_value(150) : 0; });
  expect_with_two_cores(GetParam() ? CtCores::two : CtCores::one,
                        [&] { EXPECT_THAT(trips, ElementsAre("L", "breaker of L at A 500kV")); });
}

TEST_P(LineEventTest, WeakStuckPoleIsRefusedOnlyWithOneCore) {
  const ReplayOutcome outcome = collect_cleared_fault_outcome(
      [](const SamplePoint& point) { return point.end == 0 && point.phase == 0 ? point.get_value(150) : 0; });
  const std::string stage = "breaker of L at A 500kV";
  const auto has_stage_refusal = testing::Contains(testing::Field(&ReplayedRefusal::zone, stage));
  if (GetParam()) {
    EXPECT_THAT(outcome.refusals, testing::Not(has_stage_refusal));
  } else {
    EXPECT_THAT(outcome.trips, ElementsAre("L"));
    EXPECT_THAT(outcome.refusals, has_stage_refusal);
  }
}

/// Pole B of a long line opens at end 1, and from `second_parting_ms` at end 0.
EndSample sample_open_pole(const SamplePoint& point, double load_pu, double second_parting_ms) {
  constexpr double kChargingPu = 1.9;
  const auto get_closed_current = [&](std::size_t end) {
    return (end == 0 ? load_pu : -load_pu) + kLeading * kChargingPu / 2.0;
  };
  Phasor current = get_closed_current(point.end);
  if (point.phase == 1 && !point.is_conducting(get_closed_current(1), kEventMs)) {
    const bool is_energized = point.end == 0 && point.is_conducting(kLeading, second_parting_ms);
    current = is_energized ? kLeading * kChargingPu : 0;
  }
  const Phasor voltage = 1.0 - (point.end == 0 ? 0 : kLineImpedancePu * load_pu);
  return {point.get_value(voltage), point.get_value(current)};
}

TEST_P(LineEventTest, OpenPoleDoesNotTripALongLineAndAFaultStillDoes) {
  for (const double load_pu : {0.0, 1.0, 6.0}) {
    for (const double second_parting_ms : {kEventMs, kEventMs + 12, kEventMs + 100}) {
      const auto [trips, refusals] = collect_event_outcome(400, "1188", [&](const SamplePoint& point) {
        return point.add_fault(sample_open_pole(point, load_pu, second_parting_ms), std::polar(20.0, -1.2));
      });
      // Both feeders are unmetered, so one core may refuse the line while its pole is open.
      if (!GetParam() && trips.empty()) {
        EXPECT_THAT(refusals, testing::Contains(testing::FieldsAre("L", testing::Ge(from_milliseconds(kFaultMs)),
                                                                   RefusalReason::contradictory_evidence)));
        continue;
      }
      ASSERT_THAT(trips, testing::Not(IsEmpty())) << load_pu << " pu, " << second_parting_ms << " ms";
      EXPECT_EQ(trips[0].zone, "L");
      EXPECT_GE(trips[0].time.count(), kFaultMs) << load_pu << " pu, " << second_parting_ms << " ms";
    }
  }
}

TEST_P(LineEventTest, LineWithoutChargingDataIsEnergizedAndStaysProtected) {
  const auto replay_energization = [](const std::string& cells, double fault_pu) {
    return collect_event_outcome(400, cells, [&](const SamplePoint& point) {
      const bool is_closed = point.end == 0 && point.time_ms >= kEventMs;
      return point.add_fault(
          {point.get_voltage(point.end == 0 ? -0.95 : 0), is_closed ? point.get_value(0.95 * kLeading) : 0, is_closed},
          fault_pu);
    });
  };
  EXPECT_THAT(replay_energization("", 0).trips, IsEmpty());
  const ReplayOutcome faulted = replay_energization("", 20);
  expect_with_two_cores(GetParam() ? CtCores::two : CtCores::one,
                        [&] { EXPECT_THAT(faulted.trips, ElementsAre("L")); });
  if (!GetParam()) {
    EXPECT_THAT(faulted.trips, IsEmpty());
    EXPECT_THAT(faulted.refusals, testing::Contains(testing::Field(&ReplayedRefusal::zone, "L")));
  }
  EXPECT_THAT(replay_energization("1", 0).trips, IsEmpty()) << "a value that is too low";
}

TEST_P(LineEventTest, DeclaredReactorIsSwitchedAndTheLineStaysProtected) {
  const auto replay_switching = [](const std::string& cells, double reactor_pu, double closing_ms, double fault_pu) {
    return collect_event_outcome(400, cells, [&](const SamplePoint& point) {
      const bool is_reactor_in = point.is_conducting(-kLeading, 400);
      return point.add_fault(
          {point.get_voltage(is_reactor_in ? reactor_pu : 0, closing_ms),
           point.get_value((point.end == 0 ? 1.0 : -1.0) + 0.475 * kLeading) +
               (is_reactor_in && point.end == 1 ? point.get_reactor_current(reactor_pu, closing_ms) : 0)},
          fault_pu);
    });
  };
  for (const double closing_ms : {kEventMs, kEventMs + 2.5, kEventMs + 5}) {
    EXPECT_THAT(replay_switching("594,100", 1, closing_ms, 0).trips, IsEmpty());
    EXPECT_THAT(replay_switching("594,300", 3, closing_ms, 0).trips, IsEmpty());
  }
  EXPECT_THAT(replay_switching("594,100", 1, kEventMs, 3).trips, ElementsAre("L"));
  const ReplayOutcome undeclared = replay_switching("594", 3, kEventMs, 0);
  EXPECT_THAT(undeclared.trips, IsEmpty());
  EXPECT_THAT(undeclared.refusals, testing::Contains(testing::Field(&ReplayedRefusal::zone, "L")))
      << "an undeclared reactor must show the risk";
}

class OneCoreLineEventTest : public LineEventTest {};

TEST_P(OneCoreLineEventTest, FailedCtBesideAnUnmeteredFeederDoesNotTripItsLine) {
  for (const double gain : {0.0, -1.0}) {
    EXPECT_THAT(replay_event(230, "1",
                             [&](const SamplePoint& point) {
                               // 1 pu flows through 0.0072 + j 0.072 pu.
                               const bool has_failed = point.end == 0 && point.time_ms >= kEventMs;
                               return EndSample{point.get_value(point.end == 0 ? Phasor{1} : Phasor{0.9928, -0.072}),
                                                point.get_value(point.end == 0 ? 1 : -1) * (has_failed ? gain : 1)};
                             }),
                IsEmpty())
        << gain;
  }
}

INSTANTIATE_TEST_SUITE_P(SecondCores, LineEventTest, testing::Bool(), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(SecondCores, OneCoreLineEventTest, testing::Values(false), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
