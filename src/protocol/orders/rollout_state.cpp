#include "protocol/orders/rollout_state.hpp"
#include "common/core/area_inheritance.hpp"

#include <fmt/core.h>
#include <boost/algorithm/string/predicate.hpp>

#include "protocol/orders/order_table.hpp"

namespace wabp {
namespace {

void prepend_reason(std::string text, OperatorOrder& order) {
  text.append(order.reason.begin(), order.reason.end());
  std::size_t size = std::min<std::size_t>(text.size(), order.reason.capacity());
  // Does not split a UTF-8 sequence.
  while (size < text.size() && size > 0 && (static_cast<unsigned char>(text[size]) & 0xC0U) == 0x80U) {
    --size;
  }
  order.reason.assign(text.data(), text.data() + size);
}

}  // namespace

AreaId MovedZone::get_former_area() const {
  if (running) {
    return running->area;
  }
  return planned.former_areas && !planned.former_areas->empty() ? planned.former_areas->back().area : planned.area;
}

std::set<AreaId> MovedZone::list_former_areas() const {
  std::set<AreaId> areas = predecessor_areas;
  areas.insert(get_former_area());
  return areas;
}

std::set<AreaId> MovedZone::list_planned_areas() const {
  std::set<AreaId> areas = successor_areas;
  areas.insert(planned.area);
  return areas;
}

std::vector<const ZoneConfig*> MovedZone::list_running_zones() const {
  std::vector<const ZoneConfig*> zones;
  if (running) {
    zones.push_back(&*running);
  }
  std::ranges::transform(removed_predecessors, std::back_inserter(zones), [](const ZoneConfig& zone) { return &zone; });
  return zones;
}

std::vector<MovedZone> RolloutFiles::list_moved_zones() const {
  const AreaInheritance inheritance(running, planned);
  const ZonesById& running_zones = inheritance.get_running_zones();
  const ZonesById& planned_zones = inheritance.get_planned_zones();
  std::vector<MovedZone> zones;
  for (const MasterConfig& master : planned) {
    for (const ZoneConfig& zone : master.zones) {
      const auto previous = running_zones.find(zone.id);
      const bool is_running = previous != running_zones.end();
      if (!zone.ownership_id || (is_running && previous->second.ownership_id == zone.ownership_id)) {
        continue;
      }
      MovedZone& moved =
          zones.emplace_back(MovedZone{zone, is_running ? std::optional(previous->second) : std::nullopt});
      moved.predecessor_areas = inheritance.list_left_areas(zone);
      moved.successor_areas = inheritance.list_entered_areas(zone);
      for (const ZoneConfig* predecessor : list_running_predecessors(zone, running_zones)) {
        if (!planned_zones.contains(predecessor->id)) {
          moved.removed_predecessors.push_back(*predecessor);
        }
      }
    }
  }
  return zones;
}

const OperatorOrder* RolloutState::find_order(const OperatorOrder& order) const {
  const auto match = std::ranges::find_if(orders, [&](const OperatorOrder& saved) {
    return have_same_setting(saved, order) && (order.scope != OrderScope::area || saved.area == order.area);
  });
  return match == orders.end() ? nullptr : &*match;
}

void RolloutState::merge_order(const OperatorOrder& order) {
  const OperatorOrder* saved = find_order(order);
  if (saved == nullptr) {
    orders.push_back(order);
  } else if (std::pair(order.issued_at, is_inhibiting(order.action)) >
             std::pair(saved->issued_at, is_inhibiting(saved->action))) {
    orders[saved - orders.data()] = order;
  }
}

bool RolloutState::add_operator_order(OperatorOrder order, const std::vector<MovedZone>& zones) {
  if (!accepts_orders || !concerns_moved_zone(order, zones)) {
    return false;
  }
  const OperatorOrder* saved = find_order(order);
  order.issued_at = std::max(order.issued_at, saved != nullptr ? saved->issued_at + 1ms : began_at);
  merge_order(order);
  return true;
}

bool RolloutFiles::lists_operator(const OperatorConfig& candidate, const OperatorOrder& order) const {
  std::set<AreaId> areas;
  for (const MovedZone& zone : list_moved_zones()) {
    if (concerns_moved_zone(order, {zone})) {
      areas.merge(zone.list_former_areas());
      areas.insert(zone.planned.area);
    }
  }
  std::map<AreaId, const AreaConfig*> latest_configs;
  for (const std::vector<MasterConfig>* masters : {&running, &planned}) {
    for (const MasterConfig& master : *masters) {
      latest_configs[master.area.id] = &master.area;
    }
  }
  const auto is_candidate = [&](const OperatorConfig& listed) {
    return listed.name == candidate.name && boost::iequals(listed.public_key, candidate.public_key);
  };
  return std::ranges::any_of(order.scope == OrderScope::area ? std::set{order.area} : areas, [&](AreaId area) {
    return latest_configs.contains(area) && std::ranges::any_of(latest_configs.at(area)->operators, is_candidate);
  });
}

bool concerns_moved_zone(const OperatorOrder& order, const std::vector<MovedZone>& zones) {
  return std::ranges::any_of(zones, [&](const MovedZone& zone) {
    if (order.scope == OrderScope::area) {
      return zone.list_planned_areas().contains(order.area) || zone.list_former_areas().contains(order.area);
    }
    return covers_zone(order, zone.planned) ||
           std::ranges::any_of(zone.list_running_zones(),
                               [&](const ZoneConfig* running) { return covers_zone(order, *running); });
  });
}

OperatorOrder narrow_area_order(const OperatorOrder& order, ZoneId zone) {
  OperatorOrder narrowed{.action = order.action,
                         .scope = OrderScope::zone,
                         .target = to_underlying(zone),
                         .issued_at = order.issued_at,
                         .operator_name = order.operator_name,
                         .reason = order.reason,
                         .revision = kInheritedRevision};
  prepend_reason(fmt::format("{} of area {}{}", get_name(order.action), to_underlying(order.area),
                             order.reason.empty() ? "" : ": "),
                 narrowed);
  return narrowed;
}

OperatorOrder quote_order(OperatorOrder order) {
  const std::string name(order.operator_name.begin(), order.operator_name.end());
  // An earlier rollout's copy names its origin already.
  if (order.ownership_id == 0 && !name.empty()) {
    prepend_reason(fmt::format("from {}{}", name, order.reason.empty() ? "" : ": "), order);
  }
  return order;
}

}  // namespace wabp
