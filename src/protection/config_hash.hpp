#pragma once

#include "core/config.hpp"

namespace wabp {

/// Hashes everything that a decision on `zone` depends on, with `settings` in place of ZoneConfig::settings.
ConfigHash compute_config_hash(const ZoneConfig& zone, const ZoneSettings& settings);

}  // namespace wabp
