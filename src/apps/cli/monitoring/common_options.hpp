#pragma once

#include <fmt/core.h>

#include "apps/cli/command.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/master_discovery.hpp"

namespace wabp {

inline void add_deployment_option(CLI::App& parser, std::string& path) {
  parser.add_option("path", path, "Output directory of plan, run or simulate, or a master's configuration file")
      ->envname("WABP_DEPLOYMENT")
      ->default_val(".");
}

inline std::string format_json(const OrderedJson& json, int indent) {
  return json.dump(indent, ' ', false, OrderedJson::error_handler_t::replace);
}

inline void print_checked_range(const MergedHistory& history) {
  if (const std::optional<TickInterval> checked = history.find_checked_range()) {
    fmt::print(stderr, "wabp: the logs' coverage was checked until {}, from {}\n", format_time(checked->until),
               format_time(checked->from));
  }
}

inline void print_history_warnings(const MergedHistory& history) {
  constexpr std::size_t kMaxCountedGapCount = 50;
  const std::size_t gap_count = history.find_gaps(kMaxCountedGapCount).size();
  for (const std::string& error : history.get_errors()) {
    fmt::print(stderr, "wabp: {}\n", error);
  }
  for (const std::string& master : history.list_offline_logs()) {
    fmt::print(stderr, "wabp: {} does not answer, so its log was read from local files, which may be out of date\n",
               master);
  }
  if (!history.find_checked_range()) {
    fmt::print(stderr, "wabp: the history is incomplete: an area has no record of the queried time\n");
  }
  if (!history.are_logs_merged()) {
    fmt::print(stderr,
               "wabp: the history is incomplete: an area has no log that is known to hold its peer's entries\n");
  }
  if (gap_count > 0) {
    fmt::print(stderr, "wabp: the history is incomplete: its coverage has {}{} gap{} in the queried range\n",
               gap_count > kMaxCountedGapCount ? "more than " : "", std::min(gap_count, kMaxCountedGapCount),
               gap_count == 1 ? "" : "s");
  }
}

/// An answer without any log of an area is a failure, which an empty result must not hide.
inline ExitStatus report_unreadable_areas(const MergedHistory& history) {
  const std::vector<AreaId> areas = history.list_unreadable_areas();
  for (const AreaId area : areas) {
    fmt::print(stderr, "wabp: no log of area {} is readable\n", to_underlying(area));
  }
  return areas.empty() ? ExitStatus::success : ExitStatus::violation;
}

}  // namespace wabp
