#pragma once

#include "checker/report.hpp"
#include "checker/run_facts.hpp"

namespace wabp {

/// The instants that a quorum of witnesses, or the other master, granted for one epoch.
struct Tenure {
  TimeSet granted;
  /// The part of `granted` before a peer grant of its own master retired the epoch.
  TimeSet held;
  /// The first granted instant at which the grants of a majority, or the peer's, had been sent.
  Timestamp started_at = kNever;
  HandoverCause cause = HandoverCause::startup;
  /// False if its master never learned of it.
  bool is_claimed = false;
};

using TenureIndex = std::map<std::pair<AreaId, Epoch>, Tenure>;

/// Holds the epochs that a majority or the peer granted.
TenureIndex build_tenure_index(const TrafficRecord& traffic, std::span<const AreaConfig> areas);

/// Returns the union of each master's tenures.
std::map<NodeId, TimeSet> compute_held_times(const RunFacts& facts, const TenureIndex& tenures);

/// Returns the epochs that a master took up during the scenario, in the order of time.
std::vector<Handover> find_handovers(const RunFacts& facts, const TenureIndex& tenures);

}  // namespace wabp
