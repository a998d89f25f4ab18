#pragma once

#include "testbed/checker/leader_terms.hpp"

namespace wabp {

/// Adds each peer grant to the epochs of the grantee that it permits, and computes every LeaderTerm::held.
void apply_peer_grants(const TrafficRecord& traffic, std::span<const AreaConfig> areas, LeaderTermIndex& leader_terms);

}  // namespace wabp
