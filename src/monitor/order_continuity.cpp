#include "monitor/order_continuity.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"
#include "history/audit_trail.hpp"
#include "monitor/master_discovery.hpp"
#include "planner/deployment.hpp"
#include "planner/revision/element_matching.hpp"
#include "runtime/udp_socket.hpp"
#include "storage/stored_format.hpp"

namespace wabp {
namespace {

/// Returns whether `master` can run only on this machine and does not run, so that its data directory is up to date.
bool is_stopped_here(const MasterClient* master) {
  const std::string& address = master->get_runtime().listen_address;
  try {
    return address.starts_with("127.") && UdpSocket(resolve_address(address)).get_descriptor() >= 0;
  } catch (const std::system_error&) {
    return false;
  }
}

bool has_local_log(const MasterClient* master) {
  return std::filesystem::exists(master->get_runtime().data_directory / kLogFileNames[0]);
}

/// Returns why the log of the running `master` cannot be trusted to hold the current orders, or "" if it can.
std::string find_order_source_error(const MasterClient& master) {
  const OrderedJson status = master.fetch_status();
  if (status.contains("error")) {
    return fmt::format("{}: {}", master.get_name(), status["error"].get<std::string>());
  }
  for (const Alarm alarm : {Alarm::orders_unknown, Alarm::disk_stalled, Alarm::disk_failed}) {
    if (std::count(status["alarms"].begin(), status["alarms"].end(), OrderedJson(get_name(alarm))) > 0) {
      return fmt::format("{} has the alarm {}", master.get_name(), get_name(alarm));
    }
  }
  return "";
}

bool is_order_on_zone(const OperatorOrder& order, const ZoneConfig& zone) {
  return order.scope == OrderScope::zone && order.target == to_underlying(zone.id);
}

bool is_order_on_terminal(const OperatorOrder& order, const ZoneConfig& zone) {
  return order.scope == OrderScope::breaker &&
         std::ranges::count(zone.terminals, TerminalId{order.target}, &ZoneTerminal::terminal) > 0;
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
    const std::span<const RemovedZone> removed_zones = get_removed_zones(plan.registry);
    for (const AreaConfig& area : plan.areas) {
      for (ZoneConfig& zone : make_master_daemon_config(plan, area.masters[0], {}).master.zones) {
        for (const ZoneTerminal& breaker : zone.breakers) {
          breaker_areas_[breaker.terminal].insert(zone.area);
        }
        zone_areas_[zone.id] = zone.area;
        if (const auto removed = std::ranges::find(removed_zones, zone.id, &RemovedZone::zone);
            removed != removed_zones.end()) {
          returning_zones_.emplace_back(zone).area = removed->area;
        }
      }
      starts_in_shadow_mode_[plan.permanent_ids.get_id(area.id)] = area.starts_in_shadow_mode;
    }
  }

  /// Returns the result of check_order_continuity().
  std::set<AreaId> check_areas() {
    for (const auto& [id, zone] : old_zones_) {
      check_zone(*zone);
      for (const ZoneTerminal& breaker : zone->breakers) {
        check_breaker(zone->area, breaker.terminal);
      }
      check_former_areas(*zone);
    }
    for (const ZoneConfig& zone : returning_zones_) {
      check_zone(zone);
    }
    return initial_shadow_areas_;
  }

 private:
  struct AreaState {
    bool has_run = false;
    /// The blocks and the shadow order that are in force.
    std::vector<OperatorOrder> orders;
    /// By the latest shadow order, if there is one.
    std::optional<bool> ordered_shadow_mode;
  };

  void check_zone(const ZoneConfig& zone) {
    const auto new_area = zone_areas_.find(zone.id);
    const bool is_gone = new_area == zone_areas_.end();
    if (!is_gone && new_area->second == zone.area && !renumbered_zones_.contains(zone.id)) {
      return;
    }
    for (const OperatorOrder& order : read_state(zone.area).orders) {
      const bool is_target = is_order_on_zone(order, zone);
      if (is_gone && is_target) {
        throw_conflict(order, kGoneAdvice);
      }
      if (!is_gone && new_area->second != zone.area && (is_target || order.scope == OrderScope::area)) {
        throw_conflict(order, fmt::format(R"(zone "{}" moves to area {}. {})", zone.name,
                                          to_underlying(new_area->second), kRepeatAdvice));
      }
      if (renumbered_zones_.contains(zone.id) && (is_target || is_order_on_terminal(order, zone))) {
        throw InputError(describe_renumbered_circuit(zone.name, "a block"));
      }
    }
    if (!is_gone && new_area->second != zone.area) {
      check_shadow_mode(zone, new_area->second);
      check_stale_block(new_area->second, OrderScope::zone, to_underlying(zone.id));
    }
  }

  /// Until a move is rolled out, only the former area has a block. It would follow its plant, but not to another id.
  void check_former_areas(const ZoneConfig& zone) {
    const bool is_gone = !zone_areas_.contains(zone.id);
    if (!zone.former_areas || (!is_gone && !renumbered_zones_.contains(zone.id))) {
      return;
    }
    for (const FormerArea& former : *zone.former_areas) {
      for (const OperatorOrder& order : read_state(former.area).orders) {
        if (!is_order_on_zone(order, zone) && !is_order_on_terminal(order, zone)) {
          continue;
        }
        if (is_gone) {
          throw_conflict(order, kGoneAdvice);
        }
        throw InputError(describe_renumbered_circuit(zone.name, "a block"));
      }
    }
  }

  /// An area may have missed the unblock of a target while it did not have that target.
  void check_stale_block(AreaId gaining_area, OrderScope scope, std::uint32_t target) {
    for (const OperatorOrder& order : read_state(gaining_area).orders) {
      if (order.scope == scope && order.target == target) {
        throw_conflict(order, "the new plan would put it in force again. Lift it with `wabp unblock` first");
      }
    }
  }

  void check_shadow_mode(const ZoneConfig& zone, AreaId new_area) {
    if (!read_state(zone.area).has_run) {
      return;
    }
    const bool was_shadowed = read_state(zone.area).ordered_shadow_mode.value_or(
        area_masters_.at(zone.area).front()->get_catalog().get_area().starts_in_shadow_mode);
    if (was_shadowed != read_state(new_area).ordered_shadow_mode.value_or(starts_in_shadow_mode_.at(new_area))) {
      throw InputError(fmt::format(
          R"(zone "{}" moves from area {} to area {}, and would {} shadow mode without an order. Put both areas in one )"
          "mode first, with `wabp shadow` or, for a new area, with starts_in_shadow_mode in plan.json",
          zone.name, to_underlying(zone.area), to_underlying(new_area), was_shadowed ? "leave" : "enter"));
    }
    if (was_shadowed && !read_state(zone.area).ordered_shadow_mode) {
      initial_shadow_areas_.insert(zone.area);
    }
  }

  void check_breaker(AreaId area, TerminalId breaker) {
    const auto is_blocked = [&](const OperatorOrder& order) {
      return order.scope == OrderScope::breaker && order.target == to_underlying(breaker);
    };
    const std::set<AreaId>& new_areas = breaker_areas_[breaker];
    const auto is_added = [&](AreaId other) {
      return !area_masters_.contains(other) || !area_masters_.at(other).front()->get_catalog().has_terminal(breaker);
    };
    const auto added_area = std::ranges::find_if(new_areas, is_added);
    if (!new_areas.empty() && added_area == new_areas.end()) {
      return;
    }
    const std::vector<OperatorOrder>& orders = read_state(area).orders;
    if (const auto order = std::ranges::find_if(orders, is_blocked); order != orders.end()) {
      throw_conflict(*order, new_areas.empty() ? std::string(kGoneAdvice)
                                               : fmt::format("area {} will command that breaker too. {}",
                                                             to_underlying(*added_area), kRepeatAdvice));
    }
    for (const AreaId other : new_areas) {
      if (is_added(other)) {
        check_stale_block(other, OrderScope::breaker, to_underlying(breaker));
      }
    }
  }

  const AreaState& read_state(AreaId area) {
    const auto [entry, is_new] = states_.try_emplace(area);
    AreaState& state = entry->second;
    if (!is_new || !area_masters_.contains(area)) {
      return state;
    }
    const std::vector<const MasterClient*>& masters = area_masters_.at(area);
    const bool is_stopped = std::ranges::all_of(masters, is_stopped_here);
    state.has_run = !is_stopped || std::ranges::any_of(masters, has_local_log);
    if (!state.has_run) {
      return state;
    }
    // Unless the area is stopped, the local log of a master that does not answer may be of any age.
    const std::vector<HistorySource> all_sources = get_area_sources(masters_, to_underlying(area));
    std::vector<HistorySource> sources;
    std::string error;
    for (std::size_t index = 0; index < masters.size(); ++index) {
      error = is_stopped ? "" : find_order_source_error(*masters[index]);
      if (error.empty()) {
        sources.push_back(all_sources[index]);
      }
    }
    MergedHistory history(sources, PageQuery{.first = kReplayKey.tick, .last = kReplayKey.tick});
    for (const OperatorOrder& order : read_latest_orders(history)) {
      if (order.area != area) {
        continue;  // A zone that has inherited another area's order keeps it in its next area too.
      }
      if (order.action == OrderAction::shadow_on || order.action == OrderAction::shadow_off) {
        state.ordered_shadow_mode = order.action == OrderAction::shadow_on;
      }
      if (order.action == OrderAction::shadow_on || order.action == OrderAction::block) {
        state.orders.push_back(order);
      }
    }
    if (history.get_errors().size() >= sources.size()) {
      throw InputError(fmt::format(
          "the change affects plant of area {} that may be blocked, but {}. Make a master reachable through "
          "admin.listen_address, or check its blocks with `wabp status` and pass --skip-block-check",
          to_underlying(area), sources.empty() ? error : history.get_errors().front()));
    }
    return state;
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
  /// The zones that an earlier revision removed and the new plan has again, each with its last owner as `area`.
  std::vector<ZoneConfig> returning_zones_;
  std::set<AreaId> initial_shadow_areas_;
  /// In the new plan: each zone's owner, and the areas that command each breaker.
  std::map<ZoneId, AreaId> zone_areas_;
  std::map<TerminalId, std::set<AreaId>> breaker_areas_;
  std::map<AreaId, bool> starts_in_shadow_mode_;
  std::map<AreaId, AreaState> states_;
};

}  // namespace

std::set<AreaId> check_order_continuity(const std::filesystem::path& directory, const Plan& plan,
                                        const std::set<ZoneId>& renumbered_zones) {
  const MasterClients masters = find_masters(directory);
  return OrderContinuityCheck(masters, plan, renumbered_zones).check_areas();
}

}  // namespace wabp
