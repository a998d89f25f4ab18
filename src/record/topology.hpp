#pragma once

#include <string>
#include <vector>

#include "core/config.hpp"

namespace wabp {

/// The part of a plan that a run is judged against. Each vector is indexed by its identifier.
struct Topology {
  std::vector<AreaConfig> areas;
  std::vector<ZoneConfig> zones;
  std::vector<std::string> node_names;
  std::vector<std::string> terminal_names;
};

}  // namespace wabp
