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

class RandomClocks {
 public:
  explicit RandomClocks(std::uint64_t seed) : generator_(seed) {}

  /// Steps, slews and probes at random, and returns the offset.
  Duration advance_to(Duration time) {
    for (ProbingNode& node : nodes_) {
      node.slew_per_interval = draw_event(0.01) ? draw_duration(-max_slew_, max_slew_) : node.slew_per_interval;
      node.advance_clock(time, draw_event(0.005) ? draw_duration(-18ms, 18ms) : 0ms);
    }
    const Duration offset = nodes_[0].step + nodes_[0].slew - nodes_[1].step - nodes_[1].slew;
    const Duration remainder = std::chrono::abs(offset) % kCycle;
    for (ProbingNode& node : nodes_) {
      if (draw_event(probe_probability_)) {
        node.bound.add_round_trip(
            measure_delays(offset, draw_duration(0ms, max_delay_), draw_duration(0ms, max_delay_)),
            node.drift.get_total());
        node.bound.add_phase_offset(std::min(remainder, kCycle - remainder), kCycle, node.drift.get_total());
      }
    }
    return offset;
  }

  bool are_both_proven() const { return nodes_[0].is_proven() && nodes_[1].is_proven(); }

 private:
  Duration draw_duration(Duration low, Duration high) {
    return Duration{std::uniform_int_distribution<Duration::rep>(low.count(), high.count())(generator_)};
  }
  bool draw_event(double probability) { return std::bernoulli_distribution(probability)(generator_); }

  std::mt19937_64 generator_;
  Duration max_delay_ = draw_duration(1ms, 40ms);
  Duration max_slew_ = draw_duration(0us, 300us);
  double probe_probability_ = std::uniform_real_distribution(0.005, 0.3)(generator_);
  std::array<ProbingNode, 2> nodes_;
};

TEST(OffsetBoundTest, BothEndsAreProvenOnlyWhileTheirOffsetIsVisible) {
  int proven_count = 0;
  int far_apart_count = 0;
  for (int seed = 0; seed < 2000; ++seed) {
    RandomClocks clocks(seed);
    for (Duration time = 50ms; time < 30s; time += 50ms) {
      const bool is_far_apart = std::chrono::abs(clocks.advance_to(time)) > kMaxVisibleOffset;
      ASSERT_FALSE(clocks.are_both_proven() && is_far_apart) << "seed " << seed << " at " << to_milliseconds(time);
      proven_count += static_cast<int>(clocks.are_both_proven());
      far_apart_count += static_cast<int>(is_far_apart);
    }
  }
  EXPECT_GT(proven_count, 100'000);
  EXPECT_GT(far_apart_count, 100'000);
}

}  // namespace
}  // namespace wabp
