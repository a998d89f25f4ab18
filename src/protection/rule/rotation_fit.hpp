#pragma once

#include "common/core/decision.hpp"
#include "protection/rule/differential.hpp"

namespace wabp {

/// The phase currents of a branch's ends at one tick, each of which a clock error may have rotated. Magnitudes are in
/// current units and those of the largest phase. Angles are in 1 / kAngleUnitsPerTurn turns.
class BranchCurrents {
 public:
  using Phases = std::array<IntegerPhasor, kPhaseCount>;

  /// Sums the terminals with the same nonzero `end_number` into one end. Requires fewer than kMaxZoneTerminals earlier
  /// calls.
  template <class Mantissa>
  void add_terminal(const BlockCurrents<Mantissa>& currents, std::uint8_t end_number) {
    add_phases({decode_phase(currents, 0), decode_phase(currents, 1), decode_phase(currents, 2)}, end_number);
    // The last term covers the rounding of the mantissas.
    error_bound_ += (std::abs(currents.error_bound) + std::abs(currents.charging_bound) + 1) * get_scale(currents);
  }
  std::size_t get_end_count() const { return ends_.size(); }
  void rotate_end(std::size_t end, int angle);
  /// Returns a copy whose currents are zero outside the bit set `phases`.
  BranchCurrents select_phases(unsigned phases) const;

  /// Returns the sum of the ends' error and charging bounds.
  std::int64_t get_error_bound() const { return error_bound_; }
  /// Returns the largest current of an end or of one of its terminals.
  std::int64_t get_largest_current() const;
  /// Returns the smallest current of an end.
  std::int64_t get_smallest_current() const;
  /// Returns the magnitude of the sum of the ends' currents.
  std::int64_t compute_mismatch() const;
  /// Returns that magnitude after the rotations of at most `max_angle` against the first end that fit best.
  std::int64_t compute_least_mismatch(int max_angle) const;

 private:
  void add_phases(const Phases& phases, std::uint8_t end_number);
  Phases compute_sum() const;

  StaticVector<Phases, kMaxZoneTerminals> ends_;
  /// For each of `ends_`.
  StaticVector<std::uint8_t, kMaxZoneTerminals> end_numbers_;
  /// Each phase's largest current in a terminal with an end number.
  Phases largest_terminal_{};
  std::int64_t error_bound_ = 0;
};

/// Returns the end number under which the terminals share a clock: 0 if the merging unit of `record` may have its own.
inline std::uint8_t get_clock_group(const TerminalRecord& record) {
  return record.unit_skew == UnitSkew{} ? record.end.number : 0;
}

/// Returns the currents of the checkpoints at `index`, which every record must have.
BranchCurrents collect_checkpoint_currents(ZoneRecords records, std::size_t index);

}  // namespace wabp
