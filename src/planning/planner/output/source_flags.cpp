#include "planning/planner/output/source_flags.hpp"

#include <algorithm>

namespace wabp {

bool has_one_core_ct(const EquipmentConfig& equipment) {
  const auto is_one_core_stream = [](const SampledValuesInput& input) {
    return input.terminal && !input.second_sv_id && !input.second_first_index;
  };
  const auto is_one_core_channel = [](const ComtradeInput& input) { return input.terminal && !input.second_channels; };
  return (equipment.simulated && equipment.simulated->one_core_percent > 0) ||
         (equipment.sampled_values && std::ranges::any_of(equipment.sampled_values->inputs, is_one_core_stream)) ||
         (equipment.comtrade && std::ranges::any_of(equipment.comtrade->inputs, is_one_core_channel));
}

void assume_branch_sources(const SubstationConfig* existing, SubstationConfig& config) {
  for (TerminalConfig& terminal : config.terminals) {
    const auto is_marked_passive = [&](const TerminalConfig& old_terminal) {
      return old_terminal.id == terminal.id && old_terminal.has_source == false;
    };
    if (terminal.kind != TerminalKind::feeder &&
        (existing == nullptr || std::ranges::none_of(existing->terminals, is_marked_passive))) {
      terminal.has_source = true;
    }
  }
}

}  // namespace wabp
