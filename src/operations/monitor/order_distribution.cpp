#include "operations/monitor/order_distribution.hpp"

#include <fmt/format.h>
#include <future>

#include "common/core/errors.hpp"
#include "operations/history/audit_trail.hpp"
#include "operations/monitor/inherited_orders.hpp"
#include "platform/runtime/clock.hpp"
#include "protocol/orders/order_table.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {
namespace {

constexpr std::string_view kUnansweredAdvice =
    "but its masters are not in the given directory or do not answer. Give the order with the whole plan's directory";

/// Returns the areas in which a master that answers lists a block of the zone or breaker of `order`.
std::set<AreaId> fetch_blocking_areas(const MasterClients& masters, const OperatorOrder& order) {
  std::set<std::string> names{std::to_string(order.target)};
  std::multimap<AreaId, std::future<OrderedJson>> statuses;
  for (const MasterClient& master : masters) {
    names.insert(describe_order(master.get_catalog(), order)["target"].get<std::string>());
    statuses.emplace(master.get_catalog().get_area().id,
                     std::async(std::launch::async, &MasterClient::fetch_status, &master));
  }
  std::set<AreaId> areas;
  for (auto& [area, status] : statuses) {
    for (const OrderedJson& block : status.get().value("active_orders", OrderedJson::array())) {
      const std::string name = block.at("target");
      if (block.at("scope") == get_name(order.scope) &&
          (names.contains(name) ||
           (order.scope == OrderScope::breaker && name.ends_with(fmt::format("/{}", order.target))))) {
        areas.insert(area);
      }
    }
  }
  return areas;
}

/// Returns a zone of the given files that the area of `recipient` has released and no longer runs, or nullptr. Throws
/// std::runtime_error.
const ZoneConfig* find_departed_zone(const OrderRecipient& recipient) {
  std::optional<OrderState> state;
  for (const ZoneConfig& zone : recipient.master->get_catalog().get_master().zones) {
    if (recipient.running->catalog.find_zone(zone.id) != nullptr) {
      continue;
    }
    if (!state) {
      state = recipient.master->fetch_order_state();
    }
    const auto is_release = [&](const OperatorOrder& order) {
      return order.action == OrderAction::release && ZoneId{order.target} == zone.id;
    };
    if (std::ranges::any_of(state->settings, is_release)) {
      return &zone;
    }
  }
  return nullptr;
}

class OrderDistribution {
 public:
  OrderDistribution(const MasterClients& masters, const MasterClients& former_masters, OperatorOrder order,
                    const OrderTarget& target, const OperatorKey& key, Duration timeout)
      : masters_(masters),
        former_masters_(former_masters),
        order_(std::move(order)),
        target_(target),
        key_(key),
        timeout_(timeout) {
    order_.scope = target.scope;
    order_.target = target.id;
    order_.location = target.location;
    order_.zone_generation = is_setting(order_.action) ? target.generation : 0;
  }

  OrderReport execute_orders() {
    const bool is_target_reversal = is_reversal(order_.action) && order_.scope != OrderScope::area;
    std::future<std::set<AreaId>> blocking_query;
    if (is_target_reversal) {
      blocking_query = std::async(std::launch::async, fetch_blocking_areas, std::cref(masters_), order_);
    }
    add_recipients(target_.areas);
    const std::set<AreaId> areas = find_running_areas();
    for (const std::optional<std::string>& conflict : {find_name_conflict(), find_location_conflict()}) {
      if (conflict) {
        return {.text = *conflict, .is_rejected = true};
      }
    }
    // This comes first, because the answer to a reversal lists the orders that remain.
    if (is_target_reversal && !find_running_predecessor(masters_, recipients_, order_)) {
      lift_in_new_recipients();
    }
    // With one time of issue, all areas put two concurrent commands in the same sequence.
    order_.issued_at = read_system_time();
    execute_in_areas(areas);
    if (order_.scope == OrderScope::zone && is_inhibiting(order_.action) && report_.is_moved) {
      redirect_zone_block(areas);
    }
    if (order_.scope == OrderScope::area && is_inhibiting(order_.action)) {
      check_moving_zones();
    }
    const std::set<AreaId> blocking_areas = blocking_query.valid() ? blocking_query.get() : std::set<AreaId>();
    if (target_.areas.empty() && blocking_areas.empty()) {
      throw InputError(fmt::format("--{0}: no such {0}, and no master that answers has a block of {0} id {1}",
                                   get_name(order_.scope), order_.target));
    }
    execute_in_areas(add_recipients(blocking_areas));
    if (order_.scope == OrderScope::breaker && order_.action != OrderAction::trip_test && report_.concerned_count > 0) {
      execute_in_remaining_areas();
      // In the middle of a rollout, no master may run a zone that moves.
      report_.is_moved |= report_.is_confirmed && has_planned_zones() && !own_all_target_zones(report_.storing_masters);
    }
    if (is_target_reversal && report_.is_confirmed && report_.concerned_count == 0) {
      execute_in_new_owners();
    }
    if (is_target_reversal && report_.is_confirmed && report_.concerned_count == 0 && blocking_areas.empty()) {
      add_failure(fmt::format("no running master that answers has the {}", get_name(order_.scope)));
    }
    if (is_setting(order_.action) && order_.scope != OrderScope::area) {
      check_related_targets();
    }
    return report_;
  }

 private:
  /// Completes a setting whose target's plant has other ids too.
  void check_related_targets() {
    if (const std::optional<std::string> cause = find_running_predecessor(masters_, recipients_, order_)) {
      add_failure(*cause);
    }
    for (const AreaId area : report_.commanding_areas) {
      if (target_.may_lack_opposite_zone && !list_all_areas().contains(area)) {
        add_failure(fmt::format("area {} may have the other direction of this breaker's failure, {}",
                                to_underlying(area), kUnansweredAdvice));
      }
    }
    if (is_reversal(order_.action) && report_.is_confirmed) {
      lift_in_new_recipients();
    }
  }

  /// Lifts the inherited orders in the areas that have been queried since the last call.
  void lift_in_new_recipients() {
    const OrderRecipients recipients(recipients_.begin() + lifted_count_, recipients_.end());
    lifted_count_ = std::ssize(recipients_);
    const OrderReport lifted = lift_inherited_orders(masters_, former_masters_, recipients, order_, key_, timeout_);
    report_.is_confirmed &= lifted.is_confirmed;
    report_.text += lifted.text;
  }

  /// The client's files may have a former id of the breaker.
  bool own_all_target_zones(const OrderRecipients& recipients) const {
    std::set<std::uint32_t> breakers;
    for (const OrderRecipient& recipient : recipients) {
      if (recipient.running) {
        breakers.merge(list_bound_targets(order_, recipient.running->config.master.zones));
      }
    }
    return !breakers.empty() && std::ranges::all_of(breakers, [&](std::uint32_t breaker) {
      return own_all_tripping_zones(recipients, TerminalId{breaker});
    });
  }

  /// Returns those of `areas` that had not been queried before.
  std::set<AreaId> add_recipients(std::set<AreaId> areas) {
    std::erase_if(areas, [&](AreaId area) { return !queried_areas_.insert(area).second; });
    std::ranges::copy(fetch_recipients(masters_, areas), std::back_inserter(recipients_));
    return areas;
  }

  /// Returns the areas of the queried masters that run a zone with the target.
  std::set<AreaId> list_owners() const {
    std::set<AreaId> areas;
    for (const auto& [master, running, error] : recipients_) {
      if (running && concerns_substation(make_area_order(running->config.master.area.id), running->config.master.zones,
                                         std::nullopt)) {
        areas.insert(running->config.master.area.id);
      }
    }
    return areas;
  }

  /// Returns the target's areas. While a rollout is pending, a block goes to those that run the target.
  std::set<AreaId> find_running_areas() {
    if (order_.scope == OrderScope::area || !is_inhibiting(order_.action)) {
      return target_.areas;
    }
    if (list_owners().empty()) {
      add_recipients(list_all_areas());
    }
    std::set<AreaId> areas = list_owners();
    if (areas.empty()) {
      return target_.areas;
    }
    if (order_.scope == OrderScope::breaker) {
      std::ranges::set_difference(target_.areas, list_answered_areas(), std::inserter(areas, areas.end()));
    }
    return areas;
  }

  /// A zone trips for one area at a time, so the confirmation of any that has adopted it suffices.
  void redirect_zone_block(const std::set<AreaId>& tried_areas) {
    add_recipients(list_all_areas());
    for (const AreaId area : list_owners()) {
      if (report_.is_moved && !tried_areas.contains(area)) {
        const std::string text = report_.text;
        report_ = execute_order(masters_, recipients_, make_area_order(area), key_, timeout_);
        report_.text.insert(0, text);
      }
    }
  }

  /// Configurations that were not written by the planner may lack the zones that own_all_tripping_zones() needs.
  bool has_planned_zones() const {
    return std::ranges::any_of(report_.storing_masters, [](const OrderRecipient& recipient) {
      return std::ranges::count(recipient.running->config.master.zones, ZoneKind::breaker_failure, &ZoneConfig::kind) >
             0;
    });
  }

  std::set<AreaId> list_all_areas() const {
    std::set<AreaId> areas;
    for (const MasterClient& master : masters_) {
      areas.insert(master.get_catalog().get_area().id);
    }
    return areas;
  }

  /// An order on an area covers the zones that the area runs, which may not be those of the given files.
  void check_moving_zones() {
    std::map<ZoneId, AreaId> planned_areas;
    for (const MasterClient& master : masters_) {
      for (const ZoneConfig& zone : master.get_catalog().get_master().zones) {
        planned_areas[zone.id] = zone.area;
      }
    }
    // In the middle of a rollout, both areas run the zone.
    add_recipients(list_all_areas());
    const auto is_moving = [&](const ZoneConfig& zone) {
      const auto planned = planned_areas.find(zone.id);
      return planned != planned_areas.end() &&
             target_.areas.contains(planned->second) != target_.areas.contains(zone.area);
    };
    for (const OrderRecipient& recipient : recipients_) {
      const auto zones =
          recipient.running ? std::span(recipient.running->config.master.zones) : std::span<const ZoneConfig>();
      if (const auto zone = std::ranges::find_if(zones, is_moving); zone != zones.end()) {
        report_moving_zone(*zone, zone->area, planned_areas.at(zone->id));
        return;
      }
    }
    // The given files lack the former area if it is being merged into this one.
    for (const auto& [master, running, error] : recipients_) {
      for (const ZoneConfig& zone : master->get_catalog().get_master().zones) {
        if (running && target_.areas.contains(zone.area) && zone.former_areas && !zone.former_areas->empty() &&
            running->catalog.find_zone(zone.id) == nullptr) {
          report_moving_zone(zone, zone.former_areas->back().area, zone.area);
          return;
        }
      }
    }
    check_departed_zones();
  }

  /// Files from before a split lack the new area, so only the former area's `release` shows that a zone has left.
  void check_departed_zones() {
    for (const OrderRecipient& recipient : report_.storing_masters) {
      try {
        if (const ZoneConfig* zone = find_departed_zone(recipient)) {
          report_.is_moved = true;
          report_.text += fmt::format("Zone \"{}\" has left area {}, in which the given files have it.\n", zone->name,
                                      to_underlying(zone->area));
          return;
        }
      } catch (const std::runtime_error& error) {
        add_failure(fmt::format("{} lacks zones of the given files, which may have left its area ({})",
                                recipient.master->get_name(), error.what()));
      }
    }
  }

  void report_moving_zone(const ZoneConfig& zone, AreaId running_area, AreaId planned_area) {
    report_.is_moved = true;
    report_.text += fmt::format("Zone \"{}\" runs in area {}, but the given files have it in area {}.\n", zone.name,
                                to_underlying(running_area), to_underlying(planned_area));
  }

  std::set<AreaId> list_answered_areas() const {
    std::set<AreaId> areas;
    for (const OrderRecipient& recipient : recipients_) {
      if (recipient.running) {
        areas.insert(recipient.master->get_catalog().get_area().id);
      }
    }
    return areas;
  }

  OperatorOrder make_area_order(AreaId area) const {
    OperatorOrder order = order_;
    order.area = area;
    return order;
  }

  std::optional<std::string> find_location_conflict() const {
    for (const auto& [master, running, error] : recipients_) {
      if (running && targets_other_plant(order_, running->config.master.zones)) {
        OperatorOrder running_order = order_;
        running_order.location = find_target_location(order_, running->config.master.zones);
        const OrderedJson other = describe_order(running->catalog, running_order);
        return fmt::format("NOT sent: {} {} is other plant in the files that {} runs: {}. Use those files.\n",
                           get_name(order_.scope), order_.target, master->get_name(), other["target"].dump());
      }
    }
    return std::nullopt;
  }

  /// Returns the names that the zones or listed breakers of `running` have, each with whether that element continues
  /// the one by whose name the target was selected.
  std::set<std::pair<std::string, bool>> list_running_names(const RunningConfig& running) const {
    std::set<std::pair<std::string, bool>> names;
    for (const ZoneConfig& zone : running.config.master.zones) {
      if (const ZoneConfig* named = target_.named_zone; target_.listed_name == nullptr) {
        names.emplace(zone.name, continues_zone(zone, named->id, named->generation.value_or(0)));
        continue;
      }
      for (const auto& [terminal, name] : zone.terminal_names.value_or(std::vector<TerminalName>())) {
        if (std::ranges::count(zone.breakers, terminal, &ZoneTerminal::terminal) > 0) {
          names.emplace(name, continues_breaker(zone, terminal, target_.listed_name->terminal, target_.generation));
        }
      }
    }
    return names;
  }

  /// A pending rename cannot be told from another circuit that has the same id in a diverged copy of the plan. While
  /// the masters' files differ, a name is valid if one has it for the target, and none has passed it to other plant.
  std::optional<std::string> find_name_conflict() const {
    if (target_.named_zone == nullptr && target_.listed_name == nullptr) {
      return std::nullopt;
    }
    const bool is_listed = target_.listed_name != nullptr;
    const std::string& name = is_listed ? target_.listed_name->name : target_.named_zone->name;
    std::optional<std::string> conflict;
    bool has_match = false;
    for (const auto& [master, running, error] : recipients_) {
      const auto names = running ? list_running_names(*running) : std::set<std::pair<std::string, bool>>();
      const auto other_name = std::ranges::find(names, true, &std::pair<std::string, bool>::second);
      if (names.contains({name, true})) {
        has_match = true;
      } else if (other_name != names.end()) {
        conflict = fmt::format(
            R"(NOT sent: {} {} is "{}" in the given files, but "{}" in those that {} runs. Use the running files; )"
            "or, if it has only been renamed, write {}id:{} for its name.\n",
            is_listed ? "breaker" : "zone", is_listed ? target_.id : to_underlying(target_.named_zone->id), name,
            other_name->first, master->get_name(), is_listed ? "SUBSTATION/" : "", target_.id);
        if (names.contains({name, false})) {
          return conflict;
        }
      }
    }
    return has_match ? std::nullopt : conflict;
  }

  void execute_in_areas(const std::set<AreaId>& areas) {
    std::map<AreaId, std::future<OrderReport>> executions;
    for (const AreaId area : areas) {
      executions[area] = std::async(std::launch::async, [this, area] {
        return execute_order(masters_, recipients_, make_area_order(area), key_, timeout_);
      });
    }
    for (auto& [area, execution] : executions) {
      OrderReport report = execution.get();
      report_.is_confirmed &= report.is_confirmed;
      report_.text += report.text;
      report_.concerned_count = std::max(report_.concerned_count, report.concerned_count);
      report_.commanding_areas.merge(report.commanding_areas);
      std::ranges::copy(report.storing_masters, std::back_inserter(report_.storing_masters));
      report_.is_moved |= report.is_moved;
      report_.is_rejected |= report.is_rejected;
    }
  }

  /// The client's files may lack an area that can trip the breaker, or be of another revision than the running ones.
  void execute_in_remaining_areas() {
    const auto is_complete = [&] { return own_all_target_zones(recipients_); };
    // Substations of release 0.5.0 do not report their areas.
    const bool are_areas_reported = !report_.commanding_areas.empty();
    std::set<AreaId> areas = report_.commanding_areas;
    if (!are_areas_reported && !is_complete()) {
      areas = list_all_areas();
    }
    areas = add_recipients(areas);
    std::set<AreaId> tripping_areas;
    std::set<AreaId> unanswered_areas = areas;
    for (const OrderRecipient& recipient : recipients_) {
      if (const AreaId area = recipient.master->get_catalog().get_area().id;
          areas.contains(area) && recipient.running) {
        unanswered_areas.erase(area);
        if (concerns_substation(make_area_order(area), recipient.running->config.master.zones, std::nullopt)) {
          tripping_areas.insert(area);
        }
      }
    }
    execute_in_areas(tripping_areas);
    if (is_complete()) {
      return;
    }
    if (!are_areas_reported) {
      add_failure(fmt::format("another area may trip this breaker too, {}", kUnansweredAdvice));
      return;
    }
    for (const AreaId area : unanswered_areas) {
      add_failure(fmt::format("area {} may trip this breaker too, {}", to_underlying(area), kUnansweredAdvice));
    }
  }

  /// No area that got the unblock runs its target, which may have moved to an area with a block of its own.
  void execute_in_new_owners() {
    std::set<AreaId> known_areas = list_all_areas();
    add_recipients(known_areas);
    const std::set<AreaId> answered_areas = list_answered_areas();
    std::set<AreaId> tripping_areas;
    for (const auto& [master, running, error] : recipients_) {
      if (!running) {
        continue;
      }
      const AreaId area = master->get_catalog().get_area().id;
      if (concerns_substation(make_area_order(area), running->config.master.zones, std::nullopt)) {
        tripping_areas.insert(area);
      }
      for (const OrderedJson& link : running->status.at("substations")) {
        known_areas.merge(link.value("areas", std::set<AreaId>()));
      }
    }
    execute_in_areas(tripping_areas);
    if (order_.scope == OrderScope::zone ? !tripping_areas.empty() : own_all_target_zones(recipients_)) {
      return;
    }
    for (const AreaId area : known_areas) {
      if (!answered_areas.contains(area)) {
        add_failure(fmt::format("area {} may now have this {} and a block of it, {}", to_underlying(area),
                                get_name(order_.scope), kUnansweredAdvice));
      }
    }
  }

  void add_failure(const std::string& cause) {
    report_.is_confirmed = false;
    report_.text += fmt::format("NOT confirmed: {}.\n", cause);
  }

  const MasterClients& masters_;
  const MasterClients& former_masters_;
  OperatorOrder order_;
  const OrderTarget& target_;
  const OperatorKey& key_;
  Duration timeout_;
  std::set<AreaId> queried_areas_;
  OrderRecipients recipients_;
  std::ptrdiff_t lifted_count_ = 0;
  OrderReport report_{.is_confirmed = true};
};

}  // namespace

OrderReport distribute_order(const MasterClients& masters, const MasterClients& former_masters, OperatorOrder order,
                             const OrderTarget& target, const OperatorKey& key, Duration timeout) {
  return OrderDistribution(masters, former_masters, std::move(order), target, key, timeout).execute_orders();
}

}  // namespace wabp
