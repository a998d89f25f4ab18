#pragma once

#include <map>
#include <set>

#include "operations/monitor/master_client.hpp"

namespace wabp {

/// By a node's name: values of compute_key_ring_digest().
using KeyRingDigests = std::map<std::string, std::set<std::uint32_t>>;

/// Throws InputError if `masters` report a node of `accepted` with a digest that `accepted` lacks for it, or with
/// `needs_every_node` if they do not report one.
void check_deployed_keys(const MasterClients& masters, const KeyRingDigests& accepted, bool needs_every_node);

}  // namespace wabp
