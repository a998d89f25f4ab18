#pragma once

#include "testbed/checker/report.hpp"
#include "testbed/checker/run_facts.hpp"

namespace wabp {

/// The instants that a quorum of witnesses, or the other master, granted for one epoch.
struct LeaderTerm {
  TimeSet granted;
  /// The part of `granted` before a peer grant of its own master retired the epoch.
  TimeSet held;
  /// The first granted instant at which the grants of a majority, or the peer's, had been sent.
  Timestamp started_at = kNever;
  HandoverCause cause = HandoverCause::startup;
  /// False if its master never learned of it.
  bool is_claimed = false;
};

using LeaderTermIndex = std::map<std::pair<AreaId, Epoch>, LeaderTerm>;

/// Holds the epochs that a majority or the peer granted.
LeaderTermIndex build_leader_term_index(const TrafficRecord& traffic, std::span<const AreaConfig> areas);

/// Returns the union of each master's leader terms.
std::map<NodeId, TimeSet> compute_held_times(const RunFacts& facts, const LeaderTermIndex& leader_terms);

/// Returns the epochs that a master took up during the scenario, in the order of time.
std::vector<Handover> find_handovers(const RunFacts& facts, const LeaderTermIndex& leader_terms);

}  // namespace wabp
