#include "common/core/invariant.hpp"

#include <gtest/gtest.h>

#include "node/area_harness/area_harness.hpp"
#include "protection/rule/breaker_selection.hpp"

namespace wabp {
namespace {

void print_violation(const std::string& message) { fmt::print(stderr, "{};", message); }

TEST(DecisionInvariant, DecisionNeedsTheZonesBreakersAndEveryRecord) {
  const ZoneConfig zone{.terminals = {{.terminal = TerminalId{1}}, {.terminal = TerminalId{2}}},
                        .breakers = {{.terminal = TerminalId{1}}, {.terminal = TerminalId{2}}}};
  Evidence evidence;
  evidence.records.resize(2);
  EXPECT_NO_THROW(check_decision(zone, {.breakers = {TerminalId{2}}}, evidence));
  EXPECT_THROW(check_decision(zone, {.breakers = {TerminalId{2}, TerminalId{3}}}, evidence), InvariantError);
  evidence.records.pop_back();
  EXPECT_THROW(check_decision(zone, {.breakers = {TerminalId{2}}}, evidence), InvariantError);
}

/// The response is set for the whole process, so these tests run in a child.
TEST(InvariantResponse, DaemonLogsTenViolationsRaisesAnAlarmAndKeepsAuthority) {
  const auto run_daemons = [] {
    AreaHarness harness("");
    const NodeId holder = harness.get_holder();
    const bool had_alarm = harness.get_status(holder).alarms.contains(Alarm::invariant_violated);
    continue_after_invariant_violations(print_violation);
    for (int index = 0; index < 20; ++index) {
      check_invariant(false, "number {}", index);
    }
    harness.run_for(200ms);
    const MasterStatus status = harness.get_status(holder);
    fmt::print(stderr, "{} {} {} {}", had_alarm, status.alarms.contains(Alarm::invariant_violated),
               status.substations.front().alarms.contains(Alarm::invariant_violated), status.authority.holds_authority);
    std::_Exit(EXIT_SUCCESS);
  };
  EXPECT_EXIT(run_daemons(), testing::ExitedWithCode(EXIT_SUCCESS),
              "invariant violated: number 9;false true true true");
}

TEST(InvariantResponse, EnvironmentMakesADaemonFail) {
  const auto run_daemon = [] {
    continue_after_invariant_violations(print_violation);
    ::setenv(kInvariantResponseVariable, "fail", 1);
    try {
      check_invariant(false, "epoch {}", 7);
    } catch (const InvariantError& error) {
      print_violation(error.what());
      std::_Exit(EXIT_FAILURE);
    }
  };
  EXPECT_EXIT(run_daemon(), testing::ExitedWithCode(EXIT_FAILURE), "invariant violated: epoch 7");
}

}  // namespace
}  // namespace wabp
