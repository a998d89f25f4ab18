#pragma once

#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// What a node tells a master so that no later epoch is lower; see docs/internals/authority.md.
struct EpochKnowledge {
  /// The highest epoch that the node's process has known to start.
  Epoch highest_epoch{};
  /// How far epochs are ahead of the node's clock.
  Duration lead{};
};

}  // namespace wabp
