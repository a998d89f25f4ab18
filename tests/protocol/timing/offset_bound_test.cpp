#include "protocol/timing/offset_bound.hpp"

#include <gtest/gtest.h>
#include <random>

namespace wabp {
namespace {

constexpr Duration kCycle = Duration{1s} / 60;

PathDelays measure_delays(Duration offset, Duration inbound, Duration outbound) {
  return {inbound + offset, outbound - offset};
}

TEST(OffsetBoundTest, IsProvenByARoundTripOnTheLongestPlannedPath) {
  OffsetBound bound;
  EXPECT_EQ(bound.get_margin(0ms), 0ms);
  bound.add_round_trip({9ms, 9ms}, 0ms);
  EXPECT_EQ(bound.get_margin(0ms), 4ms);
  EXPECT_EQ(bound.get_margin(4ms), 0ms);
}

TEST(OffsetBoundTest, NoDelaysProveAnOffsetOfWholeCycles) {
  for (const Duration offset : {kCycle, -kCycle, 3 * kCycle, Duration{20ms}}) {
    OffsetBound bound;
    for (Duration inbound{}; inbound < 60ms; inbound += 1ms) {
      for (Duration outbound{}; outbound < 60ms; outbound += 1ms) {
        bound.add_round_trip(measure_delays(offset, inbound, outbound), 0ms);
        bound.add_phase_offset(200us, kCycle, 0ms);
        ASSERT_EQ(bound.get_margin(0ms), 0ms);
      }
    }
  }
}

TEST(OffsetBoundTest, VoltagesContinueAProofOverAnyDetourButDoNotReviveIt) {
  OffsetBound bound;
  bound.add_round_trip({9ms, 9ms}, 0ms);
  Duration total{};
  for (; total < 1s; total += 2ms) {
    bound.add_round_trip({40ms, 25ms}, total);
    bound.add_phase_offset(300us, kCycle, total);
    ASSERT_GT(bound.get_margin(total + 10ms), 0ms);
  }
  bound.add_phase_offset(300us, kCycle, total + 16ms);
  EXPECT_EQ(bound.get_margin(total + 16ms), 0ms);
}

TEST(OffsetBoundTest, ADatagramFromTheFutureEndsAProof) {
  OffsetBound bound;
  bound.add_round_trip({3ms, 3ms}, 0ms);
  bound.add_round_trip(measure_delays(kCycle, 3ms, 3ms), 0ms);
  EXPECT_EQ(bound.get_margin(0ms), 0ms);
}

/// A node whose clock is off by `step` plus `slew`.
struct ProbingNode {
  void advance_clock(Duration true_time, Duration new_step) {
    step += new_step;
    slew += slew_per_interval;
    drift.add_reading({.time = Timestamp{true_time + step + slew}, .monotonic = true_time + slew, .slew_offset = slew},
                      new_step);
  }
  bool is_proven() const { return bound.get_margin(drift.get_total()) > 0ms; }

  Duration step{};
  Duration slew{};
  Duration slew_per_interval{};
  DriftAccumulator drift{{}};
  OffsetBound bound;
};

TEST(OffsetBoundTest, BothEndsAreProvenOnlyWhileTheirOffsetIsVisible) {
  std::mt19937_64 generator(1);
  const auto draw_duration = [&](Duration low, Duration high) {
    return Duration{std::uniform_int_distribution<Duration::rep>(low.count(), high.count())(generator)};
  };
  const auto draw_event = [&](double probability) { return std::bernoulli_distribution(probability)(generator); };
  int proven_count = 0;
  int far_apart_count = 0;
  for (int run = 0; run < 2000; ++run) {
    std::array<ProbingNode, 2> nodes;
    const Duration max_delay = draw_duration(1ms, 40ms);
    const Duration max_slew = draw_duration(0us, 300us);
    const double probe_probability = std::uniform_real_distribution(0.005, 0.3)(generator);
    for (Duration time = 50ms; time < 30s; time += 50ms) {
      for (ProbingNode& node : nodes) {
        node.slew_per_interval = draw_event(0.01) ? draw_duration(-max_slew, max_slew) : node.slew_per_interval;
        node.advance_clock(time, draw_event(0.005) ? draw_duration(-18ms, 18ms) : 0ms);
      }
      const Duration offset = nodes[0].step + nodes[0].slew - nodes[1].step - nodes[1].slew;
      const Duration remainder = std::chrono::abs(offset) % kCycle;
      for (ProbingNode& node : nodes) {
        if (draw_event(probe_probability)) {
          node.bound.add_round_trip(
              measure_delays(offset, draw_duration(0ms, max_delay), draw_duration(0ms, max_delay)),
              node.drift.get_total());
          node.bound.add_phase_offset(std::min(remainder, kCycle - remainder), kCycle, node.drift.get_total());
        }
      }
      const bool is_proven = nodes[0].is_proven() && nodes[1].is_proven();
      const bool is_far_apart = std::chrono::abs(offset) > kMaxVisibleOffset;
      ASSERT_FALSE(is_proven && is_far_apart) << "run " << run << " at " << to_milliseconds(time) << " ms";
      proven_count += is_proven ? 1 : 0;
      far_apart_count += is_far_apart ? 1 : 0;
    }
  }
  EXPECT_GT(proven_count, 100'000);
  EXPECT_GT(far_apart_count, 100'000);
}

}  // namespace
}  // namespace wabp
