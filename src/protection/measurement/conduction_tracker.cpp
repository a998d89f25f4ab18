#include "protection/measurement/conduction_tracker.hpp"

#include <algorithm>

#include "common/core/current_samples.hpp"
#include "common/core/phasor_math.hpp"
#include "protection/measurement/bus_sample.hpp"

namespace wabp {
namespace {

/// Of its phasor: the least tick current of a conducting pole. The subsidence current of a saturated CT is smaller.
constexpr double kMinConductingShare = 0.1;
/// Longer than a zero crossing of a tick current's ripple, and than the pause of a saturated CT's reading.
constexpr std::chrono::milliseconds kZeroCrossingTimeout = 3ms;
constexpr std::chrono::milliseconds kSaturationPauseTimeout = 10ms;
/// Of its phasor: the harmonics of a CT whose reading may have such pauses.
constexpr double kMinPausingDistortion = 0.3;
/// The phasors of all ends hold an interrupted load for this long, with a clock error of up to a tick.
constexpr std::chrono::milliseconds kLoadDecayTime = kFilterSettlingTime + 2ms;

/// Returns for how long the reading proves that `pole` conducts; 0 if it shows no current.
std::chrono::milliseconds compute_pole_conduction_time(const CoreMeasurement& core, std::size_t pole,
                                                       double detector_pu, double min_phasor_pu) {
  const double norm = std::norm(core.current[pole]);
  if (norm < min_phasor_pu * min_phasor_pu ||
      std::norm(core.tick_current[pole]) <=
          std::max(detector_pu * detector_pu, kMinConductingShare * kMinConductingShare * norm)) {
    return 0ms;
  }
  if (core.distortion_pu[pole] * core.distortion_pu[pole] > kMinPausingDistortion * kMinPausingDistortion * norm) {
    return kSaturationPauseTimeout;
  }
  return core.second_harmonic_pu == 0 ? 1ms : kZeroCrossingTimeout;
}

}  // namespace

std::chrono::milliseconds compute_conduction_time(const TerminalMeasurement& reading, double detector_pu,
                                                  double min_phasor_pu) {
  const bool has_second_core = reading.second_core && reading.second_core->is_valid;
  const CoreMeasurement& second = has_second_core ? *reading.second_core : reading;
  const CoreMeasurement& first = reading.is_valid ? reading : second;
  std::chrono::milliseconds time{};
  for (std::size_t pole = 0; reading.is_metered && first.is_valid && pole < first.current.size(); ++pole) {
    const auto [shorter, longer] =
        std::minmax({compute_pole_conduction_time(first, pole, detector_pu, min_phasor_pu),
                     compute_pole_conduction_time(second, pole, detector_pu, min_phasor_pu)});
    time = shorter > 0ms ? std::max(time, longer) : time;
  }
  return time;
}

Conduction ConductionTracker::add_reading(Tick tick, const TerminalMeasurement& reading, bool feeds_fault,
                                          bool may_be_idle) {
  // The phasor shows a smaller current than the tick current does, whose noise is larger.
  interruption_tick_ = std::max(interruption_tick_, tick + compute_conduction_time(reading, 0, pickup_pu_));
  const bool is_paused = tick >= interruption_tick_;
  if (is_paused && tick > last_pause_tick_ + hold_time_) {
    pause_start_ = tick;
    has_interrupted_load_ = get_max_magnitude(reading.current) > 2 * pickup_pu_;
    has_interrupted_fault_ = feeds_fault;
  }
  has_interrupted_fault_ &= reading.is_breaker_closed || tick < pause_start_ + hold_time_;
  last_pause_tick_ = is_paused ? tick : last_pause_tick_;
  if (is_paused) {
    // A position that has not followed the interruption of a fault may be stuck.
    return reading.is_breaker_closed && may_be_idle && !has_interrupted_fault_ ? Conduction::idle_and_closed
                                                                               : Conduction::idle;
  }
  if (tick > last_pause_tick_ + hold_time_) {
    return Conduction::steady;
  }
  if (has_interrupted_fault_ && tick < pause_start_ + hold_time_) {
    return Conduction::resumed_after_fault;
  }
  if (has_interrupted_load_ && tick < pause_start_ + kLoadDecayTime) {
    return Conduction::resumed_after_load;
  }
  return tick < last_pause_tick_ + kPersistenceTickCount * 1ms ? Conduction::rising : Conduction::resumed;
}

}  // namespace wabp
