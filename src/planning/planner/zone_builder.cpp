#include "planning/planner/zone_builder.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <set>

#include "common/core/errors.hpp"
#include "planning/planner/terminal_builder.hpp"
#include "planning/planner/zone_settings.hpp"

namespace wabp {
namespace {

void add_zone(Plan& plan, ZoneConfig zone) {
  zone.id = static_cast<ZoneId>(plan.zones.size());
  zone.settings = get_default_settings(plan, zone.kind);
  plan.zones.push_back(std::move(zone));
}

void add_zone_terminal(ZoneConfig& zone, const PlanTerminal& terminal) {
  zone.terminals.push_back({terminal.config.id, terminal.substation});
  zone.breakers.push_back({terminal.config.get_breaker(), terminal.substation});
}

/// Gives each branch's zone the terminals that face it, by end, and each busbar's zone the terminals that lie on it.
/// A coupler of a double busbar is only a breaker of its zone.
void add_zone_terminals(Plan& plan) {
  std::vector<std::vector<ZoneEnd>> branch_ends;
  for (const Branch& branch : plan.grid.branches) {
    branch_ends.emplace_back(branch.buses.size());
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    if (terminal.element) {
      ZoneEnd& end = branch_ends[terminal.element->branch][terminal.element->end_index];
      end.terminals.push_back(terminal.config.id);
      end.breakers.push_back(terminal.config.get_breaker());
    }
    ZoneConfig& zone = plan.zones[to_underlying(plan.bus_zones[terminal.node])];
    if (find_main_busbar(plan, to_underlying(terminal.config.bus))) {
      zone.breakers.push_back({terminal.config.id, terminal.substation});
    } else if (zone.kind == ZoneKind::bus) {
      add_zone_terminal(zone, terminal);
    }
  }
  for (BranchIndex branch = 0; branch < branch_ends.size(); ++branch) {
    ZoneConfig& zone = plan.zones[branch];
    bool needs_ends = plan.grid.branches[branch].third_winding.has_value();
    for (const ZoneEnd& end : branch_ends[branch]) {
      for (const TerminalId id : end.terminals) {
        const PlanTerminal& terminal = get_terminal(plan, id);
        add_zone_terminal(zone, terminal);
        needs_ends |=
            end.terminals.size() > 1 || terminal.config.has_line_disconnector() || is_junction(plan, terminal.node);
      }
    }
    if (needs_ends) {
      zone.ends = std::move(branch_ends[branch]);
    }
  }
}

/// Adds an element to ZoneConfig::far_breakers of `zone` if a disconnector can isolate the branch that `side` faces.
void add_far_breakers(const Plan& plan, const PlanTerminal& side, ZoneConfig& zone) {
  const ZoneConfig& branch_zone = get_front_zone(plan, side);
  const auto has_disconnector = [&](const ZoneTerminal& member) {
    return get_terminal(plan, member.terminal).config.has_line_disconnector();
  };
  if (!side.element || std::ranges::none_of(branch_zone.terminals, has_disconnector)) {
    return;
  }
  FarBreakers far{side.config.id};
  for (const ZoneTerminal& member : branch_zone.terminals) {
    if (const PlanTerminal& other = get_terminal(plan, member.terminal); other.element != side.element) {
      far.breakers.push_back(other.config.get_breaker());
    }
  }
  get_or_create(zone.far_breakers).push_back(std::move(far));
}

/// Names the zone of a double busbar after all its busbars, and lets positions select among its breakers.
void complete_double_busbar(const GridModel& grid, const NodeGroup& group, ZoneConfig& zone) {
  for (const BusIndex busbar : std::span(group.busbars).subspan(1)) {
    zone.name += " + " + grid.buses[busbar].name;
  }
  if (group.busbars.size() > kMaxBusbars || zone.breakers.size() > kMaxBusbarBays) {
    throw InputError(fmt::format(R"(the bus zone "{}" has {} busbars and {} breakers; wabp supports at most {} and {})",
                                 zone.name, group.busbars.size(), zone.breakers.size(), kMaxBusbars, kMaxBusbarBays));
  }
  std::ranges::transform(zone.breakers, std::back_inserter(zone.busbar_breakers.emplace()), &ZoneTerminal::terminal);
}

/// The breakers of the zone on the other side of a double busbar trip whichever busbar they are on.
void add_busbar_breakers(const std::set<const ZoneConfig*>& adjacent_zones, ZoneConfig& zone) {
  for (const ZoneConfig* busbars : adjacent_zones) {
    for (const TerminalId breaker : busbars->busbar_breakers.value_or(std::vector<TerminalId>())) {
      const auto has_breaker = [&](const ZoneConfig* other) {
        return std::ranges::count(other->breakers, breaker, &ZoneTerminal::terminal) > 0;
      };
      if (has_breaker(&zone) && std::ranges::count_if(adjacent_zones, has_breaker) == 1) {
        get_or_create(zone.busbar_breakers).push_back(breaker);
      }
    }
  }
}

/// `sides` are the one or two terminals of the breaker of `terminal`.
ZoneConfig make_breaker_failure_zone(const Plan& plan, const PlanTerminal& terminal,
                                     std::span<const PlanTerminal> sides) {
  ZoneConfig zone{.name = "breaker of " + terminal.config.name,
                  .kind = ZoneKind::breaker_failure,
                  .area = get_front_zone(plan, terminal).area,
                  .terminals = {{terminal.config.id, terminal.substation}}};
  std::set<const ZoneConfig*> adjacent_zones;
  for (const PlanTerminal& side : sides) {
    adjacent_zones.insert({&get_covering_zone(plan, side.node), &get_front_zone(plan, side)});
    add_far_breakers(plan, side, zone);
  }
  for (const ZoneConfig* adjacent : adjacent_zones) {
    zone.breakers.insert(zone.breakers.end(), adjacent->breakers.begin(), adjacent->breakers.end());
  }
  std::ranges::sort(zone.breakers, {}, &ZoneTerminal::terminal);
  zone.breakers.erase(std::unique(zone.breakers.begin(), zone.breakers.end()), zone.breakers.end());
  std::erase(zone.breakers, ZoneTerminal{terminal.config.get_breaker(), terminal.substation});
  add_busbar_breakers(adjacent_zones, zone);
  if (!terminal.branch && !terminal.switch_index && terminal.element) {
    zone.is_junction_feeder = true;
  }
  return zone;
}

void add_breaker_failure_zones(Plan& plan) {
  for (std::size_t index = 0; index < plan.terminals.size();) {
    const bool has_opposite = index + 1 < plan.terminals.size() && plan.terminals[index + 1].config.opposite_of;
    const auto sides = std::span(plan.terminals).subspan(index, has_opposite ? 2 : 1);
    for (const PlanTerminal& terminal : sides) {
      add_zone(plan, make_breaker_failure_zone(plan, terminal, sides));
    }
    index += sides.size();
  }
}

/// Names the members that are listed breakers, which users know by the names of their rows.
void add_terminal_names(const Plan& plan, ZoneConfig& zone) {
  std::set<TerminalId> named_ids;
  for (const auto& members : {std::span(zone.terminals), std::span(zone.breakers)}) {
    for (const ZoneTerminal& member : members) {
      const PlanTerminal& terminal = get_terminal(plan, member.terminal);
      if (terminal.switch_index && named_ids.insert(member.terminal).second) {
        get_or_create(zone.terminal_names).push_back({member.terminal, terminal.config.name});
      }
    }
  }
}

/// Lists `zone` in each substation that has one of its terminals or breakers. Throws InputError if it is too large.
void register_zone(Plan& plan, const ZoneConfig& zone) {
  if (zone.kind == ZoneKind::bus && zone.terminals.size() > kMaxZoneTerminals) {
    throw InputError(
        fmt::format("bus \"{}\" has more than {} terminals; split it into sections", zone.name, kMaxZoneTerminals));
  }
  const auto check_count = [&](std::size_t count, std::size_t limit, std::string_view noun) {
    if (count > limit) {
      throw InputError(fmt::format(R"(the {} zone "{}" has {} {}; wabp supports at most {})", get_name(zone.kind),
                                   zone.name, count, noun, limit));
    }
  };
  std::set<NodeId> substations;
  for (const auto& members : {std::span(zone.terminals), std::span(zone.breakers)}) {
    std::ranges::transform(members, std::inserter(substations, substations.end()), &ZoneTerminal::substation);
  }
  check_count(substations.size(), kMaxZoneSubstations, "substations");
  check_count(zone.breakers.size(), kMaxZoneBreakers, "breakers");
  check_count(is_branch_kind(zone.kind) ? zone.terminals.size() : 0, kMaxBranchTerminals, "CTs");
  for (const NodeId substation : substations) {
    check_count(zone.terminals.size() - std::ranges::count(zone.terminals, substation, &ZoneTerminal::substation),
                kMaxRemoteTerminals,
                fmt::format(R"(CTs outside substation "{}")", plan.grid.substations[to_underlying(substation)].name));
    if (can_trip(zone)) {
      plan.substation_zones[to_underlying(substation)].push_back(zone.id);
    }
  }
}

}  // namespace

void add_terminals_and_zones(Plan& plan, const std::vector<AreaId>& branch_owners) {
  const NodeGroups groups(plan.grid);
  add_terminals(plan, groups);
  for (const Branch& branch : plan.grid.branches) {
    const ZoneKind kind = branch.kind == BranchKind::line ? ZoneKind::line : ZoneKind::transformer;
    add_zone(plan, {.name = branch.name, .kind = kind, .area = branch_owners[plan.zones.size()]});
  }
  for (const Bus& bus : plan.grid.buses) {
    add_zone(plan, {.name = bus.name, .kind = ZoneKind::bus, .area = plan.nodes[bus.substation].area});
  }
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    const NodeGroup& group = groups.get_group(bus);
    plan.bus_zones.push_back(group.branch_end ? get_branch_zone(plan, group.branch_end->branch).id
                                              : get_bus_zone(plan, group.main_bus).id);
  }
  add_zone_terminals(plan);
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    if (const NodeGroup& group = groups.get_group(bus); !group.busbars.empty() && group.main_bus == bus) {
      complete_double_busbar(plan.grid, group, plan.zones[to_underlying(plan.bus_zones[bus])]);
    }
  }
  add_breaker_failure_zones(plan);
  plan.substation_zones.resize(plan.grid.substations.size());
  for (ZoneConfig& zone : plan.zones) {
    add_terminal_names(plan, zone);
    register_zone(plan, zone);
  }
}

}  // namespace wabp
