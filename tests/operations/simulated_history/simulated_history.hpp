#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "operations/history/decision_record.hpp"
#include "planning/planner/deployment.hpp"
#include "protocol/replication/log_record.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/simulation/simulation.hpp"

namespace wabp {

/// Returns a scenario of 3 s in 8 substations. `events` are inline tables.
inline std::string format_scenario(const std::string& events) {
  return fmt::format("seed = 1\nduration_ms = 3000\ngrid.substations = 8\nnetwork.delay_ms = [2, 6]\nevent = [{}]\n",
                     events);
}

/// Returns the result of summarize_fault() for each row.
inline std::vector<OrderedJson> list_rows(const std::vector<HistorySource>& sources, const PageQuery& query = {}) {
  MergedHistory history(sources, query);
  std::vector<OrderedJson> rows;
  while (const std::optional<FaultHistory> fault = history.read_fault()) {
    rows.push_back(summarize_fault(*fault));
  }
  EXPECT_THAT(history.get_errors(), testing::IsEmpty());
  return rows;
}

inline std::vector<std::string> list_outcomes(const std::vector<OrderedJson>& rows) {
  std::vector<std::string> outcomes;
  outcomes.reserve(rows.size());
  for (const OrderedJson& row : rows) {
    outcomes.push_back(row["outcome"]);
  }
  return outcomes;
}

/// Simulates a scenario of one area, and answers queries from its masters' final logs.
class SimulatedHistory {
 public:
  explicit SimulatedHistory(const std::string& scenario_text)
      : scenario_(parse_scenario(scenario_text, "history.toml")),
        plan_(make_plan(scenario_)),
        record_(simulate_scenario(scenario_, plan_).record),
        report_(check_run(record_)) {
    for (const NodeLog& log : record_.final_logs) {
      if (get_node(plan_, log.node).is_master) {
        const AreaCatalog& catalog =
            catalogs_.emplace_back(configs_.emplace_back(make_master_daemon_config(plan_, log.node, {})));
        sources_.push_back({&catalog, std::bind_front(read_page, std::cref(log)), [] { return std::nullopt; }});
      }
    }
  }

  SimulatedHistory(const SimulatedHistory&) = delete;

  const Report& get_report() const { return report_; }
  const RunRecord& get_record() const { return record_; }
  /// The primary's log, then the standby's.
  const std::vector<HistorySource>& get_sources() const { return sources_; }

  /// Returns the rows of the zone of the scenario's first fault.
  std::vector<OrderedJson> list_fault_rows(const std::vector<HistorySource>& sources) const {
    std::vector<OrderedJson> rows = list_rows(sources);
    std::erase_if(
        rows, [&](const OrderedJson& row) { return row["zone_id"] != to_underlying(record_.grid.faults.at(0).zone); });
    return rows;
  }
  std::vector<OrderedJson> list_fault_rows() const { return list_fault_rows(sources_); }

 private:
  static LogPage read_page(const NodeLog& log, const PageQuery& query) {
    LogPage page;
    log.for_each_entry([&](const LogEntry& entry, ByteSpan bytes) {
      const Tick tick = get_index_key(entry).tick;
      if (std::holds_alternative<CoverageEntry>(entry)
              ? query.includes_coverage
              : is_replicated(entry) && query.first <= tick && tick <= query.last) {
        page.entries.push_back({.bytes = ByteVector(bytes.begin(), bytes.end())});
      }
    });
    return page;
  }

  Scenario scenario_;
  Plan plan_;
  RunRecord record_;
  Report report_;
  std::deque<MasterDaemonConfig> configs_;
  std::deque<AreaCatalog> catalogs_;
  std::vector<HistorySource> sources_;
};

}  // namespace wabp
