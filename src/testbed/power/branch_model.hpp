#pragma once

#include "common/core/static_vector.hpp"
#include "planning/grid/grid_model.hpp"
#include "testbed/power/sparse_ldu.hpp"

namespace wabp {

inline constexpr std::size_t kMaxBranchEndCount = 4;
/// Conductance to ground at every node, which keeps a de-energized or ungrounded island solvable.
inline constexpr double kLeakagePu = 1e-5;

/// Of a closed breaker: 1.6 milliohm at 400 kV. A disconnector has a third of that impedance.
inline constexpr Complex kSwitchAdmittancePu{0, -1e6};

/// A point on the arm of a branch that leads to Branch::buses[end_index].
struct BranchPoint {
  std::size_t end_index = 0;
  /// 0 at the junction and 1 at the end.
  double distance = 0;

  bool operator==(const BranchPoint&) const = default;
};

/// One value for each end of a branch.
using EndValues = StaticVector<Complex, kMaxBranchEndCount>;

/// One sequence network of a line or transformer, as a star of one arm for each end. The junction of a two-ended
/// branch is its midpoint.
class BranchModel {
 public:
  BranchModel(const Branch& branch, Sequence sequence);

  void set_end_closed(std::size_t end_index, bool is_closed);

  /// Returns the current into end `row` for a unit voltage at end `column`.
  Complex compute_admittance(std::size_t row, std::size_t column) const;
  /// Returns each end's share of a current drawn at `point`, when all bus voltages are zero.
  EndValues compute_current_shares(const BranchPoint& point) const;
  /// Returns the voltage drop at `first` for a unit current drawn at `second`, when all bus voltages are zero.
  Complex compute_internal_impedance(const BranchPoint& first, const BranchPoint& second) const;

 private:
  struct Arm {
    Complex impedance;
    /// Charging admittance at the end.
    Complex shunt;
    /// The end's voltage for a unit bus voltage.
    Complex turns = 1.0;
    /// Always `grounded_wye` outside the zero sequence.
    Winding winding = Winding::grounded_wye;
    /// `turns`, or 0 while the arm does not reach its bus.
    Complex coupling;
    /// From the junction to the bus, or to ground while the arm does not reach its bus.
    Complex admittance;
  };

  /// Returns the share of a current at `point` that flows through the arm's own end while the junction is grounded.
  Complex compute_end_share(const BranchPoint& point) const;

  StaticVector<Arm, kMaxBranchEndCount> arms_;
  Complex junction_shunt_ = kLeakagePu;
  Complex junction_impedance_;
};

/// Indexed by Sequence.
using BranchModels = std::array<BranchModel, 3>;

BranchModels make_branch_models(const Branch& branch);
void add_branch_to_matrix(const Branch& branch, const BranchModels& models, double scale, SparseLdu& matrix);
void add_switch_to_matrix(const Switch& device, Complex admittance, SparseLdu& matrix);

/// Returns a zero matrix with the pattern of the bus admittance matrix.
SparseLdu make_bus_matrix(const GridModel& grid);

}  // namespace wabp
