#pragma once

#include "platform/config/config_file.hpp"

namespace wabp {

/// A master decides on a bus only with a record of each terminal that it knows. In this order, an old and a new master
/// therefore never both decide on one, with different breakers.
enum class RolloutStage : std::uint8_t {
  substations_losing_terminals,
  masters,
  other_substations,
  /// It protects the area until the substations know its peer's new address.
  peers_of_moved_masters
};

/// `existing` is nullptr for a new node.
RolloutStage get_rollout_stage(const DaemonConfig* existing, const DaemonConfig& revised);

}  // namespace wabp
