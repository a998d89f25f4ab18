#include "platform/adapters/phasor/impulse_detector.hpp"

#include <numbers>
#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// A pulse has ended when it has fallen to this share of its peak.
constexpr double kPulseEndRatio = 0.3;
/// A pulse starts on top of another event's increment at a step of this multiple of the recent steps.
constexpr double kMinFrontStepRatio = 3;
constexpr double kStepTimeConstantS = 0.01;
/// Limits an impulse's area divided by its peak. That of a half wave is 5.3 ms at 60 Hz.
constexpr double kMaxImpulseWidthS = 0.0015;
/// The same for a switching surge, which is a half sine of up to 3 ms: at its end, and at its peak.
constexpr double kMaxSurgeWidthS = 0.002;
constexpr double kMaxRisingSurgeWidthS = 0.001;
/// In per unit: 2 kA at 800 kV. A saturated CT gives larger pulses of that width, which mostly rise for longer.
constexpr double kMaxSurgePeak = 28;
/// In per unit. A pulse that adds less to the phasor is noise.
constexpr double kMinImpulseFundamental = 0.01;
/// The filter's DC offset rejection multiplies an impulse by up to this, and its tail adds up to 40%.
constexpr double kOffsetRejectionGain = 1.6;
constexpr double kImpulseErrorGain = 2.25;

}  // namespace

void ImpulseDetector::add_increment(Timestamp time, Duration interval, double increment) {
  if (!impulses_.empty() && time > impulses_.front().end_time + window_length_) {
    impulses_.erase(impulses_.begin());
    update_phasor_error();
  }
  const double interval_s = std::chrono::duration<double>(interval).count();
  const double previous = std::exchange(previous_increment_, increment);
  const double step = std::abs(increment - previous);
  const bool is_front = step > kMinFrontStepRatio * max_step_;
  max_step_ = std::max(step, max_step_ * (1 - interval_s / kStepTimeConstantS));
  if (is_front || (increment - baseline_) * peak_ < kPulseEndRatio * peak_ * peak_) {
    end_pulse(time);
    baseline_ = is_front ? previous : 0;
  }
  const double value = increment - baseline_;
  const bool is_tail = !is_front && peak_ == 0 && increment * previous > increment * increment;
  if (!is_tail) {
    peak_ = std::abs(value) > std::abs(peak_) ? value : peak_;
    area_ += value * interval_s;
  }
  const auto is_narrower_than = [this](double width_s) { return std::abs(area_) < width_s * std::abs(peak_); };
  has_surge_rise_ = value == peak_ ? is_narrower_than(kMaxRisingSurgeWidthS + interval_s) : has_surge_rise_;
  // The waveform may never return to the baseline of a longer pulse.
  baseline_ = is_narrower_than(kMaxSurgeWidthS) ? baseline_ : 0;
  // A surge that still flows must restrain too, because a line can trip before it ends.
  const bool may_be_surge = value == peak_ ? has_surge_rise_ : is_narrower_than(kMaxSurgeWidthS);
  const double magnitude = std::abs(compute_fundamental(area_));
  flowing_error_ = may_be_surge && magnitude >= kMinImpulseFundamental ? kOffsetRejectionGain * magnitude : 0;
}

double ImpulseDetector::compute_fundamental(double area) const { return std::numbers::sqrt2 * frequency_hz_ * area; }

void ImpulseDetector::end_pulse(Timestamp time) {
  const double area = std::exchange(area_, 0);
  const double magnitude = compute_fundamental(area);
  const double max_width_s = std::abs(peak_) < kMaxSurgePeak || has_surge_rise_ ? kMaxSurgeWidthS : kMaxImpulseWidthS;
  if (area / std::exchange(peak_, 0) > max_width_s || std::abs(magnitude) < kMinImpulseFundamental) {
    return;
  }
  const Phasor fundamental = magnitude * compute_reference_rotation(frequency_hz_, time);
  if (impulses_.size() < impulses_.capacity()) {
    impulses_.push_back({time, fundamental});
  } else {
    impulses_.back() = {time, impulses_.back().fundamental + fundamental};
  }
  update_phasor_error();
}

/// The pulses of an oscillation cancel, so they are added as phasors. One cycle after an impulse, the increment holds
/// its negative while the filter still responds to it, so each partial sum counts.
void ImpulseDetector::update_phasor_error() {
  phasor_error_ = 0;
  Phasor sum;
  for (const Impulse& impulse : impulses_) {
    sum += impulse.fundamental;
    phasor_error_ = std::max(phasor_error_, kImpulseErrorGain * get_magnitude(sum));
  }
}

}  // namespace wabp
