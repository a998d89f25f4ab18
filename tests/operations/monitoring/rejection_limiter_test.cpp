#include "protocol/orders/rejection_limiter.hpp"

#include <gtest/gtest.h>

#include "operations/monitoring/recording_log_service.hpp"

namespace wabp {
namespace {

class RejectionLimiterTest : public testing::Test {
 protected:
  static constexpr int kFloodSize = 100'000;

  /// Floods for 100 s.
  RejectionLimiterTest() {
    for (int index = 0; index < kFloodSize; ++index) {
      limiter.add_rejection({.time = now += 1ms, .result = OrderResult::unknown_operator});
    }
  }

  Timestamp now{1'800'000'000s};
  RecordingLogService log;
  RejectionLimiter limiter{log};
};

TEST_F(RejectionLimiterTest, BoundsAFloodAndCountsEveryRejection) {
  const auto is_marker = [](const LogEntry& entry) { return std::get<RejectedOrderEntry>(entry).is_deferral_marker(); };
  EXPECT_EQ(std::erase_if(log.entries, is_marker), 2);
  EXPECT_EQ(log.entries.size(), RejectionLimiter::kBurstSize + 1);
  EXPECT_LE(limiter.get_next_deadline(), now + RejectionLimiter::kSustainedInterval);
  limiter.log_deferred_rejections(limiter.get_next_deadline());
  std::uint64_t rejection_count = 0;
  for (const LogEntry& entry : log.entries) {
    rejection_count += 1 + std::get<RejectedOrderEntry>(entry).omitted_count;
  }
  EXPECT_EQ(rejection_count, kFloodSize);
  EXPECT_EQ(limiter.get_next_deadline(), kNever);
}

TEST_F(RejectionLimiterTest, FloodDoesNotDisplaceAnOperatorsRejection) {
  EXPECT_TRUE(limiter.add_rejection({.time = now, .result = OrderResult::not_holder}));
}

TEST_F(RejectionLimiterTest, BackwardClockStepDoesNotSuspendLogging) {
  EXPECT_FALSE(limiter.add_rejection({.time = now -= 24h, .result = OrderResult::unknown_operator}));
  EXPECT_EQ(limiter.get_next_deadline(), now + RejectionLimiter::kSustainedInterval);
}

}  // namespace
}  // namespace wabp
