#include <gtest/gtest.h>

#include "platform/adapters/iec61850/goose_trip_driver.hpp"
#include "platform/adapters/test_station.hpp"

namespace wabp {
namespace {

constexpr Timestamp kUnsentTripTime{1'700'000'000s};

/// Trips a breaker with a send deadline of 15 ms while the link is down for `outage`. Returns when frames carried it.
std::vector<Duration> list_trip_frame_times(Duration outage) {
  Duration elapsed{};
  std::vector<Duration> times;
  const auto send_frame = [&](ByteSpan frame) {
    const bool is_link_up = elapsed > outage;
    // The frame ends with the state of the last breaker, terminal 8.
    if (is_link_up && static_cast<int>(frame.back()) != 0) {
      times.push_back(elapsed);
    }
    return is_link_up;
  };
  const GooseTripConfig config{
      .destination = "01-0C-CD-01-00-2A", .gocb_ref = "WABP/LLN0$GO$Trips", .dat_set = "WABP/LLN0$Trips"};
  GooseTripDriver driver(make_test_station(), config, {2}, send_frame, [&] {
    return ClockReading{kUnsentTripTime + elapsed, elapsed};
  });
  driver.trip_breaker(TerminalId{8}, kUnsentTripTime);
  EXPECT_TRUE(driver.has_failed_output());
  driver.set_send_deadline(TerminalId{8}, kUnsentTripTime + 15ms);
  for (; elapsed < 1s; elapsed += 1ms) {
    driver.process_events(kUnsentTripTime + elapsed);
    if (elapsed < 50ms) {
      EXPECT_EQ(driver.has_sent_trip(TerminalId{8}), !times.empty()) << to_milliseconds(elapsed) << " ms";
    }
  }
  EXPECT_FALSE(driver.has_failed_output());
  return times;
}

TEST(UnsentTripTest, TripIsNotFirstSentAfterItsWindow) {
  EXPECT_TRUE(list_trip_frame_times(16ms).empty());
  EXPECT_TRUE(list_trip_frame_times(90ms).empty());
}

TEST(UnsentTripTest, TimelyRetransmissionKeepsTheWholePulse) {
  const std::vector<Duration> times = list_trip_frame_times(1ms);
  ASSERT_FALSE(times.empty());
  EXPECT_LE(times.front(), 15ms);
  EXPECT_GT(times.back(), 90ms);
}

}  // namespace
}  // namespace wabp
