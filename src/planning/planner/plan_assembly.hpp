#pragma once

#include "common/core/errors.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

inline constexpr std::size_t kMaxAreaCount = 2000;
/// The delays of the main and the backup link between a master and its host substation.
inline constexpr std::array kLanDelaysMs{0.01, 0.05};

/// The planning decisions for one area. All else in a Plan follows from them and from the grid.
struct AreaLayout {
  /// The substations that house the primary and the standby.
  std::array<SubstationIndex, 2> master_hosts{};
  std::vector<SubstationIndex> witnesses;
  /// Best witness candidate first.
  std::vector<SubstationIndex> substations;
  /// The branches to other areas that this area owns.
  std::vector<BranchIndex> tie_lines;
  /// See Plan::late_substations.
  std::vector<SubstationIndex> late_substations;
  /// The permanent id; nullopt for a new area.
  std::optional<AreaId> id;
};

/// A substation or a zone does not belong to exactly one area, or a witness is outside its area.
class LayoutError : public InputError {
 public:
  using InputError::InputError;
};

/// Creates the nodes, terminals and zones, with the permanent ids of `registry`. Throws LayoutError, or InputError for
/// a layout without fixed zones or a zone that is too large.
Plan assemble_plan(GridInput input, const std::vector<AreaLayout>& layouts, IdRegistry registry = {});

std::vector<AreaLayout> get_area_layouts(const Plan& plan);

/// Returns the communication graph without the masters' sites and LAN links.
CommunicationGraph get_wide_area_graph(const Plan& plan);

/// Moves `master` and its LAN links to the substation `host`.
void set_master_host(Plan& plan, NodeId master, SubstationIndex host);

}  // namespace wabp
