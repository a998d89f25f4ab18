#pragma once

#include <toml++/toml.h>

#include "config/daemon_config.hpp"

namespace wabp {

bool is_hexadecimal(std::string_view text, std::size_t digit_count);

/// Throws InputError at the first inconsistency in `config`, naming its line in `document`, from which it was read.
void validate_config(const MasterDaemonConfig& config, const toml::table& document);
void validate_config(const SubstationDaemonConfig& config, const toml::table& document);

}  // namespace wabp
