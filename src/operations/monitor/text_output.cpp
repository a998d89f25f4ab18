#include "operations/monitor/text_output.hpp"

#include <csv.h>
#include <fmt/format.h>
#include <boost/algorithm/string.hpp>

namespace wabp {
namespace {

constexpr std::size_t kMaxListedItemCount = 8;

std::string format_cell(const OrderedJson& value) {
  if (value.empty()) {
    return "-";
  }
  if (value.is_array()) {
    std::vector<std::string> items(std::min(value.size(), kMaxListedItemCount));
    std::transform(value.begin(), value.begin() + std::ssize(items), items.begin(), format_cell);
    return boost::join(items, ", ") +
           (items.size() < value.size() ? fmt::format(" and {} more", value.size() - items.size()) : "");
  }
  if (value.is_string()) {
    auto text = value.get<std::string>();
    std::ranges::replace_if(
        text, [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
    return text;
  }
  if (value.is_boolean()) {
    return value ? "yes" : "no";
  }
  return value.is_number_float() ? fmt::format("{:.3f}", value.get<double>()) : value.dump();
}

std::string format_section(std::string_view title, const OrderedJson& rows, std::vector<std::string> keys = {}) {
  return rows.empty() ? "" : fmt::format("\n{}\n{}", title, format_table(rows, std::move(keys)));
}

/// Returns the first `limit` objects under `key` of each area, with the area as their first column.
OrderedJson collect_rows(const OrderedJson& areas, const char* key, std::size_t limit = SIZE_MAX) {
  OrderedJson rows = OrderedJson::array();
  for (const OrderedJson& area : areas) {
    for (std::size_t index = 0; index < std::min(area[key].size(), limit); ++index) {
      rows.emplace_back(OrderedJson{{"area", area["area"]}}).update(area[key][index]);
    }
  }
  return rows;
}

/// Returns the `inhibition` of an unprotected zone, and those that it outranks.
OrderedJson list_inhibitions(const OrderedJson& zone) {
  OrderedJson names = zone["inhibition"].is_null() ? OrderedJson::array() : OrderedJson::array({zone["inhibition"]});
  for (const auto& [key, name] : {std::pair("blocked", "operator_block"), {"shadow", "shadow_mode"}}) {
    if (zone.value(key, false) && zone["inhibition"] != name) {
      names.push_back(name);
    }
  }
  return names;
}

std::string format_csv_field(const OrderedJson& value) {
  if (!value.is_string() && !value.is_array()) {
    return value.is_null() ? "" : value.dump();
  }
  std::string text =
      value.is_array() ? boost::join(value.get<std::vector<std::string>>(), " ") : value.get<std::string>();
  if (text.find_first_of("=+-@\t\r") == 0) {
    text.insert(0, "'");
  }
  std::string quoted(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(quoted.data(), quoted.size(), text.data(), text.size());
  return quoted;
}

}  // namespace

std::vector<std::string> get_keys(const OrderedJson& object) {
  std::vector<std::string> keys;
  for (const auto& item : object.items()) {
    keys.push_back(item.key());
  }
  return keys;
}

std::string format_table(const OrderedJson& rows, std::vector<std::string> keys) {
  if (keys.empty() && !rows.empty()) {
    keys = get_keys(rows.front());
  }
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& key : keys) {
    std::vector<std::string> cells{boost::to_upper_copy(key)};
    std::transform(rows.begin(), rows.end(), std::back_inserter(cells),
                   [&](const OrderedJson& row) { return format_cell(row.at(key)); });
    const std::size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    const bool is_numeric =
        std::any_of(rows.begin(), rows.end(), [&](const OrderedJson& row) { return row[key].is_number(); });
    for (std::size_t index = 0; index < lines.size(); ++index) {
      lines[index] += fmt::format(fmt::runtime(is_numeric ? "{:>{}}  " : "{:<{}}  "), cells[index], width);
    }
  }
  std::string text;
  for (const std::string& line : lines) {
    text += boost::trim_right_copy(line) + "\n";
  }
  return text;
}

std::string format_lease(const OrderedJson& area) {
  const OrderedJson lease_ms = area.value("lease_ms", OrderedJson());
  return lease_ms.is_null() ? "-"
                            : fmt::format("{:.1f} ms{}", lease_ms.get<double>(),
                                          area["host_loss_on_time"] == true ? "" : " (host loss late)");
}

std::string format_areas(const OrderedJson& document, std::size_t row_limit) {
  const OrderedJson& areas = document["areas"];
  OrderedJson rows = OrderedJson::array();
  bool has_omitted_rows = false;
  for (const OrderedJson& area : areas) {
    std::vector<std::string> witnesses;
    for (const OrderedJson& witness : area["witnesses"]) {
      witnesses.push_back(format_cell(witness["name"]) + (witness["reachable"] ? "" : " (unreachable)"));
    }
    const std::size_t unprotected_count = area["unprotected_zones"].size();
    has_omitted_rows |= std::max({unprotected_count, area["unreachable_substations"].size(),
                                  area["failed_cores"].size(), area["single_core_terminals"].size(),
                                  area["locked_out_breakers"].size(), area["failed_trip_inputs"].size()}) > row_limit;
    rows.push_back(
        {{"area", area["area"]},
         {"state", area["state"]},
         {"health", area["health"]},
         {"holder", area["holder"]},
         {"epoch", area["epoch"]},
         {"standby", format_cell(area["standby"]) + (area["standby_fit"] == OrderedJson(false) ? " (not fit)" : "")},
         {"lease", format_lease(area)},
         {"unsaved", area["unsaved_decisions"]},
         {"unprotected", area["state"] == "unknown" ? OrderedJson() : OrderedJson(unprotected_count)},
         {"unhealthy", area["unhealthy_zone_count"]},
         {"witnesses", witnesses}});
  }
  OrderedJson zones = collect_rows(areas, "unprotected_zones", row_limit);
  for (OrderedJson& zone : zones) {
    zone["inhibition"] = list_inhibitions(zone);
  }
  return format_table(rows) + format_section("Masters that did not answer", collect_rows(areas, "errors")) +
         format_section("Alarms", collect_rows(areas, "alarms")) +
         format_section("Orders in force", collect_rows(areas, "active_orders")) +
         format_section("Unreachable substations", collect_rows(areas, "unreachable_substations", row_limit)) +
         format_section("Unprotected zones", zones,
                        {"area", "zone_id", "zone", "kind", "health", "inhibition", "substations"}) +
         format_section("Locked-out breakers", collect_rows(areas, "locked_out_breakers", row_limit)) +
         format_section("Failed trip inputs", collect_rows(areas, "failed_trip_inputs", row_limit)) +
         format_section("Failed CT cores", collect_rows(areas, "failed_cores", row_limit)) +
         format_section("Terminals with one CT core", collect_rows(areas, "single_core_terminals", row_limit)) +
         (has_omitted_rows ? fmt::format("Lists show {} rows for each area; --all shows every row.\n", row_limit) : "");
}

std::string format_explanation(const OrderedJson& explanation) {
  std::string text;
  for (const auto& [key, value] : explanation.items()) {
    if (!value.empty() && !value.front().is_object()) {
      text += fmt::format("{:22}{}\n", key, format_cell(value));
    }
  }
  text += format_section("Frames", explanation["frames"]) + format_section("Differential", explanation["rule"]);
  if (!explanation["config_hash"].is_null() && explanation["rule"].empty() && !explanation.contains("dead_station")) {
    text += "\nThe zone's settings have changed since the decision, so its thresholds are unknown.\n";
  }
  return text + format_section("Timeline from the start of the window", explanation["timeline"]) +
         format_gaps(explanation.value("gaps", OrderedJson::array()));
}

std::string format_gaps(const OrderedJson& gaps) {
  return format_section("Gaps, in which faults at these substations may be missing", gaps);
}

std::string format_csv_row(const OrderedJson& row) {
  std::vector<std::string> fields;
  std::transform(row.begin(), row.end(), std::back_inserter(fields), format_csv_field);
  return boost::join(fields, ",") + "\r\n";
}

}  // namespace wabp
