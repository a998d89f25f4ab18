#include "operations/monitor/order_client.hpp"

#include <fmt/format.h>
#include <thread>

#include "operations/history/text_formats.hpp"
#include "operations/monitor/text_output.hpp"
#include "platform/runtime/clock.hpp"
#include "protocol/orders/order_table.hpp"

namespace wabp {
namespace {

constexpr Duration kStatusPollInterval = 50ms;

/// A master that accepted the order.
struct Acceptance {
  const MasterClient* master = nullptr;
  std::shared_ptr<const RunningConfig> running;
  OrderedJson accepted_at;
  /// Its latest status, or null until there is one from after `accepted_at`.
  OrderedJson status;
  /// The order's audit entry is among this many of the master's entries.
  std::optional<std::uint64_t> entry_count;
  /// By the substation's name, the results that any status has shown for a trip test.
  std::map<std::string, OrderedJson> test_results;

  void refresh_status(const OperatorOrder& order) {
    OrderedJson latest = master->fetch_status();
    if (latest.contains("time") && latest["time"] > accepted_at) {
      status = std::move(latest);
      entry_count = entry_count.value_or(status.at("appended_entries"));
      collect_test_results(format_time(order.issued_at));
    }
  }

  void collect_test_results(const std::string& order_time) {
    // Masters up to release 0.5.0 show only each substation's latest result.
    OrderedJson results = status.value("recent_trip_tests", OrderedJson::array());
    for (const OrderedJson& link : status.at("substations")) {
      results.push_back(link.at("trip_test"));
    }
    for (OrderedJson& result : results) {
      if (result["order_time"] == order_time) {
        test_results.try_emplace(result["substation"], result);
      }
    }
  }

  bool is_audited() const { return entry_count && status.at("synced_entries") >= *entry_count; }

  /// Returns null if the status does not list the order, as after a restart of the master.
  OrderedJson find_progress(const SignedOrder& signed_order) const {
    if (!status.is_null()) {
      for (const OrderedJson& progress : status.value("recent_orders", OrderedJson::array())) {
        if (progress.at("id") == std::to_string(get_order_id(signed_order))) {
          return progress;
        }
      }
    }
    return nullptr;
  }

  /// Returns null if the status does not list the substation or the key.
  OrderedJson get_substation_value(NodeId substation, const char* key) const {
    if (!status.is_null()) {
      for (const OrderedJson& link : status.at("substations")) {
        if (link.at("name") == running->catalog.get_node_name(substation)) {
          return link.value(key, OrderedJson());
        }
      }
    }
    return nullptr;
  }

  /// Returns whether the master has seen `substation` hold `order` after a write quorum had stored it.
  bool has_confirmation(NodeId substation, const OperatorOrder& order, const OrderedJson& progress) const {
    const std::set<std::string> unconfirmed = progress.at("unconfirmed_substations");
    return progress.at("copy_count") >= progress.at("required_copy_count") &&
           concerns_substation(order, running->config.master.zones, substation) &&
           !unconfirmed.contains(running->catalog.get_node_name(substation));
  }
};

using Acceptances = std::vector<Acceptance>;
using SubstationNames = std::map<NodeId, std::string>;

/// Uses the masters' running configurations, because the client's files may be ahead of them or behind.
SubstationNames find_concerned_substations(const Acceptances& acceptances, const OperatorOrder& order) {
  SubstationNames substations;
  for (const Acceptance& acceptance : acceptances) {
    const AreaCatalog& catalog = acceptance.running->catalog;
    for_each_concerned_breaker(order, catalog.get_master().zones, [&](const ZoneTerminal& breaker) {
      substations.try_emplace(breaker.substation, catalog.get_node_name(breaker.substation));
    });
  }
  return substations;
}

std::string describe_missing_confirmations(const SubstationNames& substations, const OrderedJson& progress) {
  std::set<std::string> names;
  for (const auto& [id, name] : substations) {
    names.insert(name);
  }
  const std::string cause = progress["copy_count"] < progress["required_copy_count"]
                                ? fmt::format(": {} of the required {} substations have stored it",
                                              progress["copy_count"].dump(), progress["required_copy_count"].dump())
                                : "";
  return fmt::format("NOT confirmed{}{}{}. The masters that accepted the order obey it and keep sending it.\n",
                     names.empty() ? "" : " by ", fmt::join(names, ", "), cause);
}

OrderReport check_setting(const Acceptances& acceptances, SubstationNames substations,
                          const SignedOrder& signed_order) {
  OrderReport report{.concerned_count = substations.size()};
  OrderedJson best = {{"superseded", false}, {"copy_count", 0}, {"required_copy_count", 0}};
  for (const Acceptance& acceptance : acceptances) {
    const OrderedJson progress = acceptance.find_progress(signed_order);
    if (progress.is_null()) {
      continue;
    }
    if (progress.at("copy_count") >= progress.at("required_copy_count")) {
      report.storing_masters.push_back({acceptance.master, acceptance.running});
      report.is_moved |= progress.value("moved", false);
    }
    std::erase_if(substations, [&](const auto& substation) {
      if (!acceptance.has_confirmation(substation.first, signed_order.order, progress)) {
        return false;
      }
      for (const OrderedJson& area : acceptance.get_substation_value(substation.first, "areas")) {
        report.commanding_areas.insert(area.get<AreaId>());
      }
      return true;
    });
    for (const auto& [key, value] : best.items()) {
      value = std::max(value, progress.at(key));
    }
  }
  const auto lacks_quorums = [](const Acceptance& acceptance) {
    return !acceptance.status.is_null() && !acceptance.status.contains("recent_orders");
  };
  report.is_confirmed = !report.storing_masters.empty() && substations.empty();
  if (report.is_confirmed) {
    report.text =
        fmt::format("Stored at {} substations{}.\n", best["copy_count"].dump(),
                    report.concerned_count == 0
                        ? "; no zone of this area has the target"
                        : fmt::format(", and applied at every concerned substation ({})", report.concerned_count));
  } else if (best["superseded"]) {
    report.text = "NOT confirmed: a later order on the same setting has replaced it.\n";
  } else if (std::ranges::all_of(acceptances, lacks_quorums)) {
    report.text =
        "NOT confirmed: the masters run release 0.4.0 or earlier, which passes the order on but cannot confirm that a "
        "quorum has stored it. To finish the upgrade, restart the area's nodes; then give the order again.\n";
  } else {
    report.text = describe_missing_confirmations(substations, best);
  }
  return report;
}

/// Another order may keep inhibiting the target of one that was lifted.
std::string describe_remaining_orders(const Acceptance& acceptance) {
  if (acceptance.status.is_null() || acceptance.status.at("active_orders").empty()) {
    return "";
  }
  return "Still in force in this area:\n" + format_table(acceptance.status.at("active_orders"));
}

OrderReport check_trip_test(const Acceptances& acceptances, const SubstationNames& substations) {
  OrderedJson rows = OrderedJson::array();
  std::size_t passed_count = 0;
  for (const auto& [id, substation] : substations) {
    for (const Acceptance& acceptance : acceptances) {
      const auto result = acceptance.test_results.find(acceptance.running->catalog.get_node_name(id));
      const OrderedJson test = result != acceptance.test_results.end()
                                   ? result->second
                                   : OrderedJson{{"master", acceptance.master->get_name()},
                                                 {"substation", substation},
                                                 {"result", "no_answer"},
                                                 {"latency_ms", nullptr}};
      passed_count += test["result"] == "passed" ? 1 : 0;
      rows.push_back(test);
    }
  }
  return {!rows.empty() && passed_count == rows.size(),
          format_table(rows, {"substation", "master", "result", "latency_ms"}) +
              fmt::format("{} of {} paths passed.\n", passed_count, rows.size())};
}

OrderedJson fetch_area(const MasterClients& masters, AreaId area) { return fetch_areas(masters, area)["areas"].at(0); }

OrderReport check_handover(const OrderedJson& area, const std::string& former_holder) {
  return {!area["holder"].is_null() && area["holder"] != former_holder,
          area["holder"].is_null()
              ? "No master holds authority.\n"
              : fmt::format("{} holds epoch {}.\n", area["holder"].get<std::string>(), area["epoch"].dump())};
}

OrderReport check_effect(const MasterClients& masters, const Acceptances& acceptances,
                         const SignedOrder& signed_order) {
  const OperatorOrder& order = signed_order.order;
  const MasterClient& master = *acceptances.front().master;
  if (order.action == OrderAction::handover) {
    return check_handover(fetch_area(masters, order.area), master.get_name());
  }
  const auto substations = find_concerned_substations(acceptances, order);
  return order.action == OrderAction::trip_test ? check_trip_test(acceptances, substations)
                                                : check_setting(acceptances, substations, signed_order);
}

/// Gives a completed handover to the new holder, because the disk of the former one may never store it.
void record_handover(const MasterClients& masters, const SignedOrder& signed_order, Acceptances& acceptances) {
  for (const auto& [master, running, error] : fetch_recipients(masters, {signed_order.order.area})) {
    // Releases up to 0.5.0 would log it as rejected.
    if (master != acceptances.front().master && running && running->status.contains("plan_id")) {
      try {
        acceptances.push_back({master, running, master->post_orders({&signed_order, 1}).at("time")});
      } catch (const std::runtime_error&) {
        // The report says that the audit entry is not synced.
      }
    }
  }
}

OrderReport wait_for_effect(const MasterClients& masters, Acceptances acceptances, const SignedOrder& signed_order,
                            Duration timeout, const OrderObserver& observer) {
  const OperatorOrder& order = signed_order.order;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  OrderReport report;
  bool may_record_handover = order.action == OrderAction::handover;
  do {
    std::this_thread::sleep_for(kStatusPollInterval);
    for (Acceptance& acceptance : acceptances) {
      const bool was_audited = acceptance.is_audited();
      acceptance.refresh_status(order);
      // A master that has restarted counts its entries anew, and no longer lists the order.
      if (!was_audited && acceptance.is_audited() && !acceptance.find_progress(signed_order).is_null()) {
        observer.on_logged(acceptance.master->get_catalog().get_master().id);
      }
    }
    // The confirmation of a setting is final, whatever a master forgets afterwards.
    if (!report.is_confirmed || order.action == OrderAction::handover) {
      report = check_effect(masters, acceptances, signed_order);
      if (report.is_confirmed) {
        observer.on_confirmed();
      }
    }
    if (report.is_confirmed && !acceptances.front().is_audited() && std::exchange(may_record_handover, false)) {
      record_handover(masters, signed_order, acceptances);
    }
  } while (!(report.is_confirmed && std::ranges::all_of(acceptances, &Acceptance::is_audited)) &&
           std::chrono::steady_clock::now() < deadline);
  for (const Acceptance& acceptance : acceptances) {
    if (!acceptance.is_audited()) {
      report.text += fmt::format("{} has not synced the audit entry yet.\n", acceptance.master->get_name());
    }
  }
  if (order.action == OrderAction::trip_test && !report.is_confirmed && lacks_holder(fetch_area(masters, order.area))) {
    report.text += "No master holds authority, so no path can pass.\n";
  }
  if (is_reversal(order.action)) {
    report.text += describe_remaining_orders(acceptances.front());
  }
  return report;
}

/// Moves the time of `order` behind that of an order on its setting which is dated in the future.
void follow_postdated_order(const OrderRecipient& recipient, OperatorOrder& order) {
  if (!recipient.running || !is_setting(order.action)) {
    return;
  }
  for (const OrderedJson& row : recipient.running->status.value("postdated_orders", OrderedJson::array())) {
    const OperatorOrder postdated{.action = parse_enum<OrderAction>(row.at("action").get<std::string>()).value(),
                                  .scope = parse_enum<OrderScope>(row.at("scope").get<std::string>()).value(),
                                  .target = row.at("target_id"),
                                  .issued_at = parse_time(row.at("time")),
                                  .zone_generation = order.zone_generation};
    // A master whose own clock is behind lists ordinary orders too.
    if (have_same_setting(postdated, order) && is_postdated(postdated, read_system_time())) {
      order.issued_at = std::max(order.issued_at, postdated.issued_at + 1ms);
    }
  }
}

/// A handover goes to the holder only, which becomes its target.
void select_recipients(const MasterClients& masters, OperatorOrder& order, OrderRecipients& recipients) {
  const bool is_handover = order.action == OrderAction::handover;
  const OrderedJson holder = is_handover ? fetch_area(masters, order.area)["holder"] : OrderedJson();
  std::erase_if(recipients, [&](const OrderRecipient& recipient) {
    return recipient.master->get_catalog().get_area().id != order.area ||
           (is_handover && holder != recipient.master->get_name());
  });
  if (is_handover && !recipients.empty()) {
    order.target = to_underlying(recipients.front().master->get_catalog().get_master().id);
  }
}

}  // namespace

OrderReport execute_order(const MasterClients& masters, OperatorOrder order, const OperatorKey& key, Duration timeout,
                          const OrderObserver& observer) {
  OrderRecipients recipients = fetch_recipients(masters, {order.area});
  return execute_order(masters, std::move(recipients), std::move(order), key, timeout, observer);
}

OrderReport execute_order(const MasterClients& masters, OrderRecipients recipients, OperatorOrder order,
                          const OperatorKey& key, Duration timeout, const OrderObserver& observer) {
  select_recipients(masters, order, recipients);
  if (order.issued_at == Timestamp{}) {
    order.issued_at = read_system_time();
  }
  for (const OrderRecipient& recipient : recipients) {
    follow_postdated_order(recipient, order);
    if (recipient.running && !recipient.running->status.contains("plan_id")) {
      order.location.reset();  // Releases up to 0.5.0 cannot decode it.
    }
  }
  const SignedOrder signed_order = sign_order(order, key);
  std::string text = recipients.empty() ? "None of the given masters is known to hold authority.\n" : "";
  Acceptances acceptances;
  bool is_rejected = false;
  for (const auto& [master, running, query_error] : recipients) {
    if (!running) {
      is_rejected |= query_error.starts_with(kPlanConflictPrefix);
      text += fmt::format("{}: {}\n", master->get_name(), query_error);
      continue;
    }
    try {
      acceptances.push_back({master, running, master->post_orders({&signed_order, 1}).at("time")});
      observer.on_accepted(master->get_catalog().get_master().id);
      text += fmt::format("{}: accepted\n", master->get_name());
    } catch (const std::runtime_error& error) {
      const auto* rejection = dynamic_cast<const OrderRejectedError*>(&error);
      is_rejected |= rejection != nullptr && rejection->result != OrderResult::unknown_target;
      text += fmt::format("{}: {}\n", master->get_name(), error.what());
    }
  }
  if (acceptances.empty()) {
    return {.text = text, .is_rejected = is_rejected};
  }
  OrderReport report = wait_for_effect(masters, acceptances, signed_order, timeout, observer);
  report.is_confirmed &= order.action != OrderAction::trip_test || acceptances.size() == recipients.size();
  report.text.insert(0, text);
  return report;
}

}  // namespace wabp
