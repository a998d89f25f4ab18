#include "planning/planner/terminal_builder.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <set>

#include "common/core/errors.hpp"
#include "common/core/terminal_ratings.hpp"
#include "planning/grid/sort_unique.hpp"

namespace wabp {
namespace {

/// Returns the smallest impedance between two windings.
BranchImpedance make_three_winding_impedance(const Branch& branch) {
  std::vector<BranchImpedance> pairs;
  for (std::size_t index = 0; index < branch.sections.size(); ++index) {
    const BranchSection& first = branch.sections[index];
    const BranchSection& second = branch.sections[(index + 1) % branch.sections.size()];
    const Impedance positive = first.impedance_pu + second.impedance_pu;
    const Impedance zero = first.zero_sequence_impedance_pu + second.zero_sequence_impedance_pu;
    pairs.push_back({positive.real(), positive.imag(), zero.real(), zero.imag()});
  }
  return std::ranges::min(pairs, {}, &BranchImpedance::reactance_pu);
}

/// Returns nothing for a tapped line whose sections are not proportional to one impedance.
std::optional<BranchImpedance> make_branch_impedance(const Branch& branch, std::size_t end_index) {
  constexpr double kTolerance = 0.02;
  if (branch.third_winding) {
    return make_three_winding_impedance(branch);
  }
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

/// Returns the data that `end` gives each of its terminals. `shunt_share` is the terminal's part of the end's charging
/// and reactors.
TerminalConfig make_element_config(const GridModel& grid, BranchEndIndex end, double shunt_share) {
  const Branch& branch = grid.branches[end.branch];
  const EndWinding winding = get_end_winding(branch, end.end_index);
  TerminalConfig terminal{
      .kind = branch.kind == BranchKind::transformer ? TerminalKind::transformer : TerminalKind::line,
      .ratio = winding.ratio,
      .phase_shift_degrees = winding.shift_degrees,
      .removes_zero_sequence = branch.from_winding != Winding::grounded_wye ||
                               branch.to_winding != Winding::grounded_wye || get_total_shift_degrees(branch) != 0 ||
                               branch.has_stabilizing_winding || branch.third_winding,
      .impedance = make_branch_impedance(branch, end.end_index)};
  const auto end_count = static_cast<double>(branch.buses.size());
  for (const BranchSection& section : branch.sections) {
    terminal.charging_susceptance_pu += shunt_share * section.susceptance_pu / end_count;
    terminal.zero_sequence_susceptance_pu += shunt_share * section.zero_sequence_susceptance_pu / end_count;
  }
  // The default needs the terminal's impedance, and stands for a whole end.
  if (has_unknown_charging(branch) && (!terminal.impedance || shunt_share != 1)) {
    const double base_kv = grid.buses[branch.buses[end.end_index]].base_kv;
    terminal.unknown_charging_pu =
        shunt_share * (terminal.impedance
                           ? get_unknown_charging_pu(terminal, base_kv)
                           : estimate_max_charging_pu(branch.sections[end.end_index].impedance_pu.imag(), base_kv));
  }
  if (!branch.ends.empty()) {
    terminal.reactor_pu = omit_zero(shunt_share * branch.ends[end.end_index].reactor_pu);
  }
  if (winding.clock_number != 0) {
    terminal.clock_number = winding.clock_number;
  }
  return terminal;
}

/// Searches for the sources that feed a bus fault, through switches in any position.
class SourceFinder {
 public:
  explicit SourceFinder(const GridModel& grid) : neighbors_(grid.buses.size()) {
    for (const Source& source : grid.sources) {
      source_buses_.insert(source.bus);
    }
    for (const Branch& branch : grid.branches) {
      add_neighbors(branch.buses);
    }
    for (const Switch& device : grid.switches) {
      add_neighbors(device.buses);
    }
  }

  bool has_source(BusIndex bus) const { return source_buses_.contains(bus); }

  /// Returns whether a bus of `queue` leads to a source without passing through a bus of `faulted`.
  bool has_source_behind(std::vector<BusIndex> queue, const NodeGroups& groups, const NodeGroup& faulted) const {
    std::set<BusIndex> visited;
    for (std::size_t index = 0; index < queue.size(); ++index) {
      if (const BusIndex next = queue[index]; &groups.get_group(next) != &faulted && visited.insert(next).second) {
        if (has_source(next)) {
          return true;
        }
        queue.insert(queue.end(), neighbors_[next].begin(), neighbors_[next].end());
      }
    }
    return false;
  }

 private:
  void add_neighbors(std::span<const BusIndex> buses) {
    for (const BusIndex bus : buses) {
      neighbors_[bus].insert(neighbors_[bus].end(), buses.begin(), buses.end());
    }
  }

  std::set<BusIndex> source_buses_;
  std::vector<std::vector<BusIndex>> neighbors_;
};

class TerminalBuilder {
 public:
  TerminalBuilder(Plan& plan, const NodeGroups& groups)
      : plan_(plan), grid_(plan.grid), groups_(groups), sources_(plan.grid) {}

  /// Adds the terminal of an end that has a breaker of its own.
  void add_branch_end(BranchEndIndex end) {
    const Branch& branch = grid_.branches[end.branch];
    const BusIndex bus = branch.buses[end.end_index];
    PlanTerminal terminal{.config = make_element_config(grid_, end, 1),
                          .branch = end.branch,
                          .end_index = end.end_index,
                          .node = bus,
                          .element = end};
    terminal.config.name = fmt::format("{} at {}", branch.name, grid_.buses[bus].name);
    terminal.config.has_source = sources_.has_source_behind(branch.buses, groups_, groups_.get_group(bus));
    add_terminal(std::move(terminal));
  }

  void add_feeder(BusIndex bus) {
    const NodeGroup& group = groups_.get_group(bus);
    const double shunt_share = group.breakers.empty() ? 1 / static_cast<double>(group.feeder_buses.size()) : 0;
    PlanTerminal terminal{.config = make_front_config(group, shunt_share), .node = bus, .element = group.branch_end};
    terminal.config.name = "feeder at " + grid_.buses[bus].name;
    terminal.config.has_source = sources_.has_source(bus);
    add_terminal(std::move(terminal));
  }

  /// A terminal faces a line or transformer, or lies on a busbar. So a breaker between a busbar and a junction needs
  /// one terminal, and any other one for each orientation.
  void add_breaker(SwitchIndex index) {
    const Switch& breaker = grid_.switches[index];
    if (&groups_.get_group(breaker.buses[0]) == &groups_.get_group(breaker.buses[1])) {
      add_coupler(index);
      return;
    }
    std::optional<TerminalId> first_id;
    for (const std::uint32_t end_index : {0, 1}) {
      const NodeGroup& behind = groups_.get_group(breaker.buses[end_index]);
      const NodeGroup& front = groups_.get_group(breaker.buses[1 - end_index]);
      if (behind.branch_end && !front.branch_end) {
        continue;
      }
      PlanTerminal terminal{.config = make_front_config(front, 1 / static_cast<double>(front.breakers.size())),
                            .end_index = end_index,
                            .switch_index = index,
                            .node = breaker.buses[end_index],
                            .element = front.branch_end};
      terminal.config.name = first_id ? breaker.name + kOppositeTerminalSuffix : breaker.name;
      terminal.config.opposite_of = first_id;
      terminal.config.has_source = sources_.has_source_behind({front.main_bus}, groups_, behind);
      first_id = add_terminal(std::move(terminal));
    }
  }

 private:
  /// A coupler is in no sum, so it lies on a busbar other than the main one.
  void add_coupler(SwitchIndex index) {
    const Switch& breaker = grid_.switches[index];
    const auto get_busbar = [&](std::uint32_t end) { return groups_.get_busbar_links(breaker.buses[end])[0].busbar; };
    const std::uint32_t end_index = get_busbar(0) == groups_.get_group(breaker.buses[0]).main_bus ? 1 : 0;
    add_terminal({.config = {.name = breaker.name, .kind = TerminalKind::feeder},
                  .end_index = end_index,
                  .switch_index = index,
                  .node = breaker.buses[end_index]});
    plan_.terminals.back().config.bus = BusId{get_busbar(end_index)};
    plan_.terminals.back().config.busbar = BusId{get_busbar(1 - end_index)};
  }

  void add_busbar_links(BusIndex node, TerminalConfig& config) const {
    for (const BusbarLink& link : groups_.get_busbar_links(node)) {
      if (link.selector) {
        get_or_create(config.disconnectors).push_back({grid_.switches[*link.selector].name, BusId{link.busbar}});
      } else {
        config.busbar = BusId{link.busbar};
      }
    }
    if (config.disconnectors && config.disconnectors->size() > kMaxTerminalDisconnectors) {
      throw InputError(fmt::format(R"("{}" depends on {} disconnectors; wabp supports at most {})", config.name,
                                   config.disconnectors->size(), kMaxTerminalDisconnectors));
    }
  }

  TerminalConfig make_front_config(const NodeGroup& front, double shunt_share) const {
    if (!front.branch_end) {
      return {.kind = TerminalKind::feeder};
    }
    TerminalConfig config = make_element_config(grid_, *front.branch_end, shunt_share);
    for (const SwitchIndex index : front.line_disconnectors) {
      get_or_create(config.disconnectors).push_back({grid_.switches[index].name});
    }
    return config;
  }

  /// Completes the fields that follow from `node`, `element` and the CT.
  TerminalId add_terminal(PlanTerminal terminal) {
    const NodeGroup& behind = groups_.get_group(terminal.node);
    const CurrentTransformer ct = get_current_transformer(grid_, terminal);
    const SubstationIndex substation = grid_.buses[terminal.node].substation;
    terminal.substation = static_cast<NodeId>(substation);
    TerminalConfig& config = terminal.config;
    config.id = static_cast<TerminalId>(plan_.terminals.size());
    config.bus = BusId{behind.main_bus};
    add_busbar_links(terminal.node, config);
    config.ct_rating_a = omit_zero(ct.rating_a);
    config.ct_noise_a = omit_zero(ct.noise_a);
    for (const std::optional<BranchEndIndex>& end : {terminal.element, behind.branch_end}) {
      if (end) {
        for (const SubstationIndex remote : get_branch_substations(grid_, grid_.branches[end->branch])) {
          config.remote_substations.push_back(static_cast<NodeId>(remote));
        }
      }
    }
    sort_unique(config.remote_substations);
    std::erase(config.remote_substations, terminal.substation);
    plan_.substation_terminals[substation].push_back(config.id);
    return plan_.terminals.emplace_back(std::move(terminal)).config.id;
  }

  Plan& plan_;
  const GridModel& grid_;
  const NodeGroups& groups_;
  SourceFinder sources_;
};

/// A node of a switch needs a VT only if it lies behind a terminal or is a busbar.
void add_substation_buses(Plan& plan, const NodeGroups& groups) {
  std::vector<bool> has_terminal(plan.grid.buses.size());
  for (const PlanTerminal& terminal : plan.terminals) {
    has_terminal[to_underlying(terminal.config.bus)] = true;
  }
  plan.substation_buses.resize(plan.grid.substations.size());
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    if (has_terminal[bus] || !groups.is_switched(bus) || std::ranges::count(groups.get_group(bus).busbars, bus) > 0) {
      plan.substation_buses[plan.grid.buses[bus].substation].push_back(BusId{bus});
    }
  }
}

}  // namespace

void add_terminals(Plan& plan, const NodeGroups& groups) {
  const GridModel& grid = plan.grid;
  plan.substation_terminals.resize(grid.substations.size());
  TerminalBuilder builder(plan, groups);
  for (BranchIndex branch = 0; branch < grid.branches.size(); ++branch) {
    for (std::uint32_t end_index = 0; end_index < grid.branches[branch].buses.size(); ++end_index) {
      if (!groups.is_switched(grid.branches[branch].buses[end_index])) {
        builder.add_branch_end({branch, end_index});
      }
    }
  }
  const std::vector<bool> has_feeder = find_feeder_buses(grid);
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    if (has_feeder[bus]) {
      builder.add_feeder(bus);
    }
  }
  for (SwitchIndex index = 0; index < grid.switches.size(); ++index) {
    if (grid.switches[index].kind == SwitchKind::breaker) {
      builder.add_breaker(index);
    }
  }
  add_substation_buses(plan, groups);
}

}  // namespace wabp
