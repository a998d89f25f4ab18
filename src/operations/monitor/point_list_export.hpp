#pragma once

#include "platform/config/daemon_config.hpp"

namespace wabp {

inline constexpr const char* kPointListFileName = "iec104-points.csv";

/// Returns the outstations' points as CSV. `masters` has one master of each area. Throws InputError.
std::string format_point_list(const std::vector<MasterDaemonConfig>& masters);

}  // namespace wabp
