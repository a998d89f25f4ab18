#pragma once

#include "planning/planner/plan.hpp"
#include "platform/config/config_file.hpp"

namespace wabp {

/// What a simulated node starts from.
struct NodeFiles {
  DaemonConfig config;
  KeyRing keys;
};

/// Returns the files of `node`, with permanent ids. `keys` has permanent ids too, and may have further peers.
NodeFiles make_node_files(const Plan& plan, const PlanNode& node, KeyRing keys);

}  // namespace wabp
