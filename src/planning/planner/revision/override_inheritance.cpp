#include "planning/planner/revision/override_inheritance.hpp"

#include <fmt/core.h>
#include <boost/describe/members.hpp>
#include <boost/mp11/algorithm.hpp>

#include "common/core/errors.hpp"
#include "planning/planner/revision/device_index.hpp"
#include "planning/planner/revision/element_matching.hpp"
#include "planning/planner/revision/lineage.hpp"
#include "planning/planner/zone_settings.hpp"

namespace wabp {
namespace {

/// Pairs of the index of a zone of the new plan, and that of a zone of the previous plan that had some of its plant.
using ZonePairs = std::set<std::pair<ZoneId, ZoneId>>;

/// The node at which a branch ends passes no setting from one branch to another.
void add_bus_pairs(const Plan& previous, const Plan& plan, ZonePairs& pairs) {
  std::map<BusId, BusIndex> old_indices;
  for (BusIndex bus = 0; bus < previous.grid.buses.size(); ++bus) {
    old_indices[previous.permanent_ids.buses[bus]] = bus;
  }
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    const auto entry = old_indices.find(plan.permanent_ids.buses[bus]);
    if (entry == old_indices.end()) {
      continue;
    }
    const BusIndex old_bus = entry->second;
    if (!is_junction(plan, bus) || !is_junction(previous, old_bus)) {
      pairs.emplace(plan.bus_zones[bus], previous.bus_zones[old_bus]);
    }
    // An override of a bus that lies in another zone has no effect, and stays with that bus.
    if (const ZoneId unused_zone = get_bus_zone(previous, old_bus).id; unused_zone != previous.bus_zones[old_bus]) {
      pairs.emplace(get_bus_zone(plan, bus).id, unused_zone);
    }
  }
}

/// A branch that now ends at another bus of the same substation has new ids, and is the same plant.
void add_branch_pairs(const Plan& previous, const Plan& plan, ZonePairs& pairs) {
  const auto list_substation_ids = [](const Plan& owner, BranchIndex branch) {
    std::set<NodeId> ids;
    for (const SubstationIndex substation : get_branch_substations(owner.grid, owner.grid.branches[branch])) {
      ids.insert(owner.permanent_ids.nodes[substation]);
    }
    return ids;
  };
  const auto old_zones = index_permanent_zones(previous);
  const auto zones = index_permanent_zones(plan);
  const NameIndices indices = index_names(plan.grid.branches);
  for (const BranchIdentity& identity : plan.registry.branches) {
    if (!old_zones.contains(identity.zone) || zones.contains(identity.zone) || !indices.contains(identity.name)) {
      continue;
    }
    const BranchIndex branch = indices.at(identity.name);
    const ZoneId old_zone = old_zones.at(identity.zone)->id;
    if (!old_zones.contains(plan.permanent_ids.zones[branch]) && identity.kind == plan.grid.branches[branch].kind &&
        list_substation_ids(previous, to_underlying(old_zone)) == list_substation_ids(plan, branch)) {
      pairs.emplace(get_branch_zone(plan, branch).id, old_zone);
    }
  }
}

void add_breaker_failure_pairs(const Plan& previous, const Plan& plan, ZonePairs& pairs) {
  const std::vector<TerminalId>& old_ids = previous.permanent_ids.terminals;
  const auto matches = DeviceIndex(plan).match_terminals({old_ids.begin(), old_ids.end()});
  for (const PlanTerminal& terminal : previous.terminals) {
    if (const auto match = matches.find(previous.permanent_ids.get_id(terminal.config.id)); match != matches.end()) {
      pairs.emplace(get_breaker_failure_zone(plan, match->second->config.id).id,
                    get_breaker_failure_zone(previous, terminal.config.id).id);
    }
  }
}

/// Pairs each bus zone that has only new buses with the remaining bus zones whose bays it takes.
void add_new_section_pairs(const Plan& previous, const Plan& plan, ZonePairs& pairs) {
  std::set<ZoneId> paired_zones;
  std::set<ZoneId> continued_zones;
  for (const auto& [index, old_index] : pairs) {
    paired_zones.insert(index);
    continued_zones.insert(old_index);
  }
  const auto old_zones = index_permanent_zones(previous);
  const auto zones = index_permanent_zones(plan);
  for (const auto& [old_id, id] : find_bay_moves(previous, plan)) {
    const ZoneConfig& old_zone = *old_zones.at(old_id);
    const ZoneConfig& zone = *zones.at(id);
    if (!paired_zones.contains(zone.id) && continued_zones.contains(old_zone.id)) {
      pairs.emplace(zone.id, old_zone.id);
    }
  }
}

ZonePairs find_zone_pairs(const Plan& previous, const Plan& plan) {
  ZonePairs pairs;
  if (std::ranges::none_of(previous.zones, [&](const ZoneConfig& zone) { return has_override(previous, zone); })) {
    return pairs;
  }
  const auto old_zones = index_permanent_zones(previous);
  for (const ZoneConfig& zone : plan.zones) {
    const auto old_zone = old_zones.find(plan.permanent_ids.get_id(zone.id));
    if (zone.kind != ZoneKind::bus && old_zone != old_zones.end()) {
      pairs.emplace(zone.id, old_zone->second->id);
    }
  }
  add_bus_pairs(previous, plan, pairs);
  add_branch_pairs(previous, plan, pairs);
  add_breaker_failure_pairs(previous, plan, pairs);
  add_new_section_pairs(previous, plan, pairs);
  return pairs;
}

/// Returns the defaults of `kind`, with each value of `settings` that differs from the defaults of `old_kind`.
ZoneSettings convert_settings(const Plan& plan, const ZoneSettings& settings, ZoneKind old_kind, ZoneKind kind) {
  const ZoneSettings old_defaults = get_default_settings(plan, old_kind);
  ZoneSettings result = get_default_settings(plan, kind);
  boost::mp11::mp_for_each<boost::describe::describe_members<ZoneSettings, boost::describe::mod_public>>(
      [&](auto member) {
        if (settings.*member.pointer != old_defaults.*member.pointer) {
          result.*member.pointer = settings.*member.pointer;
        }
      });
  return result;
}

}  // namespace

void inherit_overrides(const Plan& previous, Plan& plan) {
  std::map<ZoneId, const ZoneConfig*> first_predecessors;
  for (const auto& [index, old_index] : find_zone_pairs(previous, plan)) {
    ZoneConfig& zone = plan.zones[to_underlying(index)];
    const ZoneConfig& old_zone = previous.zones[to_underlying(old_index)];
    // The defaults of a zone that protected nothing, or another kind of plant, contradict no override.
    if (!has_override(previous, old_zone) && (old_zone.kind != zone.kind || !can_trip(old_zone))) {
      continue;
    }
    const ZoneSettings settings = convert_settings(plan, old_zone.settings, old_zone.kind, zone.kind);
    std::optional<ZoneSettings> alternate_settings;
    if (old_zone.alternate_settings) {
      alternate_settings = convert_settings(plan, *old_zone.alternate_settings, old_zone.kind, zone.kind);
    }
    const auto [first, is_first] = first_predecessors.emplace(index, &old_zone);
    if (!is_first && (zone.settings != settings || zone.alternate_settings != alternate_settings)) {
      throw InputError(fmt::format(
          R"(zone "{}" joins plant of the zones "{}" and "{}", whose settings differ. First give both the same entry in )"
          "zone_overrides of plan.json, or neither",
          zone.name, first->second->name, old_zone.name));
    }
    zone.settings = settings;
    zone.alternate_settings = alternate_settings;
    if (has_own_delay(previous, old_zone)) {
      plan.zones_with_own_delay.insert(index);
    }
    if (has_own_alternate_delay(previous, old_zone)) {
      plan.zones_with_own_alternate_delay.insert(index);
    }
  }
}

void check_override_successors(const Plan& previous, const Plan& plan) {
  std::set<ZoneId> continued_zones;
  for (const auto& [index, old_index] : find_zone_pairs(previous, plan)) {
    const ZoneKind old_kind = previous.zones[to_underlying(old_index)].kind;
    // The node at which a removed branch ended does not continue it.
    if (!is_branch_kind(old_kind) || old_kind == plan.zones[to_underlying(index)].kind) {
      continued_zones.insert(old_index);
    }
  }
  for (const ZoneConfig& zone : previous.zones) {
    if (has_override(previous, zone) && !continued_zones.contains(zone.id)) {
      throw InputError(fmt::format(
          R"(zone "{}" has an entry in zone_overrides, but the grid no longer has it. If its element was renamed, pass )"
          "--rename OLD NEW; if it was removed, delete the entry from plan.json",
          zone.name));
    }
  }
}

}  // namespace wabp
