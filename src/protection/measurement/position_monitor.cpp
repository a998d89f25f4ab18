#include "protection/measurement/position_monitor.hpp"

#include <algorithm>
#include <utility>

#include "common/core/terminal_ratings.hpp"

namespace wabp {
namespace {

/// Of its phasor: the least tick current of a conducting pole. The subsidence current of a saturated CT is smaller.
constexpr double kMinConductingShare = 0.1;
/// Longer than a zero crossing of a tick current's ripple, and than the pause of a saturated CT's reading.
constexpr std::chrono::milliseconds kZeroCrossingTimeout = 3ms;
constexpr std::chrono::milliseconds kSaturationPauseTimeout = 10ms;
/// Of its phasor: the harmonics of a CT whose reading may have such pauses.
constexpr double kMinPausingDistortion = 0.3;

/// Returns for how long the reading proves that `pole` conducts; 0 if it shows no current.
std::chrono::milliseconds compute_conduction_time(const CoreMeasurement& core, std::size_t pole, double detector_pu) {
  const double norm = std::norm(core.current[pole]);
  if (std::norm(core.tick_current[pole]) <=
      std::max(detector_pu * detector_pu, kMinConductingShare * kMinConductingShare * norm)) {
    return 0ms;
  }
  if (core.distortion_pu[pole] * core.distortion_pu[pole] > kMinPausingDistortion * kMinPausingDistortion * norm) {
    return kSaturationPauseTimeout;
  }
  return core.second_harmonic_pu == 0 ? 1ms : kZeroCrossingTimeout;
}

/// The same for any pole. Every valid core must show the current, so that a failed one cannot falsify the position.
std::chrono::milliseconds compute_conduction_time(const TerminalMeasurement& reading, double detector_pu) {
  const bool has_second_core = reading.second_core && reading.second_core->is_valid;
  const CoreMeasurement& second = has_second_core ? *reading.second_core : reading;
  const CoreMeasurement& first = reading.is_valid ? reading : second;
  std::chrono::milliseconds time{};
  for (std::size_t pole = 0; reading.is_metered && first.is_valid && pole < first.current.size(); ++pole) {
    const auto [shorter, longer] = std::minmax(
        {compute_conduction_time(first, pole, detector_pu), compute_conduction_time(second, pole, detector_pu)});
    time = shorter > 0ms ? std::max(time, longer) : time;
  }
  return time;
}

}  // namespace

PositionMonitor::PositionMonitor(const SubstationConfig& config) {
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (const TerminalConfig& terminal = config.terminals[index]; !terminal.opposite_of) {
      breakers_.push_back({index, derive_thresholds_pu(terminal, get_base_kv(config, terminal)).detector});
    }
  }
  corrected_.buses.reserve(config.buses.size());
  corrected_.terminals.reserve(config.terminals.size());
}

void PositionMonitor::add_measurement(const Measurement& measurement) {
  bool has_contradiction = false;
  for (Breaker& breaker : breakers_) {
    if (breaker.terminal_index >= measurement.terminals.size()) {
      continue;
    }
    const TerminalMeasurement& reading = measurement.terminals[breaker.terminal_index];
    breaker.interruption_tick =
        std::max(breaker.interruption_tick, measurement.tick + compute_conduction_time(reading, breaker.detector_pu));
    // A current that begins after the interruption may be induced in an earthed line, so it closes no breaker.
    breaker.is_closed =
        reading.is_breaker_closed || (breaker.is_closed && measurement.tick < breaker.interruption_tick);
    if (breaker.is_closed && !reading.is_breaker_closed) {
      if (!std::exchange(has_contradiction, true)) {
        corrected_ = measurement;
      }
      corrected_.terminals[breaker.terminal_index].is_breaker_closed = true;
    }
  }
  contradiction_start_ = has_contradiction ? std::min(contradiction_start_, measurement.tick) : Tick::max();
}

void PositionMonitor::reset_state() {
  for (Breaker& breaker : breakers_) {
    breaker = {breaker.terminal_index, breaker.detector_pu};
  }
  contradiction_start_ = Tick::max();
}

}  // namespace wabp
