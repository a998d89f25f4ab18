#include "planning/planner/revision/device_index.hpp"

#include "planning/planner/revision/element_matching.hpp"

namespace wabp {

DeviceIndex::DeviceIndex(const Plan& plan) {
  for (const BranchIdentity& branch : plan.registry.branches) {
    branch_names_[branch.zone] = branch.name;
  }
  for (const TerminalIdentity& identity : plan.registry.terminals) {
    identities_[identity.id] = &identity;
    device_identities_[make_device_key(identity)].push_back(&identity);
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    const TerminalId id = plan.permanent_ids.get_id(terminal.config.id);
    terminals_[id] = &terminal;
    device_terminals_[make_device_key(*identities_.at(id))] = id;
  }
}

const TerminalIdentity* DeviceIndex::find_identity(TerminalId terminal) const {
  const auto entry = identities_.find(terminal);
  return entry == identities_.end() ? nullptr : entry->second;
}

const PlanTerminal* DeviceIndex::find_terminal(TerminalId terminal) const {
  const auto entry = terminals_.find(terminal);
  return entry == terminals_.end() ? nullptr : entry->second;
}

std::map<TerminalId, const PlanTerminal*> DeviceIndex::match_terminals(const std::set<TerminalId>& former_ids) const {
  std::map<TerminalId, const PlanTerminal*> matches;
  for (const TerminalId id : former_ids) {
    if (const PlanTerminal* terminal = find_terminal(id)) {
      matches[id] = terminal;
    } else if (const TerminalIdentity* identity = find_identity(id)) {
      // A terminal that keeps its id has no other predecessor, even if its branch has taken a removed one's name.
      const auto successor = device_terminals_.find(make_device_key(*identity));
      if (successor != device_terminals_.end() && !former_ids.contains(successor->second)) {
        matches[id] = terminals_.at(successor->second);
      }
    }
  }
  return matches;
}

const std::vector<const TerminalIdentity*>& DeviceIndex::get_device_identities(TerminalId terminal) const {
  return device_identities_.at(make_device_key(*identities_.at(terminal)));
}

DeviceIndex::DeviceKey DeviceIndex::make_device_key(const TerminalIdentity& identity) const {
  if (identity.switchgear && identity.switchgear->breaker) {
    return {identity.switchgear->breaker, identity.switchgear->is_opposite, {}, {}};
  }
  const bool is_branch_end = !identity.switchgear && branch_names_.contains(identity.element);
  return {std::nullopt, false, identity.bus, is_branch_end ? branch_names_.at(identity.element) : ""};
}

std::set<ZoneId> list_zones_with_remaining_plant(const Plan& plan) {
  std::set<ZoneId> zones;
  const NameIndices branches = index_names(plan.grid.branches);
  for (const BranchIdentity& branch : plan.registry.branches) {
    if (branches.contains(branch.name)) {
      zones.insert(branch.zone);
    }
  }
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    zones.insert(plan.permanent_ids.get_id(get_bus_zone(plan, bus).id));
  }
  const DeviceIndex devices(plan);
  for (const TerminalId terminal : plan.permanent_ids.terminals) {
    for (const TerminalIdentity* identity : devices.get_device_identities(terminal)) {
      zones.insert(identity->breaker_failure_zone);
    }
  }
  return zones;
}

}  // namespace wabp
