#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/core/log_entry.hpp"

namespace wabp {

/// The gaps of each substation, and of kMasterServiceId.
using NodeGaps = std::map<NodeId, std::vector<TickInterval>>;

/// Returns the start of the first member `id` of `entry`.
inline std::optional<Tick> find_member_start(const CoverageEntry& entry, NodeId id) {
  const auto members = as_span(entry.substations);
  const auto member = std::ranges::find(members, id, &CoveredSubstation::substation);
  return member == members.end() ? std::nullopt : std::optional(member->from);
}

}  // namespace wabp
