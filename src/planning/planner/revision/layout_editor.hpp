#pragma once

#include <set>

#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/revision/element_matching.hpp"

namespace wabp {

/// Carries the areas of a plan over to a changed grid, and makes single changes to them.
class LayoutEditor {
 public:
  /// The arguments must outlive the editor.
  LayoutEditor(const Plan& previous, const ElementMatching& matching, const GridInput& input,
               const PlanConstraints& constraints);

  /// Returns the previous areas with each new substation in the best of rank_areas(), or nullopt if an area keeps fewer
  /// than two substations. An area that has lost a master's host gets a provisional one.
  std::optional<std::vector<AreaLayout>> carry_over_layouts() const;

  /// Returns the indices of the areas, other than its own, that `substation` could join; best first.
  std::vector<std::size_t> rank_areas(const std::vector<AreaLayout>& layouts, SubstationIndex substation) const;

  /// Returns `layouts` with `substation`, which is no witness and no host, in the area `area_index`.
  std::vector<AreaLayout> move_substation(std::vector<AreaLayout> layouts, SubstationIndex substation,
                                          std::size_t area_index) const;

  bool is_new(SubstationIndex substation) const { return is_new_[substation]; }

 private:
  /// Replaces the witnesses and hosts that are gone by the next candidates.
  static void complete_roles(AreaLayout& layout, const std::array<std::optional<SubstationIndex>, 2>& hosts,
                             std::size_t witness_count);
  /// Keeps each tie line's owner where it can. A new one goes to the area that already serves most of its ends.
  void assign_tie_lines(std::vector<AreaLayout>& layouts) const;
  std::vector<std::optional<std::size_t>> index_areas(const std::vector<AreaLayout>& layouts) const;

  const Plan& previous_;
  const ElementMatching& matching_;
  const GridInput& input_;
  const PlanConstraints& constraints_;
  std::vector<bool> is_new_;
  /// For each substation, the far end of each of its branches.
  std::vector<std::vector<SubstationIndex>> neighbors_;
  std::vector<std::optional<std::size_t>> previous_owners_;
  /// The pairs of an area's index and a substation that it served in the previous plan.
  std::set<std::pair<std::size_t, SubstationIndex>> previously_served_;
};

}  // namespace wabp
