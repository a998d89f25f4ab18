#pragma once

#include "testbed/checker/feasibility.hpp"

namespace wabp {

/// Computes the injected delay of the path that a command took, or could have taken.
class CommandPaths {
 public:
  /// Both arguments must outlive the object.
  CommandPaths(const RunAnalysis& analysis, const FeasibilityChecker& feasibility)
      : analysis_(analysis), feasibility_(feasibility) {}

  /// For a substation that executed nothing, returns the shortest path of the masters that sent it the decision and had
  /// not failed. If all had failed, returns that of the first to deliver it, or else that of `master`.
  Duration compute_missed_path_delay(const Demand& demand, const IndexedWindow& window, NodeId master,
                                     NodeId substation, Timestamp evidence_at) const;

  /// Returns the delay of the first of these paths that a command can have travelled in `span`: the direct one, the
  /// detour through the peer master, and the shortest detour through a witness. If none fits, returns the direct one's.
  Duration compute_command_path_delay(const Demand& demand, NodeId master, NodeId substation, TimeSpan span) const;

 private:
  const RunAnalysis& analysis_;
  const FeasibilityChecker& feasibility_;
};

}  // namespace wabp
