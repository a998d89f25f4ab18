#include "control/order_table.hpp"

#include <algorithm>

#include "control/inherited_orders.hpp"
#include "control/order_signature.hpp"
#include "control/target_location.hpp"
#include "wire/codec.hpp"

namespace wabp {
namespace {

/// A substation does not know how many zones and breakers its area has. The reserve is three times the mean of
/// generated grids, plus one large bus. A table that outgrows it allocates instead of losing an order.
constexpr std::size_t kReservedSettingsPerSubstation = 32;
constexpr std::size_t kReservedExtraSettings = 256;
/// A synced entry is read back long before this.
constexpr Duration kReadBackTimeout = 1s;
constexpr std::uint64_t kShadowModeKey = UINT64_MAX;

bool sets_block(const OperatorOrder& order) {
  return order.action == OrderAction::block || order.action == OrderAction::unblock;
}

std::uint64_t get_block_key(OrderScope scope, std::uint32_t target) {
  return std::uint64_t{to_underlying(scope)} << 32U | (scope == OrderScope::area ? 0 : target);
}

std::uint64_t get_setting_key(const OperatorOrder& order) {
  return sets_block(order) ? get_block_key(order.scope, order.target) : kShadowModeKey;
}

bool is_valid_setting(const OperatorOrder& order) {
  return sets_block(order) || (is_setting(order.action) && order.scope == OrderScope::area);
}

/// Returns whether `reversal` lifts `inhibition` for every zone, whatever their revisions. Both have OrderScope::area.
bool lifts_area_order(const SignedOrder& reversal, const SignedOrder& inhibition) {
  return is_inhibiting(inhibition.order.action) && reversal.order.action == get_reversal(inhibition.order.action) &&
         reversal.order.area == inhibition.order.area && is_later_order(reversal, inhibition, reversal.order.area);
}

}  // namespace

bool covers_breaker(const OperatorOrder& order, ZoneId zone, TerminalId breaker) {
  return order.scope == OrderScope::area ||
         order.target == (order.scope == OrderScope::zone ? to_underlying(zone) : to_underlying(breaker));
}

bool concerns_substation(const OperatorOrder& order, const std::vector<ZoneConfig>& zones,
                         std::optional<NodeId> substation) {
  return std::ranges::any_of(zones, [&](const ZoneConfig& zone) {
    return zone.area == order.area && std::ranges::any_of(zone.breakers, [&](const ZoneTerminal& breaker) {
             return breaker.substation == substation.value_or(breaker.substation) &&
                    covers_breaker(order, zone.id, breaker.terminal);
           });
  });
}

bool have_same_setting(const OperatorOrder& first, const OperatorOrder& second) {
  return get_setting_key(first) == get_setting_key(second);
}

std::uint64_t get_table_key(const OperatorOrder& order) {
  if (order.scope != OrderScope::area) {
    return get_setting_key(order);
  }
  // An area's order covers other zones under each revision. So a later block must not replace the reversal that
  // rearmed the zones of an earlier revision.
  const bool may_lift_earlier_revision = !is_inhibiting(order.action) && order.revision > 0;
  const std::uint64_t kind = (sets_block(order) ? 1 : 2) + (may_lift_earlier_revision ? 2 : 0);
  return kind << 48U | std::uint64_t{to_underlying(order.area)} << 32U | order.revision;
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
  block_keys_.reserve(setting_count);
  area_order_indices_.reserve(kReservedExtraSettings);
  inheriting_zones_.reserve(zones.size());
  update_area_settings();
}

std::size_t OrderTable::find_setting_index(const OperatorOrder& order) const {
  return std::ranges::find(settings_, get_table_key(order), &Setting::key) - settings_.begin();
}

const SignedOrder* OrderTable::find_setting_order(const OperatorOrder& order) const {
  if (order.scope == OrderScope::area) {
    const SignedOrder* latest = nullptr;
    for_each_area_order([&](const SignedOrder& candidate) {
      if (candidate.order.area == order.area && have_same_setting(candidate.order, order) &&
          (latest == nullptr || is_later_order(candidate, *latest, area_.id))) {
        latest = &candidate;
      }
    });
    return latest;
  }
  const std::size_t index = find_setting_index(order);
  return index == settings_.size() ? nullptr : &settings_[index].latest.signed_order;
}

bool OrderTable::is_current(const SignedOrder& signed_order) const {
  const SignedOrder* current = find_setting_order(signed_order.order);
  return current != nullptr && *current == signed_order;
}

bool OrderTable::is_newer(const SignedOrder& signed_order) const {
  const std::size_t index = find_setting_index(signed_order.order);
  bool is_lifted = false;
  if (signed_order.order.scope == OrderScope::area) {
    for_each_area_order([&](const SignedOrder& other) { is_lifted |= lifts_area_order(other, signed_order); });
  }
  return is_valid_setting(signed_order.order) && !is_lifted &&
         (index == settings_.size() || is_later_order(signed_order, settings_[index].latest.signed_order, area_.id));
}

bool OrderTable::is_verifiable(const SignedOrder& signed_order) const {
  return verify_order(signed_order, area_.operators);
}

bool OrderTable::ends_inhibition(const OperatorOrder& order) const {
  const SignedOrder* current = find_setting_order(order);
  if (is_inhibiting(order.action) || !is_valid_setting(order) ||
      (current != nullptr && current->order.issued_at > order.issued_at)) {
    return false;
  }
  const bool is_in_force = sets_block(order) ? has_block(order.scope, order.target) : is_shadow_mode_;
  return order.scope == OrderScope::area ? (is_in_force && order.area == area_.id) || !inheriting_zones_.empty()
                                         : is_in_force;
}

void OrderTable::update_area_settings() {
  if (const SignedOrder* latest = find_setting_order({.area = area_.id, .action = OrderAction::shadow_on})) {
    is_shadow_mode_ = is_inhibiting(latest->order.action);
  }
  std::erase(block_keys_, get_block_key(OrderScope::area, 0));
  if (const SignedOrder* latest = find_setting_order({.area = area_.id, .action = OrderAction::block});
      latest != nullptr && is_inhibiting(latest->order.action)) {
    block_keys_.push_back(get_block_key(OrderScope::area, 0));
  }
  inheriting_zones_.clear();
  for (const ZoneConfig& zone : zones_) {
    if (zone.area == area_.id && has_inherited_order(std::array<const OrderTable*, 1>{this}, zone)) {
      inheriting_zones_.push_back(zone.id);
    }
  }
}

void OrderTable::remove_lifted_orders(const SignedOrder& reversal) {
  for (std::size_t position = area_order_indices_.size(); position-- > 0;) {
    const std::uint32_t index = area_order_indices_[position];
    if (!lifts_area_order(reversal, settings_[index].latest.signed_order)) {
      continue;
    }
    digest_ ^= get_order_id(settings_[index].latest.signed_order);
    volatile_count_ -= settings_[index].is_durable ? 0 : 1;
    settings_.erase(settings_.begin() + index);
    for (std::vector<std::uint32_t>* indices : {&change_order_, &area_order_indices_}) {
      std::erase(*indices, index);
      for (std::uint32_t& other_index : *indices) {
        other_index -= other_index > index ? 1 : 0;
      }
    }
  }
}

void OrderTable::store_order(const SignedOrder& signed_order) {
  const OperatorOrder& order = signed_order.order;
  if (order.scope == OrderScope::area) {
    remove_lifted_orders(signed_order);
  }
  const auto index = static_cast<std::uint32_t>(find_setting_index(order));
  if (index == settings_.size()) {
    settings_.push_back({.key = get_table_key(order), .is_durable = true});
    if (order.scope == OrderScope::area) {
      area_order_indices_.push_back(index);
    }
  }
  Setting& setting = settings_[index];
  digest_ ^= get_order_id(setting.latest.signed_order) ^ get_order_id(signed_order);
  // The quorum of another area stores that area's order. The log may have it already, and would not read it back.
  volatile_count_ -= setting.is_durable ? 0 : 1;
  setting.is_durable = order.area != area_.id;
  volatile_count_ += setting.is_durable ? 0 : 1;
  log_idle_since_.reset();
  setting.latest = {++version_, signed_order};
  std::erase(change_order_, index);
  change_order_.push_back(index);
  std::erase(block_keys_, setting.key);
  if (order.scope == OrderScope::area) {
    update_area_settings();
  } else if (order.action == OrderAction::block && !targets_other_plant(order, zones_)) {
    block_keys_.push_back(setting.key);
  }
}

bool OrderTable::merge_order(const SignedOrder& signed_order) {
  if (!is_valid_setting(signed_order.order)) {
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

void OrderTable::corroborate_orders(std::uint32_t previous_version, std::uint32_t last_version) {
  if (last_version <= corroborated_version_) {
    return;
  }
  for (auto index = find_next_change(std::max(previous_version, corroborated_version_));
       index != change_order_.end() && settings_[*index].latest.version <= last_version; ++index) {
    settings_[*index].latest.is_corroborated = true;
  }
  if (previous_version <= corroborated_version_) {
    corroborated_version_ = std::min(last_version, version_);
  }
}

void OrderTable::restore_order(const SignedOrder& signed_order, bool is_durable) {
  if (!is_valid_setting(signed_order.order)) {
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
         has_block(OrderScope::breaker, to_underlying(breaker)) || std::ranges::count(inheriting_zones_, zone) > 0;
}

bool OrderTable::has_block(OrderScope scope, std::uint32_t target) const {
  return std::ranges::count(block_keys_, get_block_key(scope, target)) > 0;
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
  alarms.raise_if(Alarm::shadow_mode, is_shadow_mode_);
  alarms.raise_if(Alarm::operator_block, !block_keys_.empty() || (!inheriting_zones_.empty() && !is_shadow_mode_));
}

}  // namespace wabp
