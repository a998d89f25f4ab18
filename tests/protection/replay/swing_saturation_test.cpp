#include <gmock/gmock.h>
#include <numbers>

#include "platform/adapters/simulated/magnetizing_branch.hpp"
#include "protection/replay/radial_grid_replay.hpp"

namespace wabp {
namespace {

/// Sources at A and C swing against each other, and the current between them saturates both cores of some CTs.
struct SwingCase {
  static constexpr double kStartMs = 300;

  /// Of each source and of each line.
  Phasor impedance_pu{0.001, 0.01};
  double slip_hz = 1;
  double initial_angle_radians = 0.05;
  /// The angle oscillates with this amplitude. Without it, the poles slip.
  std::optional<double> amplitude_radians{};
  /// By instrument. The other CTs are linear.
  std::map<std::string, double> knees_pu{};

  double compute_angle(double time_ms) const {
    const double slip_radians = 2 * std::numbers::pi * slip_hz * std::max(time_ms - kStartMs, 0.0) / 1000;
    return initial_angle_radians +
           (amplitude_radians ? *amplitude_radians * (1 - std::cos(slip_radians)) / 2 : slip_radians);
  }

  /// Returns what the swing adds to the phasor of `instrument`.
  Phasor compute_change(const std::string& instrument, double time_ms) const {
    const Phasor current = (1.0 - std::polar(1.0, -compute_angle(time_ms))) / (4.0 * impedance_pu);
    const double station_index = instrument.back() - 'A';
    if (instrument.size() == 1) {
      return -(station_index + 1) * impedance_pu * current;
    }
    if (instrument.starts_with("feeder")) {
      return (station_index - 1) * current;
    }
    return instrument.front() == instrument.back() ? current : -current;
  }
};

/// Adds `swing` to the loads and the fault of `grid`.
RadialGridOutcome replay_swing(const SwingCase& swing, RadialGridCase grid) {
  grid.source_impedance_pu = grid.line_impedance_pu = swing.impedance_pu;
  std::map<std::pair<std::string, std::size_t>, std::vector<MagnetizingBranch>> cores;
  grid.distort_samples = [&](const std::string& instrument, std::size_t core, double time_ms, PhaseSamples& samples) {
    const Phasor change = swing.compute_change(instrument, time_ms);
    for (std::size_t phase = 0; phase < samples.size(); ++phase) {
      const double angle = 2 * std::numbers::pi * (time_ms / 20 - static_cast<double>(phase) / 3);
      samples[phase] += (change * std::polar(std::numbers::sqrt2, angle)).real();
      if (const auto knee = swing.knees_pu.find(instrument); knee != swing.knees_pu.end()) {
        MagnetizingBranch& branch = cores.try_emplace({instrument, core}, samples.size()).first->second[phase];
        samples[phase] -= knee->second * branch.advance_flux(samples[phase] / knee->second, std::numbers::pi / 40);
      }
    }
  };
  return replay_radial_grid(grid);
}

TEST(SwingSaturationTest, PoleSlipTripsNothing) {
  for (const char* instrument : {"AB@B", "AB@A", "feeder@C"}) {
    for (const double slip_hz : {0.5, 1.0, 2.0}) {
      const SwingCase swing{.slip_hz = slip_hz, .knees_pu = {{instrument, 32}}};
      EXPECT_THAT(replay_swing(swing, {.faulted_phase_count = 0, .duration_ms = 1400}).trips, testing::IsEmpty())
          << instrument << " at " << slip_hz << " Hz";
    }
  }
}

TEST(SwingSaturationTest, StableSwingTripsNothing) {
  for (const double slip_hz : {0.5, 1.0}) {
    const SwingCase swing{.slip_hz = slip_hz, .amplitude_radians = 1.9, .knees_pu = {{"AB@B", 32}}};
    EXPECT_THAT(replay_swing(swing, {.faulted_phase_count = 0, .duration_ms = 1500}).trips, testing::IsEmpty())
        << slip_hz << " Hz";
  }
}

TEST(SwingSaturationTest, DeepSaturationTripsNoLine) {
  SwingCase swing{.impedance_pu = {0.00118, 0.0118}, .slip_hz = 0.45, .initial_angle_radians = 0.55};
  for (const double knee_pu : {14.5, 15.0, 15.7, 16.5, 17.0, 18.0}) {
    swing.knees_pu = {{"AB@A", knee_pu}};
    EXPECT_THAT(replay_swing(swing, {.faulted_phase_count = 0, .duration_ms = 800}).trips, testing::IsEmpty())
        << "knee " << knee_pu << " pu";
  }
}

TEST(SwingSaturationTest, FaultDuringASwingTrips) {
  for (const auto& [position, zone] : {std::pair(0.5, "AB"), std::pair(1.0, "B 220kV")}) {
    EXPECT_THAT(replay_swing({}, {.fault_position = position, .inception_ms = 450}).trips,
                testing::ElementsAre(testing::AllOf(zone, testing::Field(&ZoneEvent::delay_ms, testing::Gt(0)))));
  }
}

}  // namespace
}  // namespace wabp
