#include "planning/planner/output/wiring_matcher.hpp"

namespace wabp {
namespace {

std::span<const DisconnectorConfig> get_disconnectors(const TerminalConfig& terminal) {
  return terminal.disconnectors ? std::span(*terminal.disconnectors) : std::span<const DisconnectorConfig>();
}

std::set<std::string> list_disconnector_names(const SubstationConfig& config) {
  std::set<std::string> names;
  for (const TerminalConfig& terminal : config.terminals) {
    std::ranges::transform(get_disconnectors(terminal), std::inserter(names, names.end()), &DisconnectorConfig::name);
  }
  return names;
}

const Renames& find_substation_names(const std::map<NodeId, Renames>& names, NodeId substation) {
  static const Renames kNoNames;
  return names.contains(substation) ? names.at(substation) : kNoNames;
}

}  // namespace

WiringMatcher::WiringMatcher(const Plan& previous, const Plan& plan)
    : previous_(previous), plan_(plan), previous_devices_(previous), devices_(plan) {
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    bus_indices_[plan.permanent_ids.buses[bus]] = bus;
  }
  for (BusIndex bus = 0; bus < previous.grid.buses.size(); ++bus) {
    if (const auto match = bus_indices_.find(previous.permanent_ids.buses[bus]); match != bus_indices_.end()) {
      const Bus& old_bus = previous.grid.buses[bus];
      bus_names_[previous.permanent_ids.nodes[old_bus.substation]][old_bus.name] = plan.grid.buses[match->second].name;
    }
  }
  std::map<std::uint32_t, const Switch*> disconnectors;
  for (const auto& [index, id] : plan.permanent_ids.disconnectors) {
    const Switch& device = *(disconnectors[id] = &plan.grid.switches[index]);
    bus_neighbors_.emplace(device.buses[0], device.buses[1]);
    bus_neighbors_.emplace(device.buses[1], device.buses[0]);
  }
  for (const auto& [index, id] : previous.permanent_ids.disconnectors) {
    if (disconnectors.contains(id)) {
      disconnector_names_[(*plan.registry.disconnectors)[id].substation][previous.grid.switches[index].name] =
          disconnectors.at(id)->name;
    }
  }
}

WiringChanges WiringMatcher::match_wiring(const SubstationConfig& existing, const SubstationConfig& config) const {
  WiringChanges changes{.buses = match_buses(existing), .disconnectors = match_disconnectors(existing)};
  std::set<TerminalId> former_ids;
  std::ranges::transform(existing.terminals, std::inserter(former_ids, former_ids.end()), &TerminalConfig::id);
  const auto matches = devices_.match_terminals(former_ids);
  for (const TerminalConfig& old_terminal : existing.terminals) {
    if (const auto match = matches.find(old_terminal.id); match != matches.end() && !old_terminal.opposite_of) {
      const std::string& name = changes.terminals[old_terminal.name] = match->second->config.name;
      changes.ct_directions[name] = find_ct_direction(*devices_.find_identity(old_terminal.id), *match->second);
    } else if (!old_terminal.opposite_of &&
               std::ranges::count(config.terminals, old_terminal.name, &TerminalConfig::name) > 0) {
      changes.terminals[old_terminal.name] = make_former_name(old_terminal.name);
    }
  }
  // The file may still have the input of a device that returns, with the sign that one of its former terminals needed.
  for (const TerminalConfig& terminal : config.terminals) {
    const auto has_other_direction = [&](const TerminalIdentity* identity) {
      return find_ct_direction(*identity, *devices_.find_terminal(terminal.id)) != CtDirection::unchanged;
    };
    if (!terminal.opposite_of && !changes.ct_directions.contains(terminal.name) &&
        std::ranges::any_of(devices_.get_device_identities(terminal.id), has_other_direction)) {
      changes.ct_directions[terminal.name] = CtDirection::unknown;
    }
  }
  std::set<std::string> names = list_disconnector_names(config);
  for (const std::string& old_name : list_disconnector_names(existing)) {
    changes.has_other_disconnectors |=
        !changes.disconnectors.contains(old_name) || names.erase(changes.disconnectors.at(old_name)) == 0;
  }
  changes.has_other_disconnectors |= !names.empty();
  return changes;
}

/// Includes the buses that the file does not list, whose inputs the user may not have deleted yet.
Renames WiringMatcher::match_buses(const SubstationConfig& existing) const {
  Renames names = find_substation_names(bus_names_, existing.id);
  for (const BusConfig& bus : existing.buses) {
    if (const auto match = bus_indices_.find(bus.id); match != bus_indices_.end()) {
      names[bus.name] = plan_.grid.buses[match->second].name;
    }
  }
  return names;
}

Renames WiringMatcher::match_disconnectors(const SubstationConfig& existing) const {
  const Renames& planned_names = find_substation_names(disconnector_names_, existing.id);
  Renames names = planned_names;
  for (const TerminalConfig& terminal : existing.terminals) {
    for (std::size_t index = 0; index < get_disconnectors(terminal).size(); ++index) {
      if (const auto entry = planned_names.find(find_planned_name(terminal, index)); entry != planned_names.end()) {
        names[get_disconnectors(terminal)[index].name] = entry->second;
      }
    }
  }
  return names;
}

/// Returns the name in `previous_` of the disconnector at `index` of the existing `terminal`. A node's file has no ids
/// of disconnectors, and its names are newer than those of a plan.json that was restored from a backup.
const std::string& WiringMatcher::find_planned_name(const TerminalConfig& terminal, std::size_t index) const {
  const std::span<const DisconnectorConfig> devices = get_disconnectors(terminal);
  const auto has_same_busbar = [&](const DisconnectorConfig& device, const DisconnectorConfig& planned) {
    return device.busbar ==
           (planned.busbar ? std::optional(previous_.permanent_ids.get_id(*planned.busbar)) : std::nullopt);
  };
  const PlanTerminal* planned = previous_devices_.find_terminal(terminal.id);
  return planned != nullptr && std::ranges::equal(devices, get_disconnectors(planned->config), has_same_busbar)
             ? get_disconnectors(planned->config)[index].name
             : devices[index].name;
}

CtDirection WiringMatcher::find_ct_direction(const TerminalIdentity& old_terminal, const PlanTerminal& terminal) const {
  if (terminal.branch || plan_.permanent_ids.get_id(terminal.config.id) == old_terminal.id) {
    return CtDirection::unchanged;
  }
  const auto get_direction = [](bool is_reversed) {
    return is_reversed ? CtDirection::reversed : CtDirection::unchanged;
  };
  if (!terminal.switch_index) {
    // A feeder's current is positive out of a busbar, but into the zone of a branch.
    return get_direction(old_terminal.switchgear.has_value() != terminal.element.has_value());
  }
  const PlanTerminal* planned = previous_devices_.find_terminal(old_terminal.id);
  if (planned == nullptr || !planned->switch_index) {
    const std::optional<bool> is_reversed = is_in_front(terminal, old_terminal.bus);
    return is_reversed ? get_direction(*is_reversed) : CtDirection::unknown;
  }
  const std::array<BusIndex, 2>& nodes = previous_.grid.switches[*planned->switch_index].buses;
  const std::optional<bool> is_rear_in_front = is_in_front(terminal, previous_.permanent_ids.buses[planned->node]);
  const std::optional<bool> is_front_in_front =
      is_in_front(terminal, previous_.permanent_ids.buses[nodes[1 - planned->end_index]]);
  if (is_rear_in_front == is_front_in_front) {
    return CtDirection::unknown;
  }
  // One node alone may have passed its name to the next one, so it counts only in its former column of breakers.csv.
  const bool is_reversed = is_rear_in_front ? *is_rear_in_front : !*is_front_in_front;
  return (is_rear_in_front && is_front_in_front) || is_reversed == (planned->end_index != terminal.end_index)
             ? get_direction(is_reversed)
             : CtDirection::unknown;
}

/// Returns whether fewer disconnectors lie between `bus` and the front node of the listed breaker `terminal` than
/// between it and the rear node. Returns nullopt if that does not decide its side.
std::optional<bool> WiringMatcher::is_in_front(const PlanTerminal& terminal, BusId bus) const {
  if (!bus_indices_.contains(bus)) {
    return std::nullopt;
  }
  const BusIndex front = plan_.grid.switches[*terminal.switch_index].buses[1 - terminal.end_index];
  std::set<BusIndex> reached{bus_indices_.at(bus)};
  for (std::size_t count = 0; count < reached.size();) {
    if (reached.contains(front) != reached.contains(terminal.node)) {
      return reached.contains(front);
    }
    count = reached.size();
    for (const BusIndex node : std::set(reached)) {
      for (auto [entry, end] = bus_neighbors_.equal_range(node); entry != end; ++entry) {
        reached.insert(entry->second);
      }
    }
  }
  return std::nullopt;
}

}  // namespace wabp
