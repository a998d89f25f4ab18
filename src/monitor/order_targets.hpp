#pragma once

#include "monitor/master_client.hpp"

namespace wabp {

/// What an operator named on the command line. Without `zone` and `breaker` it is the whole area.
struct TargetSelection {
  std::optional<std::uint16_t> area;
  /// A zone's name or id.
  std::string zone;
  /// "SUBSTATION/TERMINAL_ID", or "SUBSTATION/ZONE" for the breaker of a line or transformer there.
  std::string breaker;
};

/// Returns one order, with only its area, scope and target set, for each area that can trip the selection.
/// Throws InputError unless the selection names exactly one target.
std::vector<OperatorOrder> resolve_targets(const MasterClients& masters, const TargetSelection& selection);

}  // namespace wabp
