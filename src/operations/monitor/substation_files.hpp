#pragma once

#include "operations/monitor/master_client.hpp"

// Look-ups in the substations' configuration files. Both throw InputError for an invalid file.

namespace wabp {

/// If `path` is a substation's directory or configuration file, returns the masters of its areas, whose directories
/// must be beside its own. Otherwise returns nullopt.
std::optional<MasterClients> find_substation_masters(const std::filesystem::path& path);

/// Translates "SUBSTATION/NAME", with a terminal's `name` from that substation's file in `deployment_directory`, into
/// "SUBSTATION/id:ID" for each terminal of that name.
std::vector<std::string> find_terminal_selectors(const std::filesystem::path& deployment_directory,
                                                 const std::string& breaker);

}  // namespace wabp
