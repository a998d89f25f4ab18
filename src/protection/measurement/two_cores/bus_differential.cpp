#include "protection/measurement/two_cores/bus_differential.hpp"

#include <numeric>
#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// The errors of class 5P, as a share of the sum of the currents and of their steps.
constexpr double kClassErrorRatio = 0.025;
constexpr double kClassErrorStepRatio = 0.1;
constexpr double kBalancedPickupRatio = 0.85;

/// The increments of a bus fault all have one sign, so their sum equals that of their magnitudes.
constexpr double kIncrementalSlope = 0.3;
constexpr double kInternalRatio = 0.8;
constexpr double kDocumentedPickupMultiple = 2;
/// In each tick. It restrains the element through the zero crossings of a through current.
constexpr double kPeakRetention = 0.85;
/// The peak of an exciting current, over the RMS value of its fundamental.
constexpr double kOffsetLossCrestFactor = 2;
constexpr int kIncrementalTickCount = 2;
/// From an event to its last onset.
constexpr std::chrono::milliseconds kMaxLinearAge = 3ms;

/// Within this time of its first mismatch, a swing's CT loses no more at any instant than its RMS current.
constexpr std::chrono::milliseconds kMaxSlightSaturationAge = 10ms;

constexpr std::size_t kMaxExchangedCores = 4;

constexpr int kPhasorTickCount = 4;
constexpr int kSecureTickCount = kErrorHoldTime.count();
constexpr double kSecureSlope = 0.8;
/// A DC offset can take a fifth of the fundamental from a core with only 4% of distortion.
constexpr double kUnnoticedLossRatio = 0.5;
/// A core that chops or is blocked by a DC offset errs by about that offset, which is at most half of the peak.
constexpr double kOffsetErrorRatio = 0.5;
/// Between its saturations, a CT reads at least the inverse share of its current.
constexpr double kMaxLossPeakMultiple = 5;
/// The current that a saturated CT loses is at least at a right angle to its reading.
constexpr double kMinInfeedCosine = 0.5;
/// What class errors and noise leave of a reversed core's mismatch once its sign is corrected.
constexpr double kMaxReversalResidual = 0.15;

/// Returns the least magnitude of the sum of `get_value` over the cores `core_index` of `cts`, if the CTs whose cores
/// disagree may contribute either core.
template <class ValueGetter>
double compute_least_sum(std::span<const CtMonitor> cts, std::size_t core_index, ValueGetter get_value) {
  Phasor sum;
  StaticVector<Phasor, kMaxExchangedCores> changes;
  for (const CtMonitor& ct : cts) {
    const Phasor value = get_value(ct.get_core(core_index));
    sum += value;
    if (ct.has_disagreement() && changes.size() < kMaxExchangedCores) {
      changes.push_back(get_value(ct.get_core(1 - core_index)) - value);
    }
  }
  double least_pu = get_magnitude(sum);
  for (unsigned selection = 1; selection < 1U << changes.size(); ++selection) {
    Phasor changed_sum = sum;
    for (std::size_t index = 0; index < changes.size(); ++index) {
      changed_sum += (selection >> index & 1U) != 0 ? changes[index] : 0;
    }
    least_pu = std::min(least_pu, get_magnitude(changed_sum));
  }
  return least_pu;
}

/// Returns whether the bus section is balanced if a CT's only remaining core has reversed. The latest tick shows that
/// before the phasors do.
bool is_balanced_by_reversal(std::span<const CtMonitor> cts, std::size_t core_index, std::size_t phase) {
  const auto get_current = [&](const CtMonitor& ct) {
    return ct.get_core(core_index).get_reading().tick_current[phase];
  };
  const Phasor sum = std::transform_reduce(cts.begin(), cts.end(), Phasor{}, std::plus{}, get_current);
  return std::ranges::any_of(cts, [&](const CtMonitor& ct) {
    const double tolerance_pu = kMaxReversalResidual * get_magnitude(sum);
    // The other core may have opened too recently to be out of use.
    const bool is_other_open =
        get_magnitude(ct.get_core(1 - core_index).get_reading().tick_current[phase]) < tolerance_pu;
    return (ct.has_single_core() || is_other_open) && get_magnitude(sum - 2.0 * get_current(ct)) < tolerance_pu;
  });
}

}  // namespace

BusDifferential::BusDifferential(const ZoneSettings& settings, std::size_t core_index)
    : pickup_pu_(settings.pickup_milli_pu / 1000.0), slope_(settings.slope1_percent / 100.0), core_index_(core_index) {}

void BusDifferential::add_sample(std::span<const CtMonitor> cts, const VoltageMonitor& voltage, bool is_skewed_onset) {
  tick_ = voltage.get_tick();
  const std::array<Sums, 3> previous_sums = sums_;
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    // A local cannot alias the readings, and so stays in registers.
    Sums sums;
    for (const CtMonitor& ct : cts) {
      const CoreMonitor& core = ct.get_core(core_index_);
      const double current_pu = core.get_phase_magnitude(phase);
      sums.mismatch += core.get_reading().current[phase];
      sums.largest_pu = std::max(sums.largest_pu, current_pu);
      sums.largest_offset_pu = std::max(sums.largest_offset_pu, std::abs(core.get_reading().dc_offset[phase]));
      sums.offset_pu += core.get_reading().dc_offset[phase];
      sums.offset_restraint_pu += std::abs(core.get_reading().dc_offset[phase]);
      sums.restraint_pu += current_pu;
      sums.step_pu += core.get_step(phase);
      sums.increment_pu += core.get_reading().increment[phase];
      sums.increment_restraint_pu += std::abs(core.get_reading().increment[phase]);
    }
    const bool is_through = std::abs(sums.increment_pu) < kIncrementalSlope * sums.increment_restraint_pu;
    through_peaks_pu_[phase] =
        std::max(kOffsetRetention * through_peaks_pu_[phase], is_through ? sums.increment_restraint_pu / 2 : 0);
    recent_through_restraints_pu_[phase] =
        std::max(kPeakRetention * recent_through_restraints_pu_[phase], is_through ? sums.increment_restraint_pu : 0);
    sums.tolerance_pu = std::max(kBalancedPickupRatio * pickup_pu_, kClassErrorRatio * sums.restraint_pu) +
                        kClassErrorStepRatio * sums.step_pu;
    if (get_magnitude(sums.mismatch) > sums.tolerance_pu) {
      last_unbalanced_ticks_[phase] = tick_;
    }
    sums_[phase] = sums;
  }
  has_been_balanced_ |= is_balanced();
  update_external_latch(cts, voltage);
  external_until_ = is_skewed_onset ? tick_ + kExternalHoldTime : external_until_;
  is_external_by_own_cores_ |= is_skewed_onset;
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    const Sums& sums = sums_[phase];
    // The offsets of a bus fault all have one sign, so the part that cancels passes through.
    const bool is_through = may_be_external() && last_unbalanced_ticks_[phase] < tick_;
    offset_losses_[phase].update_bound(
        is_through ? sums.largest_offset_pu : (sums.offset_restraint_pu - std::abs(sums.offset_pu)) / 2,
        sums.largest_pu);
  }
  operating_phases_ = update_incremental_element(previous_sums);
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    operating_phases_[phase] = update_phasor_element(cts, phase) || operating_phases_[phase];
  }
}

void BusDifferential::update_external_latch(std::span<const CtMonitor> cts, const VoltageMonitor& voltage) {
  const Sums& sums = *std::ranges::max_element(sums_, {}, &Sums::increment_restraint_pu);
  double threshold_pu = 0;
  bool is_distorted = false;
  bool are_cores_matching = true;
  bool has_overcurrent = false;
  bool may_be_blocked = false;
  bool is_unipolar = false;
  for (const CtMonitor& ct : cts) {
    threshold_pu = std::max(threshold_pu, 2 * ct.get_core(core_index_).get_onset_threshold());
    is_distorted |= !ct.find_undistorted_phases().all();
    has_overcurrent |= ct.get_core(core_index_).has_overcurrent();
    is_unipolar |= ct.get_core(core_index_).is_unipolar();
    are_cores_matching &= ct.find_matching_phases().all();
    for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
      may_be_blocked |= ct.get_core(core_index_).may_be_blocked(phase);
    }
  }
  bool is_external = update_overload(cts) || voltage.follows_gap() || (is_unipolar && find_verified_phases().all());
  is_external_by_own_cores_ = is_external || has_measured_through_current();
  if (onsets_.detect_onset(tick_, sums.increment_restraint_pu, threshold_pu)) {
    const double ratio = std::abs(sums.increment_pu) / sums.increment_restraint_pu;
    const std::size_t phase = &sums - sums_.data();
    const auto get_increment = [phase](const CoreMonitor& core) { return core.get_reading().increment[phase]; };
    is_external_by_own_cores_ |= ratio < kIncrementalSlope;
    // With a failed core in each set, only a mixture of both shows that the bus section was balanced at the onset.
    is_external |= compute_least_sum(cts, core_index_, get_increment) < kIncrementalSlope * sums.increment_restraint_pu;
    // An earlier event's increments can delay an onset until a CT has saturated.
    const bool exceeds_through_current =
        sums.increment_restraint_pu > kMaxLossPeakMultiple * recent_through_restraints_pu_[phase];
    if (ratio > kInternalRatio && exceeds_through_current && are_cores_matching &&
        tick_ <= last_linear_tick_ + kMaxLinearAge) {
      external_until_ = {};
    }
  }
  // A steady through current has no increment, but holds its CTs at the knee for as long as it flows.
  const bool is_active = has_overcurrent || is_distorted || sums.increment_restraint_pu > threshold_pu;
  if (is_external || (may_be_external() && is_active)) {
    external_until_ = tick_ + kExternalHoldTime;
  }
  // A core that an overcurrent or a DC component holds at its knee can saturate at any time.
  if (are_cores_matching && !has_overcurrent && !is_unipolar && !may_be_blocked && find_verified_phases().all()) {
    last_linear_tick_ = tick_;
  }
}

/// A swing can saturate a CT without any onset.
bool BusDifferential::update_overload(std::span<const CtMonitor> cts) {
  if (find_verified_phases().all()) {
    const auto is_overloaded = [this](const CtMonitor& ct) { return ct.get_core(core_index_).is_overloaded(); };
    const double through_pu = std::ranges::max_element(sums_, {}, &Sums::restraint_pu)->restraint_pu / 2;
    overload_pu_ = std::ranges::any_of(cts, is_overloaded) ? through_pu : 0;
    last_verified_tick_ = tick_;
  }
  return tick_ > last_verified_tick_ + kMaxSlightSaturationAge && std::exchange(overload_pu_, 0) > 0;
}

/// Compares the means of the last two ticks, which hold less of a line's oscillations than one tick does.
PhaseSet BusDifferential::update_incremental_element(const std::array<Sums, 3>& previous_sums) {
  peak_restraint_pu_ *= kPeakRetention;
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    peak_restraint_pu_ = std::max(
        peak_restraint_pu_, (sums_[phase].increment_restraint_pu + previous_sums[phase].increment_restraint_pu) / 2);
  }
  PhaseSet phases;
  for (std::size_t phase = 0; phase < sums_.size() && !may_be_external(); ++phase) {
    phases[phase] =
        std::abs(sums_[phase].increment_pu + previous_sums[phase].increment_pu) / 2 >
        kDocumentedPickupMultiple * pickup_pu_ + std::max({kIncrementalSlope * peak_restraint_pu_, overload_pu_,
                                                           kOffsetLossCrestFactor * offset_losses_[phase].get_bound()});
  }
  incremental_count_ = phases.any() ? incremental_count_ + 1 : 0;
  return incremental_count_ >= kIncrementalTickCount ? phases : PhaseSet{};
}

bool BusDifferential::update_phasor_element(std::span<const CtMonitor> cts, std::size_t phase) {
  const Sums& sums = sums_[phase];
  const double mismatch_pu = get_magnitude(sums.mismatch);
  bool is_picked_up = last_unbalanced_ticks_[phase] == tick_ &&
                      mismatch_pu > std::max(pickup_pu_ + offset_losses_[phase].get_bound(), slope_ * sums.largest_pu);
  is_picked_up &= !may_be_external() ||
                  mismatch_pu > kDocumentedPickupMultiple * pickup_pu_ + kOffsetErrorRatio * through_peaks_pu_[phase];
  bool is_distorted = false;
  // A through current that grows slowly saturates a CT without an onset, and leaves increments below the mismatch.
  last_sudden_tick_ = is_picked_up && peak_restraint_pu_ > mismatch_pu ? tick_ : last_sudden_tick_;
  const bool may_be_saturated =
      is_picked_up && (may_be_external() || overload_pu_ > 0 || tick_ > last_sudden_tick_ + kExternalHoldTime);
  for (const CtMonitor& ct : may_be_saturated ? cts : std::span<const CtMonitor>{}) {
    const CoreMonitor& core = ct.get_core(core_index_);
    const Phasor current = core.get_reading().current[phase];
    if ((core.is_distorted(phase) || ct.get_preferred_core().may_be_blocked(phase)) &&
        mismatch_pu < kMaxLossPeakMultiple * core.get_recent_peak(phase)) {
      is_picked_up &= get_magnitude(current) > pickup_pu_ &&
                      project_phasor(current, sums.mismatch) > kMinInfeedCosine * get_magnitude(current) * mismatch_pu;
    }
    is_distorted |= core.is_distorted(phase);
    is_picked_up &= !core.may_have_offset() || mismatch_pu > kUnnoticedLossRatio * get_magnitude(current);
  }
  is_picked_up &= !is_distorted || mismatch_pu > kSecureSlope * sums.largest_pu;
  phasor_counts_[phase] = is_picked_up ? std::min(phasor_counts_[phase] + 1, kSecureTickCount) : 0;
  return phasor_counts_[phase] >= (is_distorted ? kSecureTickCount : kPhasorTickCount);
}

PhaseSet BusDifferential::find_balanceable_phases(std::span<const CtMonitor> cts) const {
  PhaseSet phases;
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    const auto get_current = [phase](const CoreMonitor& core) { return core.get_reading().current[phase]; };
    phases[phase] = compute_least_sum(cts, core_index_, get_current) <= sums_[phase].tolerance_pu ||
                    is_balanced_by_reversal(cts, 0, phase) || is_balanced_by_reversal(cts, 1, phase);
  }
  return phases;
}

bool BusDifferential::is_unbalanced_by_other_core(const CtMonitor& ct) const {
  const ThreePhase change = subtract_phasors(ct.get_core(1 - core_index_).get_reading().current,
                                             ct.get_core(core_index_).get_reading().current);
  for (std::size_t phase = 0; phase < sums_.size(); ++phase) {
    if (get_magnitude(sums_[phase].mismatch + change[phase]) > sums_[phase].tolerance_pu) {
      return true;
    }
  }
  return false;
}

PhaseSet BusDifferential::find_verified_phases() const { return find_recovered_phases(tick_, last_unbalanced_ticks_); }

bool BusDifferential::would_reveal_failure(const CoreMonitor& core) const {
  return 2 * get_min_magnitude(core.get_reading().current) >
         std::ranges::max_element(sums_, {}, &Sums::tolerance_pu)->tolerance_pu;
}

bool BusDifferential::exceeds_documented_pickup() const {
  return get_mismatch(PhaseSet{}.set()) > kDocumentedPickupMultiple * kBalancedPickupRatio * pickup_pu_;
}

double BusDifferential::get_mismatch(PhaseSet phases) const {
  double mismatch_pu = 0;
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    mismatch_pu = phases[phase] ? std::max(mismatch_pu, get_magnitude(sums_[phase].mismatch)) : mismatch_pu;
  }
  return mismatch_pu;
}

}  // namespace wabp
