#pragma once

#include <string>
#include <vector>

#include "common/core/config.hpp"
#include "testbed/record/node_breaker_model.hpp"

namespace wabp {

/// One direction of a physical link.
struct DirectedLink {
  std::string name;
  double bandwidth_mbit_s = 0;
  /// The source and destination of each path to or from a master whose intact route uses it.
  std::vector<std::array<NodeId, 2>> paths;
};

struct DeadStationZone {
  ZoneId zone{};
  NodeId substation{};
  Duration delay{};
};

/// The part of a plan that a run is judged against. Each vector is indexed by its identifier.
struct Topology {
  std::vector<AreaConfig> areas;
  std::vector<ZoneConfig> zones;
  std::vector<std::string> node_names;
  std::vector<std::string> terminal_names;
  /// In no particular order.
  std::vector<DirectedLink> links;
  /// Both are empty in a record of release 0.6.0 or earlier, in which each terminal is a breaker.
  NodeBreakerModel plant;
  /// See TerminalConfig::get_breaker.
  std::vector<TerminalId> terminal_breakers;
  /// A record file has no ZoneConfig::dead_station.
  std::vector<DeadStationZone> dead_stations;
};

}  // namespace wabp
