#pragma once

#include "planning/planner/output/existing_nodes.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// An area that lists no operator accepts the default key. So that this key does not become valid again, copies into
/// `plan` the other operators that only such an area's existing files name; a new area gets those of its substations'
/// former area. Throws InputError if they may have been deleted from plan.json.
void adopt_operators(const ExistingNodes& existing, const std::filesystem::path& directory, Plan& plan);

}  // namespace wabp
