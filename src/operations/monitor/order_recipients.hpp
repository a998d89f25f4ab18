#pragma once

#include "operations/monitor/master_client.hpp"

namespace wabp {

/// Begins the OrderRecipient::error of a master that answers, but in whose plan the ids mean other plant.
inline constexpr std::string_view kPlanConflictPrefix = "NOT sent: it runs another plan";

/// A master to which an order is to be given.
struct OrderRecipient {
  const MasterClient* master = nullptr;
  /// Null if the master did not answer, or runs another plan; `error` then says so.
  std::shared_ptr<const RunningConfig> running;
  std::string error;
};

using OrderRecipients = std::vector<OrderRecipient>;

/// Queries the masters of `areas` concurrently.
OrderRecipients fetch_recipients(const MasterClients& masters, const std::set<AreaId>& areas);

/// Returns whether the running recipients own every zone that a plan lets trip `breaker`: those of its bus and its
/// branch, and the breaker-failure zones of their terminals.
bool own_all_tripping_zones(const OrderRecipients& recipients, TerminalId breaker);

}  // namespace wabp
