#include "apps/cli/monitoring/common_options.hpp"
#include "common/core/errors.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/history/zone_selection.hpp"
#include "operations/monitor/text_output.hpp"

namespace wabp {
namespace {

constexpr std::size_t kDefaultTableLimit = 50;

struct DecisionsOptions {
  std::string path;
  std::string format = "table";
  std::optional<std::size_t> limit;
  std::optional<std::uint16_t> area;
  std::string zone;
  std::set<ZoneId> zone_ids;
  std::string outcome;
  std::string from;
  std::string until;
  std::string before;
};

using SummaryVisitor = std::function<void(const OrderedJson&)>;

/// Sets `options.zone_ids`, and keeps only the sources that have or had such a zone.
std::vector<HistorySource> select_sources(const MasterClients& masters, DecisionsOptions& options) {
  std::vector<HistorySource> sources = get_area_sources(masters, options.area);
  if (!options.zone.empty()) {
    options.zone_ids = select_zone_sources(options.zone, sources);
  }
  if (sources.empty()) {
    throw InputError(fmt::format("--zone \"{}\": no zone of the selected areas has that name or id", options.zone));
  }
  return sources;
}

void for_each_summary(MergedHistory& history, const DecisionsOptions& options, const SummaryVisitor& visitor) {
  std::size_t remaining_count = options.limit.value_or(options.format == "table" ? kDefaultTableLimit : SIZE_MAX);
  for (std::optional<FaultHistory> fault; remaining_count > 0 && (fault = history.read_fault());) {
    const OrderedJson summary = summarize_fault(*fault);
    if (options.outcome.empty() || summary["outcome"] == options.outcome) {
      visitor(summary);
      --remaining_count;
    }
  }
}

void print_table(MergedHistory& history, const DecisionsOptions& options) {
  OrderedJson rows = OrderedJson::array();
  for_each_summary(history, options, [&](const OrderedJson& summary) { rows.push_back(summary); });
  fmt::print("{}", format_table(rows, {"id", "time", "area", "zone", "outcome", "latency_ms", "master", "saved",
                                       "reason", "missing_substations"}));
  if (!options.limit && rows.size() == kDefaultTableLimit) {
    fmt::print("These are the latest {}; --limit, --csv and --json give more.\n", kDefaultTableLimit);
  }
  const OrderedJson completeness = describe_completeness(history, options.limit.value_or(kDefaultTableLimit));
  fmt::print("{}", format_gaps(completeness["gaps"]));
  if (const std::optional<TickInterval> checked = history.find_checked_range();
      checked && completeness["checked_from"] != format_time(checked->from)) {
    fmt::print("Further gaps end before {}; --json gives all.\n", completeness["checked_from"].get<std::string>());
  }
  if (options.from.empty() || options.until.empty()) {
    print_checked_range(history);
  }
}

void print_json(MergedHistory& history, const DecisionsOptions& options) {
  fmt::print(R"({{"version":1,"decisions":[)");
  const char* separator = "";
  for_each_summary(history, options, [&](const OrderedJson& summary) {
    fmt::print("{}\n{}", std::exchange(separator, ","), format_json(summary, -1));
  });
  // Known only now. Without its opening brace, the object continues the document.
  fmt::print("\n],{}\n", format_json(describe_completeness(history), -1).substr(1));
}

void print_csv(MergedHistory& history, const DecisionsOptions& options, const AreaCatalog& catalog, bool is_complete) {
  const auto make_row = [&](OrderedJson summary) {
    // A column keeps its position across releases.
    const OrderedJson refused_until = summary["refused_until"];
    summary.erase("refused_until");
    summary["history_complete"] = is_complete && history.are_logs_merged();
    summary["refused_until"] = refused_until;
    return summary;
  };
  fmt::print("{}", format_csv_row(get_keys(make_row(summarize_fault({&catalog})))));
  for_each_summary(history, options,
                   [&](const OrderedJson& summary) { fmt::print("{}", format_csv_row(make_row(summary))); });
}

ExitStatus print_decisions(DecisionsOptions options) {
  PageQuery query{.order = SortOrder::descending};
  query.first = options.from.empty() ? query.first : parse_time(options.from);
  query.last = options.until.empty() ? query.last : parse_time(options.until) - 1ms;
  const auto before = options.before.empty() ? std::nullopt : std::optional(parse_decision_id(options.before));
  query.last = before ? std::min(query.last, before->start) : query.last;
  const MasterClients masters = find_masters(options.path);
  const std::vector<HistorySource> sources = select_sources(masters, options);
  const auto open_history = [&] {
    MergedHistory history(sources, query);
    history.resume_after(before);
    if (!options.zone.empty()) {
      history.select_zones([&](const ZoneConfig& zone) { return options.zone_ids.contains(zone.id); });
      history.select_rows(options.zone_ids);
    }
    if (!options.zone.empty() && !options.from.empty()) {
      history.require_zone_records();
    }
    return history;
  };
  MergedHistory history = open_history();
  if (options.format == "json") {
    print_json(history, options);
  } else if (options.format == "csv") {
    // Each row states the completeness, which only a first pass can establish.
    MergedHistory first_pass = open_history();
    if (!options.limit) {
      first_pass.select_rows({});
    }
    for_each_summary(first_pass, options, [](const OrderedJson&) {});
    print_csv(history, options, masters.front().get_catalog(), first_pass.is_complete());
  } else {
    print_table(history, options);
  }
  print_history_warnings(history);
  return report_unreadable_areas(history);
}

CommandHandler configure_decisions(CLI::App& parser) {
  const auto options = std::make_shared<DecisionsOptions>();
  std::vector<std::string> outcomes{"refused", "cleared_by_main"};
  for_each_enumerator<Outcome>([&](Outcome outcome) { outcomes.emplace_back(get_name(outcome)); });
  add_deployment_option(parser, options->path);
  parser.add_option("--format", options->format, "Output format")
      ->transform(CLI::IsMember({"table", "csv", "json"}, CLI::ignore_case));
  parser.add_flag_callback(
      "--csv", [options] { options->format = "csv"; }, "Same as --format csv");
  parser.add_flag_callback(
      "--json", [options] { options->format = "json"; }, "Same as --format json");
  parser.add_option("--limit", options->limit, "Most rows; by default 50 in a table and all in an export")
      ->check(CLI::Range(1, 1'000'000'000));
  parser.add_option("--area", options->area, "Only this area");
  parser.add_option("--zone", options->zone, "Only the zone with this name or id");
  parser.add_option("--outcome", options->outcome, "Only this outcome")
      ->transform(CLI::IsMember(outcomes, CLI::ignore_case));
  parser.add_option("--from", options->from, "Only faults at or after this UTC time, such as 2026-03-01T14:05");
  parser.add_option("--until", options->until, "Only faults before this UTC time");
  parser.add_option("--before", options->before, "Only the rows below the one with this id, such as a page's last");
  parser.footer("The exit status is 1 if no log of a selected area is readable.");
  return [options] { return print_decisions(*options); };
}

const CommandRegistration kDecisionsCommand("decisions", "List or export decisions, refusals and gaps, newest first",
                                            configure_decisions);

}  // namespace
}  // namespace wabp
