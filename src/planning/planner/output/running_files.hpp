#pragma once

#include "planning/planner/output/existing_nodes.hpp"
#include "planning/planner/plan.hpp"
#include "platform/files/directory_transaction.hpp"

namespace wabp {

/// Calls assign_ownership_ids() with the files of the running directory or, without one, with the `existing` ones.
/// `previous`, which may be nullptr, supplies the areas whose masters have no files. Returns whether a rollout is
/// needed. Throws InputError if that would change a rollout that has begun.
bool plan_rollout(const ExistingNodes& existing, const Plan* previous, const std::filesystem::path& directory,
                  Plan& plan);

/// Keeps the files of the `existing` nodes in the running directory, unless there is one. Gives the files there the
/// operators of `planned_masters`, which has one master of each area.
void stage_running_files(const ExistingNodes& existing, const std::vector<MasterDaemonConfig>& planned_masters,
                         const IdRegistry& registry, const std::filesystem::path& directory,
                         DirectoryTransaction& transaction);

}  // namespace wabp
