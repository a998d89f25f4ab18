#include "operations/monitor/order_continuity.hpp"

#include <fmt/format.h>
#include <boost/algorithm/string/finder.hpp>
#include <boost/algorithm/string/iter_find.hpp>

#include "common/core/errors.hpp"
#include "operations/history/audit_trail.hpp"
#include "operations/monitor/master_discovery.hpp"
#include "operations/monitor/rollout_directory.hpp"
#include "planning/planner/revision/device_index.hpp"
#include "planning/planner/revision/element_matching.hpp"
#include "planning/planner/revision/zone_ownership.hpp"
#include "platform/runtime/socket_table.hpp"
#include "platform/storage/stored_format.hpp"
#include "protocol/orders/order_table.hpp"

namespace wabp {
namespace {

/// Returns whether `master` can run only on this machine and does not run, so that its data directory is up to date.
bool is_stopped_here(const MasterClient* master) {
  const std::string& address = master->get_runtime().listen_address;
  return address.starts_with("127.") && is_udp_address_unbound(resolve_address(address));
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

/// Returns whether `zone` has the name of `predecessor`, or one of its busbars. The name of a double busbar's zone
/// joins those of its busbars.
bool have_same_plant_name(const ZoneConfig& predecessor, const ZoneConfig& zone) {
  const auto split_name = [](const ZoneConfig& named) {
    std::vector<std::string> parts;
    return named.kind == ZoneKind::bus ? boost::iter_split(parts, named.name, boost::first_finder(" + "))
                                       : std::vector{named.name};
  };
  const std::vector<std::string> names = split_name(zone);
  return std::ranges::find_first_of(names, split_name(predecessor)) != names.end();
}

/// Returns whether `predecessor` is a branch with an end in a substation in which `zone` has no breaker.
bool has_lost_branch_end(const ZoneConfig& predecessor, const ZoneConfig& zone) {
  return is_branch_kind(predecessor.kind) && std::ranges::any_of(predecessor.breakers, [&](const ZoneTerminal& end) {
           return std::ranges::count(zone.breakers, end.substation, &ZoneTerminal::substation) == 0;
         });
}

/// The blocks of a zone that moves are left to its rollout.
class OrderContinuityCheck {
 public:
  OrderContinuityCheck(const MasterClients& masters, const Plan& plan)
      : masters_(masters), files_{list_area_configs(masters), make_area_masters(plan)} {
    for (const auto& [id, zone] : planned_zones_) {
      for (const ZoneTerminal& breaker : zone.breakers) {
        kept_breakers_.insert(breaker.terminal);
      }
      kept_zones_.insert(id);
    }
    add_continued_plant(list_zones_with_remaining_plant(plan));
    for (const MasterConfig& master : files_.running) {
      for (const ZoneConfig& zone : master.zones) {
        for (const ZoneTerminal& breaker : zone.breakers) {
          breaker_areas_[breaker.terminal].insert(zone.area);
        }
      }
    }
  }

  void check_removed_plant(const std::set<ZoneId>& renumbered_zones) {
    for (const MasterConfig& master : files_.running) {
      for (const ZoneConfig& zone : master.zones) {
        if (!kept_zones_.contains(zone.id)) {
          reject_block(find_zone_block(zone), kGoneAdvice);
        }
        for (const ZoneTerminal& breaker : zone.breakers) {
          if (!kept_breakers_.contains(breaker.terminal)) {
            reject_block(find_breaker_block(zone.area, zone, breaker.terminal), kGoneAdvice);
          }
        }
        const auto is_blocked = [&](const ZoneTerminal& end) {
          return find_breaker_block(zone.area, zone, end.terminal) != nullptr;
        };
        if (renumbered_zones.contains(zone.id) &&
            (find_zone_block(zone) != nullptr || std::ranges::any_of(zone.terminals, is_blocked))) {
          throw InputError(describe_renumbered_circuit(zone.name, "a block"));
        }
      }
    }
  }

  void check_gained_plant() {
    std::set<ZoneId> moved_zones;
    for (const MovedZone& zone : files_.list_moved_zones()) {
      moved_zones.insert(zone.planned.id);
      if (zone.running && zone.running->area != zone.planned.area) {
        check_shadow_mode(*zone.running, zone.planned.area);
      }
    }
    for (const MasterConfig& master : files_.planned) {
      for (const ZoneConfig& zone : master.zones) {
        for (const ZoneTerminal& breaker : zone.breakers) {
          if (!moved_zones.contains(zone.id)) {
            check_gained_breaker(zone, breaker.terminal);
          }
        }
      }
    }
  }

 private:
  /// Plant that remains, or keeps its name, keeps its blocks under a new id, and so does a busbar that joins others.
  void add_continued_plant(const std::set<ZoneId>& remaining_zones) {
    const ZonesById running_zones = index_master_zones(files_.running);
    for (const auto& [id, zone] : planned_zones_) {
      for (const ZonePredecessor& predecessor : zone.get_predecessors()) {
        const auto running = running_zones.find(predecessor.zone);
        if (running == running_zones.end() || has_lost_branch_end(running->second, zone) ||
            (!remaining_zones.contains(predecessor.zone) && !have_same_plant_name(running->second, zone))) {
          continue;
        }
        kept_zones_.insert(predecessor.zone);
        if (zone.kind == ZoneKind::breaker_failure) {
          kept_breakers_.insert(running->second.terminals.front().terminal);
        }
      }
    }
  }

  void check_gained_breaker(const ZoneConfig& zone, TerminalId breaker) {
    std::set<AreaId> running_areas = breaker_areas_[breaker];
    for (const BreakerPredecessor& entry : zone.get_breaker_predecessors()) {
      if (entry.breaker == breaker) {
        running_areas.merge(std::set(breaker_areas_[entry.predecessor]));
      }
    }
    if (running_areas.empty() || running_areas.contains(zone.area)) {
      return;
    }
    for (const AreaId other : running_areas) {
      reject_block(find_breaker_block(other, zone, breaker),
                   fmt::format("area {} will command that breaker too. Lift the block first, and give it again once "
                               "the new files run",
                               to_underlying(zone.area)));
    }
    // The area may have missed an unblock while it did not have the breaker.
    reject_block(find_breaker_block(zone.area, zone, breaker),
                 "the new plan would put it in force again. Lift it with `wabp unblock` first");
  }

  void check_shadow_mode(const ZoneConfig& zone, AreaId new_area) {
    const auto is_shadowed = [&](const std::vector<MasterConfig>& masters, AreaId area) {
      const std::optional<RolloutState>& state = read_state(area);
      const OperatorOrder* order = state ? state->find_order({area, OrderAction::shadow_on}) : nullptr;
      return order != nullptr ? is_inhibiting(order->action) : std::ranges::any_of(masters, [&](const auto& master) {
        return master.area.id == area && master.area.starts_in_shadow_mode;
      });
    };
    const bool was_shadowed = is_shadowed(files_.running, zone.area);
    if (read_state(zone.area) && was_shadowed != is_shadowed(files_.planned, new_area)) {
      throw InputError(fmt::format(
          R"(zone "{}" moves from area {} to area {}, and would {} shadow mode without an order. Put both areas in one )"
          "mode first, with `wabp shadow` or, for a new area, with starts_in_shadow_mode in plan.json",
          zone.name, to_underlying(zone.area), to_underlying(new_area), was_shadowed ? "leave" : "enter"));
    }
  }

  /// Returns the latest orders of `area`, or nullopt if it has never run.
  const std::optional<RolloutState>& read_state(AreaId area) {
    const auto [entry, is_new] = states_.try_emplace(area);
    try {
      if (const auto orders = is_new ? fetch_logged_orders(masters_, area) : std::nullopt) {
        entry->second.emplace();
        for (OperatorOrder order : *orders) {
          // Release 0.6.0 also logged other areas' orders on zones and breakers.
          order.area = order.scope == OrderScope::area ? order.area : area;
          if (is_setting(order.action)) {
            entry->second->merge_order(order);
          }
        }
      }
    } catch (const std::runtime_error& error) {
      throw InputError(fmt::format(
          "the change affects plant of area {} that may be blocked, but {}. Make a master reachable through "
          "admin.listen_address, or check its blocks with `wabp status` and pass --skip-block-check",
          to_underlying(area), error.what()));
    }
    return entry->second;
  }

  /// Also finds the shadow mode that an operator has given to a zone.
  const OperatorOrder* find_block(AreaId area, OrderScope scope, const ZoneConfig& zone, TerminalId breaker) {
    const std::optional<RolloutState>& state = read_state(area);
    if (!state) {
      return nullptr;
    }
    const auto order = std::ranges::find_if(state->orders, [&](const OperatorOrder& candidate) {
      return is_inhibiting(candidate.action) && candidate.scope == scope && covers_breaker(candidate, zone, breaker) &&
             (candidate.action == OrderAction::block || candidate.revision != kInheritedRevision);
    });
    return order == state->orders.end() ? nullptr : &*order;
  }

  const OperatorOrder* find_zone_block(const ZoneConfig& zone) {
    return find_block(zone.area, OrderScope::zone, zone, {});
  }

  const OperatorOrder* find_breaker_block(AreaId area, const ZoneConfig& zone, TerminalId breaker) {
    return find_block(area, OrderScope::breaker, zone, breaker);
  }

  void reject_block(const OperatorOrder* block, std::string_view problem) {
    if (block != nullptr) {
      const AreaId area = block->area;
      const OrderedJson description =
          describe_order(*get_area_sources(masters_, to_underlying(area))[0].catalog, *block);
      const auto get_text = [&](const char* key) { return description[key].get<std::string>(); };
      throw InputError(fmt::format(R"(area {} has the order {} on {} "{}" from {} ({}), but {})", to_underlying(area),
                                   get_text("action"), get_text("scope"), get_text("target"), get_text("operator"),
                                   get_text("time"), problem));
    }
  }

  static constexpr std::string_view kGoneAdvice =
      "the new plan does not have that element. If it was renamed, pass --rename OLD NEW; if it was removed, lift the "
      "block with `wabp unblock` first, or the shadow mode with `wabp shadow off`";

  const MasterClients& masters_;
  RolloutFiles files_;
  ZonesById planned_zones_ = index_master_zones(files_.planned);
  /// The ids whose blocks bind the same plant under the plan.
  std::set<ZoneId> kept_zones_;
  std::set<TerminalId> kept_breakers_;
  /// The running areas that command each breaker.
  std::map<TerminalId, std::set<AreaId>> breaker_areas_;
  std::map<AreaId, std::optional<RolloutState>> states_;
};

}  // namespace

std::optional<std::vector<OperatorOrder>> fetch_logged_orders(const MasterClients& masters, AreaId area) {
  std::vector<const MasterClient*> area_masters;
  for (const MasterClient& master : masters) {
    if (master.get_catalog().get_area().id == area) {
      area_masters.push_back(&master);
    }
  }
  const bool is_stopped = std::ranges::all_of(area_masters, is_stopped_here);
  if (is_stopped && std::ranges::none_of(area_masters, has_local_log)) {
    return std::nullopt;
  }
  // Unless the area is stopped, the local log of a master that does not answer may be of any age.
  const std::vector<HistorySource> all_sources = get_area_sources(masters, to_underlying(area));
  std::vector<HistorySource> sources;
  std::string error;
  for (std::size_t index = 0; index < area_masters.size(); ++index) {
    error = is_stopped ? "" : find_order_source_error(*area_masters[index]);
    if (error.empty()) {
      sources.push_back(all_sources[index]);
    }
  }
  MergedHistory history(sources, PageQuery{.first = kReplayKey.tick, .last = kReplayKey.tick});
  std::vector<OperatorOrder> orders = read_logged_orders(history);
  if (history.get_errors().size() >= sources.size()) {
    throw std::runtime_error(sources.empty() ? error : history.get_errors().front());
  }
  return orders;
}

void check_order_continuity(const std::filesystem::path& directory, const Plan& plan,
                            const std::set<ZoneId>& renumbered_zones) {
  MasterClients masters = find_running_masters(directory);
  if (masters.empty()) {
    masters = find_masters(directory);
  }
  OrderContinuityCheck check(masters, plan);
  check.check_removed_plant(renumbered_zones);
  check.check_gained_plant();
}

}  // namespace wabp
