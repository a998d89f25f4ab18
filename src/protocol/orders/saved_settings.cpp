#include "protocol/orders/saved_settings.hpp"

#include "protocol/orders/order_table.hpp"
#include "protocol/orders/predecessor_orders.hpp"

namespace wabp {
namespace {

/// Returns the areas that `zone` leaves when it is armed on `side`.
std::set<AreaId> list_left_areas(const MovedZone& zone, RolloutSide side) {
  return side == RolloutSide::planned ? zone.list_former_areas() : zone.list_planned_areas();
}

RolloutSide get_other_side(RolloutSide side) {
  return side == RolloutSide::planned ? RolloutSide::running : RolloutSide::planned;
}

/// Returns an order on the setting of `order`, for another target of its scope.
OperatorOrder make_setting(const OperatorOrder& order, std::uint32_t target, std::uint32_t generation) {
  const bool sets_shadow_mode = order.action == OrderAction::shadow_on || order.action == OrderAction::shadow_off;
  return {.action = sets_shadow_mode ? OrderAction::shadow_on : OrderAction::block,
          .scope = order.scope,
          .target = target,
          .zone_generation = generation};
}

}  // namespace

std::vector<const ZoneConfig*> list_side_configs(const MovedZone& zone, RolloutSide side) {
  return side == RolloutSide::planned ? std::vector{&zone.planned} : zone.list_running_zones();
}

std::vector<OperatorOrder> list_zone_settings(const ZoneConfig& zone) {
  std::vector<OperatorOrder> settings;
  for (const OrderAction action : {OrderAction::block, OrderAction::shadow_on}) {
    settings.push_back(make_setting({.action = action, .scope = OrderScope::zone}, to_underlying(zone.id),
                                    zone.generation.value_or(0)));
  }
  for (const ZoneTerminal& breaker : zone.breakers) {
    settings.push_back(make_setting({.scope = OrderScope::breaker}, to_underlying(breaker.terminal),
                                    get_breaker_generation(zone.get_breaker_predecessors(), breaker.terminal)));
  }
  return settings;
}

SavedSettings::SavedSettings(const std::vector<MovedZone>& zones, const RolloutState& state) : state_(state) {
  for (const RolloutSide side : {RolloutSide::running, RolloutSide::planned}) {
    for (const MovedZone& zone : zones) {
      for (const ZoneConfig* config : list_side_configs(zone, side)) {
        for (const OperatorOrder& setting : list_zone_settings(*config)) {
          TargetEntry& entry = targets_[to_underlying(side)][{setting.scope, setting.target}];
          entry.generation = setting.zone_generation;
          entry.configs[config->area] = config;
        }
      }
    }
  }
  for (const MovedZone& zone : zones) {
    add_counterparts(zone.planned);
  }
}

void SavedSettings::add_counterparts(const ZoneConfig& planned) {
  auto& [running_targets, planned_targets] = targets_;
  for (const OperatorOrder& setting : list_zone_settings(planned)) {
    std::vector<OperatorOrder> candidates = list_predecessor_orders(planned, setting);
    candidates.push_back(make_setting(setting, setting.target, UINT32_MAX));
    TargetEntry& entry = planned_targets.at({setting.scope, setting.target});
    for (const OperatorOrder& candidate : candidates) {
      const auto running = running_targets.find({candidate.scope, candidate.target});
      if (running == running_targets.end() || running->second.generation > candidate.zone_generation) {
        continue;
      }
      entry.counterparts.insert(candidate.target);
      running->second.counterparts.insert(setting.target);
      if (candidate.ownership_id == kRemovedTargetOwnershipId) {
        entry.has_unmatched_counterpart = running->second.has_unmatched_counterpart = true;
      }
    }
  }
}

bool SavedSettings::has_target(const OperatorOrder& order, RolloutSide side) const {
  return get_targets(side).contains({order.scope, order.target});
}

std::vector<OperatorOrder> SavedSettings::list_counterparts(const OperatorOrder& setting, RolloutSide side) const {
  std::vector<OperatorOrder> settings;
  for (const std::uint32_t target : get_targets(side).at({setting.scope, setting.target}).counterparts) {
    settings.push_back(
        make_setting(setting, target, get_targets(get_other_side(side)).at({setting.scope, target}).generation));
  }
  return settings;
}

std::vector<const OperatorOrder*> SavedSettings::list_related_orders(const OperatorOrder& setting,
                                                                     const ZoneConfig& config, RolloutSide side) const {
  const std::vector<OperatorOrder> counterparts = list_counterparts(setting, side);
  std::vector<const OperatorOrder*> orders;
  for (const OperatorOrder& saved : state_.orders) {
    const auto is_saved_setting = [&](const OperatorOrder& other) { return have_same_setting(saved, other); };
    if (saved.scope == setting.scope &&
        (saved.action == setting.action || saved.action == get_reversal(setting.action)) &&
        (covers_breaker(saved, config, TerminalId{setting.target}) ||
         std::ranges::any_of(counterparts, is_saved_setting))) {
      orders.insert(is_saved_setting(setting) ? orders.begin() : orders.end(), &saved);
    }
  }
  return orders;
}

const OperatorOrder* SavedSettings::find_ending_reversal(const OperatorOrder& setting, Timestamp issued_at,
                                                         RolloutSide side) const {
  const auto find_later_reversal = [&](const OperatorOrder& other) {
    const OperatorOrder* saved = state_.find_order(other);
    return saved != nullptr && is_reversal(saved->action) && saved->issued_at > issued_at ? saved : nullptr;
  };
  const OperatorOrder* reversal = find_later_reversal(setting);
  if (reversal != nullptr || get_targets(side).at({setting.scope, setting.target}).has_unmatched_counterpart) {
    return reversal;
  }
  for (const OperatorOrder& counterpart : list_counterparts(setting, side)) {
    reversal = find_later_reversal(counterpart);
    if (reversal == nullptr) {
      break;
    }
  }
  return reversal;
}

const OperatorOrder* SavedSettings::find_target_inhibition(const OperatorOrder& setting, const ZoneConfig& config,
                                                           RolloutSide side) const {
  for (const OperatorOrder* saved : list_related_orders(setting, config, side)) {
    const OperatorOrder* area_order = state_.find_order({.area = saved->area, .action = saved->action});
    if (is_inhibiting(saved->action) && (area_order == nullptr || !lifts_zone_shadow_mode(*area_order, *saved)) &&
        find_ending_reversal(setting, saved->issued_at, side) == nullptr) {
      return saved;
    }
  }
  return nullptr;
}

std::optional<OperatorOrder> SavedSettings::find_inhibition(const OperatorOrder& setting, const MovedZone& zone,
                                                            const ZoneConfig& config, RolloutSide side) const {
  if (const OperatorOrder* inhibition = find_target_inhibition(setting, config, side)) {
    return *inhibition;
  }
  // The zone takes along the orders on the areas that it leaves. The planned area's older orders never covered it.
  for (const AreaId left_area : list_left_areas(zone, side)) {
    const OperatorOrder* area_order = state_.find_order({.area = left_area, .action = setting.action});
    if (setting.scope == OrderScope::zone && left_area != config.area && area_order != nullptr &&
        is_inhibiting(area_order->action) &&
        (side == RolloutSide::planned || area_order->issued_at >= state_.began_at)) {
      return narrow_area_order(*area_order, config.id);
    }
  }
  return std::nullopt;
}

std::optional<OperatorOrder> SavedSettings::find_reversal(const OperatorOrder& inhibition, const MovedZone& zone,
                                                          const ZoneConfig& config, RolloutSide side) const {
  std::optional<OperatorOrder> latest;
  const auto is_latest = [&](const OperatorOrder* saved) {
    return saved != nullptr && is_reversal(saved->action) &&
           saved->issued_at >= (latest ? latest->issued_at : inhibition.issued_at);
  };
  for (const OperatorOrder* saved : list_related_orders(inhibition, config, side)) {
    latest = is_latest(saved) ? *saved : latest;
  }
  for (const AreaId left_area : list_left_areas(zone, side)) {
    if (const OperatorOrder* saved = state_.find_order({.area = left_area, .action = inhibition.action});
        inhibition.revision == kInheritedRevision && left_area != config.area && is_latest(saved)) {
      latest = narrow_area_order(*saved, config.id);
    }
  }
  return latest;
}

std::optional<OperatorOrder> SavedSettings::find_successor_reversal(const OperatorOrder& inhibition, AreaId area,
                                                                    RolloutSide side) const {
  for (const auto& [target, entry] : get_targets(side)) {
    const auto config = entry.configs.find(area);
    if (target.first != inhibition.scope || config == entry.configs.end() ||
        !covers_breaker(inhibition, *config->second, TerminalId{target.second})) {
      continue;
    }
    const OperatorOrder setting = make_setting(inhibition, target.second, entry.generation);
    const OperatorOrder* reversal = state_.find_order(inhibition);
    if (reversal == nullptr || !is_reversal(reversal->action) || reversal->issued_at <= inhibition.issued_at) {
      reversal = find_ending_reversal(setting, inhibition.issued_at, side);
    }
    if (reversal != nullptr && !have_same_setting(setting, inhibition)) {
      OperatorOrder quoted = quote_order(*reversal);
      quoted.ownership_id = config->second->ownership_id.value_or(0);
      return quoted;
    }
  }
  return std::nullopt;
}

bool SavedSettings::is_applied_by_abort(const OperatorOrder& order) const {
  if (!has_target(order, RolloutSide::planned)) {
    return true;
  }
  const std::vector<OperatorOrder> counterparts = list_counterparts(order, RolloutSide::planned);
  if (is_inhibiting(order.action)) {
    return !counterparts.empty();
  }
  return std::ranges::none_of(counterparts, [&](const OperatorOrder& setting) {
    const TargetEntry& entry = get_targets(RolloutSide::running).at({setting.scope, setting.target});
    return find_target_inhibition(setting, *entry.configs.begin()->second, RolloutSide::running) != nullptr;
  });
}

}  // namespace wabp
