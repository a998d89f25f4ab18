#pragma once

#include "planning/planner/output/node_files.hpp"

namespace wabp {

/// Returns what `update` changes in the `existing` files, and the nodes that need new files in the order of their
/// rollout. `previous` is the plan that `plan` revises, or nullptr.
std::string format_changes(const Plan* previous, const Plan& plan, const ExistingNodes& existing,
                           const NodeFileUpdate& update);

}  // namespace wabp
