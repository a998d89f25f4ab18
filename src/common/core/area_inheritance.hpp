#pragma once

#include "common/core/succession.hpp"

namespace wabp {

/// Which areas' blocks and shadow modes cover the plant of a zone before a revision but not after it, or the reverse.
class AreaInheritance {
 public:
  /// Each argument has one master of each area.
  AreaInheritance(const std::vector<MasterConfig>& running, const std::vector<MasterConfig>& planned);

  const ZonesById& get_running_zones() const { return running_.zones; }
  const ZonesById& get_planned_zones() const { return planned_.zones; }

  /// Returns the other areas whose orders cover plant of the planned `zone` under the running files, without that of
  /// its own id: those of its predecessors, those that withhold its trips at a substation that leaves them and, for an
  /// added zone, those that its substations or the buses and branches with its breakers leave.
  std::set<AreaId> list_left_areas(const ZoneConfig& zone) const;
  /// Returns the areas that withhold the trips of the planned `zone` at a substation that enters them.
  std::set<AreaId> list_entered_areas(const ZoneConfig& zone) const;

 private:
  struct Revision {
    explicit Revision(const std::vector<MasterConfig>& masters);

    /// Returns the own areas of the substations that `other` has in another area, and that apply their own area's
    /// orders to a breaker of `zone`. See OrderReceiver::is_withheld_by_own_area().
    std::set<AreaId> list_withholding_areas(const ZoneConfig& zone, const Revision& other) const;
    /// Returns whether `breaker` bounds a branch that `own_area` does not own, or that has an end in `area`.
    bool is_tie_breaker(TerminalId breaker, AreaId own_area, AreaId area) const;

    ZonesById zones;
    std::map<NodeId, AreaId> substation_areas;
    /// The lines, transformers and buses that each terminal belongs to.
    std::map<TerminalId, std::set<ZoneId>> terminal_zones;
  };

  std::optional<AreaId> find_left_area(NodeId substation) const;
  /// Returns the substations that added branches join to each one.
  std::map<NodeId, std::set<NodeId>> list_added_neighbors() const;
  /// Adds each added substation to `left_areas_` if all substations that added branches join it to leave one area.
  void add_new_substations();

  Revision running_;
  Revision planned_;
  /// By substation.
  std::map<NodeId, AreaId> left_areas_;
};

}  // namespace wabp
