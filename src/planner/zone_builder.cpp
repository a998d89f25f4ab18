#include "planner/zone_builder.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <set>

#include "core/errors.hpp"
#include "core/terminal_ratings.hpp"
#include "planner/zone_settings.hpp"

namespace wabp {
namespace {

void add_terminal(Plan& plan, PlanTerminal terminal) {
  const SubstationIndex substation = plan.grid.buses[to_underlying(terminal.config.bus)].substation;
  terminal.config.id = static_cast<TerminalId>(plan.terminals.size());
  terminal.substation = static_cast<NodeId>(substation);
  plan.substation_terminals[substation].push_back(terminal.config.id);
  plan.terminals.push_back(std::move(terminal));
}

/// Returns nothing for a tapped line whose sections are not proportional to one impedance.
std::optional<BranchImpedance> make_branch_impedance(const Branch& branch, std::size_t end_index) {
  constexpr double kTolerance = 0.02;
  Impedance positive;
  Impedance zero;
  for (const BranchSection& section : branch.sections) {
    positive += section.impedance_pu;
    zero += section.zero_sequence_impedance_pu;
  }
  const auto get_share = [&](const BranchSection& section) { return std::abs(section.impedance_pu / positive); };
  const bool is_proportional = std::ranges::all_of(branch.sections, [&](const BranchSection& section) {
    return std::abs(section.impedance_pu / positive - get_share(section)) < kTolerance &&
           std::abs(section.zero_sequence_impedance_pu / zero - get_share(section)) < kTolerance;
  });
  if (!is_proportional) {
    return std::nullopt;
  }
  return BranchImpedance{positive.real(), positive.imag(), zero.real(), zero.imag(),
                         branch.buses.size() > 2 ? get_share(branch.sections[end_index]) : 0.5};
}

/// Returns nothing for 0, so that the terminal's default applies.
std::optional<double> omit_zero(double value) { return value > 0 ? std::optional(value) : std::nullopt; }

TerminalConfig make_branch_terminal(const GridModel& grid, const Branch& branch, std::size_t end_index) {
  const Bus& bus = grid.buses[branch.buses[end_index]];
  const bool is_transformer = branch.kind == BranchKind::transformer;
  TerminalConfig terminal{.name = fmt::format("{} at {}", branch.name, bus.name),
                          .kind = is_transformer ? TerminalKind::transformer : TerminalKind::line,
                          .bus = BusId{branch.buses[end_index]},
                          .impedance = make_branch_impedance(branch, end_index)};
  for (const SubstationIndex substation : get_branch_substations(grid, branch)) {
    if (substation != bus.substation) {
      terminal.remote_substations.push_back(static_cast<NodeId>(substation));
    }
  }
  const auto end_count = static_cast<double>(branch.buses.size());
  for (const BranchSection& section : branch.sections) {
    terminal.charging_susceptance_pu += section.susceptance_pu / end_count;
    terminal.zero_sequence_susceptance_pu += section.zero_sequence_susceptance_pu / end_count;
  }
  // The default needs the terminal's impedance.
  if (has_unknown_charging(branch) && !terminal.impedance) {
    terminal.unknown_charging_pu =
        estimate_max_charging_pu(branch.sections[end_index].impedance_pu.imag(), bus.base_kv);
  }
  if (!branch.ends.empty()) {
    const BranchEnd& end = branch.ends[end_index];
    terminal.ct_rating_a = omit_zero(end.ct.rating_a);
    terminal.ct_noise_a = omit_zero(end.ct.noise_a);
    terminal.reactor_pu = omit_zero(end.reactor_pu);
  }
  if (end_index == 0) {
    terminal.ratio = branch.ratio;
    terminal.phase_shift_degrees = get_total_shift_degrees(branch);
    if (branch.clock_number != 0) {
      terminal.clock_number = branch.clock_number;
    }
  }
  terminal.removes_zero_sequence = branch.from_winding != Winding::grounded_wye ||
                                   branch.to_winding != Winding::grounded_wye || get_total_shift_degrees(branch) != 0 ||
                                   branch.has_stabilizing_winding;
  return terminal;
}

/// Searches for the sources that feed a bus fault.
class SourceFinder {
 public:
  explicit SourceFinder(const GridModel& grid) : neighbors_(grid.buses.size()) {
    for (const Source& source : grid.sources) {
      source_buses_.insert(source.bus);
    }
    for (const Branch& branch : grid.branches) {
      for (const BusIndex bus : branch.buses) {
        neighbors_[bus].insert(neighbors_[bus].end(), branch.buses.begin(), branch.buses.end());
      }
    }
  }

  bool has_source(BusIndex bus) const { return source_buses_.contains(bus); }

  /// Returns whether `branch` leads to a source without passing through `bus`.
  bool has_source_behind(const Branch& branch, BusIndex bus) const {
    std::set<BusIndex> visited{bus};
    std::vector<BusIndex> queue = branch.buses;
    for (std::size_t index = 0; index < queue.size(); ++index) {
      if (const BusIndex next = queue[index]; visited.insert(next).second) {
        if (has_source(next)) {
          return true;
        }
        queue.insert(queue.end(), neighbors_[next].begin(), neighbors_[next].end());
      }
    }
    return false;
  }

 private:
  std::set<BusIndex> source_buses_;
  std::vector<std::vector<BusIndex>> neighbors_;
};

void add_terminals(Plan& plan) {
  const GridModel& grid = plan.grid;
  const SourceFinder sources(grid);
  plan.substation_terminals.resize(grid.substations.size());
  plan.substation_buses.resize(grid.substations.size());
  for (BranchIndex branch = 0; branch < grid.branches.size(); ++branch) {
    for (std::uint32_t end_index = 0; end_index < grid.branches[branch].buses.size(); ++end_index) {
      add_terminal(plan, {make_branch_terminal(grid, grid.branches[branch], end_index), {}, branch, end_index});
      plan.terminals.back().config.has_source =
          sources.has_source_behind(grid.branches[branch], grid.branches[branch].buses[end_index]);
    }
  }
  for (BusIndex index = 0; index < grid.buses.size(); ++index) {
    const Bus& bus = grid.buses[index];
    plan.substation_buses[bus.substation].push_back(BusId{index});
    if (sources.has_source(index) || bus.load_pu != 0.0 || bus.shunt_pu != 0.0 || bus.has_idle_feeder == true ||
        bus.feeder_ct != CurrentTransformer{}) {
      add_terminal(plan, {{.name = "feeder at " + bus.name,
                           .kind = TerminalKind::feeder,
                           .bus = BusId{index},
                           .has_source = sources.has_source(index),
                           .ct_rating_a = omit_zero(bus.feeder_ct.rating_a),
                           .ct_noise_a = omit_zero(bus.feeder_ct.noise_a)}});
    }
  }
}

void add_zone(Plan& plan, ZoneConfig zone) {
  zone.id = static_cast<ZoneId>(plan.zones.size());
  zone.settings = get_default_settings(plan, zone.kind);
  plan.zones.push_back(std::move(zone));
}

void add_zone_terminal(ZoneConfig& zone, const PlanTerminal& terminal) {
  if (zone.terminals.size() == kMaxZoneTerminals) {
    throw InputError(
        fmt::format("bus \"{}\" has more than {} terminals; split it into sections", zone.name, kMaxZoneTerminals));
  }
  zone.terminals.push_back({terminal.config.id, terminal.substation});
  zone.breakers.push_back(zone.terminals.back());
}

ZoneConfig make_breaker_failure_zone(const Plan& plan, const PlanTerminal& terminal) {
  const ZoneConfig& bus_zone = get_bus_zone(plan, to_underlying(terminal.config.bus));
  ZoneConfig zone{.name = "breaker of " + terminal.config.name,
                  .kind = ZoneKind::breaker_failure,
                  .area = bus_zone.area,
                  .terminals = {{terminal.config.id, terminal.substation}},
                  .breakers = bus_zone.terminals};
  if (terminal.branch) {
    const ZoneConfig& branch_zone = get_branch_zone(plan, *terminal.branch);
    zone.area = branch_zone.area;
    zone.breakers.insert(zone.breakers.end(), branch_zone.terminals.begin(), branch_zone.terminals.end());
  }
  std::erase(zone.breakers, zone.terminals[0]);
  std::ranges::sort(zone.breakers, {}, &ZoneTerminal::terminal);
  return zone;
}

}  // namespace

void add_terminals_and_zones(Plan& plan, const std::vector<AreaId>& branch_owners) {
  add_terminals(plan);
  for (const Branch& branch : plan.grid.branches) {
    const ZoneKind kind = branch.kind == BranchKind::line ? ZoneKind::line : ZoneKind::transformer;
    add_zone(plan, {.name = branch.name, .kind = kind, .area = branch_owners[plan.zones.size()]});
  }
  for (const Bus& bus : plan.grid.buses) {
    add_zone(plan, {.name = bus.name, .kind = ZoneKind::bus, .area = plan.nodes[bus.substation].area});
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    if (terminal.branch) {
      add_zone_terminal(plan.zones[*terminal.branch], terminal);
    }
    add_zone_terminal(plan.zones[plan.grid.branches.size() + to_underlying(terminal.config.bus)], terminal);
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    add_zone(plan, make_breaker_failure_zone(plan, terminal));
  }
}

}  // namespace wabp
