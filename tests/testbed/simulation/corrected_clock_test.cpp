// See journal/bugs/state-of-a-wrong-clock-outlasts-its-correction.md.

#include "support/expected_failure.hpp"
#include "testbed/simulation/simulated_run.hpp"

namespace wabp {
namespace {

/// `events` are inline tables, each followed by a comma. Expects a valid run without a violation.
SimulatedRun simulate_corrected_clock(int duration_ms, const std::string& events,
                                      const SimulationOptions& options = {}) {
  const Scenario scenario = parse_scenario(
      fmt::format("seed = 3\nduration_ms = {}\ngrid.substations = 6\nnetwork.delay_ms = [2, 4]\nevent = [{}]",
                  duration_ms, events),
      "corrected_clock.toml");
  SimulatedRun run{.record = simulate_scenario(scenario, make_plan(scenario), options).record};
  run.report = check_run(run.record);
  EXPECT_THAT(format_violations(run.report), testing::IsEmpty());
  EXPECT_THAT(run.report.invalid_reasons, testing::IsEmpty());
  return run;
}

TEST(CorrectedClock, IsNotBlamedForALaterRefusal) {
  const auto find_refusal_reason = [](const std::string& glitch) {
    const SimulatedRun run = simulate_corrected_clock(
        6500,
        glitch +
            "{at_ms = 5000, action = 'kill', target = 'masters'},"
            "{at_ms = 5500, action = 'fault', element_name = 'bus s0001 138kV', type = 'abc', local_clear_ms = 80},"
            "{at_ms = 6500, action = 'restore_nodes'},");
    EXPECT_EQ(run.report.faults.at(0).outcome, FaultOutcome::refused);
    return run.report.faults.at(0).refusal_reason;
  };
  EXPECT_EQ(find_refusal_reason(""), RefusalReason::no_holder);
  EXPECT_THAT(find_refusal_reason(
                  "{at_ms = 100, action = 'clock_step', target = 's0001', offset_ms = 3600000, duration_ms = 500},"),
              has_known_bug("refusals blame a clock that has been corrected", RefusalReason::no_holder,
                            RefusalReason::bad_quality));
}

TEST(CorrectedClock, QuietAreaDoesNotStreamAfterABackwardStep) {
  // Streamed frames that decide nothing have the class `bulk`, which otherwise carries only log entries.
  const auto count_bulk_datagrams_of_last_second = [](const std::string& steps) {
    std::vector<Timestamp> arrivals;
    const auto add_arrival = [&](const SentDatagram& datagram, Timestamp arrival) {
      if (datagram.source == NodeId{0} && datagram.traffic_class == TrafficClass::bulk) {
        arrivals.push_back(arrival);
      }
    };
    const SimulatedRun run = simulate_corrected_clock(
        5000, "{at_ms = 500, action = 'fault', type = 'abc'}, {at_ms = 5000, action = 'restore_nodes'}," + steps,
        {.on_delivery = add_arrival});
    EXPECT_EQ(run.count_outcomes(FaultOutcome::on_time), 1);
    const Timestamp start = run.record.description->started_at + 4s;
    return std::ranges::count_if(arrivals, [&](Timestamp time) { return time >= start && time < start + 1s; });
  };
  const auto is_idle = testing::Le(10);
  EXPECT_THAT(count_bulk_datagrams_of_last_second(""), is_idle);
  EXPECT_THAT(count_bulk_datagrams_of_last_second(
                  "{at_ms = 1500, action = 'clock_step', target = 'masters', offset_ms = -600000},"
                  "{at_ms = 1500, action = 'clock_step', target = 'substations', offset_ms = -600000},"),
              has_known_bug("the stream of a fault outlasts a backward step", is_idle, testing::Gt(40)));
}

}  // namespace
}  // namespace wabp
