#include "protection/rule/differential.hpp"

#include <algorithm>

#include "protection/rule/one_core/ct_error_check.hpp"
#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

IntegerPhasor compute_negative_sequence(IntegerPhasor a, IntegerPhasor b, IntegerPhasor c) {
  constexpr std::int64_t kOne = 65536;
  constexpr std::int64_t kSine60 = 56756;
  return {(kOne * a.real - kOne / 2 * (b.real + c.real) + kSine60 * (b.imaginary - c.imaginary)) / (3 * kOne),
          (kOne * a.imaginary - kOne / 2 * (b.imaginary + c.imaginary) - kSine60 * (b.real - c.real)) / (3 * kOne)};
}

IntegerPhasor compute_zero_sequence(IntegerPhasor a, IntegerPhasor b, IntegerPhasor c) {
  return {(a.real + b.real + c.real) / 3, (a.imaginary + b.imaginary + c.imaginary) / 3};
}

/// Unequal CT errors turn at most this share of a balanced current into negative or zero sequence.
constexpr std::int64_t kCtErrorPercent = 2;
/// A DC offset can take a fifth of a current without distorting it, and a clock error of 0.6 ms as much again.
constexpr std::int64_t kUnnoticedSaturationPercent = 45;
/// The bus sum tolerates a mismatch of nearly the pickup.
constexpr std::int64_t kExternalPickupPercent = 150;
/// Covers a CT that a second fault saturates before it has recovered from the first.
constexpr std::int64_t kSaturatedSlopePercent = 95;
/// A clock error of 0.55 to 1.2 ms gives a differential current between these shares of the through current. It shifts
/// the phasor filter's ramp too, so the magnitudes may differ by kRampShiftPercent.
constexpr std::int64_t kMinRotationPercent = 20;
constexpr std::int64_t kMaxRotationPercent = 45;
constexpr std::int64_t kRampShiftPercent = 15;
/// 7 degrees.
constexpr std::int64_t kMinLeadCotangent = 8;
/// Above any sum of one zone's currents, and small enough to square.
constexpr std::int64_t kMaxThreshold = std::int64_t{1} << 30;

std::int64_t get_pickup(const ZoneSettings& settings) {
  return std::clamp<std::int64_t>(settings.pickup_milli_pu * kCurrentUnitsPerPu / 1000, 0, kMaxThreshold);
}

bool exceeds_magnitude(IntegerPhasor phasor, std::int64_t magnitude) {
  return compute_norm(phasor) > magnitude * magnitude;
}

std::int64_t to_milli_pu(std::int64_t current) {
  return (current * 1000 + kCurrentUnitsPerPu / 2) / kCurrentUnitsPerPu;
}

}  // namespace

template <class Mantissa>
void Differential::add_currents(const BlockCurrents<Mantissa>& currents, std::size_t end_number) {
  const IntegerPhasor a = decode_phase(currents, 0);
  const IntegerPhasor b = decode_phase(currents, 1);
  const IntegerPhasor c = decode_phase(currents, 2);
  const std::array phasors{a, b, c, compute_negative_sequence(a, b, c), compute_zero_sequence(a, b, c)};
  for (std::size_t index = 0; index < kDifferentialElementCount; ++index) {
    Element& element = elements_[index];
    element.sum += phasors[index];
    if (compute_norm(phasors[index]) > compute_norm(element.largest)) {
      element.largest = phasors[index];
    }
  }
  if (end_number == 0 || end_number > kMaxZoneSubstations) {
    return;
  }
  // A through current divides between the CTs of an end, and a clock error or a tap acts on all of it.
  end_sums_.resize(std::max(end_sums_.size(), end_number));
  for (std::size_t index = 0; index < kDifferentialElementCount; ++index) {
    IntegerPhasor& end_sum = end_sums_[end_number - 1][index];
    end_sum += phasors[index];
    elements_[index].largest = std::ranges::max(elements_[index].largest, end_sum, {}, compute_norm);
  }
}

template <class Mantissa>
void Differential::add_uncertainty(const BlockCurrents<Mantissa>& currents) {
  error_bound_ += std::abs(currents.error_bound * get_scale(currents));
  charging_bound_ += std::abs(currents.charging_bound * get_scale(currents));
  through_fault_phases_ |=
      (overcurrent_phases_ & currents.overcurrent_phases) | currents.overcurrent_phases >> kPhaseCount;
  overcurrent_phases_ |= currents.overcurrent_phases;
}

void Differential::add_terminal(const PhaseCurrents& currents, std::size_t end_number) {
  add_currents(currents, end_number);
  add_uncertainty(currents);
}

void Differential::add_checkpoint(const Checkpoint& checkpoint, std::size_t end_number) {
  add_currents(checkpoint.currents, end_number);
  add_uncertainty(checkpoint.currents);
}

/// A clock error only rotates one end's current, so the magnitudes stay equal.
/// A saturated CT's output leads, so the current that it loses lags the through current. A fault's current leads it.
bool Differential::may_be_distorted(std::size_t phase) const {
  const auto& [sum, largest] = elements_[phase];
  const std::int64_t in_phase = compute_dot_product(sum, largest);
  const std::int64_t leading = compute_dot_product(sum, get_quadrature(largest));
  const bool may_be_saturated =
      ((through_fault_phases_ & ~evidence_.unsaturated_phases) >> phase & 1U) != 0 &&
      leading < in_phase / kMinLeadCotangent + evidence_.lead_margin * compute_magnitude(largest);
  const std::int64_t ratio_percent = compute_magnitude(sum) * 100 / (compute_magnitude(largest) + 1);
  const bool is_near_slope = ratio_percent >= kMinRotationPercent && ratio_percent < kMaxRotationPercent;
  const bool may_be_rotated = std::abs(in_phase - compute_norm(sum) / 2) <
                              compute_norm(largest) * (is_near_slope ? kRampShiftPercent : kCtErrorPercent) / 100;
  return may_be_saturated || may_be_rotated;
}

std::int64_t Differential::get_distorted_slope(std::size_t phase) const {
  return std::max<std::int64_t>(settings_.slope2_percent,
                                (evidence_.saturated_phases >> phase & 1U) != 0 ? kSaturatedSlopePercent : 0);
}

std::int64_t Differential::bound_saturation(std::size_t phase) const {
  if (!core_restraint_ || !core_restraint_->is_external) {
    return core_restraint_ ? core_restraint_->bounds[phase] : 0;
  }
  const std::int64_t through_current =
      (through_fault_phases_ >> phase & 1U) != 0 ? compute_magnitude(elements_[phase].largest) : 0;
  return std::max({core_restraint_->bounds[phase], through_current * kUnnoticedSaturationPercent / 100,
                   get_pickup(settings_) * kExternalPickupPercent / 100});
}

PhaseBounds Differential::bound_saturation_errors() const {
  PhaseBounds bounds{};
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const unsigned reverse_fault_phases = overcurrent_phases_ >> kPhaseCount;
    const bool has_second_slope =
        !core_restraint_ && ((reverse_fault_phases & ~evidence_.unsaturated_phases) >> phase & 1U) != 0;
    bounds[phase] = has_second_slope ? compute_magnitude(elements_[phase].largest) * get_distorted_slope(phase) / 100
                                     : bound_saturation(phase);
  }
  return bounds;
}

Differential::Thresholds Differential::compute_thresholds(int level_percent, bool allows_for_errors) const {
  const std::int64_t pickup = get_pickup(settings_);
  const std::int64_t phase_pickup =
      std::max(pickup, pickup / 2 + charging_bound_ + (allows_for_errors ? error_bound_ : 0));
  const auto compute_threshold = [&](std::size_t index, std::int64_t minimum, std::int64_t slope_percent) {
    const std::int64_t restrained = compute_magnitude(elements_[index].largest) * slope_percent / 100;
    return std::min(std::max(restrained, minimum), kMaxThreshold) * level_percent / 100;
  };
  Thresholds thresholds;

  std::int64_t false_current_sum = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const std::int64_t operate = compute_magnitude(elements_[phase].sum);
    const std::int64_t minimum = std::max(phase_pickup, allows_for_errors ? bound_saturation(phase) : 0);
    const bool is_distorted = allows_for_errors && !core_restraint_ && may_be_distorted(phase);
    thresholds[phase] =
        compute_threshold(phase, minimum, is_distorted ? get_distorted_slope(phase) : settings_.slope1_percent);
    const bool is_picked_up = operate > minimum * level_percent / 100;

    false_current_sum += compute_magnitude(elements_[phase].largest) * kCtErrorPercent / 100 +
                         (is_distorted || !is_picked_up ? operate : 0);
  }
  // Load does not restrain the sequence elements, so only an undistorted phase that has picked up may operate them.
  const std::int64_t sequence_pickup = pickup / 4 + false_current_sum / 3;
  for (std::size_t index = kPhaseCount; index < kDifferentialElementCount; ++index) {
    thresholds[index] = compute_threshold(index, sequence_pickup, settings_.slope1_percent);
  }
  return thresholds;
}

[[gnu::noinline]] bool Differential::exceeds_level(int level_percent, bool allows_for_errors) const {
  const Thresholds thresholds = compute_thresholds(level_percent, allows_for_errors);
  for (std::size_t index = 0; index < kDifferentialElementCount; ++index) {
    if (exceeds_magnitude(elements_[index].sum, thresholds[index])) {
      return true;
    }
  }
  return false;
}

bool Differential::exceeds_characteristic(int level_percent) const { return exceeds_level(level_percent, false); }

bool Differential::exceeds_threshold(int level_percent) const { return exceeds_level(level_percent, true); }

unsigned Differential::find_operating_phases() const {
  const Thresholds thresholds = compute_thresholds(100, true);
  unsigned operating = 0;
  unsigned undistorted = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    operating |= exceeds_magnitude(elements_[phase].sum, thresholds[phase]) ? 1U << phase : 0;
    undistorted |= may_be_distorted(phase) ? 0 : 1U << phase;
  }
  return operating != 0 ? operating : undistorted;
}

std::array<DifferentialValues, kDifferentialElementCount> Differential::get_values() const {
  std::array<DifferentialValues, kDifferentialElementCount> values;
  const Thresholds thresholds = compute_thresholds(100, true);
  for (std::size_t index = 0; index < kDifferentialElementCount; ++index) {
    const Element& element = elements_[index];
    values[index] = {.element = static_cast<DifferentialElement>(index),
                     .operate_milli_pu = to_milli_pu(compute_magnitude(element.sum)),
                     .restraint_milli_pu = to_milli_pu(compute_magnitude(element.largest)),
                     .threshold_milli_pu = to_milli_pu(thresholds[index])};
  }
  return values;
}

[[gnu::noinline]] Differential make_differential(const ZoneSettings& settings, ZoneRecords records) {
  Differential differential(settings);
  // The bounds and overcurrents of a faulted bus describe its lines, not the bus.
  const bool is_bus = std::all_of(records.begin(), records.end(), [](const TerminalRecord* record) {
    return record->has_flag(TerminalFlag::bus_faulted);
  });
  for (const TerminalRecord* record : records) {
    if (!is_bus) {
      differential.add_terminal(record->currents, record->end.number);
      continue;
    }
    const bool has_bus_currents = record->cores && record->cores->bus_currents;
    const PhaseCurrents& measured = has_bus_currents ? *record->cores->bus_currents : record->currents;
    differential.add_terminal({measured.exponent, measured.mantissas});
  }
  if (count_two_core_ends(records) == records.size()) {
    differential.set_restraint(is_bus ? CoreRestraint{} : find_core_restraint(records));
  } else if (!is_bus) {
    differential.set_evidence(collect_saturation_evidence(records));
  }
  return differential;
}

PhaseBounds bound_saturation_errors(const ZoneSettings& settings, ZoneRecords records) {
  Differential differential = make_differential(settings, records);
  PhaseBounds bounds = differential.bound_saturation_errors();
  if (const std::size_t count = count_two_core_ends(records); count > 0 && count < records.size()) {
    differential.set_restraint(find_core_restraint(records));
    std::ranges::transform(bounds, differential.bound_saturation_errors(), bounds.begin(), std::ranges::max);
  }
  return bounds;
}

Differential make_checkpoint_differential(const ZoneSettings& settings, ZoneRecords records, std::size_t index) {
  Differential differential(settings);
  for (const TerminalRecord* record : records) {
    differential.add_checkpoint(record->checkpoints[index], record->end.number);
  }
  return differential;
}

std::array<DifferentialValues, kDifferentialElementCount> compute_differential(const ZoneSettings& settings,
                                                                               ZoneRecords records) {
  return make_differential(settings, records).get_values();
}

bool exceeds_pickup(const ZoneSettings& settings, ZoneRecords records, int level_percent) {
  std::array<IntegerPhasor, 3> sums{};
  for (const TerminalRecord* record : records) {
    for (std::size_t phase = 0; phase < sums.size(); ++phase) {
      sums[phase] += decode_phase(record->currents, phase);
    }
  }
  const std::int64_t level = get_pickup(settings) * level_percent / 100;
  return std::any_of(sums.begin(), sums.end(), [level](IntegerPhasor sum) { return exceeds_magnitude(sum, level); });
}

}  // namespace wabp
