#include "protection/differential.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace wabp {
namespace {

struct IntegerPhasor {
  std::int64_t real = 0;
  std::int64_t imaginary = 0;
};

std::int64_t compute_norm(IntegerPhasor phasor) {
  return phasor.real * phasor.real + phasor.imaginary * phasor.imaginary;
}

/// IEEE 754 square roots are correctly rounded, so the result is the same on every machine.
std::int64_t compute_square_root(std::int64_t value) {
  return static_cast<std::int64_t>(std::sqrt(static_cast<double>(value)));
}

/// Limits the exponent, so that no record can overflow the sums and squares.
template <class Mantissa>
std::int64_t get_scale(const BlockCurrents<Mantissa>& currents) {
  return std::int64_t{1} << std::min<int>(currents.exponent, kCurrentBits - std::numeric_limits<Mantissa>::digits);
}

template <class Mantissa>
std::int64_t decode_error_bound(const BlockCurrents<Mantissa>& currents) {
  return std::abs(currents.error_bound * get_scale(currents));
}

template <class Mantissa>
IntegerPhasor decode_phase(const BlockCurrents<Mantissa>& currents, std::size_t phase) {
  const std::int64_t scale = get_scale(currents);
  return {currents.mantissas[2 * phase] * scale, currents.mantissas[2 * phase + 1] * scale};
}

IntegerPhasor compute_negative_sequence(IntegerPhasor a, IntegerPhasor b, IntegerPhasor c) {
  constexpr std::int64_t kOne = 65536;
  constexpr std::int64_t kSine60 = 56756;
  return {(kOne * a.real - kOne / 2 * (b.real + c.real) + kSine60 * (b.imaginary - c.imaginary)) / (3 * kOne),
          (kOne * a.imaginary - kOne / 2 * (b.imaginary + c.imaginary) - kSine60 * (b.real - c.real)) / (3 * kOne)};
}

IntegerPhasor compute_zero_sequence(IntegerPhasor a, IntegerPhasor b, IntegerPhasor c) {
  return {(a.real + b.real + c.real) / 3, (a.imaginary + b.imaginary + c.imaginary) / 3};
}

constexpr std::size_t kPhaseCount = 3;
/// Unequal CT errors turn at most this share of a balanced current into negative or zero sequence.
constexpr std::int64_t kFalseSequencePercent = 2;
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
void Differential::add_currents(const BlockCurrents<Mantissa>& currents) {
  const IntegerPhasor a = decode_phase(currents, 0);
  const IntegerPhasor b = decode_phase(currents, 1);
  const IntegerPhasor c = decode_phase(currents, 2);
  const std::array phasors{a, b, c, compute_negative_sequence(a, b, c), compute_zero_sequence(a, b, c)};
  for (std::size_t index = 0; index < kDifferentialElementCount; ++index) {
    Element& element = elements_[index];
    element.real_sum += phasors[index].real;
    element.imaginary_sum += phasors[index].imaginary;
    element.restraint_squared = std::max(element.restraint_squared, compute_norm(phasors[index]));
  }
}

void Differential::add_record(const TerminalRecord& record) {
  add_currents(record.currents);
  // On a faulted bus, the reverse direction and the mismatch behind the error bound are the fault itself.
  if (!record.has_flag(TerminalFlag::bus_faulted)) {
    error_bound_ += decode_error_bound(record.currents);
    has_reverse_terminal_ |= record.direction == Direction::reverse;
  }
}

void Differential::add_checkpoint(const Checkpoint& checkpoint) {
  add_currents(checkpoint.currents);
  error_bound_ += decode_error_bound(checkpoint.currents);
  has_reverse_terminal_ |= checkpoint.direction == Direction::reverse;
}

Differential::Thresholds Differential::compute_thresholds(int level_percent, std::int64_t error_bound) const {
  const std::int64_t pickup = get_pickup(settings_);
  const std::int64_t slope_percent = has_reverse_terminal_ ? settings_.slope2_percent : settings_.slope1_percent;
  const std::int64_t phase_pickup = std::min(std::max(pickup, pickup / 2 + error_bound), kMaxThreshold);
  bool is_phase_picked_up = false;
  std::int64_t phase_restraint_squared = 0;
  for (const Element& phase : std::span(elements_).first(kPhaseCount)) {
    is_phase_picked_up |= exceeds_magnitude({phase.real_sum, phase.imaginary_sum}, phase_pickup * level_percent / 100);
    phase_restraint_squared = std::max(phase_restraint_squared, phase.restraint_squared);
  }
  // Load does not restrain the sequence elements, so they become sensitive only once a phase has picked up.
  const std::int64_t sequence_pickup =
      is_phase_picked_up ? pickup / 4 + compute_square_root(phase_restraint_squared) * kFalseSequencePercent / 100
                         : phase_pickup;
  Thresholds thresholds;
  for (std::size_t index = 0; index < kDifferentialElementCount; ++index) {
    const std::int64_t restrained = compute_square_root(elements_[index].restraint_squared) * slope_percent / 100;
    thresholds[index] = std::clamp(restrained, index < kPhaseCount ? phase_pickup : sequence_pickup, kMaxThreshold) *
                        level_percent / 100;
  }
  return thresholds;
}

bool Differential::exceeds_level(int level_percent, std::int64_t error_bound) const {
  const Thresholds thresholds = compute_thresholds(level_percent, error_bound);
  for (std::size_t index = 0; index < kDifferentialElementCount; ++index) {
    if (exceeds_magnitude({elements_[index].real_sum, elements_[index].imaginary_sum}, thresholds[index])) {
      return true;
    }
  }
  return false;
}

bool Differential::exceeds_characteristic(int level_percent) const { return exceeds_level(level_percent, 0); }

bool Differential::exceeds_threshold(int level_percent) const { return exceeds_level(level_percent, error_bound_); }

std::array<DifferentialValues, kDifferentialElementCount> Differential::get_values() const {
  std::array<DifferentialValues, kDifferentialElementCount> values;
  const Thresholds thresholds = compute_thresholds(100, error_bound_);
  for (std::size_t index = 0; index < kDifferentialElementCount; ++index) {
    const Element& element = elements_[index];
    values[index] = {
        .element = static_cast<DifferentialElement>(index),
        .operate_milli_pu = to_milli_pu(compute_square_root(compute_norm({element.real_sum, element.imaginary_sum}))),
        .restraint_milli_pu = to_milli_pu(compute_square_root(element.restraint_squared)),
        .threshold_milli_pu = to_milli_pu(thresholds[index])};
  }
  return values;
}

Differential make_differential(const ZoneSettings& settings, ZoneRecords records) {
  Differential differential(settings);
  for (const TerminalRecord* record : records) {
    differential.add_record(*record);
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
      const IntegerPhasor current = decode_phase(record->currents, phase);
      sums[phase].real += current.real;
      sums[phase].imaginary += current.imaginary;
    }
  }
  const std::int64_t level = get_pickup(settings) * level_percent / 100;
  return std::any_of(sums.begin(), sums.end(), [level](IntegerPhasor sum) { return exceeds_magnitude(sum, level); });
}

}  // namespace wabp
