#include "control/order_table.hpp"

#include <algorithm>
#include <tuple>

#include "control/order_signature.hpp"
#include "wire/codec.hpp"

namespace wabp {
namespace {

constexpr int kMaxOrdersPerSend = 8;

bool sets_block(const OperatorOrder& order) {
  return order.action == OrderAction::block || order.action == OrderAction::unblock;
}

bool sets_shadow_mode(const OperatorOrder& order) {
  return (order.action == OrderAction::shadow_on || order.action == OrderAction::shadow_off) &&
         order.scope == OrderScope::area;
}

auto get_setting_key(const OperatorOrder& order) {
  return std::tuple(sets_block(order), order.scope, order.scope == OrderScope::area ? 0 : order.target);
}

}  // namespace

bool covers_breaker(const OperatorOrder& order, ZoneId zone, TerminalId breaker) {
  return order.scope == OrderScope::area ||
         order.target == (order.scope == OrderScope::zone ? to_underlying(zone) : to_underlying(breaker));
}

bool OrderTable::Setting::concerns_substation(NodeId substation) const {
  return signed_order.order.scope == OrderScope::area || std::ranges::count(as_span(substations), substation) > 0;
}

OrderTable::OrderTable(const AreaConfig& area, const std::vector<ZoneConfig>& zones, LogService& log)
    : area_(area), zones_(zones), log_(log) {
  std::size_t setting_count = 2;
  for (const ZoneConfig& zone : zones) {
    setting_count += 1 + zone.breakers.size();
  }
  settings_.reserve(setting_count);
}

SubstationSet OrderTable::find_substations(const OperatorOrder& order) const {
  SubstationSet substations;
  for (const ZoneConfig& zone : zones_) {
    for (const ZoneTerminal& breaker : zone.breakers) {
      if (zone.area == area_.id && order.scope != OrderScope::area &&
          covers_breaker(order, zone.id, breaker.terminal)) {
        add_substation(substations, breaker.substation);
      }
    }
  }
  return substations;
}

bool OrderTable::concerns_substation(const OperatorOrder& order, std::optional<NodeId> substation) const {
  if (order.area != area_.id) {
    return false;
  }
  const Setting setting{{order}, find_substations(order)};
  return substation ? setting.concerns_substation(*substation)
                    : order.scope == OrderScope::area || !setting.substations.empty();
}

std::size_t OrderTable::find_setting_index(const OperatorOrder& order) const {
  const auto get_key = [](const Setting& setting) { return get_setting_key(setting.signed_order.order); };
  return std::ranges::find(settings_, get_setting_key(order), get_key) - settings_.begin();
}

bool OrderTable::is_applicable(const SignedOrder& signed_order) const {
  const OperatorOrder& order = signed_order.order;
  if (order.area != area_.id || (!sets_block(order) && !sets_shadow_mode(order))) {
    return false;
  }
  const std::size_t index = find_setting_index(order);
  if (index == settings_.size()) {
    return concerns_substation(order, std::nullopt);
  }
  const SignedOrder& current = settings_[index].signed_order;
  return order.issued_at == current.order.issued_at
             ? std::ranges::lexicographical_compare(current.signature, signed_order.signature)
             : order.issued_at > current.order.issued_at;
}

void OrderTable::store_order(const SignedOrder& signed_order) {
  const std::size_t index = find_setting_index(signed_order.order);
  if (index == settings_.size()) {
    settings_.push_back({signed_order, find_substations(signed_order.order)});
  } else {
    settings_[index].signed_order = signed_order;
  }
}

bool OrderTable::submit_order(const SignedOrder& signed_order) {
  if (std::ranges::count(settings_, signed_order, &Setting::signed_order) > 0) {
    return true;
  }
  if (!is_applicable(signed_order) || !verify_order(signed_order, area_.operators)) {
    return false;
  }
  store_order(signed_order);
  log_.append_entry(OrderEntry{signed_order});
  return true;
}

void OrderTable::replay_order(const SignedOrder& signed_order) {
  if (is_applicable(signed_order)) {
    store_order(signed_order);
  }
}

bool OrderTable::is_shadow_mode() const {
  const std::size_t index = find_setting_index({.action = OrderAction::shadow_on});
  return index == settings_.size() ? area_.starts_in_shadow_mode
                                   : settings_[index].signed_order.order.action == OrderAction::shadow_on;
}

bool OrderTable::is_blocked(ZoneId zone, TerminalId breaker) const {
  return std::ranges::any_of(settings_, [&](const Setting& setting) {
    const OperatorOrder& order = setting.signed_order.order;
    return order.action == OrderAction::block && covers_breaker(order, zone, breaker);
  });
}

std::uint64_t OrderTable::get_digest(NodeId substation) const {
  std::uint64_t digest = 0;
  for (const Setting& setting : settings_) {
    if (setting.concerns_substation(substation)) {
      digest ^= Decoder(setting.signed_order.signature).read_value<std::uint64_t>();
    }
  }
  return digest;
}

void OrderTable::send_orders(NodeId substation, NodeId destination, std::size_t& cursor, MessageSender& sender,
                             Timestamp now) const {
  int sent_count = 0;
  for (std::size_t step = 0; step < settings_.size() && sent_count < kMaxOrdersPerSend; ++step) {
    cursor = (cursor + 1) % settings_.size();
    if (settings_[cursor].concerns_substation(substation)) {
      sender.send_message(destination, OrderUpdate{settings_[cursor].signed_order}, now);
      ++sent_count;
    }
  }
}

void OrderTable::append_orders(std::vector<SignedOrder>& orders) const {
  std::ranges::transform(settings_, std::back_inserter(orders), &Setting::signed_order);
}

void OrderTable::raise_alarms(AlarmSet& alarms) const {
  alarms.raise_if(Alarm::shadow_mode, is_shadow_mode());
  for (const Setting& setting : settings_) {
    alarms.raise_if(Alarm::operator_block, setting.signed_order.order.action == OrderAction::block);
  }
}

void OrderTable::fill_active_orders(std::vector<OperatorOrder>& orders) const {
  orders.clear();
  orders.reserve(settings_.capacity());
  for (const Setting& setting : settings_) {
    const OperatorOrder& order = setting.signed_order.order;
    if (order.action == OrderAction::block || order.action == OrderAction::shadow_on) {
      orders.push_back(order);
    }
  }
}

}  // namespace wabp
