#include "planning/scl/mapping_notes.hpp"

#include <fmt/format.h>

namespace wabp {
namespace {

/// Returns "" if the absence of `target` changes nothing.
std::string describe_absence(const SignalTarget& target, const SignalMapping& mapping,
                             const EquipmentConfig& existing) {
  switch (target.kind) {
    case SignalKind::current:
      return "it stays an unmetered feeder";
    case SignalKind::second_core:
      return mapping.find_signal({SignalKind::current, target.name}) == nullptr ? "" : "the CT has one core";
    case SignalKind::trip_output:
      return "it stays as in [equipment.goose_trips]";
    case SignalKind::trip_input: {
      const auto inputs = existing.goose_positions.value_or(GoosePositionConfig{}).trip_inputs;
      return inputs && std::ranges::count(*inputs, target.name, &GoosePositionInput::terminal) > 0
                 ? "those of the configuration are removed"
                 : "";
    }
    default:
      return "it counts as closed";
  }
}

std::string get_bay(const SclEquipment& equipment) { return equipment.path.substr(0, equipment.path.rfind('/')); }

/// Two exchanged rows usually put a terminal's CT and its breaker into different bays.
std::string check_bay(const MappedSignal& mapped, const SignalMapping& mapping) {
  const MappedSignal* current = mapping.find_signal({SignalKind::current, mapped.target.name});
  const bool has_terminal = mapped.target.kind == SignalKind::second_core || mapped.target.kind == SignalKind::breaker;
  if (!has_terminal || current == nullptr || current->signal.equipment == nullptr ||
      mapped.signal.equipment == nullptr || get_bay(*mapped.signal.equipment) == get_bay(*current->signal.equipment)) {
    return "";
  }
  return fmt::format("it is in the bay {}, but its current is from {}", get_bay(*mapped.signal.equipment),
                     get_bay(*current->signal.equipment));
}

/// The IED that reports a breaker's position is usually the one that trips it.
std::string check_subscribers(const MappedSignal& mapped, const SignalMapping& mapping, const SclModel& model) {
  if (mapped.target.kind != SignalKind::trip_output) {
    return "";
  }
  const std::string reference = mapped.signal.get_member().get_reference();
  const auto subscribers = model.subscribers.find(reference.substr(0, reference.rfind('.')));
  if (subscribers == model.subscribers.end()) {
    return "no ExtRef subscribes to " + reference;
  }
  const MappedSignal* breaker = mapping.find_signal({SignalKind::breaker, mapped.target.name});
  if (breaker == nullptr || subscribers->second.contains(breaker->signal.block->ied_name)) {
    return "";
  }
  return fmt::format("{} goes to {}, but the breaker's position is from {}", reference,
                     fmt::join(subscribers->second, " and "), breaker->signal.block->ied_name);
}

std::string check_attributes(const MappedSignal& mapped) {
  const SclMember& member = mapped.signal.get_member();
  if (is_sampled(mapped.target.kind) && !member.scale_factor) {
    return fmt::format("{} has no scaleFactor, so it is read in {}, as in 9-2LE", member.get_reference(),
                       mapped.target.kind == SignalKind::voltage ? "10 mV" : "mA");
  }
  if (mapped.target.kind != SignalKind::trip_output && !find_quality_index(mapped.signal)) {
    return fmt::format("{} is published without its quality", member.get_reference());
  }
  return "";
}

/// One interface receives all Sampled Values, and another all GOOSE.
std::string check_subnetwork(const MappedSignal& mapped, const SignalMapping& mapping) {
  const SclControlBlock& block = *mapped.signal.block;
  const MappedSignal& first = *std::ranges::find(mapping.signals, block.service,
                                                 [](const MappedSignal& other) { return other.signal.block->service; });
  if (first.signal.block->address.subnetwork == block.address.subnetwork) {
    return "";
  }
  return fmt::format("it is on the subnetwork {}, but {} is on {}", block.address.subnetwork,
                     format_target(first.target), first.signal.block->address.subnetwork);
}

}  // namespace

std::vector<std::string> list_mapping_notes(const SclModel& model, const SignalMapping& mapping,
                                            const SubstationDaemonConfig& config) {
  std::vector<std::string> notes;
  for (const SignalTarget& target : list_signal_targets(config.substation)) {
    const std::string effect = describe_absence(target, mapping, config.equipment);
    if (mapping.find_signal(target) == nullptr && !effect.empty()) {
      notes.push_back(fmt::format("not mapped: {}: {}", format_target(target), effect));
    }
  }
  for (const MappedSignal& mapped : mapping.signals) {
    for (const std::string& problem : {check_bay(mapped, mapping), check_subscribers(mapped, mapping, model),
                                       check_attributes(mapped), check_subnetwork(mapped, mapping)}) {
      if (!problem.empty()) {
        notes.push_back(fmt::format("check: {}: {}", format_target(mapped.target), problem));
      }
    }
  }
  return notes;
}

}  // namespace wabp
