#include "operations/monitor/inherited_orders.hpp"

#include <fmt/format.h>

#include "operations/history/audit_trail.hpp"
#include "protocol/orders/order_table.hpp"
#include "protocol/orders/predecessor_orders.hpp"
#include "protocol/orders/rollout_state.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {
namespace {

std::string format_order_target(const AreaCatalog& catalog, const OperatorOrder& order) {
  return describe_order(catalog, order)["target"].dump();
}

/// Returns `order` for each predecessor of its target that `zones` have, unless it binds that already. `masters` have
/// the files for which it was made.
std::vector<OperatorOrder> list_unbound_predecessors(const MasterClients& masters, const OperatorOrder& order,
                                                     const std::vector<ZoneConfig>& zones) {
  std::vector<OperatorOrder> predecessors;
  for (const MasterClient& master : masters) {
    for (const ZoneConfig& zone : master.get_catalog().get_master().zones) {
      std::ranges::copy(list_predecessor_orders(zone, order), std::back_inserter(predecessors));
    }
  }
  // The id of a removed breaker may return beside its successor.
  std::erase_if(predecessors, [&](const OperatorOrder& predecessor) {
    return order.scope == OrderScope::breaker && std::ranges::any_of(masters, [&](const MasterClient& master) {
             return master.get_catalog().has_terminal(TerminalId{predecessor.target});
           });
  });
  std::map<std::uint32_t, OperatorOrder> orders;
  for (const OperatorOrder& predecessor : predecessors) {
    const std::optional<TargetLocation> location = find_target_location(predecessor, zones);
    const std::uint32_t generation = get_target_generation(predecessor, zones);
    if (location && generation <= predecessor.zone_generation &&
        !list_bound_targets(order, zones).contains(predecessor.target)) {
      orders[predecessor.target] = {.action = order.action,
                                    .scope = order.scope,
                                    .target = predecessor.target,
                                    .reason = order.reason,
                                    .location = location,
                                    .zone_generation = generation};
    }
  }
  predecessors.clear();
  std::ranges::transform(orders, std::back_inserter(predecessors), [](const auto& entry) { return entry.second; });
  return predecessors;
}

/// Lifts the inherited orders of one area.
class InheritedOrderLifter {
 public:
  InheritedOrderLifter(const MasterClients& masters, const MasterClients& former_masters, OrderRecipients area_masters,
                       const OperatorOrder& reversal, const OperatorKey& key, Duration timeout)
      : masters_(masters),
        former_masters_(former_masters),
        area_masters_(std::move(area_masters)),
        reversal_(reversal),
        key_(key),
        timeout_(timeout) {}

  /// Throws std::runtime_error, whose text says what is not confirmed.
  void lift_orders(std::string& text) {
    read_settings();
    for (const OperatorOrder& order : settings_.orders) {
      if (!is_inhibiting(order.action) || get_reversal(order.action) != reversal_.action ||
          order.scope != reversal_.scope || have_same_setting(order, reversal_)) {
        continue;
      }
      const std::set<std::uint32_t> targets = list_running_targets(order);
      if (is_for_later_revision(order, targets)) {
        throw std::runtime_error(fmt::format("{} has a {} from a later revision. Use the running files",
                                             format_target(order), get_name(order.action)));
      }
      if (order.target == reversal_.target || targets.contains(reversal_.target)) {
        lift_order(order, text);
      }
    }
  }

 private:
  static const std::vector<ZoneConfig>& get_zones(const OrderRecipient& master) {
    return master.running->config.master.zones;
  }

  void read_settings() {
    std::string error = "no master has recovered its orders";
    bool has_recovered = false;
    for (const OrderRecipient& master : area_masters_) {
      try {
        const OrderState state = master.master->fetch_order_state();
        for (const OperatorOrder& order : state.settings) {
          if (!sets_ownership(order.action)) {
            settings_.merge_order(order);
          }
        }
        has_recovered |= state.has_recovered;
      } catch (const std::runtime_error& exception) {
        error = exception.what();
      }
    }
    if (!has_recovered && std::ranges::any_of(area_masters_, [&](const auto& master) { return has_lineage(master); })) {
      throw std::runtime_error(fmt::format("a block from an earlier revision may remain ({})", error));
    }
  }

  bool has_lineage(const OrderRecipient& master) const {
    return get_target_generation(reversal_, get_zones(master)) + reversal_.zone_generation != 0 ||
           reversal_targets_.size() > reversal_targets_.count(reversal_.target) ||
           std::ranges::any_of(get_zones(master), [&](const ZoneConfig& zone) {
             return !list_predecessor_orders(zone, reversal_).empty();
           });
  }

  std::string format_target(const OperatorOrder& order) const {
    return format_order_target(area_masters_.front().running->catalog, order);
  }

  std::set<std::uint32_t> list_running_targets(const OperatorOrder& order) const {
    std::set<std::uint32_t> targets;
    for (const OrderRecipient& master : area_masters_) {
      targets.merge(list_bound_targets(order, get_zones(master)));
    }
    return targets;
  }

  /// Returns whether `order`, which binds `targets`, is one on a running successor of the reversal's target.
  bool is_for_later_revision(const OperatorOrder& order, const std::set<std::uint32_t>& targets) const {
    const bool runs_later_generation = std::ranges::any_of(area_masters_, [&](const OrderRecipient& master) {
      return get_target_generation(reversal_, get_zones(master)) > reversal_.zone_generation;
    });
    return targets.contains(order.target) &&
           (order.target == reversal_.target
                ? runs_later_generation && order.zone_generation > reversal_.zone_generation
                : reversal_targets_.contains(order.target));
  }

  /// Returns whether `copy` fails to bind a target that `order` binds in this area's files of `former_masters_`.
  bool is_lost_in_abort(const OperatorOrder& order, const OperatorOrder& copy) const {
    return std::ranges::any_of(former_masters_, [&](const MasterClient& former) {
      const MasterConfig& config = former.get_catalog().get_master();
      return config.area.id == area_masters_.front().running->config.master.area.id &&
             !std::ranges::includes(list_bound_targets(copy, config.zones), list_bound_targets(order, config.zones));
    });
  }

  void lift_order(const OperatorOrder& order, std::string& text) const {
    const OrderRecipient& master = area_masters_.front();
    const std::string name = format_target(order);
    const std::set<std::uint32_t> targets = list_bound_targets(order, get_zones(master));
    // A copy for a successor does not bind the nodes that still run the predecessor.
    if (targets != list_bound_targets(order, get_zones(area_masters_.back()))) {
      throw std::runtime_error(
          fmt::format("the {} of {} from an earlier revision remains until both masters run the same files",
                      get_name(order.action), name));
    }
    std::vector<OperatorOrder> copies;
    for (const std::uint32_t target : targets) {
      const OperatorOrder copy = make_successor_copy(order, target, get_zones(master));
      if (target != reversal_.target && have_same_setting(copy, order)) {
        throw std::runtime_error(fmt::format("the {} of {} binds this {} too, which once replaced it",
                                             get_name(order.action), name, get_name(order.scope)));
      }
      const OperatorOrder* own_order = settings_.find_order(copy);
      if (target == reversal_.target ||
          (own_order != nullptr && is_reversal(own_order->action) && own_order->issued_at > order.issued_at)) {
        continue;
      }
      if (is_lost_in_abort(order, copy)) {
        throw std::runtime_error(fmt::format(
            "the {} remains, because {} shares it and would lose it in the files that `wabp rollout abort` returns to. "
            "Give the order again after `commit` or `abort`",
            get_name(order.action), format_target(copy)));
      }
      if (own_order == nullptr || is_reversal(own_order->action)) {
        copies.push_back(copy);
      }
    }
    for (const OperatorOrder& copy : copies) {
      confirm_order(copy);
      text += fmt::format("{} keeps the {} that it shared with this {}.\n", format_target(copy), get_name(order.action),
                          get_name(order.scope));
    }
    if (const std::optional<OperatorOrder> copy = make_removed_target_copy(order, get_zones(master));
        copy && order.target != reversal_.target) {
      confirm_order(*copy);
      text +=
          fmt::format("The removed {0} for which the {1} was given keeps it. To lift that too, use --{0} {2}id:{3}.\n",
                      get_name(order.scope), get_name(order.action),
                      order.scope == OrderScope::breaker ? "unknown/" : "", order.target);
    }
    OperatorOrder reversal = reversal_;
    reversal.target = order.target;
    reversal.location = order.location;
    reversal.zone_generation = order.zone_generation;
    confirm_order(reversal);
    text += fmt::format("Lifted the {} of {} from an earlier revision.\n", get_name(order.action), name);
  }

  void confirm_order(OperatorOrder order) const {
    order.area = area_masters_.front().running->config.master.area.id;
    order.issued_at = {};
    order.ownership_id =
        is_inhibiting(order.action) && list_running_targets(order).empty() ? kRemovedTargetOwnershipId : 0;
    if (const OrderReport report = execute_order(masters_, area_masters_, order, key_, timeout_);
        !report.is_confirmed || (report.is_moved && is_inhibiting(order.action))) {
      throw std::runtime_error(fmt::format(
          "an order from an earlier revision may remain, because `{}` of {} failed:\n{}", get_name(order.action),
          format_target(order), report.is_confirmed ? "its zone is changing area" : report.text));
    }
  }

  const MasterClients& masters_;
  const MasterClients& former_masters_;
  /// Those that answer.
  OrderRecipients area_masters_;
  const OperatorOrder& reversal_;
  const OperatorKey& key_;
  Duration timeout_;
  std::set<std::uint32_t> reversal_targets_ = list_running_targets(reversal_);
  RolloutState settings_;
};

}  // namespace

std::optional<std::string> find_running_predecessor(const MasterClients& masters, const OrderRecipients& recipients,
                                                    const OperatorOrder& order) {
  for (const auto& [master, running, error] : recipients) {
    if (const auto predecessors = running ? list_unbound_predecessors(masters, order, running->config.master.zones)
                                          : std::vector<OperatorOrder>();
        !predecessors.empty()) {
      return fmt::format(
          "{} runs earlier files, in which its plant belongs to {} {}. Give the order for that, with those files",
          master->get_name(), get_name(order.scope), format_order_target(running->catalog, predecessors.front()));
    }
  }
  return std::nullopt;
}

OrderReport lift_inherited_orders(const MasterClients& masters, const MasterClients& former_masters,
                                  const OrderRecipients& recipients, const OperatorOrder& reversal,
                                  const OperatorKey& key, Duration timeout) {
  std::map<AreaId, OrderRecipients> area_masters;
  for (const OrderRecipient& recipient : recipients) {
    if (recipient.running) {
      area_masters[recipient.running->config.master.area.id].push_back(recipient);
    }
  }
  OrderReport report{.is_confirmed = true};
  for (const auto& [area, answering] : area_masters) {
    try {
      InheritedOrderLifter(masters, former_masters, answering, reversal, key, timeout).lift_orders(report.text);
    } catch (const std::runtime_error& error) {
      report.is_confirmed = false;
      report.text += fmt::format("NOT confirmed: in area {}, {}\n", to_underlying(area), error.what());
    }
  }
  return report;
}

}  // namespace wabp
