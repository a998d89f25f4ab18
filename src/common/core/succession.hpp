#pragma once

#include <map>
#include <set>

#include "common/core/config.hpp"

// How the zones and breakers of one revision of a plan continue those of earlier ones.

namespace wabp {

using ZonesById = std::map<ZoneId, ZoneConfig>;

ZonesById index_master_zones(const std::vector<MasterConfig>& masters);

/// Returns whether `zone` has the id `id`, or has plant that zone `id` had in its `generation`. Does not allocate.
bool continues_zone(const ZoneConfig& zone, ZoneId id, std::uint32_t generation);

/// Returns whether `breaker`, which is one of `zone`, has the id `id`, or has replaced breaker `id` in its
/// `generation`. Does not allocate.
bool continues_breaker(const ZoneConfig& zone, TerminalId breaker, TerminalId id, std::uint32_t generation);

/// Returns the generation of `breaker` according to `entries`.
std::uint32_t get_breaker_generation(std::span<const BreakerPredecessor> entries, TerminalId breaker);

/// Returns the `running` zones, other than `zone` itself, that `zone` continues.
std::vector<const ZoneConfig*> list_running_predecessors(const ZoneConfig& zone, const ZonesById& running);

}  // namespace wabp
