#pragma once

#include "common/core/config.hpp"

namespace wabp {

/// Hashes everything that a decision on `zone` depends on, with `settings` in place of ZoneConfig::settings. It omits
/// the breakers of a breaker-failure zone, of which a remote substation knows only some.
ConfigHash compute_config_hash(const ZoneConfig& zone, const ZoneSettings& settings);

/// Hashes the breakers that a breaker-failure zone's ConfigHash omits, and on which a master must still agree with
/// `substation`: all of them at the failed breaker's, and elsewhere its own. Returns 0 for another kind of zone.
std::uint64_t compute_breaker_mask(const ZoneConfig& zone, NodeId substation);

/// Returns whether this release or an earlier one logged `hash` for a decision on `zone` under `settings`.
bool is_logged_config_hash(const ZoneConfig& zone, const ZoneSettings& settings, ConfigHash hash);

}  // namespace wabp
