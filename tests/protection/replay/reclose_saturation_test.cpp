#include <gmock/gmock.h>

#include "protection/replay/reclose_case.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// Expects that the first fault trips, that a reclose onto it is reported, and that nothing else trips. With a
/// `refusal_issue`, that first trip is a known failure, and the fault must be refused.
void expect_selective_trips(std::initializer_list<std::uint64_t> seeds, std::string_view refusal_issue = {}) {
  using testing::AllOf;
  using testing::Field;
  for (const std::uint64_t seed : seeds) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const RecloseCase reclose = draw_reclose_case(seed);
    const std::string& line = reclose.network.faulted_line;
    const double fault_end_ms = reclose.is_permanent ? reclose.grid.duration_ms : reclose.reclose_delay_ms;
    RadialGridOutcome outcome = replay_radial_grid(reclose.grid);
    const auto is_prompt = Field(&ZoneEvent::delay_ms, testing::Lt(10));
    const auto expect_first_trip = [&] { EXPECT_THAT(outcome.trips, testing::Contains(is_prompt)); };
    if (refusal_issue.empty()) {
      expect_first_trip();
    } else {
      expect_known_failure(refusal_issue, expect_first_trip);
      EXPECT_THAT(outcome.refusals, testing::Contains(AllOf(line, is_prompt)));
    }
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
  expect_selective_trips({100616}, "a fault that saturates a CT within 2 ms can be refused");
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
