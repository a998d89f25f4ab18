#include "planning/scl/source_listing.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "planning/scl/signal_lookup.hpp"

namespace wabp {
namespace {

std::string format_equipment_line(const SclEquipment& equipment, SignalKind kind, const SignalLookup& lookup) {
  std::string result;
  try {
    const Signal signal = lookup.find_signal(kind, equipment.path, "");
    result =
        fmt::format("{}, index {}", signal.block->get_reference(), signal.member_index / (is_sampled(kind) ? 2 : 1));
  } catch (const InputError& error) {
    result = fmt::format("not by its path alone: {}", error.what());
  }
  return fmt::format("  {} {}: {}\n", equipment.type, equipment.path, result);
}

std::string format_control_block(const SclControlBlock& block) {
  if (!block.error.empty()) {
    return fmt::format("  {}: unusable: {}\n", block.get_reference(), block.error);
  }
  const bool is_goose = block.service == SclService::goose;
  std::string text = is_goose ? fmt::format("  {}: GOOSE\n", block.get_reference())
                              : fmt::format("  {}: Sampled Values \"{}\", {} a {}\n", block.get_reference(), block.id,
                                            block.smp_rate, block.is_rate_per_period ? "cycle" : "second");
  for (std::size_t index = 0; index < block.members.size(); ++index) {
    const SclMember& member = block.members[index];
    if (is_goose ? member.path == "Pos.stVal"
                 : is_sample(SignalKind::voltage, member) || is_sample(SignalKind::current, member)) {
      text += fmt::format("  {:5} {}\n", is_goose ? index : index / 2, member.logical_node);
    } else if (is_goose && member.basic_type == "BOOLEAN") {
      text += fmt::format("  {:5} {}\n", index, member.get_reference());
    }
  }
  return text;
}

}  // namespace

std::string format_source_listing(const SclModel& model) {
  const std::map<std::string, SignalKind> kinds{{"VTR", SignalKind::voltage},
                                                {"CTR", SignalKind::current},
                                                {"CBR", SignalKind::breaker},
                                                {"DIS", SignalKind::disconnector}};
  const SignalLookup lookup(model);
  std::string equipment_lines;
  for (const SclEquipment& equipment : model.equipment) {
    if (const auto kind = kinds.find(equipment.type); kind != kinds.end()) {
      equipment_lines += format_equipment_line(equipment, kind->second, lookup);
    }
  }
  std::string block_lines;
  for (const SclControlBlock& block : model.control_blocks) {
    block_lines += format_control_block(block);
  }
  return fmt::format("Equipment\n{}\nControl blocks\n{}", equipment_lines.empty() ? "  none\n" : equipment_lines,
                     block_lines.empty() ? "  none\n" : block_lines);
}

}  // namespace wabp
