#include "platform/adapters/simulated/ct_core.hpp"

namespace wabp {
namespace {

constexpr double kMaxKneeRatio = 0.8;
/// Of the flux between the load's peak and the knee.
constexpr double kMaxRemanence = 0.6;

}  // namespace

CtCore::CtCore(const Instrument& instrument, double frequency_hz, const Random& saturation_random)
    : instrument_(instrument),
      random_(saturation_random),
      frequency_hz_(frequency_hz),
      knee_ratio_(random_.draw_uniform(kMinKneeRatio, kMaxKneeRatio)),
      estimator_(make_estimator_settings(frequency_hz)) {}

void CtCore::draw_initial_flux(const StateTap& tap, double knee_pu) {
  for (std::size_t phase = 0; phase < branches_.size(); ++phase) {
    // The flux lags the current by 90 degrees.
    const Phasor load_flux =
        instrument_.get_state(tap).get_phasor(phase) * tap.phasor_weight / (std::numbers::sqrt2 * knee_pu);
    const double margin = std::max(1 - std::abs(load_flux), 0.0);
    branches_[phase] = MagnetizingBranch(std::clamp(load_flux.imag(), -1.0, 1.0) +
                                         margin * random_.draw_uniform(-kMaxRemanence, kMaxRemanence));
  }
}

void CtCore::simulate_tick(const StateHistory& history, Tick tick, Duration clock_offset) {
  if (std::exchange(last_simulated_tick_, tick) == tick) {
    return;
  }
  const double angle = 2 * std::numbers::pi * frequency_hz_ * to_milliseconds(kSimulatedSampleInterval) / 1000;
  for (std::size_t index = 0; index < excitation_.size(); ++index) {
    const Timestamp time = get_sample_time(tick - clock_offset, index);
    const StateTap tap = history.make_sample_tap(time);
    const double knee_pu = knee_ratio_ * instrument_.get_state(tap).get_saturating_current_pu();
    if (!std::exchange(is_saturable_, knee_pu > 0) && is_saturable_) {
      draw_initial_flux(history.make_sample_tap(time - kSimulatedSampleInterval), knee_pu);
      linear_until_ =
          time + 1ms * instrument_.get_state(tap).ct_condition.value_or(CtCondition{}).min_time_to_saturate_ms;
    }
    excitation_[index] = {};
    for (std::size_t phase = 0; is_saturable_ && phase < branches_.size(); ++phase) {
      const double primary_current = instrument_.compute_intact_value(tap, phase) / knee_pu;
      if (time < linear_until_) {
        branches_[phase].advance_linear_flux(primary_current, angle);
      } else {
        excitation_[index][phase] =
            instrument_.get_failure_gain(tap, phase) * knee_pu * branches_[phase].advance_flux(primary_current, angle);
      }
    }
  }
  update_estimate(tick);
}

void CtCore::update_estimate(Tick tick) {
  const auto window = std::chrono::ceil<std::chrono::milliseconds>(estimator_.get_window_length()) + 1ms;
  if (excitation_ != TickSamples{}) {
    last_excited_tick_ = tick;
  } else if (!estimate_ || tick >= last_excited_tick_ + window) {
    estimate_.reset();
    return;
  }
  if (!estimate_ || estimator_.get_last_sample_time() != tick - 1ms) {
    estimator_.clear_samples();
    for (Tick earlier = tick - window; earlier < tick; earlier += 1ms) {
      add_tick_samples(estimator_, earlier, {});
    }
  }
  add_tick_samples(estimator_, tick, excitation_);
  estimate_ = estimator_.estimate_phasors(tick);
}

}  // namespace wabp
