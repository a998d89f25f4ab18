#include "planning/planner/dead_station_zones.hpp"

#include <fmt/core.h>
#include <map>

#include "planning/planner/id_assignment.hpp"
#include "planning/planner/terminal_builder.hpp"
#include "planning/planner/zone_settings.hpp"

namespace wabp {
namespace {

constexpr int kClockSteps = 12;

/// The lag of each bus of one substation, in steps of 30 degrees.
class BusLags {
 public:
  BusLags(const Plan& plan, SubstationIndex substation, const std::vector<BranchIndex>& inner_branches) {
    const GridModel& grid = plan.grid;
    for (const Switch& device : grid.switches) {
      if (grid.buses[device.buses[0]].substation == substation) {
        add_edge(device.buses[0], device.buses[1], 0);
      }
    }
    for (const BranchIndex index : inner_branches) {
      const Branch& branch = grid.branches[index];
      for (std::size_t end = 1; end < branch.buses.size(); ++end) {
        add_edge(branch.buses[0], branch.buses[end],
                 get_end_winding(branch, 0).clock_number - get_end_winding(branch, end).clock_number);
      }
    }
  }

  /// The first bus that is asked for in each connected part has the lag 0.
  int find_lag(BusIndex bus) {
    std::vector<std::pair<BusIndex, int>> queue{{bus, 0}};
    for (std::size_t index = 0; index < queue.size(); ++index) {
      if (const auto [next, lag] = queue[index];
          lags_.emplace(next, (lag % kClockSteps + kClockSteps) % kClockSteps).second) {
        std::ranges::transform(edges_[next], std::back_inserter(queue),
                               [lag = lag](const auto& edge) { return std::pair(edge.first, lag + edge.second); });
      }
    }
    return lags_.at(bus);
  }

 private:
  void add_edge(BusIndex from, BusIndex to, int lag) {
    edges_[from].emplace_back(to, lag);
    edges_[to].emplace_back(from, -lag);
  }

  std::map<BusIndex, std::vector<std::pair<BusIndex, int>>> edges_;
  std::map<BusIndex, int> lags_;
};

struct StationBranches {
  std::vector<BranchIndex> inner;
  /// In the order of their permanent ids, so that the clock numbers do not depend on the order of rows.
  std::vector<BranchIndex> outgoing;
};

StationBranches list_station_branches(const Plan& plan, SubstationIndex substation) {
  StationBranches branches;
  for (const ZoneId zone : plan.substation_zones[substation]) {
    if (const BranchIndex branch = to_underlying(zone); branch < plan.grid.branches.size()) {
      const bool is_inner = get_branch_substations(plan.grid, plan.grid.branches[branch]).size() == 1;
      (is_inner ? branches.inner : branches.outgoing).push_back(branch);
    }
  }
  std::ranges::sort(branches.outgoing, {}, [&](BranchIndex branch) { return plan.permanent_ids.zones[branch]; });
  return branches;
}

/// Returns the magnitude of the load and shunts, rounded up to 0.1 pu so that a small edit keeps the zone's hash.
std::int32_t compute_load_milli_pu(const GridModel& grid, SubstationIndex substation) {
  double load_pu = 0;
  for (const Bus& bus : grid.buses) {
    load_pu += bus.substation == substation ? std::abs(bus.load_pu) + std::abs(bus.shunt_pu) : 0;
  }
  return 100 * static_cast<std::int32_t>(std::ceil(std::min(load_pu, 1e4) * 10));
}

/// `substation` must have an outgoing branch.
ZoneConfig make_dead_station_zone(const Plan& plan, SubstationIndex substation, const StationBranches& branches) {
  const GridModel& grid = plan.grid;
  const NodeId station = plan.nodes[substation].id;
  ZoneConfig zone{.id = static_cast<ZoneId>(plan.zones.size()),
                  .name = "dead station " + grid.substations[substation].name,
                  .kind = ZoneKind::dead_station,
                  .area = get_branch_zone(plan, branches.outgoing.front()).area,
                  .settings = get_default_settings(plan, ZoneKind::dead_station),
                  .dead_station = DeadStationConfig{station, {}, compute_load_milli_pu(grid, substation)}};
  BusLags lags(plan, substation, branches.inner);
  for (const BranchIndex branch : branches.outgoing) {
    const int lag = lags.find_lag(*std::ranges::find(grid.branches[branch].buses, substation,
                                                     [&](BusIndex bus) { return grid.buses[bus].substation; }));
    for (const ZoneTerminal& member : get_branch_zone(plan, branch).terminals) {
      if (member.substation == station) {
        continue;
      }
      const PlanTerminal& terminal = get_terminal(plan, member.terminal);
      zone.dead_station->far_terminals.push_back({member.terminal, member.substation, lag});
      const ZoneTerminal breaker{terminal.config.get_breaker(), member.substation};
      if (std::ranges::count(zone.breakers, breaker) == 0) {
        zone.breakers.push_back(breaker);
      }
    }
  }
  for (const ZoneTerminal& breaker : zone.breakers) {
    if (const PlanTerminal& terminal = get_terminal(plan, breaker.terminal); terminal.switch_index) {
      get_or_create(zone.terminal_names).push_back({breaker.terminal, terminal.config.name});
    }
  }
  return zone;
}

std::optional<std::string> find_size_error(const ZoneConfig& zone) {
  std::map<NodeId, std::size_t> terminal_counts;
  for (const FarTerminal& far : zone.dead_station->far_terminals) {
    if (++terminal_counts[far.substation] > kMaxFarTerminalsPerSubstation) {
      return fmt::format("a neighbor has over {} CTs on its lines", kMaxFarTerminalsPerSubstation);
    }
  }
  if (terminal_counts.size() > kMaxTargetSubstations || zone.dead_station->far_terminals.size() > kMaxZoneTerminals) {
    return fmt::format("it has over {} neighbors or {} far CTs", kMaxTargetSubstations, kMaxZoneTerminals);
  }
  return std::nullopt;
}

void add_dead_station_zones(Plan& plan) {
  for (SubstationIndex substation = 0; substation < plan.grid.substations.size(); ++substation) {
    if (!find_dead_station_error(plan, substation)) {
      plan.zones.push_back(make_dead_station_zone(plan, substation, list_station_branches(plan, substation)));
      for (const NodeId far_end : get_substations(plan.zones.back().breakers)) {
        plan.substation_zones[to_underlying(far_end)].push_back(plan.zones.back().id);
      }
    }
  }
}

}  // namespace

std::optional<std::string> find_dead_station_error(const Plan& plan, SubstationIndex substation) {
  const StationBranches branches = list_station_branches(plan, substation);
  if (branches.outgoing.empty()) {
    return "it has no line";
  }
  for (const BranchIndex branch : branches.outgoing) {
    if (plan.grid.branches[branch].kind != BranchKind::line) {
      return "a transformer leads to another substation";
    }
    if (get_branch_zone(plan, branch).area != get_branch_zone(plan, branches.outgoing.front()).area) {
      return "two areas own its lines";
    }
  }
  if (std::ranges::any_of(branches.inner,
                          [&](BranchIndex branch) { return plan.grid.branches[branch].phase_shift_degrees != 0; })) {
    return "it has a phase shifter";
  }
  return find_size_error(make_dead_station_zone(plan, substation, branches));
}

std::string describe_dead_station_delays() {
  return fmt::format("{} to {}, or 0 to disable the stage", to_milliseconds(kMinDeadStationDelay),
                     to_milliseconds(kMaxDeadStationDelay));
}

void set_dead_station_delay(Plan& plan, std::optional<Duration> delay) {
  if (!delay) {
    return;
  }
  if (*delay == 0ms) {
    std::erase_if(plan.zones, [](const ZoneConfig& zone) { return zone.dead_station.has_value(); });
    for (std::vector<ZoneId>& zones : plan.substation_zones) {
      std::erase_if(zones, [&](ZoneId zone) { return to_underlying(zone) >= plan.zones.size(); });
    }
  } else if (!plan.dead_station_delay) {
    add_dead_station_zones(plan);
  }
  for (ZoneConfig& zone : plan.zones) {
    if (zone.dead_station) {
      zone.dead_station->delay = *delay;
    }
  }
  plan.dead_station_delay = *delay == 0ms ? std::nullopt : delay;
  assign_dead_station_ids(plan);
}

}  // namespace wabp
