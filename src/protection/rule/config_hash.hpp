#pragma once

#include "common/core/config.hpp"

namespace wabp {

/// Hashes everything that a decision on `zone` depends on, with `settings` in place of ZoneConfig::settings. It omits
/// the breakers of a breaker-failure zone, of which a remote substation knows only some.
ConfigHash compute_config_hash(const ZoneConfig& zone, const ZoneSettings& settings);

/// Returns whether this release or an earlier one logged `hash` for a decision on `zone` under `settings`.
bool is_logged_config_hash(const ZoneConfig& zone, const ZoneSettings& settings, ConfigHash hash);

}  // namespace wabp
