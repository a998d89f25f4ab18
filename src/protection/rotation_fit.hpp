#pragma once

#include "core/decision.hpp"
#include "protection/differential.hpp"

namespace wabp {

/// The phase currents of a branch's ends at one tick, each of which a clock error may have rotated. Magnitudes are in
/// current units and those of the largest phase. Angles are in 1 / kAngleUnitsPerTurn turns.
class BranchCurrents {
 public:
  using Phases = std::array<IntegerPhasor, kPhaseCount>;

  /// Requires fewer than kMaxZoneTerminals earlier calls.
  template <class Mantissa>
  void add_end(const BlockCurrents<Mantissa>& currents) {
    ends_.push_back({decode_phase(currents, 0), decode_phase(currents, 1), decode_phase(currents, 2)});
    // The last term covers the rounding of the mantissas.
    error_bound_ += (std::abs(currents.error_bound) + std::abs(currents.charging_bound) + 1) * get_scale(currents);
  }
  void rotate_end(std::size_t end, int angle);
  /// Returns a copy whose currents are zero outside the bit set `phases`.
  BranchCurrents select_phases(unsigned phases) const;

  /// Returns the sum of the ends' error and charging bounds.
  std::int64_t get_error_bound() const { return error_bound_; }
  /// Return the largest and the smallest of the ends' currents.
  std::int64_t get_largest_current() const;
  std::int64_t get_smallest_current() const;
  /// Returns the magnitude of the sum of the ends' currents.
  std::int64_t compute_mismatch() const;
  /// Returns that magnitude after the rotations of at most `max_angle` against the first end that fit best.
  std::int64_t compute_least_mismatch(int max_angle) const;

 private:
  Phases compute_sum() const;

  StaticVector<Phases, kMaxZoneTerminals> ends_;
  std::int64_t error_bound_ = 0;
};

/// Returns the currents of the checkpoints at `index`, which every record must have.
BranchCurrents collect_checkpoint_currents(ZoneRecords records, std::size_t index);

}  // namespace wabp
