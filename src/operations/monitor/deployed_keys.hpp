#pragma once

#include <map>
#include <set>

#include "operations/monitor/master_client.hpp"

namespace wabp {

/// By a node's name: values of compute_key_ring_digest().
using KeyRingDigests = std::map<std::string, std::set<std::uint32_t>>;

/// Throws InputError unless `masters` report each node of `accepted`, and only with digests that `accepted` has for it.
void check_deployed_keys(const MasterClients& masters, const KeyRingDigests& accepted);

}  // namespace wabp
