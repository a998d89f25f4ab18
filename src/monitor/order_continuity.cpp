#include "monitor/order_continuity.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"
#include "history/audit_trail.hpp"
#include "monitor/master_discovery.hpp"
#include "planner/deployment.hpp"
#include "planner/revision/element_matching.hpp"
#include "storage/stored_format.hpp"

namespace wabp {
namespace {

/// Returns whether the masters have never run: they would do so on this machine, and have no log here.
bool is_unused(const std::vector<const MasterClient*>& masters) {
  return std::ranges::all_of(masters, [](const MasterClient* master) {
    const RuntimeConfig& runtime = master->get_runtime();
    return runtime.listen_address.starts_with("127.") &&
           !std::filesystem::exists(runtime.data_directory / kLogFileNames[0]);
  });
}

class OrderContinuityCheck {
 public:
  OrderContinuityCheck(const MasterClients& masters, const Plan& plan, const std::set<ZoneId>& renumbered_zones)
      : masters_(masters), renumbered_zones_(renumbered_zones) {
    for (const MasterClient& master : masters) {
      area_masters_[master.get_catalog().get_area().id].push_back(&master);
      for (const ZoneConfig& zone : master.get_catalog().get_master().zones) {
        old_zones_[zone.id] = &zone;
      }
    }
    for (const AreaConfig& area : plan.areas) {
      for (ZoneConfig& zone : make_master_daemon_config(plan, area.masters[0], {}).master.zones) {
        for (const ZoneTerminal& breaker : zone.breakers) {
          breaker_areas_[breaker.terminal].insert(zone.area);
        }
        zone_areas_[zone.id] = zone.area;
      }
    }
  }

  void check_areas() {
    for (const auto& [id, zone] : old_zones_) {
      check_zone(*zone);
      for (const ZoneTerminal& breaker : zone->breakers) {
        check_breaker(zone->area, breaker.terminal);
      }
    }
  }

 private:
  void check_zone(const ZoneConfig& zone) {
    const auto new_area = zone_areas_.find(zone.id);
    const bool is_gone = new_area == zone_areas_.end();
    if (!is_gone && new_area->second == zone.area && !renumbered_zones_.contains(zone.id)) {
      return;
    }
    for (const OperatorOrder& order : read_orders(zone.area)) {
      const bool is_target = order.scope == OrderScope::zone && order.target == to_underlying(zone.id);
      const bool is_on_breaker =
          order.scope == OrderScope::breaker &&
          std::ranges::count(zone.terminals, TerminalId{order.target}, &ZoneTerminal::terminal) > 0;
      if (is_gone && is_target) {
        throw_conflict(order, kGoneAdvice);
      }
      if (!is_gone && new_area->second != zone.area && (is_target || order.scope == OrderScope::area)) {
        throw_conflict(order, fmt::format(R"(zone "{}" moves to area {}. {})", zone.name,
                                          to_underlying(new_area->second), kRepeatAdvice));
      }
      if (renumbered_zones_.contains(zone.id) && (is_target || is_on_breaker)) {
        throw InputError(describe_renumbered_circuit(zone.name, "a block"));
      }
    }
  }

  void check_breaker(AreaId area, TerminalId breaker) {
    const auto is_blocked = [&](const OperatorOrder& order) {
      return order.scope == OrderScope::breaker && order.target == to_underlying(breaker);
    };
    const std::set<AreaId>& new_areas = breaker_areas_[breaker];
    const auto added_area = std::ranges::find_if(new_areas, [&](AreaId other) {
      return !area_masters_.contains(other) || !area_masters_.at(other).front()->get_catalog().has_terminal(breaker);
    });
    if (!new_areas.empty() && added_area == new_areas.end()) {
      return;
    }
    const std::vector<OperatorOrder>& orders = read_orders(area);
    if (const auto order = std::ranges::find_if(orders, is_blocked); order != orders.end()) {
      throw_conflict(*order, new_areas.empty() ? std::string(kGoneAdvice)
                                               : fmt::format("area {} will command that breaker too. {}",
                                                             to_underlying(*added_area), kRepeatAdvice));
    }
  }

  /// Returns the blocks and the shadow order that are in force.
  const std::vector<OperatorOrder>& read_orders(AreaId area) {
    if (orders_.contains(area) || is_unused(area_masters_.at(area))) {
      return orders_[area];
    }
    MergedHistory history(get_area_sources(masters_, to_underlying(area)),
                          PageQuery{.first = kReplayKey.tick, .last = kReplayKey.tick});
    orders_[area] = read_active_orders(history);
    if (history.get_errors().size() >= area_masters_.at(area).size()) {
      throw InputError(fmt::format(
          "the change affects plant of area {} that may be blocked, but {}. Make a master reachable through "
          "admin.listen_address, or check its blocks with `wabp status` and pass --skip-block-check",
          to_underlying(area), history.get_errors().front()));
    }
    return orders_[area];
  }

  [[noreturn]] void throw_conflict(const OperatorOrder& order, std::string_view problem) const {
    const OrderedJson description = describe_order(area_masters_.at(order.area).front()->get_catalog(), order);
    const auto get_text = [&](const char* key) { return description[key].get<std::string>(); };
    throw InputError(fmt::format(R"(area {} has the order {} on {} "{}" from {} ({}), but {})",
                                 to_underlying(order.area), get_text("action"), get_text("scope"), get_text("target"),
                                 get_text("operator"), get_text("time"), problem));
  }

  static constexpr std::string_view kGoneAdvice =
      "the new plan does not have that element. If it was renamed, pass --rename OLD NEW; if it was removed, lift the "
      "block with `wabp unblock` first";
  static constexpr std::string_view kRepeatAdvice =
      "Orders hold for one area: lift it first, and give it again after the rollout";

  const MasterClients& masters_;
  const std::set<ZoneId>& renumbered_zones_;
  std::map<AreaId, std::vector<const MasterClient*>> area_masters_;
  std::map<ZoneId, const ZoneConfig*> old_zones_;
  /// In the new plan: each zone's owner, and the areas that command each breaker.
  std::map<ZoneId, AreaId> zone_areas_;
  std::map<TerminalId, std::set<AreaId>> breaker_areas_;
  std::map<AreaId, std::vector<OperatorOrder>> orders_;
};

}  // namespace

void check_order_continuity(const std::filesystem::path& directory, const Plan& plan,
                            const std::set<ZoneId>& renumbered_zones) {
  const MasterClients masters = find_masters(directory);
  OrderContinuityCheck(masters, plan, renumbered_zones).check_areas();
}

}  // namespace wabp
