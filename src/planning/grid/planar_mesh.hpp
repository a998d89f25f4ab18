#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/core/random.hpp"
#include "planning/grid/grid_model.hpp"

namespace wabp {

using MeshEdge = std::array<SubstationIndex, 2>;

/// Returns a connected planar graph over `substations` with mostly short edges, about `edges_per_vertex` for each
/// vertex, and at least two at each vertex if there are three vertices or more. The positions must be distinct.
std::vector<MeshEdge> make_planar_mesh(std::span<const GridSubstation> substations, double edges_per_vertex,
                                       Random& random);

}  // namespace wabp
