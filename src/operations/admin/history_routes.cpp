#include "operations/admin/history_routes.hpp"

#include <fmt/core.h>
#include <sstream>

#include "operations/history/decision_record.hpp"
#include "operations/history/text_formats.hpp"

namespace wabp {
namespace {

constexpr std::int64_t kDefaultLimit = 100;
constexpr std::int64_t kMaxLimit = 500;

PageQuery parse_tick_range(const HttpRequest& request) {
  const auto get_tick = [&](const char* name, Tick default_tick) {
    constexpr std::int64_t kMaxTickCount = Duration::max() / 1ms;
    return Tick{request.get_integer(name, default_tick.time_since_epoch().count(), -kMaxTickCount, kMaxTickCount) *
                1ms};
  };
  return {.first = get_tick("from_ms", PageQuery{}.first),
          .last = get_tick("until_ms", PageQuery{}.last),
          .order = SortOrder::descending};
}

/// Reads the parameter `zones`, in which a hyphen follows each id, because a client would encode a comma.
std::optional<std::set<ZoneId>> parse_zones(const HttpRequest& request) {
  const auto parameter = request.parameters.find("zones");
  if (parameter == request.parameters.end()) {
    return std::nullopt;
  }
  std::set<ZoneId> zones;
  std::istringstream stream(parameter->second);
  for (HttpRequest item; std::getline(stream, item.parameters["zones"], '-');) {
    constexpr auto kMaxId = std::numeric_limits<std::underlying_type_t<ZoneId>>::max();
    zones.insert(static_cast<ZoneId>(item.get_integer("zones", 0, 0, kMaxId)));
  }
  return zones;
}

CoverageQuery parse_coverage_query(const HttpRequest& request) {
  const std::int64_t max_tick_count = CoverageQuery{}.ticks.until.time_since_epoch().count();
  const std::int64_t from_ms = request.get_integer("coverage_from_ms", 0, 0, max_tick_count - 1);
  const std::int64_t until_ms = request.get_integer("coverage_until_ms", max_tick_count, from_ms + 1, max_tick_count);
  return {{Tick{from_ms * 1ms}, Tick{until_ms * 1ms}},
          static_cast<std::size_t>(request.get_integer("coverage_series", INT32_MAX, 1, INT32_MAX)),
          static_cast<std::uint64_t>(request.get_integer("coverage_sequence", 0, 0, INT64_MAX)),
          request.get_integer("coverage_audit", 0, 0, 1) == 1};
}

HttpResponse list_decisions(const HistorySourceProvider& get_sources, const HttpRequest& request) {
  const auto limit = static_cast<std::size_t>(request.get_integer("limit", kDefaultLimit, 1, kMaxLimit));
  const std::vector<HistorySource> sources = get_sources(std::nullopt);
  const auto before_id = request.parameters.find("before");
  const auto before =
      before_id == request.parameters.end() ? std::nullopt : std::optional(parse_decision_id(before_id->second));
  PageQuery query = parse_tick_range(request);
  query.last = before ? std::min(query.last, before->start) : query.last;
  MergedHistory history(sources, query);
  history.resume_after(before);
  OrderedJson decisions = OrderedJson::array();
  for (std::optional<FaultHistory> fault; decisions.size() < limit && (fault = history.read_fault());) {
    decisions.push_back(summarize_fault(*fault));
  }
  OrderedJson answer = describe_completeness(history, limit);
  answer["decisions"] = std::move(decisions);
  return make_json_response(answer);
}

HttpResponse explain_decision(const HistorySourceProvider& get_sources, HttpRequest request) {
  const Window window = parse_decision_id(request.parameters["id"]);
  auto [history, fault] = search_fault(get_sources, window);
  if (!fault) {
    return make_error_response(HttpStatus::not_found, describe_missing_fault(history, window));
  }
  return make_json_response(explain_fault(history, *fault));
}

}  // namespace

HttpRoutes make_history_routes(const HistorySourceProvider& get_sources) {
  return {{"/api/v1/decisions", {std::bind_front(list_decisions, get_sources), /*may_block=*/true}},
          {"/api/v1/explain", {std::bind_front(explain_decision, get_sources), /*may_block=*/true}}};
}

HttpRoute make_log_route(const HistorySource& source) {
  const auto serve_page = [source](const HttpRequest& request) {
    PageQuery query = parse_tick_range(request);
    query.order = request.get_integer("descending", 0, 0, 1) == 1 ? SortOrder::descending : SortOrder::ascending;
    query.includes_local_entries = request.get_integer("local", 0, 0, 1) == 1;
    query.includes_coverage = request.get_integer("coverage", 0, 0, 1) == 1;
    query.zones = parse_zones(request);
    query.coverage = parse_coverage_query(request);
    query.subset =
        static_cast<PageSubset>(request.get_integer("subset", 0, 0, to_underlying(PageSubset::ownership_orders)));
    query.catalog = static_cast<CatalogHash>(request.get_integer("catalog", 0, INT64_MIN, INT64_MAX));
    return HttpResponse{.content_type = "application/octet-stream", .body = encode_log_page(source.read_page(query))};
  };
  return {serve_page, /*may_block=*/true};
}

std::string make_log_target(const PageQuery& query) {
  std::string zones = query.zones ? "&zones=" : "";
  for (const ZoneId zone : query.zones.value_or(std::set<ZoneId>{})) {
    zones += fmt::format("{}-", to_underlying(zone));
  }
  const CoverageQuery& coverage = query.coverage;
  const std::string selection = fmt::format(
      "&coverage_from_ms={}&coverage_until_ms={}&coverage_series={}&coverage_sequence={}"
      "&coverage_audit={:d}&subset={}&catalog={}",
      coverage.ticks.from.time_since_epoch().count(), coverage.ticks.until.time_since_epoch().count(),
      coverage.max_series_count, coverage.last_sequence, coverage.is_for_audit, to_underlying(query.subset),
      static_cast<std::int64_t>(query.catalog));
  return fmt::format("{}?from_ms={}&until_ms={}&descending={:d}&local={:d}&coverage={:d}{}{}", kLogPath,
                     query.first.time_since_epoch().count(), query.last.time_since_epoch().count(),
                     query.order == SortOrder::descending, query.includes_local_entries, query.includes_coverage, zones,
                     selection);
}

}  // namespace wabp
