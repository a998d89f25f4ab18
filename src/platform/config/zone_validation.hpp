#pragma once

#include <functional>

#include "common/core/config.hpp"
#include "platform/config/toml_location.hpp"

namespace wabp {

using TerminalValidator = std::function<void(const ZoneTerminal&, const TomlLocation&)>;

void validate_zone_settings(const ZoneSettings& settings, const TomlLocation& location);

/// Also calls `validate_terminal(terminal, location)` for each terminal and breaker.
void validate_zone(const ZoneConfig& zone, const TomlLocation& location, const TerminalValidator& validate_terminal);

}  // namespace wabp
