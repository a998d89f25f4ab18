#pragma once

#include "protocol/orders/rollout_state.hpp"

namespace wabp {

/// The files that an abort arms, and those that a commit does.
enum class RolloutSide : std::uint8_t { running, planned };

std::vector<const ZoneConfig*> list_side_configs(const MovedZone& zone, RolloutSide side);

/// Returns an inhibiting order on each setting of `zone`: its block, its shadow mode and its breakers' blocks.
std::vector<OperatorOrder> list_zone_settings(const ZoneConfig& zone);

/// What the orders of a RolloutState mean for the settings of each side.
///
/// The counterparts of a target are the targets of the other side that have some of its plant. An inhibition binds a
/// target if it is on that target, on a predecessor or on a counterpart. It ends there with a later reversal on that
/// target, or on every counterpart.
class SavedSettings {
 public:
  /// Both arguments must outlive the object.
  SavedSettings(const std::vector<MovedZone>& zones, const RolloutState& state);

  /// Returns whether a moved zone has the target of `order` on `side`.
  bool has_target(const OperatorOrder& order, RolloutSide side) const;
  /// Returns `setting` for each counterpart of its target.
  std::vector<OperatorOrder> list_counterparts(const OperatorOrder& setting, RolloutSide side) const;
  /// Returns the order that inhibits `setting`, whose target belongs to `config`, which is one of `zone` on `side`.
  std::optional<OperatorOrder> find_inhibition(const OperatorOrder& setting, const MovedZone& zone,
                                               const ZoneConfig& config, RolloutSide side) const;
  /// Returns the latest reversal that an operator gave for the plant of `inhibition`, unless it is the earlier one.
  std::optional<OperatorOrder> find_reversal(const OperatorOrder& inhibition, const MovedZone& zone,
                                             const ZoneConfig& config, RolloutSide side) const;
  /// Returns a reversal that ends `inhibition`, which `area` holds, for a target there that has another setting. It is
  /// quoted, and has the ownership id of that target's zone.
  std::optional<OperatorOrder> find_successor_reversal(const OperatorOrder& inhibition, AreaId area,
                                                       RolloutSide side) const;
  /// Returns whether the saved `order` takes effect on the running side.
  bool is_applied_by_abort(const OperatorOrder& order) const;

 private:
  using Target = std::pair<OrderScope, std::uint32_t>;

  struct TargetEntry {
    std::uint32_t generation = 0;
    /// The zones that have the target, by area.
    std::map<AreaId, const ZoneConfig*> configs;
    std::set<std::uint32_t> counterparts;
    /// A counterpart may be other plant, so that its reversal ends nothing here.
    bool has_unmatched_counterpart = false;
  };

  const std::map<Target, TargetEntry>& get_targets(RolloutSide side) const { return targets_[to_underlying(side)]; }
  void add_counterparts(const ZoneConfig& planned);
  /// Returns the saved orders of the kind of `setting` on its target, its predecessors and its counterparts.
  std::vector<const OperatorOrder*> list_related_orders(const OperatorOrder& setting, const ZoneConfig& config,
                                                        RolloutSide side) const;
  /// Returns a reversal that ends an inhibition of `issued_at` for `setting`, or nullptr.
  const OperatorOrder* find_ending_reversal(const OperatorOrder& setting, Timestamp issued_at, RolloutSide side) const;
  /// Like find_inhibition(), without the orders on areas. Returns nullptr if there is none.
  const OperatorOrder* find_target_inhibition(const OperatorOrder& setting, const ZoneConfig& config,
                                              RolloutSide side) const;

  const RolloutState& state_;
  /// By side.
  std::array<std::map<Target, TargetEntry>, 2> targets_;
};

}  // namespace wabp
