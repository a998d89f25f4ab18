#include "adapters/phasor/impulse_detector.hpp"

#include <numbers>
#include <utility>

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

/// A pulse has ended when it has fallen to this share of its peak.
constexpr double kPulseEndRatio = 0.3;
/// Limits an impulse's area divided by its peak. That of a half wave is 5.3 ms at 60 Hz.
constexpr double kMaxImpulseWidthS = 0.0015;
/// The same for a switching surge, which is a half sine of up to 3 ms: at its end, and at its peak.
constexpr double kMaxSurgeWidthS = 0.002;
constexpr double kMaxRisingSurgeWidthS = 0.001;
/// In per unit: 2 kA at 800 kV. A saturated CT repeats larger pulses of that width, so only an event's first counts,
/// and only while it flows.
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
  if (large_pulse_expiry_ && time > *large_pulse_expiry_) {
    large_pulse_expiry_.reset();
  }
  if (increment * peak_ < kPulseEndRatio * peak_ * peak_) {
    end_pulse(time);
  }
  const double previous = std::exchange(previous_increment_, increment);
  const bool is_tail = peak_ == 0 && increment * previous > increment * increment;
  const double interval_s = std::chrono::duration<double>(interval).count();
  if (!is_tail) {
    peak_ = std::abs(increment) > std::abs(peak_) ? increment : peak_;
    area_ += increment * interval_s;
  }
  // A surge that still flows must restrain too, because a line can trip before it ends.
  const double max_width_s = increment == peak_ ? kMaxRisingSurgeWidthS + interval_s : kMaxSurgeWidthS;
  const bool may_be_surge =
      (std::abs(peak_) < kMaxSurgePeak || !large_pulse_expiry_) && std::abs(area_) < max_width_s * std::abs(peak_);
  const double magnitude = std::abs(compute_fundamental(area_));
  flowing_error_ = may_be_surge && magnitude >= kMinImpulseFundamental ? kOffsetRejectionGain * magnitude : 0;
}

double ImpulseDetector::compute_fundamental(double area) const { return std::numbers::sqrt2 * frequency_hz_ * area; }

void ImpulseDetector::end_pulse(Timestamp time) {
  const double area = std::exchange(area_, 0);
  const double magnitude = compute_fundamental(area);
  const double max_width_s = std::abs(peak_) < kMaxSurgePeak ? kMaxSurgeWidthS : kMaxImpulseWidthS;
  if (std::abs(peak_) >= kMaxSurgePeak) {
    large_pulse_expiry_ = time + window_length_;
  }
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
