#pragma once

#include "common/core/config.hpp"
#include "platform/config/toml_location.hpp"

namespace wabp {

/// Returns the substation's terminals.
std::set<TerminalId> validate_station_layout(const SubstationConfig& config, const TomlLocation& location);

void validate_local_members(const ZoneConfig& zone, const SubstationConfig& config, const TomlLocation& location);

}  // namespace wabp
