#include "protection/rule/rotation_fit.hpp"

#include <bit>
#include <span>

namespace wabp {
namespace {

constexpr int kHalfTurn = kAngleUnitsPerTurn / 2;
constexpr int kUnitBits = 20;
/// With three or more ends, each is fitted in turn to the sum of the others.
constexpr int kSweepCount = 6;

/// Returns the sine of `angle`, from 0 to kHalfTurn, times 2 to the kUnitBits. Bhaskara's formula is within 0.2%.
std::int64_t compute_sine(std::int64_t angle) {
  const std::int64_t product = 4 * angle * (kHalfTurn - angle);
  return (4 * product << kUnitBits) / (std::int64_t{5} * kHalfTurn * kHalfTurn - product);
}

IntegerPhasor make_direction(int angle) {
  const auto get_signed_sine = [](int any_angle) {
    const int reduced = (any_angle % kAngleUnitsPerTurn + kAngleUnitsPerTurn) % kAngleUnitsPerTurn;
    return reduced < kHalfTurn ? compute_sine(reduced) : -compute_sine(reduced - kHalfTurn);
  };
  return {get_signed_sine(angle + kHalfTurn / 2), get_signed_sine(angle)};
}

/// Returns the direction within `max_angle` of the real axis that is nearest to `phasor`.
IntegerPhasor limit_direction(IntegerPhasor phasor, int max_angle) {
  const int width = static_cast<int>(
      std::bit_width(static_cast<std::uint64_t>(std::max(std::abs(phasor.real), std::abs(phasor.imaginary)))));
  if (width == 0) {
    return make_direction(0);
  }
  const IntegerPhasor direction = scale_phasor(phasor, std::int64_t{1} << std::max(kUnitBits - width, 0),
                                               std::int64_t{1} << std::max(width - kUnitBits, 0));
  const IntegerPhasor limit = make_direction(std::min(max_angle, kHalfTurn));
  const bool is_within_limit = direction.real * compute_magnitude(limit) >= limit.real * compute_magnitude(direction);
  return is_within_limit ? direction
                         : IntegerPhasor{limit.real, phasor.imaginary < 0 ? -limit.imaginary : limit.imaginary};
}

void rotate_phases(std::span<IntegerPhasor> phases, IntegerPhasor direction) {
  const std::int64_t magnitude = compute_magnitude(direction);
  for (IntegerPhasor& phasor : phases) {
    phasor = scale_phasor(phasor, direction.real, magnitude) +
             scale_phasor(get_quadrature(phasor), direction.imaginary, magnitude);
  }
}

std::int64_t compute_max_magnitude(std::span<const IntegerPhasor> phases) {
  return compute_magnitude(std::ranges::max(phases, {}, compute_norm));
}

}  // namespace

void BranchCurrents::add_phases(const Phases& phases, std::uint8_t end_number) {
  const std::size_t index =
      end_number == 0 ? ends_.size() : std::ranges::find(end_numbers_, end_number) - end_numbers_.begin();
  if (index == ends_.size()) {
    ends_.push_back({});
    end_numbers_.push_back(end_number);
  }
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    ends_[index][phase] += phases[phase];
    if (end_number != 0) {
      largest_terminal_[phase] = std::ranges::max(largest_terminal_[phase], phases[phase], {}, compute_norm);
    }
  }
}

void BranchCurrents::rotate_end(std::size_t end, int angle) { rotate_phases(ends_[end], make_direction(angle)); }

BranchCurrents BranchCurrents::select_phases(unsigned phases) const {
  BranchCurrents selection = *this;
  const auto clear_other_phases = [phases](Phases& currents) {
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      currents[phase] = (phases >> phase & 1U) != 0 ? currents[phase] : IntegerPhasor{};
    }
  };
  std::ranges::for_each(selection.ends_, clear_other_phases);
  clear_other_phases(selection.largest_terminal_);
  return selection;
}

std::int64_t BranchCurrents::get_largest_current() const {
  std::int64_t largest = compute_max_magnitude(largest_terminal_);
  for (const Phases& phases : ends_) {
    largest = std::max(largest, compute_max_magnitude(phases));
  }
  return largest;
}

std::int64_t BranchCurrents::get_smallest_current() const {
  std::int64_t smallest = get_largest_current();
  for (const Phases& phases : ends_) {
    smallest = std::min(smallest, compute_max_magnitude(phases));
  }
  return smallest;
}

BranchCurrents::Phases BranchCurrents::compute_sum() const {
  Phases sum{};
  for (const Phases& phases : ends_) {
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      sum[phase] += phases[phase];
    }
  }
  return sum;
}

std::int64_t BranchCurrents::compute_mismatch() const { return compute_max_magnitude(compute_sum()); }

std::int64_t BranchCurrents::compute_least_mismatch(int max_angle) const {
  BranchCurrents fitted = *this;
  for (int sweep = 0; sweep < (ends_.size() > 2 ? kSweepCount : 1); ++sweep) {
    for (std::size_t end = 1; end < ends_.size(); ++end) {
      fitted.ends_[end] = {};
      const Phases others = fitted.compute_sum();
      // The least-squares rotation turns this end's currents against the sum of the others.
      IntegerPhasor correlation;
      for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
        correlation += {-compute_dot_product(others[phase], ends_[end][phase]),
                        -compute_dot_product(others[phase], get_quadrature(ends_[end][phase]))};
      }
      fitted.ends_[end] = ends_[end];
      rotate_phases(fitted.ends_[end], limit_direction(correlation, max_angle));
    }
  }
  return std::min(fitted.compute_mismatch(), compute_mismatch());
}

BranchCurrents collect_checkpoint_currents(ZoneRecords records, std::size_t index) {
  BranchCurrents currents;
  for (const TerminalRecord* record : records) {
    currents.add_terminal(record->checkpoints[index].currents, get_clock_group(*record));
  }
  return currents;
}

}  // namespace wabp
