#include "protocol/orders/rollout_procedure.hpp"

#include <fmt/core.h>

#include "protocol/orders/order_table.hpp"
#include "protocol/orders/predecessor_orders.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {
namespace {

/// No zone has this id. Its release changes nothing, but makes a master merge the orders of a write quorum.
constexpr std::uint32_t kBarrierOwnershipId = UINT32_MAX;

/// Returns nullptr unless the master runs `zone` with its ownership id.
const ZoneOwnership* find_ownership(const OrderState& master, const ZoneConfig& zone) {
  const auto match = std::ranges::find(master.zones, zone.id, &ZoneOwnership::zone);
  return match != master.zones.end() && match->ownership_id == zone.ownership_id.value_or(0) ? &*match : nullptr;
}

bool runs_zones(const OrderState& master, const std::vector<const ZoneConfig*>& zones) {
  return std::ranges::all_of(zones, [&](const ZoneConfig* zone) { return find_ownership(master, *zone) != nullptr; });
}

bool is_armed(const OrderState& master, const ZoneConfig& zone) {
  const ZoneOwnership* ownership = find_ownership(master, zone);
  return ownership != nullptr && ownership->inhibition.value_or(Alarm::shadow_mode) == Alarm::shadow_mode;
}

/// Returns the master's order on the setting of `order`, or nullptr.
const OperatorOrder* find_setting_order(const OrderState& master, const OperatorOrder& order) {
  const auto match =
      std::ranges::find_if(master.settings, [&](const OperatorOrder& held) { return have_same_setting(held, order); });
  return match == master.settings.end() ? nullptr : &*match;
}

/// Returns the latest order that a master of `batch` has on the setting of `order`, or nullptr.
const OperatorOrder* find_latest_order(const OrderBatch& batch, const OperatorOrder& order, bool is_inhibition_only) {
  const OperatorOrder* latest = nullptr;
  for (const auto& [master, state] : batch.masters) {
    const OperatorOrder* held = find_setting_order(state, order);
    if (held != nullptr && (!is_inhibition_only || is_inhibiting(held->action)) &&
        (latest == nullptr || held->issued_at > latest->issued_at)) {
      latest = held;
    }
  }
  return latest;
}

bool has_setting(const OrderBatch& batch, const OperatorOrder& setting) {
  return std::ranges::any_of(batch.orders,
                             [&](const OperatorOrder& order) { return have_same_setting(order, setting); });
}

OperatorOrder make_ownership_order(OrderAction action, ZoneId zone, std::uint32_t ownership_id) {
  return {.action = action, .scope = OrderScope::zone, .target = to_underlying(zone), .ownership_id = ownership_id};
}

}  // namespace

const MasterConfig* RolloutProcedure::find_area(Side side, AreaId area) const {
  const std::vector<MasterConfig>& masters = side == Side::running ? files_.running : files_.planned;
  const auto match = std::ranges::find(masters, area, [](const MasterConfig& master) { return master.area.id; });
  return match == masters.end() ? nullptr : &*match;
}

RolloutProcedure::AreaZones RolloutProcedure::group_zones(Side side) const {
  AreaZones areas;
  std::set<ZoneId> ids;
  for (const MovedZone& zone : zones_) {
    for (const ZoneConfig* config : list_side_configs(zone, side)) {
      if (ids.insert(config->id).second) {
        areas[config->area].push_back(config);
      }
    }
  }
  return areas;
}

std::map<AreaId, ZoneId> RolloutProcedure::list_source_areas() const {
  std::map<TerminalId, ZoneId> breakers;
  std::map<AreaId, ZoneId> areas;
  const ZonesById running_zones = index_master_zones(files_.running);
  const auto is_running = [&](const ZonePredecessor& predecessor) { return running_zones.contains(predecessor.zone); };
  for (const MovedZone& zone : zones_) {
    // The files do not say which area has the orders on a predecessor that an earlier revision removed.
    if (!zone.running && !std::ranges::all_of(zone.planned.get_predecessors(), is_running)) {
      for (const MasterConfig& master : files_.running) {
        areas.try_emplace(master.area.id, zone.planned.id);
      }
    }
    for (const ZoneTerminal& breaker : zone.planned.breakers) {
      breakers[breaker.terminal] = zone.planned.id;
    }
    for (const BreakerPredecessor& breaker : zone.planned.get_breaker_predecessors()) {
      breakers[breaker.predecessor] = zone.planned.id;
    }
    for (const AreaId area : zone.list_former_areas()) {
      if (find_area(Side::running, area) != nullptr) {
        areas[area] = zone.planned.id;
      }
    }
  }
  for (const MasterConfig& master : files_.running) {
    for_each_concerned_breaker({}, master.zones, [&](const ZoneTerminal& breaker) {
      if (const auto shared = breakers.find(breaker.terminal); shared != breakers.end()) {
        areas.try_emplace(master.area.id, shared->second);
      }
    });
  }
  return areas;
}

const RolloutProcedure::MasterStates& RolloutProcedure::fetch_masters(AreaId area) {
  const auto [entry, is_new] = masters_.try_emplace(area);
  if (is_new) {
    const MasterConfig* planned = find_area(Side::planned, area);
    for (const NodeId master : (planned != nullptr ? planned : find_area(Side::running, area))->area.masters) {
      try {
        entry->second.emplace_back(master, port_.fetch_state(master));
      } catch (const std::runtime_error& error) {
        errors_[area] = fmt::format("{}: {}", port_.get_node_name(master), error.what());
      }
    }
  }
  return entry->second;
}

OrderBatch RolloutProcedure::make_batch(AreaId area, const std::vector<const ZoneConfig*>& zones) {
  OrderBatch batch{area, fetch_masters(area)};
  if (batch.masters.empty()) {
    throw UnconfirmedError(fmt::format("no master of area {} answers ({})", to_underlying(area), errors_[area]));
  }
  std::erase_if(batch.masters, [&](const auto& master) { return !runs_zones(master.second, zones); });
  if (batch.masters.empty()) {
    throw UnconfirmedError(fmt::format(R"(no master of area {} runs the files that give it the zone "{}")",
                                       to_underlying(area), zones.front()->name));
  }
  return batch;
}

std::vector<OrderBatch> RolloutProcedure::make_ownership_batches(Side side, OrderAction action) {
  std::vector<OrderBatch> batches;
  for (const auto& [area, zones] : group_zones(side)) {
    // Any master can release a zone, but only one that runs it knows its substations.
    const auto runs_all_zones = [&zones = zones](const auto& master) { return runs_zones(master.second, zones); };
    const bool needs_zones = action == OrderAction::adopt || std::ranges::any_of(fetch_masters(area), runs_all_zones);
    OrderBatch& batch = batches.emplace_back(make_batch(area, needs_zones ? zones : std::vector<const ZoneConfig*>()));
    batch.needs_concerned_substations = needs_zones;
    for (const ZoneConfig* zone : zones) {
      batch.orders.push_back(make_ownership_order(action, zone->id, zone->ownership_id.value_or(0)));
    }
  }
  return batches;
}

bool RolloutProcedure::has_moved_plant(NodeId master, ZoneId zone) const {
  const auto is_continued = [&](std::uint32_t generation) {
    return std::ranges::any_of(zones_,
                               [&](const MovedZone& moved) { return continues_zone(moved.planned, zone, generation); });
  };
  try {
    return is_continued(0) && is_continued(options_.fetch_zone_generation(master, zone));
  } catch (const std::runtime_error& error) {
    throw UnconfirmedError(fmt::format("{}: {}", port_.get_node_name(master), error.what()));
  }
}

bool RolloutProcedure::add_outdated_zone_orders(OrderAction action, std::vector<OrderBatch>& batches) {
  bool has_outdated_zone = false;
  for (OrderBatch& batch : batches) {
    for (const auto& [master, state] : fetch_masters(batch.area)) {
      for (const ZoneOwnership& zone : state.zones) {
        const OperatorOrder order = make_ownership_order(action, zone.zone, zone.ownership_id);
        if (zone.inhibition == Alarm::rollout_awaits_commit || std::ranges::count(batch.orders, order) > 0 ||
            !has_moved_plant(master, zone.zone)) {
          continue;
        }
        const MasterConfig* planned = find_area(Side::planned, batch.area);
        const auto is_same_zone = [&](const ZoneConfig& other) {
          return other.id == zone.zone && other.ownership_id.value_or(0) == zone.ownership_id;
        };
        if (action == OrderAction::release && planned != nullptr && std::ranges::any_of(planned->zones, is_same_zone)) {
          throw UnconfirmedError(fmt::format(
              "{} runs the files of an earlier revision, in which zone {} has plant of the rollout. Deploy the "
              "files of running/nodes first",
              port_.get_node_name(master), to_underlying(zone.zone)));
        }
        batch.orders.push_back(order);
        has_outdated_zone = true;
        // An abort must not undo the release of an earlier rollout.
        if (action == OrderAction::release && zone.inhibition != Alarm::rollout_awaits_files) {
          OperatorOrder release = order;
          release.area = batch.area;
          state_.merge_order(release);
        }
      }
    }
  }
  return has_outdated_zone;
}

void RolloutProcedure::add_outdated_zone_areas() {
  for (const OperatorOrder& saved : state_.orders) {
    for (MovedZone& zone : zones_) {
      if (saved.action == OrderAction::release && saved.area != zone.planned.area &&
          continues_zone(zone.planned, ZoneId{saved.target}, 0)) {
        zone.predecessor_areas.insert(saved.area);
      }
    }
  }
}

void RolloutProcedure::add_outdated_zone_adoptions(std::vector<OrderBatch>& batches) {
  for (const OperatorOrder& saved : state_.orders) {
    if (saved.action != OrderAction::release) {
      continue;
    }
    auto batch = std::ranges::find(batches, saved.area, &OrderBatch::area);
    if (batch == batches.end()) {
      batch = batches.insert(batch, make_batch(saved.area, {}));
    }
    batch->orders.push_back(make_ownership_order(OrderAction::adopt, ZoneId{saved.target}, saved.ownership_id));
  }
  // The state of `begin` may be lost.
  if (options_.skips_block_check) {
    add_outdated_zone_orders(OrderAction::adopt, batches);
  }
}

OrderBatch RolloutProcedure::make_barrier_batch(AreaId area, ZoneId zone) {
  OrderBatch barrier = make_batch(area, {});
  barrier.orders = {make_ownership_order(OrderAction::release, zone, kBarrierOwnershipId)};
  barrier.needs_concerned_substations = false;
  return barrier;
}

bool RolloutProcedure::has_adopted_zone() {
  return std::ranges::any_of(zones_, [&](const MovedZone& zone) {
    return std::ranges::any_of(fetch_masters(zone.planned.area),
                               [&](const auto& master) { return is_armed(master.second, zone.planned); });
  });
}

bool RolloutProcedure::confirm_adoption() {
  if (!has_adopted_zone()) {
    return false;
  }
  // A master may have missed a `revoke`, or an order that was given since.
  std::vector<OrderBatch> barriers;
  for (const auto& [area, zones] : group_zones(Side::planned)) {
    barriers.push_back(make_barrier_batch(area, zones.front()->id));
    barriers.back().masters = make_batch(area, zones).masters;
  }
  confirm_batches(port_, options_.key, options_.timeout, std::move(barriers),
                  [&](AreaId area, const OrderState& confirming) {
                    for (auto& [master, state] : masters_.at(area)) {
                      state = runs_zones(state, group_zones(Side::planned).at(area)) ? confirming : state;
                    }
                  });
  return has_adopted_zone();
}

bool RolloutProcedure::has_foreign_release() {
  if (state_.began_at != Timestamp{}) {
    return false;
  }
  for (const auto& [area, zones] : group_zones(Side::running)) {
    const auto has_release = [&zones = zones](const auto& master) {
      return std::ranges::any_of(zones, [&](const ZoneConfig* zone) {
        const OperatorOrder* order = find_setting_order(
            master.second, make_ownership_order(OrderAction::release, zone->id, zone->ownership_id.value_or(0)));
        return order != nullptr && order->action == OrderAction::release;
      });
    };
    if (!fetch_masters(area).empty() && std::ranges::all_of(fetch_masters(area), has_release)) {
      return true;
    }
  }
  return false;
}

void RolloutProcedure::check_state_is_complete() {
  if (!options_.skips_block_check && (options_.is_state_copied || has_foreign_release())) {
    throw UnconfirmedError(
        "the rollout began in another copy of this directory, which may have saved blocks that no master has. Use that "
        "copy; or pass --skip-block-check to `commit` or `abort`, and give the blocks since `begin` again");
  }
}

void RolloutProcedure::save_phase(RolloutPhase phase, bool accepts_orders) {
  state_.phase = phase;
  state_.accepts_orders = accepts_orders;
  options_.save_state(state_);
}

bool RolloutProcedure::is_redundant_copy(const OperatorOrder& order) const {
  const auto has_area_order = [&](AreaId area) {
    const OperatorOrder* source = state_.find_order({.area = area, .action = order.action});
    return source != nullptr && (is_inhibiting(source->action) || source->issued_at >= order.issued_at);
  };
  return std::ranges::any_of(zones_, [&](const MovedZone& zone) {
    return zone.planned.ownership_id == order.ownership_id &&
           (is_reversal(order.action) || (order.revision == kInheritedRevision && covers_zone(order, zone.planned) &&
                                          std::ranges::any_of(zone.list_former_areas(), has_area_order)));
  });
}

void RolloutProcedure::merge_settings(AreaId area, const OrderState& master, std::optional<Side> owner_side) {
  const MasterConfig* owner = owner_side ? find_area(*owner_side, area) : nullptr;
  const auto runs_zone = [&](const MovedZone& zone) {
    return std::ranges::count(master.zones, zone.planned.id, &ZoneOwnership::zone) > 0;
  };
  for (OperatorOrder order : master.settings) {
    order.area = area;
    if (sets_ownership(order.action) || !concerns_moved_zone(order, zones_) || is_redundant_copy(order)) {
      continue;
    }
    if ((owner != nullptr && concerns_substation(order, owner->zones, std::nullopt)) ||
        (order.scope != OrderScope::area && is_inhibiting(order.action)) ||
        (order.scope == OrderScope::area && std::ranges::any_of(zones_, runs_zone))) {
      state_.merge_order(order);
    }
  }
}

void RolloutProcedure::merge_answering_areas(std::optional<Side> owner_side) {
  std::map<AreaId, ZoneId> areas = list_source_areas();
  for (const MovedZone& zone : zones_) {
    areas.try_emplace(zone.planned.area);
  }
  for (const auto& [area, zone] : areas) {
    for (const auto& [master, state] : fetch_masters(area)) {
      merge_settings(area, state, owner_side);
    }
  }
}

void RolloutProcedure::merge_initial_shadow_modes() {
  for (const MasterConfig& master : files_.running) {
    if (master.area.starts_in_shadow_mode) {
      state_.merge_order({.area = master.area.id, .action = OrderAction::shadow_on});
    }
  }
}

void RolloutProcedure::add_area_orders(OrderBatch& batch) const {
  for (const OperatorOrder& saved : state_.orders) {
    const auto lacks_order = [&](const auto& master) {
      const OperatorOrder* held = find_setting_order(master.second, saved);
      return held == nullptr || !is_inhibiting(held->action);
    };
    const OperatorOrder* latest = find_latest_order(batch, saved, /*is_inhibition_only=*/false);
    if (saved.scope == OrderScope::area && saved.area == batch.area && is_inhibiting(saved.action) &&
        state_.began_at != Timestamp{} && saved.issued_at >= state_.began_at &&
        std::ranges::any_of(batch.masters, lacks_order) &&
        (latest == nullptr || is_inhibiting(latest->action) || latest->issued_at <= saved.issued_at)) {
      batch.orders.push_back({.action = saved.action, .reason = quote_order(saved).reason});
    }
  }
}

void RolloutProcedure::add_setting_order(const SavedSettings& saved, OperatorOrder setting, const MovedZone& zone,
                                         const ZoneConfig& config, Side side, OrderBatch& batch) const {
  const std::vector<ZoneConfig>& area_zones = find_area(side, config.area)->zones;
  std::optional<OperatorOrder> source = saved.find_inhibition(setting, zone, config, side);
  const OperatorOrder* latest = find_latest_order(batch, setting, /*is_inhibition_only=*/false);
  if (is_adopted_) {
    // The area's own orders count. They include the copies of the first commit, and the reversals of those.
    source = source && (latest == nullptr || latest->issued_at < source->issued_at) ? source : std::nullopt;
  } else if (!source) {
    // A reversal follows the zone even if this area has no inhibition, because an area that ran it earlier may.
    const OperatorOrder* in_force = find_latest_order(batch, setting, /*is_inhibition_only=*/true);
    source = saved.find_reversal(in_force != nullptr ? *in_force : setting, zone, config, side);
    if (source && in_force == nullptr && latest != nullptr && latest->issued_at >= source->issued_at) {
      return;
    }
  }
  if (!source || has_setting(batch, setting) ||
      (is_inhibiting(source->action) && source->location && targets_other_plant(*source, area_zones))) {
    return;
  }
  setting.action = source->action;
  setting.reason = quote_order(*source).reason;
  setting.revision = is_inhibiting(source->action) ? source->revision : 0;
  setting.location = find_target_location(setting, area_zones);
  setting.ownership_id = config.ownership_id.value_or(0);
  batch.orders.push_back(setting);
}

void RolloutProcedure::add_inherited_reversals(const SavedSettings& saved, Side side, OrderBatch& copies,
                                               OrderBatch& reversals) const {
  const std::vector<ZoneConfig>& area_zones = find_area(side, copies.area)->zones;
  RolloutState held;
  for (const auto& [master, state] : copies.masters) {
    for (const OperatorOrder& order : state.settings) {
      if (is_inhibiting(order.action) && order.scope != OrderScope::area && !has_setting(copies, order)) {
        held.merge_order(order);
      }
    }
  }
  for (const OperatorOrder& order : held.orders) {
    const std::optional<OperatorOrder> source = saved.find_successor_reversal(order, copies.area, side);
    if (!source || targets_other_plant(order, area_zones)) {
      continue;
    }
    for (const std::uint32_t target : list_bound_targets(order, area_zones)) {
      const OperatorOrder copy = make_successor_copy(order, target, area_zones);
      if (!saved.has_target(copy, side) && !has_setting(copies, copy)) {
        copies.orders.push_back(copy);
      }
    }
    const OperatorOrder* own_order = state_.find_order(order);
    if (const std::optional<OperatorOrder> copy = make_removed_target_copy(order, area_zones);
        copy && (own_order == nullptr || is_inhibiting(own_order->action))) {
      copies.orders.push_back(*copy);
    }
    OperatorOrder& reversal = reversals.orders.emplace_back(order);
    reversal.action = source->action;
    reversal.reason = source->reason;
    reversal.revision = 0;
    reversal.ownership_id = source->ownership_id;
  }
}

void RolloutProcedure::save_widened_copies(const SavedSettings& saved, const std::vector<OrderBatch>& batches) {
  bool has_changed = false;
  for (const OrderBatch& batch : batches) {
    for (OperatorOrder order : batch.orders) {
      if (is_inhibiting(order.action) && order.revision != kInheritedRevision &&
          saved.has_target(order, Side::running) && saved.list_counterparts(order, Side::running).size() > 1) {
        order.area = batch.area;
        order.issued_at = port_.read_time();
        state_.merge_order(order);
        has_changed = true;
      }
    }
  }
  if (has_changed) {
    options_.save_state(state_);
  }
}

void RolloutProcedure::confirm_settings(Side side, std::vector<OrderBatch> batches) {
  const SavedSettings saved(zones_, state_);
  std::vector<OrderBatch> reversals;
  for (OrderBatch& batch : batches) {
    batch.orders.clear();
    reversals.push_back(batch);
    add_area_orders(batch);
    for (const MovedZone& zone : zones_) {
      for (const ZoneConfig* config : list_side_configs(zone, side)) {
        for (const OperatorOrder& setting :
             config->area == batch.area ? list_zone_settings(*config) : std::vector<OperatorOrder>()) {
          add_setting_order(saved, setting, zone, *config, side, batch);
        }
      }
    }
    if (!is_adopted_) {
      add_inherited_reversals(saved, side, batch, reversals.back());
    }
  }
  if (side == Side::running) {
    save_widened_copies(saved, batches);
  }
  // An inherited order ends only after the copies for its other successors are confirmed.
  for (std::vector<OrderBatch>* step : {&batches, &reversals}) {
    confirm_batches(port_, options_.key, options_.timeout, std::move(*step), [](AreaId, const OrderState&) {});
  }
}

void RolloutProcedure::arm_zones(Side side, RolloutPhase phase) {
  std::vector<OrderBatch> adoptions = make_ownership_batches(side, OrderAction::adopt);
  if (state_.phase != phase) {
    if (!is_adopted_) {
      // These add the blocks that an area has accepted without confirming them.
      merge_answering_areas(state_.phase == RolloutPhase::planned ? std::optional(Side::running) : std::nullopt);
    }
    confirm_settings(side, adoptions);
    save_phase(phase, false);
  }
  if (side == Side::running) {
    add_outdated_zone_adoptions(adoptions);
  }
  confirm_arming(side, std::move(adoptions));
}

void RolloutProcedure::confirm_arming(Side side, std::vector<OrderBatch> adoptions) {
  std::map<AreaId, OrderState> results;
  confirm_batches(port_, options_.key, options_.timeout, std::move(adoptions),
                  [&](AreaId area, const OrderState& master) { results[area] = master; });
  for (const auto& [area, zones] : group_zones(side)) {
    for (const ZoneConfig* zone : zones) {
      if (!is_armed(results[area], *zone)) {
        throw UnconfirmedError(
            fmt::format(R"(area {} does not arm the zone "{}" after its `adopt`)", to_underlying(area), zone->name));
      }
    }
  }
}

void RolloutProcedure::begin_rollout() {
  check_state_is_complete();
  if (state_.phase == RolloutPhase::released) {
    return;
  }
  if (state_.phase != RolloutPhase::planned) {
    throw UnconfirmedError(
        fmt::format("`wabp rollout {}` was interrupted", state_.phase == RolloutPhase::adopting ? "commit" : "abort"));
  }
  std::vector<OrderBatch> batches = make_ownership_batches(Side::running, OrderAction::release);
  bool stops_all_trips = std::ranges::all_of(batches, &OrderBatch::needs_concerned_substations);
  for (const auto& [area, zone] : list_source_areas()) {
    if (std::ranges::count(batches, area, &OrderBatch::area) == 0) {
      batches.push_back(make_barrier_batch(area, zone));
    }
  }
  // An abort could not apply a saved order to an outdated zone.
  stops_all_trips &= !add_outdated_zone_orders(OrderAction::release, batches);
  add_outdated_zone_areas();
  state_.began_at = port_.read_time();
  save_phase(RolloutPhase::planned, false);
  merge_initial_shadow_modes();
  confirm_batches(port_, options_.key, options_.timeout, std::move(batches),
                  [&](AreaId area, const OrderState& master) { merge_settings(area, master, Side::running); });
  save_phase(RolloutPhase::released, stops_all_trips);
}

void RolloutProcedure::commit_rollout() {
  if (state_.phase == RolloutPhase::restoring) {
    throw UnconfirmedError("`wabp rollout abort` was interrupted");
  }
  is_adopted_ = (state_.phase != RolloutPhase::adopting || options_.is_state_copied) && confirm_adoption();
  if (is_adopted_) {
    if (options_.is_state_copied) {
      state_.orders.clear();  // The first commit may have had the reversal of any of them.
    }
    arm_zones(Side::planned, RolloutPhase::adopting);
    return;
  }
  check_state_is_complete();
  if (state_.phase == RolloutPhase::planned && options_.skips_block_check) {
    merge_initial_shadow_modes();
  } else if (state_.phase == RolloutPhase::planned) {
    // Releases no zone unless its new area can adopt it.
    make_ownership_batches(Side::planned, OrderAction::adopt);
    begin_rollout();
  }
  arm_zones(Side::planned, RolloutPhase::adopting);
}

void RolloutProcedure::abort_rollout() {
  check_state_is_complete();
  const bool is_released = has_foreign_release();
  if (state_.began_at == Timestamp{}) {
    state_.began_at = port_.read_time();
  }
  // A copy of the directory may have committed the zones.
  if (state_.phase == RolloutPhase::adopting || has_adopted_zone()) {
    std::vector<OrderBatch> batches = make_ownership_batches(Side::planned, OrderAction::revoke);
    for (OrderBatch& batch : batches) {
      // A substation that has the running files again serves the zone for its former area only.
      batch.needs_concerned_substations = false;
    }
    if (state_.phase == RolloutPhase::planned) {
      merge_answering_areas(Side::running);
    }
    confirm_batches(port_, options_.key, options_.timeout, std::move(batches),
                    [&](AreaId area, const OrderState& master) { merge_settings(area, master, Side::planned); });
    save_phase(RolloutPhase::released, false);
  }
  if (state_.phase == RolloutPhase::planned && !is_released) {
    // The zones may not be released, so a copy of a block could replace an unblock that is confirmed meanwhile.
    save_phase(RolloutPhase::restoring, false);
  }
  arm_zones(Side::running, RolloutPhase::restoring);
}

}  // namespace wabp
