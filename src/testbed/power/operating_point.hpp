#pragma once

#include <vector>

#include "planning/grid/grid_model.hpp"
#include "testbed/power/sparse_ldu.hpp"

namespace wabp {

/// The pre-fault state of a grid as a linear circuit.
struct OperatingPoint {
  /// The voltage behind each source's subtransient impedance.
  std::vector<Complex> source_emfs;
  /// For each bus, its load as an admittance.
  std::vector<Complex> load_admittances;
  /// For each bus, its shunt and its voltage support.
  std::vector<Complex> shunt_admittances;
};

/// Takes the source angles from a DC power flow with a distributed slack, and solves the AC network with each source
/// at its voltage setpoint. Has no iteration that could diverge. Scales down a load that the grid cannot carry.
OperatingPoint compute_operating_point(const GridModel& grid);

}  // namespace wabp
