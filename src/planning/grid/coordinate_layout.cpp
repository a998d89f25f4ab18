#include "planning/grid/coordinate_layout.hpp"

#include <algorithm>

#include "common/core/random.hpp"
#include "planning/grid/corridor.hpp"
#include "planning/grid/grid_draft.hpp"
#include "planning/grid/router.hpp"
#include "planning/grid/typical_equipment.hpp"

// Minimizes the layout's stress by stochastic gradient descent. Each substation has a target distance to its nearest
// substations and to a few pivots, so the cost is linear in the number of substations.

namespace wabp {
namespace {

constexpr std::size_t kNeighborCount = 16;
constexpr std::size_t kPivotCount = 32;
constexpr int kIterationCount = 40;
constexpr double kMinDistanceKm = 0.5;
constexpr double kIslandSpacingKm = 30;

using KnownPositions = std::vector<std::optional<Position>>;

struct DistanceTerm {
  SubstationIndex moved;
  SubstationIndex anchor;
  double distance_km;
};

/// Returns a router whose "delays" are straight-line estimates in km.
Router make_distance_router(const GridModel& grid) {
  CommunicationGraph graph{.site_count = static_cast<SiteIndex>(grid.substations.size())};
  for (const Corridor& corridor : find_corridors(grid)) {
    for (std::size_t end = 1; end < corridor.substations.size(); ++end) {
      graph.links.push_back({.sites = {corridor.substations[0], corridor.substations[end]},
                             .delay_ms = std::max(kMinDistanceKm, corridor.length_km / kRouteFactor)});
    }
  }
  return Router(graph);
}

std::vector<DistanceTerm> make_terms(Router& router, const std::vector<SubstationIndex>& island,
                                     const KnownPositions& known) {
  std::vector<DistanceTerm> terms;
  for (const SubstationIndex substation : island) {
    std::size_t visited_count = 0;
    router.visit_sites(substation, {}, [&](SiteIndex neighbor, double distance_km) {
      terms.push_back({substation, neighbor, distance_km});
      terms.push_back({neighbor, substation, distance_km});
      return ++visited_count <= kNeighborCount;
    });
  }
  std::vector<double> pivot_distances_km(island.size(), kUnreachableMs);
  for (std::size_t count = 0; count < std::min(kPivotCount, island.size()); ++count) {
    const SubstationIndex pivot = island[std::ranges::max_element(pivot_distances_km) - pivot_distances_km.begin()];
    const std::vector<double> distances_km = router.compute_delays(pivot, island);
    for (std::size_t index = 0; index < island.size(); ++index) {
      pivot_distances_km[index] = std::min(pivot_distances_km[index], distances_km[index]);
      // A path over many lines is less direct than one line.
      terms.push_back({island[index], pivot, distances_km[index] / kRouteFactor});
    }
  }
  std::erase_if(terms, [&](const DistanceTerm& term) { return term.moved == term.anchor || known[term.moved]; });
  return terms;
}

void minimize_stress(GridModel& grid, std::vector<DistanceTerm> terms, Random& random) {
  if (terms.empty()) {
    return;
  }
  const auto [shortest, longest] = std::ranges::minmax(terms, {}, &DistanceTerm::distance_km);
  double step = longest.distance_km * longest.distance_km;
  const double decay = std::pow(0.1 * shortest.distance_km * shortest.distance_km / step, 1.0 / kIterationCount);
  for (int iteration = 0; iteration < kIterationCount; ++iteration, step *= decay) {
    std::shuffle(terms.begin(), terms.end(), random.get_engine());
    for (const DistanceTerm& term : terms) {
      Position& moved = grid.substations[term.moved].position;
      const Position& anchor = grid.substations[term.anchor].position;
      const double distance_km = std::max(1e-6, compute_distance_km(moved, anchor));
      const double gain = std::min(0.7, step / (term.distance_km * term.distance_km));
      const double fraction = gain * (distance_km - term.distance_km) / distance_km;
      moved.x_km += fraction * (anchor.x_km - moved.x_km);
      moved.y_km += fraction * (anchor.y_km - moved.y_km);
    }
  }
}

/// Translates `island` to the east of `eastmost` and returns the new eastmost position.
Position translate_island(GridModel& grid, const std::vector<SubstationIndex>& island, const Position& eastmost) {
  const auto [west, east] = std::ranges::minmax(
      island, {}, [&](SubstationIndex substation) { return grid.substations[substation].position.x_km; });
  const Position origin = grid.substations[west].position;
  for (const SubstationIndex substation : island) {
    grid.substations[substation].position.x_km += eastmost.x_km + kIslandSpacingKm - origin.x_km;
    grid.substations[substation].position.y_km += eastmost.y_km - origin.y_km;
  }
  return grid.substations[east].position;
}

}  // namespace

void assign_coordinates(GridModel& grid, const KnownPositions& known_positions) {
  Random random(1);
  Position eastmost;
  for (SubstationIndex index = 0; index < grid.substations.size(); ++index) {
    const Position position = known_positions[index].value_or(Position{random.draw_uniform(), random.draw_uniform()});
    grid.substations[index].position = position;
    eastmost = std::ranges::max(eastmost, position, {}, &Position::x_km);
    if (!known_positions[index]) {
      grid.unlocated_substations.push_back(index);
    }
  }
  const auto is_unknown = [&](SubstationIndex substation) { return !known_positions[substation]; };
  Router router = make_distance_router(grid);
  std::size_t derived_count = 0;
  for (const std::vector<SubstationIndex>& island : router.find_components()) {
    const std::size_t unknown_count = std::ranges::count_if(island, is_unknown);
    if (unknown_count > 0) {
      minimize_stress(grid, make_terms(router, island, known_positions), random);
    }
    if (unknown_count == island.size()) {
      eastmost = translate_island(grid, island, eastmost);
    }
    derived_count += unknown_count;
  }
  add_assumption(grid, derived_count, grid.substations.size(),
                 "substations have no coordinates: derived from the line lengths, so the map and the distances "
                 "between masters are estimates");
}

}  // namespace wabp
