#pragma once

#include "checker/tenures.hpp"

namespace wabp {

/// Adds each peer grant to the epochs of the grantee that it permits, and computes every Tenure::held.
void apply_peer_grants(const TrafficRecord& traffic, std::span<const AreaConfig> areas, TenureIndex& tenures);

}  // namespace wabp
