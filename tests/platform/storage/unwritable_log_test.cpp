#include <sys/resource.h>
#include <csignal>

#include "platform/storage/threaded_log_fixture.hpp"

namespace wabp {
namespace {

constexpr Epoch kStoredEpoch{42};

/// The parameter says whether the node had crashed, and so left its write-ahead log.
class UnwritableLog : public ThreadedLog, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ::getrlimit(RLIMIT_FSIZE, &original_limit_);
    start_master(kPrimary);
    get_service(kPrimary)->store_epoch(AreaId{}, kStoredEpoch);
    // More than the replay's queue holds at once.
    for (std::uint32_t target = 0; target < 2000; ++target) {
      get_service(kPrimary)->append_entry(entries.emplace_back(OrderEntry{{.order = {.target = target}}}));
    }
    ASSERT_TRUE(run_until_synced());
    const auto crash_image = read_files(get_directory(kPrimary));
    get_service(kPrimary).reset();
    for (const auto& [file, content] : crash_image) {
      if (GetParam()) {
        root.write_file(file, content);
      }
    }
  }

  void TearDown() override { ::setrlimit(RLIMIT_FSIZE, &original_limit_); }

  /// Starts the node with a disk that takes no write. Returns what it has replayed once `is_done`.
  std::vector<LogEntry> replay_until(const std::function<bool()>& is_done) {
    std::signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{0, original_limit_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    start_master(kPrimary);
    std::vector<LogEntry> replayed_entries;
    run_until([&] {
      while (const LogEntry* entry = get_service(kPrimary)->read_replayed_entry()) {
        replayed_entries.push_back(*entry);
      }
      return is_done();
    });
    status = get_status(kPrimary);
    ::setrlimit(RLIMIT_FSIZE, &original_limit_);
    return replayed_entries;
  }

  LogStatus status;

 private:
  rlimit original_limit_{};
};

TEST_P(UnwritableLog, ReplaysItsOrdersAndIsWrittenOnceTheDiskRecovers) {
  EXPECT_TRUE(replay_until([&] { return get_status(kPrimary).is_replay_complete; }) == entries);
  EXPECT_TRUE(status.is_replay_complete);
  EXPECT_TRUE(status.is_disk_failed);
  append_decisions(1);
  ASSERT_TRUE(run_until_synced());
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
}

TEST_P(UnwritableLog, ReturnsItsStoredEpoch) {
  replay_until([&] { return get_status(kPrimary).is_replay_complete; });
  EXPECT_EQ(get_service(kPrimary)->store_epoch(AreaId{}, Epoch{1}), kStoredEpoch);
}

TEST_P(UnwritableLog, IsNotReplayedBeforeItsPendingSalvage) {
  fs::create_directory(get_directory(kPrimary) / "corrupt-1.pending");
  int step_count = 0;
  replay_until([&] { return get_status(kPrimary).is_disk_failed && ++step_count > 700; });
  EXPECT_FALSE(status.is_replay_complete);
}

INSTANTIATE_TEST_SUITE_P(StopOrCrash, UnwritableLog, testing::Bool());

}  // namespace
}  // namespace wabp
