#include <gmock/gmock.h>
#include <numbers>

#include "protection/replay/radial_grid_replay.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Samples 1 pu that leads the source's voltage by 90 degrees.
double sample_leading_phasor(std::size_t phase, double time_ms) {
  return -std::numbers::sqrt2 * std::sin(2 * std::numbers::pi * (time_ms / 20 - static_cast<double>(phase) / 3));
}

/// The parameter is RadialGridCase::core_count.
class WeakFaultTest : public testing::TestWithParam<std::size_t> {
 protected:
  /// Returns the trips and the refusals.
  std::vector<ZoneEvent> collect_reports() const {
    RadialGridOutcome outcome = replay_radial_grid(grid);
    std::ranges::copy(outcome.refusals, std::back_inserter(outcome.trips));
    return outcome.trips;
  }

  /// Switches on the reactors of AB at `stations`, such as "AB". Their currents lead by `angle_error_radians`.
  void connect_reactors(const std::string& stations, double angle_error_radians = 0) {
    grid.distort_samples = [=, this](const std::string& instrument, std::size_t, double time_ms,
                                     PhaseSamples& samples) {
      const char station = instrument.back();
      if (instrument.size() == 1 || instrument.starts_with("BC") || stations.find(station) == std::string::npos) {
        return;
      }
      const Phasor impedance_pu = grid.source_impedance_pu + (station == 'B' ? grid.line_impedance_pu : 0);
      const Phasor voltage = 1.0 - impedance_pu * (grid.loads_pu[0] + grid.loads_pu[1]);
      const double lead_ms = (std::arg(voltage) + angle_error_radians) * 10 / std::numbers::pi;
      const double current_pu =
          (instrument.starts_with("AB") ? -1 : 1) * std::abs(voltage) * grid.reactor_mvar / kBaseMva;
      for (std::size_t phase = 0; phase < samples.size(); ++phase) {
        samples[phase] += current_pu * sample_leading_phasor(phase, time_ms + lead_ms);
      }
    };
  }

  RadialGridCase grid{.core_count = GetParam(),
                      .loads_pu = {1, 0.5},
                      .fault_position = 0.5,
                      .fault_resistance_pu = 0.66,
                      .clearing_ms = RadialGridCase::kNeverMs};
};

TEST_P(WeakFaultTest, GradualFaultIsReportedAtAnyRate) {
  for (const auto& [position, zone] : {std::pair(0.5, "AB"), std::pair(1.0, "B 220kV")}) {
    for (const double rise_time_ms : {100, 400, 1000, 2000, 6000}) {
      grid.fault_position = position;
      grid.rise_time_ms = rise_time_ms;
      grid.duration_ms = grid.inception_ms + rise_time_ms / 2 + 300;
      EXPECT_THAT(collect_reports(), testing::Contains(zone)) << "rise time of " << rise_time_ms << " ms";
    }
  }
}

TEST_P(WeakFaultTest, GradualFaultBehindAnOpenCoreIsReportedBesideAnUnmeteredFeeder) {
  grid.is_feeder_b_metered = false;
  grid.fault_position = 1.5;
  grid.fault_resistance_pu = 0.2;
  grid.rise_time_ms = 6000;
  grid.duration_ms = grid.inception_ms + 6300;
  grid.distort_samples = [](const std::string& instrument, std::size_t core_index, double, PhaseSamples& samples) {
    samples = instrument == "BC@B" && core_index == 0 ? PhaseSamples{} : samples;
  };
  grid.loads_pu = {1, 0.01};
  EXPECT_THAT(collect_reports(), testing::Contains("BC"));
  grid.faulted_phase_count = 0;
  EXPECT_THAT(collect_reports(), testing::IsEmpty());
}

TEST_P(WeakFaultTest, StandingFaultIsRefusedOnce) {
  grid.rise_time_ms = 3000;
  grid.duration_ms = 6000;
  EXPECT_THAT(collect_reports(), testing::ElementsAre("AB"));
}

TEST_P(WeakFaultTest, FaultUnderTheCurrentOfTheLinesReactorsIsReported) {
  grid.reactor_mvar = 120;
  grid.fault_resistance_pu = 1.4;
  grid.clearing_ms = grid.inception_ms + 90;
  EXPECT_THAT(collect_reports(), testing::ElementsAre("AB"));
  grid.faulted_phase_count = 0;
  EXPECT_THAT(collect_reports(), testing::IsEmpty());
}

TEST_P(WeakFaultTest, FaultUnderAQuarterOfTheUncertainShuntCurrentIsReported) {
  grid.reactor_mvar = 300;
  grid.fault_resistance_pu = 1.4;
  EXPECT_THAT(collect_reports(), testing::Contains("AB"));
}

TEST_P(WeakFaultTest, FaultBesideLargeReactorsIsReportedInAnyNumberOfPhases) {
  grid.reactor_mvar = 300;
  grid.fault_resistance_pu = 2.3;
  grid.duration_ms = 1100;
  for (const auto& fault : {std::pair{1, 0}, {2, 0}, {3, 0}, {1, 400}, {2, 400}}) {
    std::tie(grid.faulted_phase_count, grid.rise_time_ms) = fault;
    EXPECT_THAT(collect_reports(), testing::ElementsAre("AB")) << fault.first << " phases in " << fault.second << " ms";
  }
}

TEST_P(WeakFaultTest, LineWithLargeReactorsIsNotReportedForLoadAndVtErrors) {
  grid.reactor_mvar = 300;
  grid.faulted_phase_count = 0;
  // 2 degrees, with the opposite sign in phase A.
  grid.distort_samples = [](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    for (std::size_t phase = 0; instrument.size() == 1 && phase < samples.size(); ++phase) {
      samples[phase] += (phase == 0 ? 0.035 : -0.035) * sample_leading_phasor(phase, time_ms);
    }
  };
  for (const double load_pu : {0.0, 0.5, 1.0, 2.0}) {
    grid.loads_pu.fill(load_pu);
    EXPECT_THAT(collect_reports(), testing::IsEmpty()) << "load " << load_pu;
  }
}

TEST_P(WeakFaultTest, FaultOfACableIsReportedDespiteABlownVtFuse) {
  grid.loads_pu = {0.4, 0.4};
  grid.distort_samples = [&](const std::string& instrument, std::size_t, double time_ms, PhaseSamples& samples) {
    const std::map<std::string, double> shares{{"AB@A", 0.5},      {"AB@B", 0.5},      {"BC@B", 0.5},     {"BC@C", 0.5},
                                               {"feeder@A", -0.5}, {"feeder@B", -1.0}, {"feeder@C", -0.5}};
    for (std::size_t phase = 0; shares.contains(instrument) && phase < samples.size(); ++phase) {
      samples[phase] += shares.at(instrument) * grid.line_susceptance_pu * sample_leading_phasor(phase, time_ms);
    }
    samples[1] = instrument == "B" && time_ms > 150 ? 0 : samples[1];
  };
  for (const auto& cable : {std::pair{1.2, 1.6}, {3.0, 0.9}}) {
    std::tie(grid.line_susceptance_pu, grid.fault_resistance_pu) = cable;
    for (const int phase_count : {0, 1}) {
      grid.faulted_phase_count = phase_count;
      const auto is_of_fault = testing::AllOf("AB", testing::Field(&ZoneEvent::delay_ms, testing::Gt(-33)));
      EXPECT_THAT(collect_reports(), testing::Contains(is_of_fault).Times(phase_count)) << "charging " << cable.first;
    }
  }
}

TEST_P(WeakFaultTest, BalancedFaultAtNormalVoltageTrips) {
  grid.faulted_phase_count = 3;
  EXPECT_THAT(collect_reports(), testing::AllOf(testing::Contains("AB"), testing::Each("AB")));
  expect_known_failure("a balanced fault under 2.3 pu is refused",
                       [&] { EXPECT_THAT(replay_radial_grid(grid).trips, testing::Contains("AB")); });
}

TEST_P(WeakFaultTest, GradualBalancedFaultIsReportedBesideLargeReactors) {
  grid.reactor_mvar = 300;
  grid.faulted_phase_count = 3;
  grid.fault_resistance_pu = 2.3;
  grid.rise_time_ms = 400;
  grid.duration_ms = 1100;
  EXPECT_THAT(collect_reports(), testing::Contains("AB"));
  for (const char* stations : {"A", "B", "AB"}) {
    connect_reactors(stations);
    EXPECT_THAT(collect_reports(), testing::ElementsAre("AB")) << "reactors at " << stations;
  }
}

TEST_P(WeakFaultTest, LoadedLineIsNotReportedInAnyStateOfItsReactors) {
  grid.reactor_mvar = 400;
  grid.faulted_phase_count = 0;
  grid.duration_ms = 400;
  for (const char* stations : {"", "A", "B", "AB"}) {
    for (const auto& [load_pu, error_radians] : {std::pair{0.0, 0.05}, {1.5, 0.05}, {1.5, -0.05}}) {
      grid.loads_pu.fill(load_pu);
      connect_reactors(stations, error_radians);
      EXPECT_THAT(collect_reports(), testing::IsEmpty()) << "reactors at " << stations << ", load " << load_pu;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Cores, WeakFaultTest, testing::Values(1, 2), testing::PrintToStringParamName());

}  // namespace
}  // namespace wabp
