#include "planning/grid/source_completion.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <numeric>
#include <span>

#include "common/core/measurement.hpp"
#include "planning/grid/grid_draft.hpp"

namespace wabp {
namespace {

constexpr double kMinSourceRatingMva = 1;
constexpr double kInfeedRatingMva = 1000;
constexpr std::size_t kBusesPerInfeed = 8;
/// Output divided by rating where the input has neither loads nor a dispatch.
constexpr double kAssumedUtilization = 0.25;

struct Island {
  std::vector<BusIndex> buses;
  std::vector<Source> sources;
  /// A normally open switch leads to another island. Without a source, the island is de-energized.
  bool has_open_switch = false;
};

std::vector<Island> find_islands(const GridModel& grid) {
  boost::disjoint_sets_with_storage<> sets(grid.buses.size());
  for (const Branch& branch : grid.branches) {
    for (const BusIndex bus : branch.buses) {
      sets.union_set(branch.buses[0], bus);
    }
  }
  for (const Switch& device : grid.switches) {
    if (!device.is_normally_open) {
      sets.union_set(device.buses[0], device.buses[1]);
    }
  }
  std::vector<Island> islands(grid.buses.size());
  for (const Switch& device : grid.switches) {
    if (sets.find_set(device.buses[0]) != sets.find_set(device.buses[1])) {
      islands[sets.find_set(device.buses[0])].has_open_switch = true;
      islands[sets.find_set(device.buses[1])].has_open_switch = true;
    }
  }
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    islands[sets.find_set(bus)].buses.push_back(bus);
  }
  for (const Source& source : grid.sources) {
    islands[sets.find_set(source.bus)].sources.push_back(source);
  }
  std::erase_if(islands, [&](const Island& island) {
    return island.buses.empty() || (island.has_open_switch && island.sources.empty() && !grid.sources.empty());
  });
  return islands;
}

void add_infeeds(const GridModel& grid, const std::set<std::string>& infeed_buses, const std::vector<bool>& is_switched,
                 Island& island) {
  for (const BusIndex bus : island.buses) {
    if (infeed_buses.contains(grid.buses[bus].name)) {
      island.sources.push_back({.bus = bus, .rating_mva = kInfeedRatingMva});
    }
  }
  if (!island.sources.empty()) {
    return;
  }
  // An infeed at a node of a switch would add a breaker to a station that the input describes in full.
  std::vector<BusIndex> buses = island.buses;
  std::erase_if(buses, [&](BusIndex bus) { return is_switched[bus]; });
  if (buses.empty() && !island.has_open_switch) {
    buses = {island.buses[0]};
  }
  for (std::size_t index = 0; index < buses.size(); index += kBusesPerInfeed) {
    island.sources.push_back({.bus = buses[index], .rating_mva = kInfeedRatingMva});
  }
}

void derive_impedances(Source& source) {
  source.rating_mva = std::max({source.rating_mva, std::abs(source.active_power_pu) * kBaseMva, kMinSourceRatingMva});
  if (source.subtransient_impedance_pu == 0.0) {
    source.subtransient_impedance_pu = Impedance(0.008, 0.25) * kBaseMva / source.rating_mva;
  }
  if (source.zero_sequence_impedance_pu == 0.0) {
    source.zero_sequence_impedance_pu = 0.5 * source.subtransient_impedance_pu;
  }
}

Impedance combine_parallel(Impedance first, Impedance second) { return first * second / (first + second); }

void merge_sources(std::vector<Source>& sources) {
  std::ranges::stable_sort(sources, {}, &Source::bus);
  std::vector<Source> merged;
  for (const Source& source : sources) {
    if (merged.empty() || merged.back().bus != source.bus) {
      merged.push_back(source);
      continue;
    }
    Source& total = merged.back();
    total.rating_mva += source.rating_mva;
    total.active_power_pu += source.active_power_pu;
    total.is_slack = total.is_slack || source.is_slack;
    total.subtransient_impedance_pu =
        combine_parallel(total.subtransient_impedance_pu, source.subtransient_impedance_pu);
    total.zero_sequence_impedance_pu =
        combine_parallel(total.zero_sequence_impedance_pu, source.zero_sequence_impedance_pu);
  }
  sources = std::move(merged);
}

void select_slack(std::vector<Source>& sources) {
  const auto get_rank = [](const Source& source) { return std::pair(source.is_slack, source.rating_mva); };
  const BusIndex slack_bus = std::ranges::max(sources, {}, get_rank).bus;
  for (Source& source : sources) {
    source.is_slack = source.bus == slack_bus;
  }
}

/// Shares the island's load among its sources by rating, if none has a dispatch. Returns whether it did.
bool derive_dispatch(const GridModel& grid, Island& island) {
  double load_pu = 0;
  for (const BusIndex bus : island.buses) {
    load_pu += grid.buses[bus].load_pu.real();
  }
  double rating_mva = 0;
  for (const Source& source : island.sources) {
    if (source.active_power_pu != 0) {
      return false;
    }
    rating_mva += source.rating_mva;
  }
  for (Source& source : island.sources) {
    source.active_power_pu = load_pu * source.rating_mva / rating_mva;
  }
  return load_pu != 0 && island.sources.size() > 1;
}

/// Diffuses each source's output over the nearby buses as load, which keeps the flows within what branches carry.
void derive_loads(GridModel& grid, const std::vector<bool>& is_switched) {
  constexpr int kDiffusionSteps = 12;
  constexpr double kReactiveShare = 0.2;
  const std::vector<bool> has_feeder = find_feeder_buses(grid);
  const bool has_dispatch =
      std::ranges::any_of(grid.sources, [](const Source& source) { return source.active_power_pu != 0; });
  for (Source& source : grid.sources) {
    if (!has_dispatch) {
      source.active_power_pu = kAssumedUtilization * source.rating_mva / kBaseMva;
    }
    grid.buses[source.bus].load_pu = source.active_power_pu * std::complex(1.0, kReactiveShare);
  }
  const auto equalize_loads = [&](std::span<const BusIndex> buses) {
    std::complex<double> total_pu;
    for (const BusIndex bus : buses) {
      total_pu += grid.buses[bus].load_pu;
    }
    for (const BusIndex bus : buses) {
      grid.buses[bus].load_pu = total_pu / static_cast<double>(buses.size());
    }
  };
  for (int step = 0; step < kDiffusionSteps; ++step) {
    for (const Branch& branch : grid.branches) {
      equalize_loads(branch.buses);
    }
    for (const Switch& device : grid.switches) {
      equalize_loads(device.buses);
    }
  }
  // A load would add a feeder to a node of a switch. The slack takes up the difference.
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    if (is_switched[bus] && !has_feeder[bus]) {
      grid.buses[bus].load_pu = 0;
    }
  }
  grid.assumptions.emplace_back(
      "The input has no loads: derived by spreading each source's output (25% of its rating if it has no dispatch) "
      "over the nearby buses.");
}

}  // namespace

void complete_sources(GridModel& grid, const std::set<std::string>& infeed_buses) {
  add_assumption(grid, std::ranges::count(grid.sources, Impedance(), &Source::subtransient_impedance_pu),
                 grid.sources.size(), "generators have no sequence data: assumed as X\" = 0.25 pu and Z0 = 0.5 Z\"");
  std::vector<Island> islands = find_islands(grid);
  const std::vector<bool> is_switched = find_switched_buses(grid);
  grid.sources.clear();
  std::size_t infeed_count = 0;
  std::size_t dispatch_count = 0;
  for (Island& island : islands) {
    if (island.sources.empty()) {
      add_infeeds(grid, infeed_buses, is_switched, island);
      if (island.sources.empty()) {
        continue;
      }
      ++infeed_count;
    }
    std::ranges::for_each(island.sources, derive_impedances);
    merge_sources(island.sources);
    select_slack(island.sources);
    dispatch_count += derive_dispatch(grid, island) ? 1 : 0;
    grid.sources.insert(grid.sources.end(), island.sources.begin(), island.sources.end());
  }
  if (islands.size() > 1) {
    grid.assumptions.push_back(
        fmt::format("The grid has {} electrical islands; an area may span several.", islands.size()));
  }
  add_assumption(grid, infeed_count, islands.size(),
                 "islands have no generator: assumed a 1,000 MVA infeed at every eighth bus");
  add_assumption(grid, dispatch_count, islands.size(),
                 "islands have no dispatch: derived by sharing the load among the sources by rating");
  if (std::ranges::all_of(grid.buses, [](const Bus& bus) { return bus.load_pu == 0.0; })) {
    derive_loads(grid, is_switched);
  }
}

}  // namespace wabp
