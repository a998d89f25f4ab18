#pragma once

#include <map>

#include "planning/planner/permanent_ids.hpp"
#include "platform/config/config_file.hpp"

namespace wabp {

/// The files that an earlier `wabp plan` wrote for one node, with the user's edits.
struct ExistingNode {
  std::string name;
  DaemonConfig config;
  KeyRing keys;
};

/// By permanent id.
using ExistingNodes = std::map<NodeId, ExistingNode>;

/// Reads each directory in `directory`/nodes whose configuration has that directory's name. Throws InputError, also
/// if one is from a plan with another `plan_id`, or has an id that `registry` lacks.
ExistingNodes read_existing_nodes(const std::filesystem::path& directory, const IdRegistry& registry);

/// Returns the configuration of one master of each area, by the area's permanent id.
std::map<AreaId, const MasterDaemonConfig*> index_area_configs(const ExistingNodes& nodes);

}  // namespace wabp
