#include "operations/history/audit_trail.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include "operations/history/entry_range.hpp"
#include "operations/history/text_formats.hpp"
#include "protocol/orders/order_table.hpp"
#include "protocol/orders/rejection_limiter.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {
namespace {

bool has_order_target(const AreaCatalog& catalog, const OperatorOrder& order) {
  const bool has_id = order.scope == OrderScope::zone
                          ? catalog.find_zone(ZoneId{order.target}) != nullptr
                          : order.scope != OrderScope::breaker || catalog.has_terminal(TerminalId{order.target});
  const std::vector<ZoneConfig>& zones = catalog.get_master().zones;
  const bool has_generation = !is_setting(order.action) || sets_ownership(order.action) ||
                              order.zone_generation == get_target_generation(order, zones);
  return has_id && has_generation && !targets_other_plant(order, zones);
}

std::string get_target_name(const AreaCatalog& catalog, const OperatorOrder& order) {
  if (order.action == OrderAction::handover) {
    return catalog.get_node_name(static_cast<NodeId>(order.target));
  }
  if (order.scope == OrderScope::area) {
    return "";
  }
  const auto get_element_name = [&](std::uint32_t id) {
    return order.scope == OrderScope::zone ? catalog.find_zone(ZoneId{id})->name
                                           : catalog.get_terminal_name(TerminalId{id});
  };
  if (has_order_target(catalog, order)) {
    return get_element_name(order.target);
  }
  std::vector<std::string> successor_names;
  if (const std::vector<ZoneConfig>& zones = catalog.get_master().zones; !targets_other_plant(order, zones)) {
    std::ranges::transform(list_bound_targets(order, zones), std::back_inserter(successor_names), get_element_name);
  }
  return successor_names.empty() ? (order.scope == OrderScope::breaker ? "unknown/" : "") + std::to_string(order.target)
                                 : fmt::to_string(fmt::join(successor_names, ", "));
}

template <class Entry>
std::vector<Entry> read_entries(const HistorySource& source, Tick first, Tick last) {
  return read_entry_range(source, first, last).get_entries<Entry>();
}

template <class Entry>
std::vector<Entry> read_entries_at(const HistorySource& source, Tick tick) {
  return read_entries<Entry>(source, tick, tick);
}

OrderedJson describe_rejection(const AreaCatalog& catalog, const RejectedOrderEntry& entry) {
  OrderedJson description = describe_order(catalog, entry.signed_order.order);
  description.update({{"time", format_time(entry.time)},
                      {"issued_at", description["time"]},
                      {"master", catalog.get_node_name(entry.master)},
                      {"client", ::inet_ntoa({htonl(entry.client_host)})},
                      {"result", get_name(entry.result)},
                      {"omitted", entry.omitted_count}});
  return description;
}

/// `entry` is the next one after `marker`. The first entry of a later process neither repeats nor counts a rejection.
bool ends_deferral(const RejectedOrderEntry& entry, const RejectedOrderEntry& marker) {
  return entry.master == marker.master && entry.result == marker.result && !entry.is_deferral_marker() &&
         (entry.omitted_count > 0 || (entry.time == marker.time && entry.signed_order == marker.signed_order));
}

}  // namespace

const AreaCatalog& find_order_catalog(const MergedHistory& history, AreaId area, const OperatorOrder& order,
                                      Timestamp time) {
  return history.get_catalogs(area).find_catalog(
      time, [&](const AreaCatalog& catalog) { return has_order_target(catalog, order); });
}

OrderedJson describe_order(const AreaCatalog& catalog, const OperatorOrder& order) {
  return {{"time", format_time(order.issued_at)},
          {"area", to_underlying(order.area)},
          {"operator", std::string(order.operator_name.begin(), order.operator_name.end())},
          {"action", get_name(order.action)},
          {"scope", get_name(order.scope)},
          {"target", get_target_name(catalog, order)},
          {"reason", std::string(order.reason.begin(), order.reason.end())}};
}

OrderedJson describe_trip_test(const AreaCatalog& catalog, const TripTestEntry& test) {
  return {{"order_time", format_time(test.order_issued_at)},
          {"master", catalog.get_node_name(test.master)},
          {"substation", catalog.get_node_name(test.substation)},
          {"result", test.verdict == Verdict::executed ? "passed" : get_name(test.verdict)},
          {"latency_ms", to_milliseconds(test.latency)}};
}

OrderedJson read_audit_trail(MergedHistory& history) {
  struct AuditedOrder {
    OrderedJson description;
    std::map<std::pair<NodeId, NodeId>, OrderedJson> path_tests;
  };
  std::map<std::pair<Timestamp, decltype(SignedOrder::signature)>, AuditedOrder, std::greater<>> orders;
  for (const HistorySource& source : history.get_readable_sources()) {
    for (const OrderEntry& entry : read_entries_at<OrderEntry>(source, kReplayKey.tick)) {
      const OperatorOrder& order = entry.signed_order.order;
      AuditedOrder& audited = orders[{order.issued_at, entry.signed_order.signature}];
      const AreaCatalog& catalog = find_order_catalog(history, source.catalog->get_area().id, order, order.issued_at);
      audited.description = describe_order(catalog, order);
      if (order.action != OrderAction::trip_test) {
        continue;
      }
      for (const TripTestEntry& test : read_entries_at<TripTestEntry>(source, to_tick(order.issued_at))) {
        audited.path_tests[{test.master, test.substation}] = describe_trip_test(catalog, test);
      }
    }
  }
  OrderedJson trail = OrderedJson::array();
  for (const auto& [key, audited] : orders) {
    OrderedJson& tests = trail.emplace_back(audited.description)["trip_tests"] = OrderedJson::array();
    for (const auto& [path, test] : audited.path_tests) {
      tests.push_back(test);
    }
  }
  return trail;
}

std::vector<OperatorOrder> read_logged_orders(MergedHistory& history) {
  std::vector<OperatorOrder> orders;
  for (const HistorySource& source : history.get_readable_sources()) {
    for (const OrderEntry& entry : read_entries_at<OrderEntry>(source, kReplayKey.tick)) {
      orders.push_back(entry.signed_order.order);
    }
  }
  return orders;
}

RejectedOrders read_rejected_orders(MergedHistory& history) {
  // The entries of one master and result in time order, with each marker before the entry that repeats it.
  using SortKey = std::tuple<NodeId, OrderResult, Timestamp, bool, ByteVector>;
  std::map<SortKey, std::pair<RejectedOrderEntry, AreaId>> entries;
  for (const HistorySource& source : history.get_readable_sources()) {
    for (const auto& entry : read_entries<RejectedOrderEntry>(source, Tick{}, kLastRejectedOrderTick)) {
      entries.try_emplace({entry.master, entry.result, entry.time, !entry.is_deferral_marker(), encode_entry(entry)},
                          entry, source.catalog->get_area().id);
    }
  }
  RejectedOrders rejections;
  std::multimap<Timestamp, OrderedJson, std::greater<>> descriptions;
  for (auto position = entries.begin(); position != entries.end(); ++position) {
    auto [entry, area] = position->second;
    const AreaCatalog& catalog = find_order_catalog(history, area, entry.signed_order.order, entry.time);
    if (entry.is_deferral_marker()) {
      if (const auto next = std::next(position); next != entries.end() && ends_deferral(next->second.first, entry)) {
        continue;
      }
      entry.omitted_count = 0;
      const Tick from = to_tick(entry.time);
      rejections.gaps.push_back({&catalog, {{from, to_tick(from + RejectionLimiter::kSustainedInterval) + 1ms}}});
    }
    descriptions.emplace(entry.time, describe_rejection(catalog, entry));
  }
  for (auto& [time, description] : descriptions) {
    rejections.descriptions.push_back(std::move(description));
  }
  return rejections;
}

OrderedJson describe_audit_completeness(const MergedHistory& history, const RejectedOrders& rejections) {
  OrderedJson description = describe_completeness(history);
  const std::optional<TickInterval> checked = history.find_checked_range();
  OrderedJson& gaps = description["gaps"];
  for (const auto& [catalog, gap] : rejections.gaps) {
    if (checked && gap.ticks.from < checked->until) {
      gaps.push_back({{"area", to_underlying(catalog->get_area().id)},
                      {"from", format_time(gap.ticks.from)},
                      {"until", format_time(std::min(gap.ticks.until, checked->until))},
                      {"substations", OrderedJson::array()}});
    }
  }
  std::stable_sort(gaps.begin(), gaps.end(),
                   [](const OrderedJson& first, const OrderedJson& second) { return first["from"] > second["from"]; });
  description["complete"] = description["complete"] == true && gaps.empty();
  return description;
}

}  // namespace wabp
