#include <fcntl.h>
#include <sys/resource.h>

#include "common/core/errors.hpp"
#include "platform/runtime/file_descriptor.hpp"
#include "platform/storage/threaded_log_fixture.hpp"
#include "protocol/replication/log_alarms.hpp"

namespace wabp {
namespace {

TEST_F(ThreadedLog, DestructorFlushesAndRestartKeepsEntries) {
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_master(kPrimary);
    append_decisions(3000);
    get_service(kPrimary).reset();
    EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
  }
}

TEST_F(ThreadedLog, SecondServiceOnOneDirectoryIsRefused) {
  start_master(kPrimary);
  EXPECT_THROW(open_log_service(make_log_substation(), get_directory(kPrimary)), InputError);
}

TEST_F(ThreadedLog, SavedMarksReachTheDisk) {
  start_master(kPrimary);
  append_decisions(10);
  ASSERT_TRUE(run_until_synced());
  EXPECT_EQ(read_log(get_directory(kPrimary)).saved_entry_count, 0);
  start_master(kStandby);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).unsaved_decision_count == 0; }));
  EXPECT_EQ(read_log(get_directory(kPrimary)).saved_entry_count, 10);
  EXPECT_TRUE(read_log(get_directory(kStandby)).entries == entries);
}

TEST_F(ThreadedLog, ReadingACrashImageChangesNoFile) {
  start_master(kPrimary);
  append_decisions(10);
  ASSERT_TRUE(run_until_synced());
  const fs::path image = root.get_path() / "image";
  fs::copy(get_directory(kPrimary), image);
  get_service(kPrimary).reset();
  const auto expect_unchanged_by_read = [&](const fs::path& directory) {
    const auto files = read_files(directory);
    EXPECT_TRUE(read_log(directory).entries == entries);
    EXPECT_FALSE(read_log(directory).is_corrupt);
    EXPECT_TRUE(read_files(directory) == files);
  };
  expect_unchanged_by_read(get_directory(kPrimary));
  expect_unchanged_by_read(image);
  ASSERT_TRUE(fs::remove(image / "log.sqlite-shm"));
  expect_unchanged_by_read(image);
}

TEST_F(ThreadedLog, CrashImageIsReadableWhileAnotherReaderHoldsItsInvalidSharedIndex) {
  start_master(kPrimary);
  append_decisions(10);
  ASSERT_TRUE(run_until_synced());
  const fs::path image = root.get_path() / "image";
  fs::copy(get_directory(kPrimary), image);
  const fs::path index_file = root.write_file(image / "log.sqlite-shm", std::string(32768, '\0'));
  const FileDescriptor other_reader(::open(index_file.c_str(), O_RDONLY));
  // The byte that SQLite locks while a connection uses the index.
  struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = 128, .l_len = 1};
  ASSERT_EQ(::fcntl(other_reader.get(), F_OFD_SETLK, &lock), 0);
  EXPECT_TRUE(read_log(image).entries == entries);
}

TEST_F(ThreadedLog, StallAtStartUpRaisesTheAlarmAndLosesNothing) {
  entries.emplace_back(make_decision_entry(kPrimary, 0));
  write_log(get_directory(kPrimary), {.entries = entries});
  SqliteDatabase lock_holder(get_directory(kPrimary) / "log.sqlite", AccessMode::read_write);
  lock_holder.execute_sql("BEGIN IMMEDIATE");
  start_master(kPrimary);
  append_decisions(100);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).is_disk_stalled; }));
  EXPECT_EQ(get_status(kPrimary).synced_count, 0);
  lock_holder.execute_sql("ROLLBACK");
  ASSERT_TRUE(run_until_synced());
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
}

TEST_F(ThreadedLog, FreeSpaceBelowTheThresholdIsLow) {
  for (const double threshold_mib : {0.0, 1e12}) {
    get_service(kPrimary).reset();
    get_service(kPrimary) = open_log_service(make_log_master(kPrimary), get_directory(kPrimary), std::nullopt, {},
                                             {.min_free_disk_mib = threshold_mib});
    append_decisions(1);
    ASSERT_TRUE(run_until_synced());
    EXPECT_GT(get_status(kPrimary).free_disk_bytes, 0);
    EXPECT_EQ(get_log_alarms(get_status(kPrimary)).contains(Alarm::disk_low), threshold_mib > 0);
  }
}

TEST_F(ThreadedLog, EventFeedHasOwnEntriesDuringAStallAndMergedOnesAfterIt) {
  write_log(get_directory(kPrimary), {});
  write_log(get_directory(kStandby), {.entries = {make_decision_entry(kStandby, 1)}});
  SqliteDatabase lock_holder(get_directory(kPrimary) / "log.sqlite", AccessMode::read_write);
  lock_holder.execute_sql("BEGIN IMMEDIATE");
  EventFeed feed(4096, Timestamp{});
  std::vector<NodeId> masters;
  const auto count_events = [&] {
    feed.read_entries(
        [&](const LogEntry& entry, ByteSpan, bool) { masters.push_back(std::get<DecisionEntry>(entry).master); });
    return masters.size();
  };
  get_service(kPrimary) =
      open_log_service(make_log_master(kPrimary), get_directory(kPrimary), std::nullopt, {}, {&feed});
  get_service(kPrimary)->append_entry(make_decision_entry(kPrimary, 1));
  EXPECT_EQ(count_events(), 1);
  lock_holder.execute_sql("ROLLBACK");
  start_master(kStandby);
  EXPECT_TRUE(run_until([&] { return count_events() == 2; }));
  get_service(kPrimary).reset();
  EXPECT_EQ(masters, (std::vector{kPrimary, kStandby}));
}

TEST_F(ThreadedLog, WriteErrorsRaiseTheAlarmAndLoseNothing) {
  rlimit original_limit{};
  ::getrlimit(RLIMIT_FSIZE, &original_limit);
  for (const rlim_t max_file_size : {0, 64 * 1024}) {
    const rlimit limit{max_file_size, original_limit.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    if (!get_service(kPrimary)) {
      start_master(kPrimary);
    }
    append_decisions(2000);
    const bool has_failed = run_until([&] { return get_status(kPrimary).is_disk_failed; });
    ::setrlimit(RLIMIT_FSIZE, &original_limit);
    ASSERT_TRUE(has_failed);
    ASSERT_TRUE(run_until_synced());
    EXPECT_FALSE(get_status(kPrimary).is_disk_failed);
    EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
  }
}

/// The parameter is the index of the page that is overwritten: header, state, both root pages, and leaves.
class DamagedPage : public ThreadedLog, public testing::WithParamInterface<int> {};

TEST_P(DamagedPage, LogIsKeptAsideSalvagedAndRefilled) {
  constexpr std::size_t kPageSize = 4096;
  start_master(kPrimary);
  append_decisions(500);
  get_service(kPrimary).reset();
  fs::copy(get_directory(kPrimary), get_directory(kStandby));
  const fs::path file = get_directory(kStandby) / "log.sqlite";
  root.write_file(file, root.read_file(file).replace(GetParam() * kPageSize, kPageSize, kPageSize, '\x5a'));

  start_master(kStandby);
  ASSERT_TRUE(run_until([&] { return fs::exists(get_directory(kStandby) / "corrupt-1" / "log.sqlite"); }));
  EXPECT_GE(read_log(get_directory(kStandby)).entries.size(), 450);
  start_master(kPrimary);
  ASSERT_TRUE(run_until([&] { return get_status(kStandby).is_history_complete; }));
  EXPECT_EQ(get_entry_set(read_log(get_directory(kStandby)).entries), get_entry_set(entries));
}

INSTANTIATE_TEST_SUITE_P(Page, DamagedPage, testing::Range(0, 12));

}  // namespace
}  // namespace wabp
