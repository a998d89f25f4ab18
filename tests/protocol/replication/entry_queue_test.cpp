#include "protocol/replication/entry_queue.hpp"

#include <gtest/gtest.h>
#include <thread>

namespace wabp {
namespace {

TEST(EntryQueueTest, KeepsTheOrderAcrossItsRings) {
  constexpr std::uint64_t kEntryCount = 200'000;
  EntryQueue queue(kMaxEntrySize, kMaxEntrySize);
  std::uint64_t pushed_count = 0;
  const auto push_entry = [&] {
    return queue.push_encoded(EpochEntry{.epoch = Epoch{pushed_count}}) && ++pushed_count > 0;
  };
  while (push_entry()) {
  }
  EXPECT_GT(queue.get_backlog_size(), kMaxEntrySize);
  const std::jthread producer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      push_entry();
    }
  });
  LogEntry entry;
  for (std::uint64_t index = 0; index < kEntryCount;) {
    if (const std::optional<ByteSpan> item = queue.pop_item()) {
      ASSERT_TRUE(decode_entry(*item, entry));
      ASSERT_EQ(std::get<EpochEntry>(entry).epoch, Epoch{index++});
    }
  }
}

}  // namespace
}  // namespace wabp
