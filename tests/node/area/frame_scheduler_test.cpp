#include "node/master/frame_scheduler.hpp"

#include <gmock/gmock.h>
#include <numeric>
#include <random>

#include "node/master/load_shedder.hpp"

namespace wabp {
namespace {

/// Each frame has half of an iteration's records, and its number as its tick.
class FrameSchedulerTest : public testing::Test, private FrameEvaluator {
 protected:
  static constexpr std::size_t kLinkCount = 4;

  void submit_frame(std::size_t link_index, bool is_urgent = false) {
    Frame frame{.tick = Tick{1ms * links.size()}};
    frame.blocks.push_back({.bytes = {1, 2, 3}});
    links.push_back(link_index);
    receive_times.push_back(now += 1us);
    scheduler.submit_frame(link_index, frame, now, is_urgent);
  }

  void submit_frames(std::initializer_list<std::size_t> link_indexes) {
    for (const std::size_t link_index : link_indexes) {
      submit_frame(link_index);
    }
  }

  Timestamp now{1000s};
  /// By frame number.
  std::vector<std::size_t> links;
  std::vector<Timestamp> receive_times;
  std::vector<std::size_t> evaluated_frames;
  FrameScheduler scheduler{kLinkCount, *this};

 private:
  std::size_t evaluate_frame(std::size_t link_index, const Frame& frame, Timestamp received_at) override {
    const std::size_t number = evaluated_frames.emplace_back(frame.tick.time_since_epoch().count());
    EXPECT_EQ(link_index, links[number]);
    EXPECT_EQ(received_at, receive_times[number]);
    EXPECT_THAT(frame.blocks.back().bytes, testing::ElementsAre(1, 2, 3));
    return FrameScheduler::kIterationRecordCount / 2;
  }
};

TEST_F(FrameSchedulerTest, SpreadsABurstOverIterations) {
  submit_frames({0, 1, 2, 3, 0});
  scheduler.finish_iteration(false);
  EXPECT_THAT(evaluated_frames, testing::ElementsAre(0, 1));
  EXPECT_EQ(scheduler.get_oldest_receive_time(), receive_times[2]);
  scheduler.finish_iteration(false);
  EXPECT_THAT(evaluated_frames, testing::ElementsAre(0, 1, 2, 3));
  scheduler.finish_iteration(false);
  EXPECT_THAT(evaluated_frames, testing::ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(scheduler.get_oldest_receive_time(), kNever);
}

TEST_F(FrameSchedulerTest, UnreadDatagramsPrecedeDeferredFrames) {
  submit_frames({0, 1, 2});
  scheduler.finish_iteration(false);
  scheduler.finish_iteration(/*has_unread_datagrams=*/true);
  EXPECT_THAT(evaluated_frames, testing::ElementsAre(0, 1));
}

TEST_F(FrameSchedulerTest, UrgentFrameOvertakesOnlyOtherSubstations) {
  submit_frames({0, 0, 1, 2, 3, 2});
  submit_frame(2, /*is_urgent=*/true);
  EXPECT_THAT(evaluated_frames, testing::ElementsAre(0, 1, 3, 5, 6));
}

TEST_F(FrameSchedulerTest, UrgentFrameDoesNotOvertakeAnOverdueOne) {
  submit_frames({0, 0, 1});
  now += FrameScheduler::kMaxDeferral;
  submit_frame(2, /*is_urgent=*/true);
  EXPECT_THAT(evaluated_frames, testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(FrameSchedulerTest, EvaluatesEachFrameOnceAndInItsSubstationsOrderWhenTheQueueOverflows) {
  std::minstd_rand random(1);
  for (int count = 0; count < 5000; ++count) {
    const std::size_t link_index = random() % kLinkCount;
    submit_frame(link_index, link_index != 0 && random() % 8 == 0);
    if (random() % 20 == 0) {
      scheduler.finish_iteration(false);
    }
  }
  scheduler.flush_all_links();
  std::vector<std::size_t> expected_frames(links.size());
  std::iota(expected_frames.begin(), expected_frames.end(), 0);
  EXPECT_NE(evaluated_frames, expected_frames);
  for (auto* frames : {&evaluated_frames, &expected_frames}) {
    std::ranges::stable_sort(*frames, {}, [&](std::size_t number) { return links[number]; });
  }
  EXPECT_EQ(evaluated_frames, expected_frames);
}

TEST(SelectTicksTest, KeepsFewerTicksAsTheDelayGrows) {
  const auto list_ticks = [](Duration delay) {
    const Tick frame_tick{1000s + 60ms};
    std::vector<int> ticks;
    for (int age = kMaxFrameTickCount; age-- > 0;) {
      if ((select_ticks(frame_tick, delay) >> age & 1U) != 0) {
        ticks.push_back(60 - age);
      }
    }
    return ticks;
  };
  EXPECT_THAT(list_ticks(-1s), testing::SizeIs(kMaxFrameTickCount));
  EXPECT_THAT(list_ticks(900us), testing::SizeIs(kMaxFrameTickCount));
  EXPECT_THAT(list_ticks(3ms), testing::ElementsAre(32, 34, 36, 40, 44, 48, 50, 52, 56, 60));
  EXPECT_THAT(list_ticks(7ms), testing::ElementsAre(32, 34, 40, 48, 50, 56));
  EXPECT_THAT(list_ticks(13ms), testing::ElementsAre(34, 50));
  EXPECT_THAT(list_ticks(1h), testing::ElementsAre(34, 50));
}

TEST(LoadShedderTest, RequestsSparseFramesDuringAnOverloadAndEndsThatLinkByLink) {
  LoadShedder shedder({});
  const auto count_sparse_links = [&](Duration monotonic) {
    return std::ranges::count_if(std::array{0, 1, 2, 3},
                                 [&](int index) { return shedder.requests_sparse_frames(index, 4, monotonic); });
  };
  const ClockReading clock{Timestamp{1000s}, 10s};
  shedder.on_timer(clock, clock.time, clock.time - 2ms);
  EXPECT_EQ(count_sparse_links(10s), 0);
  shedder.on_timer(clock, clock.time, clock.time - 3ms);
  EXPECT_EQ(count_sparse_links(10s + 199ms), 4);
  EXPECT_EQ(count_sparse_links(10s + 600ms), 2);
  EXPECT_EQ(count_sparse_links(10s + 1200ms), 0);
}

}  // namespace
}  // namespace wabp
