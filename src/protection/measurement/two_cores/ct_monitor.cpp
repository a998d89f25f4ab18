#include "protection/measurement/two_cores/ct_monitor.hpp"

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// Two cores of class 5P differ by up to 2% and 2 degrees. The angle is a delay of a tenth of a tick.
constexpr double kAccuracyRatio = 0.05;
constexpr double kAccuracyStepRatio = 0.25;
/// A failed phase is in use again after this many ticks of agreement, at several times the noise.
constexpr int kRecoveryTickCount = 100;
constexpr double kRecoveryNoiseMultiple = 4;
/// A core that is still open reads less than this share of the other core's norm.
constexpr double kMinRepairedNormRatio = 0.8;
constexpr int kRefutationTickCount = 8;
/// After an interruption, the phasor of a saturated core reaches 0 first, but by less time and beside less current.
constexpr int kMissedCurrentTickCount = 20;
constexpr double kMissedCurrentNoiseMultiple = 10;
/// No instrument reads this much. The limit also rejects values that are not finite.
constexpr double kMaxCoreReadingPu = 1e6;
constexpr CoreMeasurement kNoReading;

bool is_usable(const CoreMeasurement& core) {
  double sum_pu = core.second_harmonic_pu + std::sqrt(sum_norms(core.current));
  for (std::size_t phase = 0; phase < core.current.size(); ++phase) {
    sum_pu += std::abs(core.increment[phase]) + core.distortion_pu[phase];
  }
  return core.is_valid && sum_pu < kMaxCoreReadingPu;
}

}  // namespace

bool CtMonitor::add_measurement(const TerminalMeasurement& measurement, const VoltageMonitor& voltage,
                                TerminalState state) {
  tick_ = voltage.get_tick();
  is_voltage_disturbed_ = voltage.is_disturbed();
  is_bus_dead_ = voltage.is_dead();
  const std::array<const CoreMeasurement*, kCoreCount> readings{&measurement, &*measurement.second_core};
  std::bitset<kCoreCount> unusable_cores;
  for (std::size_t index = 0; index < kCoreCount; ++index) {
    unusable_cores[index] = !is_usable(*readings[index]);
    cores_[index].add_reading(unusable_cores[index] ? kNoReading : *readings[index], voltage, state);
  }
  has_disagreement_ = false;
  if (unusable_cores.none()) {
    compare_increments(voltage);
    compare_cores(voltage);
  }
  if (failed_core_) {
    unusable_cores.set(*failed_core_);
  }
  unusable_core_ = unusable_cores.any() ? std::optional<std::size_t>(unusable_cores[0] ? 0 : 1) : std::nullopt;
  if (!has_disagreement_ && tick_ > last_disagreement_tick_ + kErrorHoldTime) {
    refutation_count_ = 0;
  }
  withdraw_refutation();
  excluded_core_ = unusable_core_ || refutation_count_ < kRefutationTickCount ? unusable_core_ : refuted_core_;
  if (excluded_core_) {
    preferred_core_ = 1 - *excluded_core_;
    last_unequal_ticks_.fill(tick_);
  }
  detect_missed_current();
  return !unusable_cores.all();
}

void CtMonitor::detect_missed_current() {
  bool has_missed_current = false;
  for (std::size_t phase = 0; has_disagreement_ && !unusable_core_ && phase < failed_phases_.size(); ++phase) {
    has_missed_current |= cores_[1 - preferred_core_].get_phase_magnitude(phase) < noise_pu_ &&
                          cores_[preferred_core_].get_phase_magnitude(phase) > kMissedCurrentNoiseMultiple * noise_pu_;
  }
  missed_current_count_ = has_missed_current ? std::min(missed_current_count_ + 1, kMissedCurrentTickCount) : 0;
  if (missed_current_count_ == kMissedCurrentTickCount) {
    suspected_open_core_ = 1 - preferred_core_;
  } else if (failed_phases_.none()) {
    suspected_open_core_.reset();
  }
}

/// A core refuted during a fault may only have saturated, so a change of the other core may be the CT's only failure.
void CtMonitor::withdraw_refutation() {
  if (!unusable_core_ && refutation_count_ >= kRefutationTickCount && was_voltage_disturbed_ &&
      !cores_[1 - *refuted_core_].is_settled()) {
    refutation_count_ = 0;
    refutable_from_ = tick_ + kMaxOffsetDuration;
  }
}

/// Returns a core whose waveform has changed in this tick, while the other core reads a steady load.
std::optional<std::size_t> CtMonitor::find_changed_core() const {
  for (std::size_t index = 0; index < kCoreCount; ++index) {
    const CoreMonitor& other = cores_[1 - index];
    if (get_max_value(cores_[index].get_reading().increment) > 2 * noise_pu_ &&
        get_max_value(other.get_reading().increment) < noise_pu_ / 2 && other.carries_current() &&
        !other.may_have_offset()) {
      return index;
    }
  }
  return std::nullopt;
}

void CtMonitor::compare_increments(const VoltageMonitor& voltage) {
  comparison_.add_readings(cores_, voltage);
  if (voltage.is_unchanged() && !voltage.is_disturbed() && tick_ > last_disagreement_tick_ + kErrorHoldTime) {
    first_changed_core_ = find_changed_core();
  }
  if (excluded_core_) {
    return;
  }
  if (const std::optional<std::size_t> index = comparison_.get_falsely_external_core()) {
    cores_[*index].copy_directions(cores_[1 - *index]);
  }
  // Later in a disagreement, a real change can look smaller on the failed core.
  const bool is_new = tick_ > last_disagreement_tick_ + kErrorHoldTime || tick_ < disagreement_start_ + kErrorHoldTime;
  if (comparison_.get_failed_core() && is_new) {
    has_disagreement_ = true;
    refuted_core_ = comparison_.get_failed_core();
    refutation_count_ = kRefutationTickCount;
  }
}

void CtMonitor::compare_cores(const VoltageMonitor& voltage) {
  const auto& [first, second] = cores_;
  difference_pu_ = 0;
  for (std::size_t phase = 0; phase < failed_phases_.size(); ++phase) {
    const Phasor first_current = first.get_reading().current[phase];
    const Phasor second_current = second.get_reading().current[phase];
    const auto [smaller_pu, larger_pu] =
        std::minmax({first.get_phase_magnitude(phase), second.get_phase_magnitude(phase)});
    const double tolerance_pu = noise_pu_ + kAccuracyRatio * larger_pu +
                                kAccuracyStepRatio * std::min(first.get_step(phase), second.get_step(phase));
    const double difference_pu = get_magnitude(first_current - second_current);
    difference_pu_ = std::max(difference_pu_, difference_pu);
    if (difference_pu > tolerance_pu && get_magnitude(first_current + second_current) > tolerance_pu) {
      last_unequal_ticks_[phase] = tick_;
    }
    if (difference_pu > tolerance_pu) {
      has_disagreement_ = true;
      failed_phases_.set(phase);
      agreement_counts_[phase] = 0;
    } else if (failed_phases_[phase] && smaller_pu > kRecoveryNoiseMultiple * noise_pu_) {
      failed_phases_[phase] = ++agreement_counts_[phase] < kRecoveryTickCount;
    }
  }
  if (failed_phases_.none()) {
    failed_core_.reset();
  }
  if (!has_disagreement_) {
    return;
  }
  // Under a light load, the failed core may have been repaired unnoticed, and the other may be failing now.
  if (failed_core_ && tick_ > last_disagreement_tick_ + kRecoveryTickCount * 1ms &&
      sum_norms(cores_[*failed_core_].get_reading().current) >
          kMinRepairedNormRatio * sum_norms(cores_[1 - *failed_core_].get_reading().current)) {
    failed_core_.reset();
  }
  if (tick_ > last_disagreement_tick_ + kErrorHoldTime) {
    disagreement_start_ = tick_;
    was_voltage_disturbed_ = false;
  }
  last_disagreement_tick_ = tick_;
  was_voltage_disturbed_ |= voltage.is_disturbed();
}

/// Returns a core that reads nothing beside a steady current in the other, unless that current may be spurious.
std::optional<std::size_t> CtMonitor::find_open_core(std::optional<std::size_t> balanced_core) const {
  for (std::size_t index = 0; index < kCoreCount; ++index) {
    const CoreMonitor& other = cores_[1 - index];
    // A healthy core of a dead bus reads 0 too, so only its own earlier change refutes it.
    const bool feeds_dead_bus = is_bus_dead_ && first_changed_core_ == index;
    if (balanced_core != 1 - index && !feeds_dead_bus) {
      continue;
    }
    for (std::size_t phase = 0; phase < failed_phases_.size(); ++phase) {
      if (get_magnitude(cores_[index].get_reading().current[phase]) < noise_pu_ && other.is_settled() &&
          get_magnitude(other.get_reading().current[phase]) > kRecoveryNoiseMultiple * noise_pu_) {
        return index;
      }
    }
  }
  return std::nullopt;
}

bool CtMonitor::may_hide_infeed(std::size_t balanced_core, bool has_onset) const {
  const ThreePhase& current = cores_[balanced_core].get_reading().current;
  const ThreePhase& other_current = cores_[1 - balanced_core].get_reading().current;
  const ThreePhase difference = subtract_phasors(current, other_current);
  const std::size_t phase =
      wabp::find_largest_phase({std::norm(difference[0]), std::norm(difference[1]), std::norm(difference[2])});
  return get_magnitude(current[phase]) <
         noise_pu_ + (has_onset ? (1 + kAccuracyRatio) * get_magnitude(other_current[phase]) : 0);
}

/// An old disagreement says nothing about a fault that has just begun.
bool CtMonitor::may_be_in_fault() const {
  return is_voltage_disturbed_ || (was_voltage_disturbed_ && tick_ <= disagreement_start_ + kMaxFaultDuration);
}

void CtMonitor::select_core(std::optional<std::size_t> balanced_core, bool is_conclusive, bool is_ambiguous) {
  if (!has_disagreement_ || unusable_core_) {
    favored_since_ = Tick::max();
    return;
  }
  if (excluded_core_) {
    failed_core_ = may_be_in_fault() ? std::nullopt : excluded_core_;
    return;
  }
  std::optional<std::size_t> refuted_core = find_open_core(balanced_core);
  if (!refuted_core && balanced_core && is_conclusive) {
    refuted_core = 1 - *balanced_core;
  }
  refutation_count_ =
      refuted_core && refuted_core == refuted_core_ && tick_ >= refutable_from_ ? refutation_count_ + 1 : 0;
  refuted_core_ = refuted_core;
  const bool is_favored = balanced_core == preferred_core_ && !is_ambiguous && !is_voltage_disturbed_;
  favored_since_ = is_favored ? std::min(favored_since_, tick_) : Tick::max();
  if (balanced_core) {
    preferred_core_ = *balanced_core;
  } else if (std::ranges::max(last_unequal_ticks_) == tick_) {
    // A core reads less while it opens, reverses or saturates.
    preferred_core_ = sum_norms(cores_[0].get_reading().current) > sum_norms(cores_[1].get_reading().current) ? 0 : 1;
  }
  // A bus fault can balance the sum with the wrong core, so the sum decides only where there was no fault.
  if (favored_since_ <= tick_ - kErrorHoldTime && !may_be_in_fault()) {
    failed_core_ = 1 - preferred_core_;
  }
}

std::optional<std::size_t> CtMonitor::find_failed_core() const {
  const bool is_standing = has_disagreement_ && tick_ > disagreement_start_ + kMaxFaultDuration;
  if (is_standing) {
    return 1 - preferred_core_;
  }
  return unusable_core_ ? unusable_core_ : suspected_open_core_;
}

std::optional<std::size_t> CtMonitor::find_rejected_core() const {
  return has_disagreement_ || excluded_core_ ? std::optional(1 - preferred_core_) : find_failed_core();
}

PhaseSet CtMonitor::find_matching_phases() const { return find_recovered_phases(tick_, last_unequal_ticks_); }

PhaseSet CtMonitor::find_undistorted_phases() const {
  return ~(get_core(0).get_distorted_phases() | get_core(1).get_distorted_phases());
}

}  // namespace wabp
