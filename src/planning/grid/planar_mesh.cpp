#include "planning/grid/planar_mesh.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <boost/polygon/point_data.hpp>
#include <boost/polygon/voronoi.hpp>

namespace wabp {
namespace {

/// Returns the edges of the Delaunay triangulation in order of their randomly scaled lengths.
std::vector<MeshEdge> list_candidate_edges(std::span<const GridSubstation> substations, Random& random) {
  std::vector<boost::polygon::point_data<int>> points_m;
  for (const GridSubstation& substation : substations) {
    points_m.emplace_back(static_cast<int>(substation.position.x_km * 1000),
                          static_cast<int>(substation.position.y_km * 1000));
  }
  boost::polygon::voronoi_diagram<double> diagram;
  boost::polygon::construct_voronoi(points_m.begin(), points_m.end(), &diagram);
  std::vector<std::pair<double, MeshEdge>> ranked_edges;
  for (const auto& edge : diagram.edges()) {
    const auto first = static_cast<SubstationIndex>(edge.cell()->source_index());
    const auto second = static_cast<SubstationIndex>(edge.twin()->cell()->source_index());
    if (first < second) {
      const double length_km = compute_distance_km(substations[first].position, substations[second].position);
      ranked_edges.push_back({length_km * random.draw_uniform(1, 1.5), {first, second}});
    }
  }
  std::sort(ranked_edges.begin(), ranked_edges.end());
  std::vector<MeshEdge> edges(ranked_edges.size());
  std::ranges::transform(ranked_edges, edges.begin(), [](const auto& ranked) { return ranked.second; });
  return edges;
}

}  // namespace

std::vector<MeshEdge> make_planar_mesh(std::span<const GridSubstation> substations, double edges_per_vertex,
                                       Random& random) {
  const std::vector<MeshEdge> candidates = list_candidate_edges(substations, random);
  std::vector<MeshEdge> edges;
  std::vector<std::vector<SubstationIndex>> neighbors(substations.size());
  boost::disjoint_sets_with_storage<> components(substations.size());
  const auto add_edges_if = [&](const auto& is_needed) {
    for (const auto& [first, second] : candidates) {
      if (std::ranges::count(neighbors[first], second) == 0 && is_needed(first, second)) {
        edges.push_back({first, second});
        neighbors[first].push_back(second);
        neighbors[second].push_back(first);
        components.union_set(first, second);
      }
    }
  };
  add_edges_if([&](auto first, auto second) { return components.find_set(first) != components.find_set(second); });
  const auto is_leaf_edge = [&](auto first, auto second) {
    return neighbors[first].size() < 2 || neighbors[second].size() < 2;
  };
  const auto closes_triangle = [&](auto first, auto second) {
    return std::ranges::find_first_of(neighbors[first], neighbors[second]) != neighbors[first].end();
  };
  add_edges_if([&](auto first, auto second) { return is_leaf_edge(first, second) && !closes_triangle(first, second); });
  add_edges_if(is_leaf_edge);
  const auto edge_count = static_cast<std::size_t>(edges_per_vertex * static_cast<double>(substations.size()));
  add_edges_if([&](auto first, auto second) { return edges.size() < edge_count && !closes_triangle(first, second); });
  return edges;
}

}  // namespace wabp
