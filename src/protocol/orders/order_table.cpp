#include "protocol/orders/order_table.hpp"

#include <algorithm>

#include "common/wire/codec.hpp"
#include "protocol/orders/order_signature.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {
namespace {

/// A substation does not know how many zones and breakers its area has. The reserve is twice the mean of
/// generated grids, plus one large bus. A table that outgrows it allocates instead of losing an order.
constexpr std::size_t kReservedSettingsPerSubstation = 32;
constexpr std::size_t kReservedExtraSettings = 256;
/// A synced entry is read back long before this.
constexpr Duration kReadBackTimeout = 1s;

bool sets_block(const OperatorOrder& order) {
  return order.action == OrderAction::block || order.action == OrderAction::unblock;
}

std::uint64_t get_setting_key(const OperatorOrder& order) {
  const std::uint64_t kind = sets_block(order) ? 0 : (sets_ownership(order.action) ? 1 : 2);
  return kind << 40U | std::uint64_t{to_underlying(order.scope)} << 32U |
         (order.scope == OrderScope::area ? 0 : order.target);
}

std::uint32_t get_setting_subkey(const OperatorOrder& order) {
  return sets_ownership(order.action) ? order.ownership_id : order.zone_generation;
}

bool is_valid_setting(const OperatorOrder& order, AreaId area) {
  if (order.scope == OrderScope::breaker) {
    return sets_block(order);
  }
  return is_setting(order.action) &&
         (order.scope == OrderScope::zone ? sets_block(order) || order.area == area
                                          : !sets_ownership(order.action) && order.area == area);
}

}  // namespace

bool covers_breaker(const OperatorOrder& order, const ZoneConfig& zone, TerminalId breaker) {
  return order.scope == OrderScope::area ||
         (order.scope == OrderScope::zone
              ? continues_zone(zone, ZoneId{order.target}, order.zone_generation)
              : continues_breaker(zone, breaker, TerminalId{order.target}, order.zone_generation));
}

bool covers_zone(const OperatorOrder& order, const ZoneConfig& zone) {
  return std::ranges::any_of(
      zone.breakers, [&](const ZoneTerminal& breaker) { return covers_breaker(order, zone, breaker.terminal); });
}

bool concerns_substation(const OperatorOrder& order, const std::vector<ZoneConfig>& zones,
                         std::optional<NodeId> substation) {
  return std::ranges::any_of(zones, [&](const ZoneConfig& zone) {
    return zone.area == order.area && std::ranges::any_of(zone.breakers, [&](const ZoneTerminal& breaker) {
             return breaker.substation == substation.value_or(breaker.substation) &&
                    covers_breaker(order, zone, breaker.terminal);
           });
  });
}

std::set<std::uint32_t> list_bound_targets(const OperatorOrder& order, const std::vector<ZoneConfig>& zones) {
  std::set<std::uint32_t> targets;
  for_each_bound_target(order, zones, [&](std::uint32_t target) { targets.insert(target); });
  return targets;
}

bool have_same_setting(const OperatorOrder& first, const OperatorOrder& second) {
  return get_setting_key(first) == get_setting_key(second) && get_setting_subkey(first) == get_setting_subkey(second);
}

bool lifts_zone_shadow_mode(const OperatorOrder& area_order, const OperatorOrder& zone_order) {
  return area_order.action == OrderAction::shadow_off && area_order.issued_at > zone_order.issued_at &&
         zone_order.revision == kInheritedRevision;
}

bool is_later_order(const SignedOrder& first, const SignedOrder& second, AreaId area) {
  const auto get_rank = [&](const SignedOrder& candidate) {
    return std::tuple(candidate.order.issued_at, candidate.order.area == area, candidate.signature);
  };
  return get_rank(first) > get_rank(second);
}

std::uint64_t get_order_id(const SignedOrder& signed_order) {
  return Decoder(signed_order.signature).read_value<std::uint64_t>();
}

OrderTable::OrderTable(const AreaConfig& area, const std::vector<ZoneConfig>& zones, LogService& log)
    : area_(area), zones_(zones), log_(log), is_shadow_mode_(area.starts_in_shadow_mode) {
  const std::size_t setting_count = kReservedExtraSettings + kReservedSettingsPerSubstation * area.substations.size();
  settings_.reserve(setting_count);
  change_order_.reserve(setting_count);
  blocks_.reserve(setting_count);
  zone_inhibitions_.reserve(zones.size());
  for (const ZoneConfig& zone : zones_) {
    update_zone_inhibition(zone);
  }
}

std::size_t OrderTable::find_setting_index(const OperatorOrder& order) const {
  const auto has_setting = [key = get_setting_key(order), subkey = get_setting_subkey(order)](const Setting& setting) {
    return setting.key == key && setting.subkey == subkey;
  };
  return std::ranges::find_if(settings_, has_setting) - settings_.begin();
}

const SignedOrder* OrderTable::find_setting_order(const OperatorOrder& order) const {
  const std::size_t index = find_setting_index(order);
  return index == settings_.size() ? nullptr : &settings_[index].latest.signed_order;
}

bool OrderTable::is_current(const SignedOrder& signed_order) const {
  const SignedOrder* current = find_setting_order(signed_order.order);
  return current != nullptr && *current == signed_order;
}

bool OrderTable::is_newer(const SignedOrder& signed_order) const {
  const SignedOrder* current = find_setting_order(signed_order.order);
  return is_valid_setting(signed_order.order, area_.id) &&
         (current == nullptr || is_later_order(signed_order, *current, area_.id));
}

bool OrderTable::is_verifiable(const SignedOrder& signed_order) const {
  return verify_order(signed_order, area_.operators);
}

bool OrderTable::ends_inhibition(const OperatorOrder& order) const {
  const SignedOrder* current = find_setting_order(order);
  if (is_inhibiting(order.action) || (sets_ownership(order.action) && order.action != OrderAction::adopt) ||
      !is_valid_setting(order, area_.id) || (current != nullptr && current->order.issued_at > order.issued_at)) {
    return false;
  }
  return sets_block(order) ? has_block(order.scope, order.target) : is_shadow_mode_ || !zone_inhibitions_.empty();
}

bool OrderTable::has_zone_shadow_mode(const ZoneConfig& zone) const {
  const ZoneConfig* opposite = settings_.empty() ? nullptr : find_opposite_zone(zone, zones_);
  const SignedOrder* area_shadow = find_setting_order({.action = OrderAction::shadow_on, .scope = OrderScope::area});
  return std::ranges::any_of(settings_, [&](const Setting& setting) {
    const OperatorOrder& order = setting.latest.signed_order.order;
    return order.action == OrderAction::shadow_on && order.scope == OrderScope::zone &&
           (covers_zone(order, zone) || (opposite != nullptr && covers_zone(order, *opposite))) &&
           !targets_other_plant(order, zones_) &&
           (area_shadow == nullptr || !lifts_zone_shadow_mode(area_shadow->order, order));
  });
}

void OrderTable::update_blocks(std::uint32_t setting_index) {
  std::erase_if(blocks_, [&](const Block& block) { return block.setting_index == setting_index; });
  const OperatorOrder& order = settings_[setting_index].latest.signed_order.order;
  if (order.action != OrderAction::block || targets_other_plant(order, zones_)) {
    return;
  }
  const auto add_block = [&](std::uint32_t target) {
    if (const Block block{get_block_key(order.scope, target), setting_index}; std::ranges::count(blocks_, block) == 0) {
      blocks_.push_back(block);
    }
  };
  add_block(order.target);
  for_each_bound_target(order, zones_, add_block);
  for (const ZoneConfig& zone : zones_) {
    const bool is_bound = order.scope == OrderScope::zone && covers_zone(order, zone);
    if (const ZoneConfig* opposite = is_bound ? find_opposite_zone(zone, zones_) : nullptr) {
      add_block(to_underlying(opposite->id));
    }
  }
}

void OrderTable::update_zone_inhibition(const ZoneConfig& zone) {
  if (zone.area != area_.id) {
    return;
  }
  zone_inhibitions_.erase(zone.id);
  const SignedOrder* ownership = find_setting_order({.action = OrderAction::adopt,
                                                     .scope = OrderScope::zone,
                                                     .target = to_underlying(zone.id),
                                                     .ownership_id = zone.ownership_id.value_or(0)});
  if (ownership != nullptr ? ownership->order.action == OrderAction::revoke : zone.ownership_id || zone.former_areas) {
    zone_inhibitions_[zone.id] = {&zone, Alarm::rollout_awaits_commit};
  } else if (ownership != nullptr && ownership->order.action == OrderAction::release) {
    zone_inhibitions_[zone.id] = {&zone, Alarm::rollout_awaits_files};
  } else if (has_zone_shadow_mode(zone)) {
    zone_inhibitions_[zone.id] = {&zone, Alarm::shadow_mode};
  }
}

void OrderTable::store_order(const SignedOrder& signed_order) {
  const OperatorOrder& order = signed_order.order;
  const auto index = static_cast<std::uint32_t>(find_setting_index(order));
  if (index == settings_.size()) {
    settings_.push_back({get_setting_key(order), get_setting_subkey(order), /*is_durable=*/true});
  }
  Setting& setting = settings_[index];
  const std::uint64_t digest_change = get_order_id(setting.latest.signed_order) ^ get_order_id(signed_order);
  digest_ ^= digest_change;
  ownership_digest_ ^= sets_ownership(order.action) ? digest_change : 0;
  // The quorum of another area stores that area's order. The log may have it already, and would not read it back.
  volatile_count_ -= setting.is_durable ? 0 : 1;
  setting.is_durable = order.area != area_.id;
  volatile_count_ += setting.is_durable ? 0 : 1;
  log_idle_since_.reset();
  setting.latest = {++version_, signed_order};
  std::erase(change_order_, index);
  change_order_.push_back(index);
  if (sets_block(order)) {
    update_blocks(index);
    return;
  }
  if (order.scope == OrderScope::zone) {
    for (const ZoneConfig& zone : zones_) {
      if (continues_zone(zone, ZoneId{order.target}, order.zone_generation)) {
        update_zone_inhibition(zone);
        if (const ZoneConfig* opposite = find_opposite_zone(zone, zones_)) {
          update_zone_inhibition(*opposite);
        }
      }
    }
    return;
  }
  is_shadow_mode_ = is_inhibiting(order.action);
  // An update may remove its zone, which leaves the lower indices as they are.
  for (std::size_t position = zone_inhibitions_.size(); position-- > 0;) {
    if (const ZoneInhibition inhibition = zone_inhibitions_.nth(position)->second;
        inhibition.alarm == Alarm::shadow_mode) {
      update_zone_inhibition(*inhibition.zone);
    }
  }
}

bool OrderTable::merge_order(const SignedOrder& signed_order) {
  if (!is_valid_setting(signed_order.order, area_.id)) {
    return false;
  }
  if (is_newer(signed_order)) {
    if (!is_verifiable(signed_order)) {
      return false;
    }
    add_order(signed_order);
  }
  return true;
}

void OrderTable::add_order(const SignedOrder& signed_order) {
  store_order(signed_order);
  log_.append_entry(OrderEntry{signed_order});
}

std::vector<std::uint32_t>::const_iterator OrderTable::find_next_change(std::uint32_t version) const {
  return std::ranges::upper_bound(change_order_, version, {},
                                  [&](std::uint32_t index) { return settings_[index].latest.version; });
}

void OrderTable::mark_replicated(std::uint32_t previous_version, std::uint32_t last_version) {
  if (last_version <= replicated_version_) {
    return;
  }
  for (auto index = find_next_change(std::max(previous_version, replicated_version_));
       index != change_order_.end() && settings_[*index].latest.version <= last_version; ++index) {
    settings_[*index].latest.is_replicated = true;
  }
  if (previous_version <= replicated_version_) {
    replicated_version_ = std::min(last_version, version_);
  }
}

void OrderTable::restore_order(const SignedOrder& signed_order, bool is_durable) {
  if (!is_valid_setting(signed_order.order, area_.id)) {
    return;
  }
  if (is_newer(signed_order)) {
    store_order(signed_order);
  }
  if (is_durable && find_version(signed_order) &&
      !std::exchange(settings_[find_setting_index(signed_order.order)].is_durable, true)) {
    --volatile_count_;
  }
}

void OrderTable::on_timer(Timestamp now) {
  if (is_durable()) {
    return;
  }
  if (const LogStatus log = log_.get_status(); !log.is_replay_complete || log.synced_count < log.appended_count) {
    log_idle_since_.reset();
    return;
  }
  log_idle_since_ = log_idle_since_.value_or(now);
  if (std::chrono::abs(now - *log_idle_since_) >= kReadBackTimeout) {
    log_idle_since_.reset();
    for (const Setting& setting : settings_) {
      if (!setting.is_durable) {
        log_.append_entry(OrderEntry{setting.latest.signed_order});
      }
    }
  }
}

bool OrderTable::is_blocked(ZoneId zone, TerminalId breaker) const {
  return has_block(OrderScope::area, 0) || has_block(OrderScope::zone, to_underlying(zone)) ||
         has_block(OrderScope::breaker, to_underlying(breaker)) ||
         find_zone_inhibition(zone).value_or(Alarm::shadow_mode) != Alarm::shadow_mode;
}

std::uint64_t OrderTable::get_block_key(OrderScope scope, std::uint32_t target) {
  return get_setting_key({.scope = scope, .target = target});
}

bool OrderTable::has_block(OrderScope scope, std::uint32_t target) const {
  return std::ranges::find(blocks_, get_block_key(scope, target), &Block::key) != blocks_.end();
}

bool OrderTable::has_later_block_order(TerminalId breaker, Timestamp time) const {
  const std::uint64_t key = get_block_key(OrderScope::breaker, to_underlying(breaker));
  return std::ranges::any_of(settings_, [&](const Setting& setting) {
    return setting.key == key && setting.latest.signed_order.order.issued_at > time;
  });
}

std::optional<Alarm> OrderTable::find_zone_inhibition(ZoneId zone) const {
  const auto match = zone_inhibitions_.find(zone);
  return match == zone_inhibitions_.end() ? std::nullopt : std::optional(match->second.alarm);
}

bool OrderTable::concerns_moving_zone(const OperatorOrder& order) const {
  return std::ranges::any_of(zone_inhibitions_, [&](const auto& inhibition) {
    const auto& [zone, alarm] = inhibition.second;
    // No abort takes back a zone that release 0.6.0 moved.
    return (alarm == Alarm::rollout_awaits_files || (alarm == Alarm::rollout_awaits_commit && zone->ownership_id)) &&
           covers_zone(order, *zone);
  });
}

std::optional<std::uint32_t> OrderTable::find_version(const SignedOrder& signed_order) const {
  const std::size_t index = find_setting_index(signed_order.order);
  return index < settings_.size() && settings_[index].latest.signed_order == signed_order
             ? std::optional(settings_[index].latest.version)
             : std::nullopt;
}

void OrderTable::fill_page(std::uint32_t version, OrderPage& page) const {
  page.previous_version = version;
  page.orders.clear();
  for (auto index = find_next_change(version); index != change_order_.end() && page.orders.size() < kMaxPageOrders;
       ++index) {
    page.orders.push_back(settings_[*index].latest);
  }
}

std::uint32_t OrderTable::get_last_page_start() const {
  return change_order_.size() <= kMaxPageOrders ? 0 : settings_[change_order_.rbegin()[kMaxPageOrders]].latest.version;
}

void OrderTable::append_orders(std::vector<SignedOrder>& orders) const {
  for (const Setting& setting : settings_) {
    orders.push_back(setting.latest.signed_order);
  }
}

void OrderTable::raise_alarms(AlarmSet& alarms) const {
  const bool has_shadowed_zone = std::ranges::any_of(
      zone_inhibitions_, [](const auto& inhibition) { return inhibition.second.alarm == Alarm::shadow_mode; });
  alarms.raise_if(Alarm::shadow_mode, is_shadow_mode_ || has_shadowed_zone);
  alarms.raise_if(Alarm::operator_block, !blocks_.empty());
}

void OrderTable::raise_rollout_alarms(AlarmSet& alarms) const {
  for (const auto& [zone, inhibition] : zone_inhibitions_) {
    alarms.raise_if(inhibition.alarm, inhibition.alarm != Alarm::shadow_mode);
  }
}

}  // namespace wabp
