#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/core/keys.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

MasterConfig make_master_config(const Plan& plan, NodeId master);

SubstationConfig make_substation_config(const Plan& plan, NodeId substation);

/// Returns the nodes with which `node` may exchange datagrams, in ascending order. The relation is symmetric.
std::vector<NodeId> get_peers(const Plan& plan, NodeId node);

/// Returns each node's pairwise keys in the order of get_peers, indexed by NodeId. The keys come from the operating
/// system's random source or, for simulation only, from `seed`.
std::vector<KeyRing> make_key_rings(const Plan& plan, std::optional<std::uint64_t> seed = std::nullopt);

}  // namespace wabp
