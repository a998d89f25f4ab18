#include <gtest/gtest.h>

#include "protection/measurement/record_encoding.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// Three terminals hold the unlimited bound of an earlier external fault. The CT of the first then saturates in phase
/// A.
class MeasuredSaturationTest : public testing::Test {
 protected:
  using Samples = std::array<std::int8_t, 3>;
  using Ends = std::array<TerminalRecord, 3>;

  /// One sample unit is 0.125 pu.
  Ends make_ends(const Samples& samples, bool is_saturated) const {
    Ends ends;
    for (std::size_t index = 0; index < ends.size(); ++index) {
      TerminalRecord& end = ends[index];
      end.direction = Direction::forward;
      end.currents = encode_currents<std::int16_t>({samples[index] / 16.0}, {});
      end.cores.emplace().bits = to_underlying(CoreFlag::external) | (is_saturated && index == 0 ? 1U : 0U);
      const std::int8_t value = samples[index];
      end.samples = CurrentSamples{.exponent = 8, .latest = {{{value}, {value}, {value}}}};
      end.checkpoints.assign(3, {.change_offset_ms = 32, .currents = encode_currents<std::int8_t>({load_pu}, {})});
    }
    return ends;
  }

  /// The decision's tick has an infeed at every terminal, and the next `middle` or no records.
  bool is_confirmed(const std::optional<Samples>& middle, const Samples& last, bool starts_saturated = false) const {
    const auto list_ends = [](const Ends& ends) { return std::array{&ends.front(), &ends[1], &ends.back()}; };
    const Ends evidence = make_ends({30, 30, 20}, starts_saturated);
    const Ends middle_ends = make_ends(middle.value_or(Samples{}), is_middle_saturated);
    const auto middle_records = list_ends(middle_ends);
    const Ends last_ends = make_ends(last, true);
    const auto last_records = list_ends(last_ends);
    CurrentPeaks peaks;
    peaks.add_records(list_ends(evidence));
    for (int tick = 0; tick < 7; ++tick) {
      peaks.add_records(middle ? ZoneRecords(middle_records) : ZoneRecords());
    }
    peaks.add_records(last_records);
    return has_differential_outlasted_pulse({}, list_ends(evidence), {8ms, last_records, last_records, peaks});
  }

  double load_pu = 0;
  bool is_middle_saturated = false;
};

TEST_F(MeasuredSaturationTest, CtThatItsOwnInfeedHasSaturatedHidesNoOutflow) {
  EXPECT_TRUE(is_confirmed(Samples{60, 60, 40}, {0, 70, 50}));
}

TEST_F(MeasuredSaturationTest, OutflowBeforeTheSaturationWithholdsTheTrip) {
  EXPECT_FALSE(is_confirmed(Samples{-40, 20, 20}, {0, 70, 50}));
}

TEST_F(MeasuredSaturationTest, ReversalOfTheOtherCurrentsWithholdsTheTrip) {
  EXPECT_FALSE(is_confirmed(Samples{60, 60, 40}, {0, -70, -50}));
}

TEST_F(MeasuredSaturationTest, ReversalThatTheSaturatingCtHasFollowedHidesNoOutflow) {
  EXPECT_TRUE(is_confirmed(Samples{-60, -60, -40}, {0, -70, -50}));
  is_middle_saturated = true;
  EXPECT_TRUE(is_confirmed(Samples{-60, -60, -40}, {0, -70, -50}));
  EXPECT_FALSE(is_confirmed(Samples{-5, -60, -40}, {0, -70, -50}));
}

TEST_F(MeasuredSaturationTest, OutflowThroughALinearCtIsNotThatOfTheSaturatedOne) {
  EXPECT_TRUE(is_confirmed(Samples{60, -30, 120}, {0, -30, 120}));
  EXPECT_FALSE(is_confirmed(Samples{-30, 60, 120}, {0, -30, 120}));
}

TEST_F(MeasuredSaturationTest, LoadThatASaturatedCtHasLostIsNoOutflow) {
  EXPECT_FALSE(is_confirmed(Samples{60, 60, 40}, {-24, 70, 50}));
  load_pu = 2;
  EXPECT_TRUE(is_confirmed(Samples{60, 60, 40}, {-24, 70, 50}));
}

TEST_F(MeasuredSaturationTest, UnobservedOnsetOfTheSaturationWithholdsTheTrip) {
  EXPECT_FALSE(is_confirmed(std::nullopt, {0, 70, 50}));
  EXPECT_FALSE(is_confirmed(Samples{60, 60, 40}, {0, 70, 50}, true));
}

}  // namespace
}  // namespace wabp
