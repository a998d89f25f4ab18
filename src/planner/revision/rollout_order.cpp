#include "planner/revision/rollout_order.hpp"

#include <algorithm>

namespace wabp {

RolloutStage get_rollout_stage(const DaemonConfig* existing, const DaemonConfig& revised) {
  const auto* old_config = std::get_if<SubstationDaemonConfig>(existing);
  const auto* config = std::get_if<SubstationDaemonConfig>(&revised);
  if (config == nullptr) {
    return RolloutStage::masters;
  }
  const auto is_lost = [&](const TerminalConfig& terminal) {
    return std::ranges::count(config->substation.terminals, terminal.id, &TerminalConfig::id) == 0;
  };
  return old_config != nullptr && std::ranges::any_of(old_config->substation.terminals, is_lost)
             ? RolloutStage::substations_losing_terminals
             : RolloutStage::other_substations;
}

}  // namespace wabp
