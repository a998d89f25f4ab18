#include <gmock/gmock.h>

#include "protection/replay/reclose_case.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Expects that the first fault trips within `max_delay_ms`, that a reclose onto it is reported, and that nothing else
/// trips.
void expect_selective_trips(std::initializer_list<std::uint64_t> seeds, double max_delay_ms = 10) {
  using testing::AllOf;
  using testing::Field;
  for (const std::uint64_t seed : seeds) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const RecloseCase reclose = draw_reclose_case(seed);
    const std::string& line = reclose.network.faulted_line;
    const double fault_end_ms = reclose.is_permanent ? reclose.grid.duration_ms : reclose.reclose_delay_ms;
    RadialGridOutcome outcome = replay_radial_grid(reclose.grid);
    EXPECT_THAT(outcome.trips, testing::Contains(Field(&ZoneEvent::delay_ms, testing::Lt(max_delay_ms))));
    EXPECT_THAT(outcome.trips, testing::Each(AllOf(line, Field(&ZoneEvent::delay_ms, testing::Lt(fault_end_ms)))));
    if (reclose.is_permanent) {
      std::ranges::copy(outcome.refusals, std::back_inserter(outcome.trips));
      EXPECT_THAT(outcome.trips, testing::Contains(AllOf(
                                     line, Field(&ZoneEvent::delay_ms, testing::Gt(reclose.reclose_delay_ms - 32)))));
    }
  }
}

TEST(RecloseSaturationTest, OffsetOfTheLoadCurrentDoesNotTripTheReclosedLine) {
  expect_selective_trips({100068, 100142, 100376, 101349});
}

TEST(RecloseSaturationTest, SaturationInTheFirstCycleDoesNotTripTheReclosedLine) {
  expect_selective_trips({1999, 3706, 206259});
}

TEST(RecloseSaturationTest, OffsetTripsNoNeighboringLine) {
  expect_selective_trips({100288, 103279});
  // This fault saturates a CT within 2 ms.
  expect_selective_trips({100616}, 12);
  EXPECT_THAT(replay_radial_grid(draw_reclose_case(100616).grid).trips.at(0).delay_ms,
              has_known_bug("a fault that saturates a CT within 2 ms trips after over 10 ms", testing::Lt(10),
                            testing::Ge(10)));
}

TEST(RecloseSaturationTest, OffsetTripsNoBus) { expect_selective_trips({101667, 102924, 103224, 207728}); }

TEST(RecloseSaturationTest, OnsetThatAnEarlierEventDelaysTripsNoBus) { expect_selective_trips({5836}); }

TEST(RecloseSaturationTest, RandomCasesTripOnlyTheFaultedLine) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    expect_selective_trips({seed});
  }
}

}  // namespace
}  // namespace wabp
