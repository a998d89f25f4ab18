#pragma once

#include <map>

#include "protocol/orders/order_confirmation.hpp"
#include "protocol/orders/saved_settings.hpp"

namespace wabp {

struct RolloutOptions {
  OperatorKey key;
  Duration timeout = kDefaultOrderTimeout;
  /// A commit neither releases the zones nor needs their former areas, and no step needs the state of `begin`.
  bool skips_block_check = false;
  /// Stores the state durably.
  std::function<void(const RolloutState&)> save_state = [](const RolloutState&) {};
  /// The state is from a copy of the file in which orders are saved.
  bool is_state_copied = false;
  /// Returns the ZoneConfig::generation of a zone in the files that a master runs. Throws std::runtime_error.
  std::function<std::uint32_t(NodeId, ZoneId)> fetch_zone_generation = [](NodeId, ZoneId) { return 0U; };
};

/// One run of `wabp rollout begin`, `commit` or `abort`. docs/changes.md states the steps, and
/// spec/rollout.pml models them. Each throws UnconfirmedError, and may be interrupted at any point. No other code may
/// change the saved state meanwhile.
class RolloutProcedure {
 public:
  /// `port` and `files` must outlive the procedure.
  RolloutProcedure(OrderPort& port, const RolloutFiles& files, std::vector<MovedZone> zones, RolloutState state,
                   RolloutOptions options)
      : port_(port), files_(files), zones_(std::move(zones)), state_(std::move(state)), options_(std::move(options)) {
    add_outdated_zone_areas();
  }

  void begin_rollout();
  /// After these two, the caller discards the state.
  void commit_rollout();
  void abort_rollout();

 private:
  using Side = RolloutSide;
  using AreaZones = std::map<AreaId, std::vector<const ZoneConfig*>>;
  using MasterStates = std::vector<std::pair<NodeId, OrderState>>;

  const MasterConfig* find_area(Side side, AreaId area) const;
  AreaZones group_zones(Side side) const;
  /// Returns the areas of the running files that may hold an order on a moved zone, each with one such zone.
  std::map<AreaId, ZoneId> list_source_areas() const;
  /// Returns the masters of `area` that answered the first call.
  const MasterStates& fetch_masters(AreaId area);
  /// Returns an empty batch for the masters of `area` that run `zones`. Throws if there is none.
  OrderBatch make_batch(AreaId area, const std::vector<const ZoneConfig*>& zones);
  /// A plan may be revised twice before it is deployed, so that masters have files from before the running ones. Adds
  /// an order with `action` to `batches` for each predecessor of a moved zone that only such files have, and returns
  /// whether there was one. Adds each new release to the state. Throws if the plan has one of those predecessors
  /// with the same ownership id.
  bool add_outdated_zone_orders(OrderAction action, std::vector<OrderBatch>& batches);
  /// Adds the area of each release in the state to MovedZone::predecessor_areas of that zone's successors.
  void add_outdated_zone_areas();
  /// Adds an `adopt` to `batches` for each release in the state, whichever files the masters run by now.
  void add_outdated_zone_adoptions(std::vector<OrderBatch>& batches);
  /// Returns whether `zone`, as `master` runs it, has plant of a moved zone.
  bool has_moved_plant(NodeId master, ZoneId zone) const;
  std::vector<OrderBatch> make_ownership_batches(Side side, OrderAction action);
  /// Returns a batch whose confirmation only makes a master merge the orders of a write quorum.
  OrderBatch make_barrier_batch(AreaId area, ZoneId zone);

  /// Returns whether a master has adopted a zone in its planned area.
  bool has_adopted_zone();
  /// The same, for a master that has merged the orders of a write quorum. Updates `masters_` with its state.
  bool confirm_adoption();
  /// Returns whether a zone is released although the state records no `begin`.
  bool has_foreign_release();
  /// Throws if another copy of the directory may have saved orders that the state lacks.
  void check_state_is_complete();

  void save_phase(RolloutPhase phase, bool accepts_orders);
  /// Returns whether a commit of this rollout signed `order` for a reversal, or for an area's order in the state.
  bool is_redundant_copy(const OperatorOrder& order) const;
  /// Merges the settings of `area` into the state. Its reversals count only for plant that it has on `owner_side`.
  void merge_settings(AreaId area, const OrderState& master, std::optional<Side> owner_side);
  void merge_answering_areas(std::optional<Side> owner_side);
  void merge_initial_shadow_modes();
  /// Adds the block and shadow mode of the batch's area that were saved since `begin`, unless its masters have them.
  void add_area_orders(OrderBatch& batch) const;
  /// Adds the order on `setting`, whose target belongs to `config`, which is one of `zone` on `side`.
  void add_setting_order(const SavedSettings& saved, OperatorOrder setting, const MovedZone& zone,
                         const ZoneConfig& config, Side side, OrderBatch& batch) const;
  /// Adds to `reversals` one for each inherited order in the area of `copies` that binds a target on which an operator
  /// has reversed it. Adds to `copies` the orders that keep it in force for its other targets.
  void add_inherited_reversals(const SavedSettings& saved, Side side, OrderBatch& copies, OrderBatch& reversals) const;
  /// Saves each inhibition of an abort whose target has several successors. If the abort is interrupted, the copy binds
  /// them all, which SavedSettings::is_applied_by_abort() must know.
  void save_widened_copies(const SavedSettings& saved, const std::vector<OrderBatch>& batches);
  /// Confirms the saved settings of the zones on `side` with the masters of `batches`.
  void confirm_settings(Side side, std::vector<OrderBatch> batches);
  /// Confirms the saved blocks on `side` unless `phase` has begun, and then the adoption.
  void arm_zones(Side side, RolloutPhase phase);
  /// Confirms `adoptions`, and throws unless the confirming masters then arm the zones of `side`.
  void confirm_arming(Side side, std::vector<OrderBatch> adoptions);

  OrderPort& port_;
  const RolloutFiles& files_;
  std::vector<MovedZone> zones_;
  RolloutState state_;
  RolloutOptions options_;
  /// A commit from another copy of the directory has copied the orders, and has begun to arm the zones.
  bool is_adopted_ = false;
  std::map<AreaId, MasterStates> masters_;
  /// Why the last master of each area did not answer.
  std::map<AreaId, std::string> errors_;
};

}  // namespace wabp
