#pragma once

#include <fmt/core.h>

#include "apps/cli/command.hpp"
#include "monitor/master_discovery.hpp"

namespace wabp {

inline void add_deployment_option(CLI::App& parser, std::string& path) {
  parser.add_option("path", path, "Output directory of plan, run or simulate, or a master's configuration file")
      ->envname("WABP_DEPLOYMENT")
      ->default_val(".");
}

inline std::string format_json(const OrderedJson& json, int indent) {
  return json.dump(indent, ' ', false, OrderedJson::error_handler_t::replace);
}

inline void print_history_warnings(const MergedHistory& history) {
  for (const std::string& error : history.get_errors()) {
    fmt::print(stderr, "wabp: {}\n", error);
  }
  if (!history.are_logs_merged()) {
    fmt::print(stderr,
               "wabp: the history is incomplete: an area has no log that is known to hold its peer's entries\n");
  }
  if (const std::size_t gap_count = history.find_gaps().size(); gap_count > 0) {
    fmt::print(stderr, "wabp: the history is incomplete: its coverage has {} gap{} in the queried range\n", gap_count,
               gap_count == 1 ? "" : "s");
  }
}

}  // namespace wabp
