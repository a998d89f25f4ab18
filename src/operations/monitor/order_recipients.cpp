#include "operations/monitor/order_recipients.hpp"

#include <fmt/core.h>
#include <future>

namespace wabp {
namespace {

/// Returns why an id of `listed` may mean other plant in `running`. Names are compared only for lines and transformers,
/// whose terminals identify the other zones.
std::optional<std::string> find_plan_conflict(const AreaCatalog& listed, const AreaCatalog& running) {
  if (listed.get_plan_id() == running.get_plan_id()) {
    return std::nullopt;
  }
  for (const ZoneConfig& zone : running.get_master().zones) {
    const ZoneConfig* match = listed.find_zone(zone.id);
    if (match == nullptr || match->terminals != zone.terminals ||
        (is_branch_kind(zone.kind) && match->name != zone.name)) {
      return fmt::format(R"({} (plan_id {}, not {}), in which zone {} is other plant: "{}". Use the )"
                         "directory of the running plan",
                         kPlanConflictPrefix, running.get_plan_id().value_or("absent"),
                         listed.get_plan_id().value_or("absent"), to_underlying(zone.id), zone.name);
    }
  }
  return std::nullopt;
}

OrderRecipient fetch_recipient(const MasterClient* master) {
  try {
    const std::shared_ptr<const RunningConfig> running = master->fetch_running_config();
    const std::optional<std::string> conflict = find_plan_conflict(master->get_catalog(), running->catalog);
    return {master, conflict ? nullptr : running, conflict.value_or("")};
  } catch (const std::runtime_error& error) {
    return {master, nullptr, error.what()};
  }
}

}  // namespace

OrderRecipients fetch_recipients(const MasterClients& masters, const std::set<AreaId>& areas) {
  std::vector<std::future<OrderRecipient>> queries;
  for (const MasterClient& master : masters) {
    if (areas.contains(master.get_catalog().get_area().id)) {
      queries.push_back(std::async(std::launch::async, fetch_recipient, &master));
    }
  }
  OrderRecipients recipients;
  std::ranges::transform(queries, std::back_inserter(recipients), [](auto& query) { return query.get(); });
  return recipients;
}

bool own_all_tripping_zones(const OrderRecipients& recipients, TerminalId breaker) {
  // The zones that the breaker bounds: a bus with or without a branch, two branches, or a branch and a feeder.
  std::set<ZoneId> bounded_zones;
  bool bounds_bus = false;
  bool is_junction_feeder = false;
  std::set<TerminalId> required_terminals;
  // The owner of a branch owns the breaker-failure zones of all its ends.
  std::set<TerminalId> owned_terminals;
  const auto add_terminals = [](const ZoneConfig& zone, std::set<TerminalId>& terminals) {
    std::ranges::transform(zone.terminals, std::inserter(terminals, terminals.end()), &ZoneTerminal::terminal);
  };
  for (const OrderRecipient& recipient : recipients) {
    if (!recipient.running) {
      continue;
    }
    for (const ZoneConfig& zone : recipient.running->config.master.zones) {
      if (zone.kind == ZoneKind::breaker_failure) {
        add_terminals(zone, owned_terminals);
        is_junction_feeder |= zone.is_junction_feeder == true && zone.terminals.front().terminal == breaker;
      } else if (zone.kind != ZoneKind::dead_station &&
                 std::ranges::count(zone.breakers, breaker, &ZoneTerminal::terminal) > 0) {
        add_terminals(zone, required_terminals);
        bounded_zones.insert(zone.id);
        bounds_bus |= zone.kind == ZoneKind::bus;
      }
    }
  }
  return (bounds_bus || bounded_zones.size() > (is_junction_feeder ? 0U : 1U)) &&
         std::ranges::includes(owned_terminals, required_terminals);
}

}  // namespace wabp
