#pragma once

#include "common/core/keys.hpp"
#include "planning/planner/plan.hpp"

// Converts the results of planner/node_config.hpp from a plan's indices to its permanent ids. Each list is then in the
// order of those ids, so that a node's files do not depend on the order of the input's rows.

namespace wabp {

MasterConfig apply_permanent_ids(const Plan& plan, MasterConfig config);
SubstationConfig apply_permanent_ids(const Plan& plan, SubstationConfig config);
KeyRing apply_permanent_ids(const Plan& plan, KeyRing keys);

/// Sorts the lists, and omits the breakers of the remote bus from a breaker-failure zone, so that a change there leaves
/// this substation's file alone. A file of release 0.4.0 that differs only in these needs no replacement.
SubstationConfig normalize_config(SubstationConfig config);

/// Returns the key for `peer`, which is an index, from `keys`, which have permanent ids; or nullptr.
const PeerKey* find_peer_key(const Plan& plan, const KeyRing& keys, NodeId peer);

}  // namespace wabp
