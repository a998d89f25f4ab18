// Each test plants a violation just outside the cause of one of the checker's exemptions.
// See journal/bugs/checker-excuses-too-much.md.

#include "protocol/authority/serial.hpp"
#include "protocol/orders/order_signature.hpp"
#include "testbed/checker/scripted_run.hpp"

namespace wabp {
namespace {

class ExcessExemptions : public ScriptedRun {
 protected:
  ExcessExemptions() { add_leader_term(); }

  static auto has_violation(Promise promise, const std::string& text) {
    return testing::Contains(testing::FieldsAre(promise, testing::HasSubstr(text)));
  }

  /// Adds a second fault of the west line, which `delay` separates from the first one's inception.
  void add_second_fault(Duration delay) {
    record.grid.faults[0].periods[0].until = kInception + 40ms;
    record.grid.faults.push_back(record.grid.faults[0]);
    record.grid.faults[1].periods[0] = {kInception + delay, kInception + delay + 333ms, TripOrigin::backup_relay};
  }
};

TEST_F(ExcessExemptions, FeedOutageExplainsNoBreakerFailureStageAfterATripSignalThatWasNeverSent) {
  for (const NodeId node : record.hosts[0].nodes) {
    record.failures.hosts.push_back({.name = topology.node_names[to_underlying(node)], .nodes = {node}});
  }
  add_trip();
  std::erase_if(record.grid.breaker_operations,
                [](const BreakerOperation& operation) { return operation.breaker == TerminalId{1}; });
  add_trip(kBreakerFailureTrip);
  const auto is_reported = has_violation(Promise::p6, "that breaker had not failed");
  ASSERT_THAT(check_record().violations, is_reported);

  // The outage begins 89 ms after the substation should have sent the signal.
  record.failures.outages.push_back({.kind = OutageKind::feed,
                                     .host_index = to_underlying(kMiddle),
                                     .nodes = {kMiddle},
                                     .from = kInception + 100ms,
                                     .until = kInception + 1s});
  record.failures.outages.back().peer_index = 0;
  EXPECT_THAT(check_record().violations, is_reported);
  record.failures.outages.back().from = kInception;
  EXPECT_THAT(check_record().violations, testing::IsEmpty());
}

TEST_F(ExcessExemptions, LoggedOrderWithoutAValidSignatureExplainsNoInhibition) {
  record.description->is_virtual_time = false;
  add_trip({.verdict = Verdict::blocked});
  const auto is_reported = has_violation(Promise::p7, "with no such order in force");
  ASSERT_THAT(check_record().violations, is_reported);

  const OperatorOrder block{.scope = OrderScope::zone, .target = to_underlying(kWestLine), .issued_at = kStart};
  logs[kWest].entries.emplace_back(OrderEntry{.signed_order = {block}});
  EXPECT_THAT(check_record().violations, is_reported);

  const OperatorKey key = generate_operator_key("operator");
  logs[kWest].entries.emplace_back(OrderEntry{.signed_order = sign_order(block, key)});
  const OperatorConfig other_operator = make_operator_config(generate_operator_key("operator"));
  EXPECT_THAT(check_record({.default_operator = other_operator}).violations, is_reported);
  EXPECT_THAT(check_record({.default_operator = make_operator_config(key)}).violations, testing::IsEmpty());
  record.description->topology.areas[0].operators = {other_operator};
  EXPECT_THAT(check_record({.default_operator = make_operator_config(key)}).violations, is_reported);
}

TEST_F(ExcessExemptions, RefusalOfAFaultThatEndedDoesNotReportTheNextOneWithinTheTripDelay) {
  add_second_fault(250ms);
  add_refusal(kPrimary, {kWindow}, kInception + 290ms);
  const auto is_reported = has_violation(Promise::p4, "at 2250.000 ms was neither decided nor refused");
  ASSERT_THAT(check_record().violations, is_reported);

  record.description->topology.zones[to_underlying(kWestLine)].settings.trip_delay = 200ms;
  EXPECT_THAT(check_record().violations, is_reported);
}

TEST_F(ExcessExemptions, RefusalFromAWrongClockReportsOnlyOneOfTheFaultsThatItsDateFits) {
  add_second_fault(2s);
  add_refusal(kWest, {{kWestLine, 1, kInception + 2s}, RefusalReason::bad_quality}, kInception + 2090ms);
  const auto is_reported = has_violation(Promise::p4, "neither decided nor refused");
  ASSERT_THAT(check_record().violations, is_reported);

  for (const NodeId substation : {kWest, kMiddle}) {
    add_event(InjectedAction::clock_step, substation, kStart).clock_offset = 2s;
  }
  EXPECT_THAT(check_record().violations, is_reported);
}

TEST_F(ExcessExemptions, OneShortStallExplainsNoRefusalsOfHealthyZonesSecondsEarlier) {
  record.grid.disturbances = {{.from = kStart, .until = kEnd}};
  for (const NodeId substation : {kWest, kMiddle, kEast}) {
    logs[kPrimary].entries.emplace_back(CoverageEntry{kPrimary, {}, to_tick(kEnd), {{substation, kStart}}});
  }
  add_trip();
  for (Tick start = kInception; start < kInception + 1s; start += 100ms) {
    add_refusal(kMiddle, {{kEastLine, 1, start}, RefusalReason::no_holder}, start + 2s);
  }
  const auto is_reported = has_violation(Promise::p4, "a healthy zone that both masters observed");
  ASSERT_THAT(check_record().violations, is_reported);

  for (const Duration stall : {1ms, 18ms}) {
    record.hosts[0].stalls = {{kInception + 1s, stall}};
    EXPECT_THAT(check_record().violations, is_reported);
  }
  record.hosts[0].stalls = {{kInception + 1s, 10ms}, {kInception + 1011ms, 10ms}};
  EXPECT_THAT(check_record().violations, testing::IsEmpty());
}

TEST_F(ExcessExemptions, DriftOfMicrosecondsExplainsNoEpochLeadOfMilliseconds) {
  add_trip();
  add_leader_term(make_serial<Epoch>(kEnd + 1900ms, 1), kEnd + 1s, kEnd + 2s);
  const auto is_reported = has_violation(Promise::p5, "ahead of its clock");
  ASSERT_THAT(check_record().violations, is_reported);

  InjectedEvent& drift = add_event(InjectedAction::clock_drift, kStandby, kStart);
  drift.until = kStart + 1s;
  for (const double drift_ppm : {1, -1, 90, -90}) {
    drift.drift_ppm = drift_ppm;
    EXPECT_THAT(check_record().violations, is_reported) << drift_ppm;
  }
  for (const double drift_ppm : {300, -300}) {
    drift.drift_ppm = drift_ppm;
    EXPECT_THAT(check_record().violations, testing::Not(is_reported)) << drift_ppm;
  }
}

}  // namespace
}  // namespace wabp
