#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/ct_cores_test.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/simulation/simulation.hpp"

namespace wabp {

struct SimulatedRun {
  RunRecord record;
  Report report;

  std::size_t count_outcomes(FaultOutcome outcome) const {
    return static_cast<std::size_t>(std::ranges::count(report.faults, outcome, &FaultReport::outcome));
  }
  std::size_t count_remote_trips() const {
    return static_cast<std::size_t>(
        std::ranges::count(record.grid.breaker_operations, TripOrigin::wabp, &BreakerOperation::origin));
  }
};

/// Returns "P6: DETAIL" for each violation, as in CampaignRun::failures.
inline std::vector<std::string> format_violations(const Report& report) {
  std::vector<std::string> lines;
  lines.reserve(report.violations.size());
  for (const Violation& violation : report.violations) {
    lines.push_back(fmt::format("P{}: {}", to_underlying(violation.promise), violation.detail));
  }
  return lines;
}

inline Scenario read_shipped_scenario(const std::string& name) {
  return read_scenario(WABP_SOURCE_DIRECTORY "/scenarios/" + name + ".toml");
}

/// Simulates scenarios/`name`.toml, and expects a valid run without a violation under --strict.
inline SimulatedRun simulate_shipped_scenario(const std::string& name, CtCores cores = CtCores::two) {
  Scenario scenario = read_shipped_scenario(name);
  scenario.one_core_percent = get_one_core_percent(cores);
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario)).record};
  run.report = check_run(run.record, {.is_strict = true});
  for (const Violation& violation : run.report.violations) {
    ADD_FAILURE() << get_name(violation.promise) << ": " << violation.detail;
  }
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  return run;
}

}  // namespace wabp
