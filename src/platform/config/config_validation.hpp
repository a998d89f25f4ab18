#pragma once

#include <toml++/toml.h>
#include <variant>

#include "platform/config/daemon_config.hpp"

namespace wabp {

bool is_hexadecimal(std::string_view text, std::size_t digit_count);

/// Returns whether `address` is "host:port". Does not resolve a name, which only the nodes' hosts may know.
bool is_valid_address(const std::string& address);

/// Throws InputError at the first inconsistency in `config`, naming its line in `document`, from which it was read.
void validate_config(const MasterDaemonConfig& config, const toml::table& document);
void validate_config(const SubstationDaemonConfig& config, const toml::table& document);

/// Each applies the daemons' rules to settings that are not from a TOML file. The message begins with `origin`.
void validate_settings(const ZoneSettings& settings, const std::string& origin);
void validate_settings(const AreaConfig& area, const std::string& origin);
void validate_settings(const std::variant<MasterDaemonConfig, SubstationDaemonConfig>& config,
                       const std::string& origin);

}  // namespace wabp
