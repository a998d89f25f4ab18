#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// In milliseconds after the inception.
struct InputWaveform {
  int rise_ms = 20;
  int fall_ms = 400;
  int invalid_from_ms = 0;
  int invalid_until_ms = 0;
};

/// Faults a line with a stuck breaker, whose trip inputs follow `waveforms`, under a trip delay of 200 ms. Returns the
/// milliseconds from the inception to the trip of the breaker-failure stage. With `is_replaced`, the breaker's
/// substation passes its snapshot to a replacement at the inception.
double measure_stage_time(const std::vector<InputWaveform>& waveforms, bool is_replaced = false) {
  AreaHarness harness(
      "[protection]\ntrip_delay_ms = 200\n"
      "[[event]]\nat_ms = 300\naction = 'fault'\nname = 'f'\ntype = 'abc'\nstuck_breaker = true\n");
  const Timestamp inception = harness.now + 300ms;
  const TerminalId breaker = harness.grid.find_fault_terminal("f", 0ms).value();
  AreaHarness::Host& host = harness.get_host(get_terminal(harness.plan, breaker).substation);
  host.alter_measurement = [&](Measurement& measurement) {
    const auto time_ms = (measurement.tick - inception) / 1ms;
    TripInputs inputs;
    for (std::size_t index = 0; index < waveforms.size(); ++index) {
      const InputWaveform& waveform = waveforms[index];
      const bool is_valid = time_ms < waveform.invalid_from_ms || time_ms >= waveform.invalid_until_ms;
      const bool is_asserted = is_valid && time_ms >= waveform.rise_ms && time_ms < waveform.fall_ms;
      inputs.configured |= 1U << index;
      inputs.valid |= is_valid ? 1U << index : 0;
      inputs.asserted |= is_asserted ? 1U << index : 0;
    }
    measurement.terminals.at(find_terminal_index(host.substation_config, breaker)).trip_inputs = inputs;
  };
  harness.run_for(300ms);
  if (is_replaced) {
    harness.replace_node(host.id);
  }
  harness.run_for(500ms);
  for (const CommandEntry& entry : harness.read_entries<CommandEntry>(host.id)) {
    if (entry.verdict == Verdict::executed && entry.decision.window.stage == 2) {
      return to_milliseconds(entry.time - inception);
    }
  }
  ADD_FAILURE() << "no command of stage 2 was executed";
  return 0;
}

/// The timeout is 120 ms, and the paths to the master and back take at most 20 ms.
auto is_timed_from(double edge_ms) { return testing::AllOf(testing::Ge(edge_ms + 120), testing::Le(edge_ms + 140)); }

/// Only wabp's own trip, after its delay, has started the timer.
auto is_timed_from_own_trip() { return testing::Ge(200 + 120); }

TEST(FailureInitiation, ThirdInputNeitherCancelsNorRestartsTheTimer) {
  for (const InputWaveform& third : {InputWaveform{25, 75}, InputWaveform{90}, InputWaveform{25, 400, 60, 400},
                                     InputWaveform{10, 60}, InputWaveform{-200}}) {
    EXPECT_THAT(measure_stage_time({{}, {}, third}), is_timed_from(20)) << third.rise_ms << " to " << third.fall_ms;
  }
}

TEST(FailureInitiation, EdgeInTheFirstTickOfAReplacementStartsTheTimer) {
  EXPECT_THAT(measure_stage_time({{0}, {20}}, /*is_replaced=*/true), is_timed_from(20));
}

TEST(FailureInitiation, TimerCountsFromTheSecondEdgeOfTheInputsThatRemain) {
  EXPECT_THAT(measure_stage_time({{10}, {20, 70}, {50}}), is_timed_from(50));
}

TEST(FailureInitiation, InputThatRoseBeforeTheFaultDoesNotReplaceAPulse) {
  EXPECT_THAT(measure_stage_time({{-100}, {10, 70}, {20}}), is_timed_from_own_trip());
}

TEST(FailureInitiation, ExpiryOfAnAssertedInputSuspendsTheWait) {
  EXPECT_THAT(measure_stage_time({{}, {20, 400, 42, 50}}), is_timed_from(20));
  EXPECT_THAT(measure_stage_time({{}, {20, 400, 89, 113}}), is_timed_from(20));
  EXPECT_THAT(measure_stage_time({{30}, {10, 400, 24, 40}}), is_timed_from(30));
}

TEST(FailureInitiation, InputThatStaysInvalidOrReturnsFalseStartsNoTimer) {
  EXPECT_THAT(measure_stage_time({{}, {20, 400, 42, 400}}), is_timed_from_own_trip());
  EXPECT_THAT(measure_stage_time({{}, {20, 60, 42, 110}}), is_timed_from_own_trip());
}

}  // namespace
}  // namespace wabp
