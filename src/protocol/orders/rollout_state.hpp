#pragma once

#include "common/core/succession.hpp"

namespace wabp {

/// The OperatorOrder::ownership_id of the copy that keeps an inhibition on a removed target while its successor is
/// unblocked. It names a later generation of that target, and so binds no running zone.
inline constexpr std::uint32_t kRemovedTargetOwnershipId = UINT32_MAX;

/// A zone that trips only once its `planned` area has adopted it. That may be the area that runs it.
struct MovedZone {
  ZoneConfig planned;
  /// Absent if the running files lack the zone.
  std::optional<ZoneConfig> running;
  /// Its running predecessors that the planned files lack.
  std::vector<ZoneConfig> removed_predecessors;
  /// See AreaInheritance::list_left_areas().
  std::set<AreaId> predecessor_areas;
  /// See AreaInheritance::list_entered_areas().
  std::set<AreaId> successor_areas;

  AreaId get_former_area() const;
  /// Returns get_former_area() and `predecessor_areas`.
  std::set<AreaId> list_former_areas() const;
  /// Returns the planned area and `successor_areas`.
  std::set<AreaId> list_planned_areas() const;
  /// Returns `running` and `removed_predecessors`, which the rollout releases.
  std::vector<const ZoneConfig*> list_running_zones() const;
};

/// One master's configuration for each area, before and after a revision.
struct RolloutFiles {
  std::vector<MasterConfig> running;
  std::vector<MasterConfig> planned;

  /// Returns the planned zones whose ZoneConfig::ownership_id is not the running one.
  std::vector<MovedZone> list_moved_zones() const;
  /// Returns whether the latest files of an area in which `order` concerns a moved zone have the key of `candidate`.
  bool lists_operator(const OperatorConfig& candidate, const OperatorOrder& order) const;
};

/// `adopting` and `restoring` begin before the first `adopt` of a commit and of an abort is signed.
BOOST_DEFINE_FIXED_ENUM_CLASS(RolloutPhase, std::uint8_t, planned, released, adopting, restoring)

/// What a rollout keeps between two commands.
struct RolloutState {
  RolloutPhase phase = RolloutPhase::planned;
  /// No moved zone can trip before a command has read `orders` again.
  bool accepts_orders = false;
  Timestamp began_at;
  /// The latest known block and shadow mode of the moved zones, their breakers and areas, and outdated zones' releases.
  std::vector<OperatorOrder> orders;

  /// Returns the element of `orders` on the setting of `order`, or nullptr.
  const OperatorOrder* find_order(const OperatorOrder& order) const;
  /// Keeps the later of `order` and the saved one. Of two with one time, an inhibiting one is the later.
  void merge_order(const OperatorOrder& order);
  /// Saves an operator's new order, whatever its time. Returns false unless `accepts_orders` holds and the order
  /// concerns one of `zones`.
  bool add_operator_order(OperatorOrder order, const std::vector<MovedZone>& zones);
};

/// Returns whether the scope of `order` includes a breaker of one of `zones`, in either of its areas.
bool concerns_moved_zone(const OperatorOrder& order, const std::vector<MovedZone>& zones);

/// Returns `order` as a setting of `zone`, with a reason that names the order's area and operator.
OperatorOrder narrow_area_order(const OperatorOrder& order, ZoneId zone);

/// Returns `order` for another operator to sign, with a reason that names the first one.
OperatorOrder quote_order(OperatorOrder order);

}  // namespace wabp
