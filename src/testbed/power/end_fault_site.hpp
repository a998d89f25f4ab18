#pragma once

#include "testbed/power/circuit.hpp"
#include "testbed/power/network_solver.hpp"

namespace wabp {

/// A fault between a breaker and its CT.
struct EndFaultSite {
  TerminalId breaker{};
  /// The plant on the CT's side, from which no breaker separates the fault.
  VertexIndex connected_side = 0;
  /// The plant on the breaker's other side, in whose zone the CT places the fault.
  VertexIndex measured_side = 0;
  FaultSite site;
};

/// Returns nothing unless FaultAction::end_fault_breaker_name joins FaultAction::element_name to a bus or a branch.
std::optional<EndFaultSite> find_end_fault_site(const Plan& plan, const FaultAction& action);

}  // namespace wabp
