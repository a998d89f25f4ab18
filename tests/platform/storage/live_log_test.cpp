#include <fcntl.h>
#include <future>

#include "common/core/errors.hpp"
#include "platform/runtime/file_descriptor.hpp"
#include "platform/storage/threaded_log_fixture.hpp"

namespace {
std::atomic<bool> is_sync_failing = false;
}  // namespace

/// Replaces the C library's function, which SQLite calls.
extern "C" int fdatasync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (is_sync_failing) {
    errno = EIO;
    return -1;
  }
  return ::fsync(descriptor);
}

namespace wabp {
namespace {

/// While it exists, SQLite blocks before it creates the WAL's index, until `is_released` is set.
class IndexCreationBarrier {
 public:
  IndexCreationBarrier() {
    is_reached = is_released = false;
    vfs_->xSetSystemCall(vfs_, "open", reinterpret_cast<sqlite3_syscall_ptr>(&open_file));
  }
  ~IndexCreationBarrier() { vfs_->xSetSystemCall(vfs_, "open", nullptr); }

  static inline std::atomic<bool> is_reached;
  static inline std::atomic<bool> is_released;

 private:
  static int open_file(const char* path, int flags, int mode) {
    if ((flags & O_CREAT) != 0 && std::string_view(path).ends_with("-shm")) {
      is_reached = true;
      while (!is_released) {
        std::this_thread::sleep_for(1ms);
      }
    }
    return ::open(path, flags, mode);
  }

  sqlite3_vfs* vfs_ = sqlite3_vfs_find(nullptr);
};

TEST_F(ThreadedLog, QueryDuringTheOpeningKeepsTheDatabaseLock) {
  const IndexCreationBarrier barrier;
  start_master(kPrimary);
  append_decisions(1);
  ASSERT_TRUE(run_until([] { return IndexCreationBarrier::is_reached.load(); }));
  auto query = std::async(std::launch::async, read_log, get_directory(kPrimary));
  query.wait_for(700ms);
  IndexCreationBarrier::is_released = true;
  EXPECT_FALSE(query.get().is_corrupt);
  ASSERT_TRUE(run_until_synced());
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);

  const FileDescriptor database(::open((get_directory(kPrimary) / "log.sqlite").c_str(), O_RDONLY));
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  ASSERT_EQ(::fcntl(database.get(), F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_type, F_RDLCK);
  get_service(kPrimary).reset();
}

/// The parameter names the files that are deleted; an empty name is the data directory.
class UnlinkedFiles : public ThreadedLog, public testing::WithParamInterface<std::vector<std::string>> {
 protected:
  void SetUp() override {
    start_master(kPrimary);
    append_decisions(10);
    ASSERT_TRUE(run_until_synced());
    // The lock keeps the writer from restoring its files between two deletions.
    const std::shared_ptr<LogFileAccess> access = get_log_file_access(get_directory(kPrimary));
    const std::shared_lock lock(access->mutex);
    for (const std::string& name : GetParam()) {
      ASSERT_TRUE(fs::exists(get_directory(kPrimary) / name));
      // The integrity check's connection creates a write-ahead log if it finds none.
      std::error_code error;
      do {
        fs::remove_all(get_directory(kPrimary) / name, error);
      } while (error == std::errc::directory_not_empty);
      ASSERT_FALSE(error);
    }
  }
};

TEST_P(UnlinkedFiles, EntriesCountAsSyncedOnlyWhenAllAreOnDiskAgain) {
  append_decisions(10);
  ASSERT_TRUE(run_until_synced());
  fs::copy(get_directory(kPrimary), root.get_path() / "image");
  EXPECT_TRUE(read_log(root.get_path() / "image").entries == entries);
  EXPECT_FALSE(get_status(kPrimary).is_disk_failed);
  EXPECT_EQ(get_status(kPrimary).get_loss_count(), 0);
}

TEST_P(UnlinkedFiles, ShutdownRestoresTheLog) {
  get_service(kPrimary).reset();
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
}

INSTANTIATE_TEST_SUITE_P(
    Files, UnlinkedFiles,
    testing::ValuesIn(std::vector<std::vector<std::string>>{
        {"log.sqlite-wal", "log.sqlite-shm"}, {"log.sqlite-wal"}, {"log.sqlite-shm"}, {"log.sqlite"}, {""}}));

class MovedDirectory : public ThreadedLog {
 protected:
  void SetUp() override {
    start_master(kStandby);
    get_service(kStandby)->append_entry(make_decision_entry(kStandby, 1000));
    ASSERT_TRUE(run_until([&] { return get_status(kStandby).synced_count > 0; }));
    get_service(kStandby).reset();
    start_master(kPrimary);
    append_decisions(10);
    ASSERT_TRUE(run_until_synced());
    fs::rename(get_directory(kPrimary), moved_directory);
  }

  fs::path moved_directory = root.get_path() / "moved";
};

TEST_F(MovedDirectory, LoggingContinuesAtTheNewPath) {
  append_decisions(10);
  ASSERT_TRUE(run_until_synced());
  EXPECT_EQ(get_status(kPrimary).get_loss_count(), 0);
  // The node's own queries use the configured path.
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
  get_service(kPrimary).reset();
  EXPECT_TRUE(read_log(moved_directory).entries == entries);
  EXPECT_FALSE(fs::exists(get_directory(kPrimary)));
}

TEST_F(MovedDirectory, AnotherLogAtTheOldPathIsUnchanged) {
  fs::rename(get_directory(kStandby), get_directory(kPrimary));
  const auto expected_files = read_files(get_directory(kPrimary));
  append_decisions(10);
  ASSERT_TRUE(run_until_synced());
  // SQLite deletes a WAL by its path when it closes the database.
  const fs::path other_wal = get_directory(kPrimary) / "log.sqlite-wal";
  fs::copy_file(moved_directory / "log.sqlite-wal", other_wal);
  get_service(kPrimary).reset();
  EXPECT_TRUE(fs::remove(other_wal));
  EXPECT_TRUE(read_files(get_directory(kPrimary)) == expected_files);
  EXPECT_TRUE(read_log(moved_directory).entries == entries);
}

TEST_F(MovedDirectory, DeletedFileIsRestoredAtTheNewPath) {
  ASSERT_TRUE(fs::remove(moved_directory / "log.sqlite"));
  append_decisions(10);
  ASSERT_TRUE(run_until_synced());
  get_service(kPrimary).reset();
  EXPECT_TRUE(read_log(moved_directory).entries == entries);
  EXPECT_FALSE(fs::exists(get_directory(kPrimary)));
}

TEST_F(ThreadedLog, RejectedOrderIsRefilledFromThePeer) {
  start_master(kPrimary);
  start_master(kStandby);
  entries.emplace_back(RejectedOrderEntry{kPrimary, Timestamp{1'800'000'000s}});
  get_service(kPrimary)->append_entry(entries.back());
  append_decisions(1);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).unsaved_decision_count == 0; }));
  get_service(kPrimary).reset();
  fs::remove_all(get_directory(kPrimary));
  start_master(kPrimary);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).is_history_complete; }));
  EXPECT_EQ(get_entry_set(read_log(get_directory(kPrimary)).entries), get_entry_set(entries));
}

TEST_F(ThreadedLog, NothingIsSavedWhileSyncsFail) {
  start_master(kPrimary);
  start_master(kStandby);
  const auto is_saved = [&] { return get_status(kPrimary).unsaved_decision_count == 0; };
  append_decisions(10);
  ASSERT_TRUE(run_until(is_saved));
  is_sync_failing = true;
  append_decisions(5);
  const auto retry_deadline = std::chrono::steady_clock::now() + 400ms;
  EXPECT_TRUE(run_until(
      [&] { return get_status(kPrimary).is_disk_failed && std::chrono::steady_clock::now() > retry_deadline; }));
  EXPECT_EQ(get_status(kPrimary).unsaved_decision_count, 5);
  is_sync_failing = false;
  ASSERT_TRUE(run_until(is_saved));
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
  EXPECT_EQ(get_status(kPrimary).get_loss_count(), 0);
}

TEST_F(ThreadedLog, SuccessorStartsWhileItsPredecessorWaitsForAStalledDisk) {
  start_master(kPrimary);
  append_decisions(1);
  ASSERT_TRUE(run_until_synced());
  SqliteDatabase lock_holder(get_directory(kPrimary) / "log.sqlite", AccessMode::read_write);
  lock_holder.execute_sql("BEGIN IMMEDIATE");
  append_decisions(1);
  const std::jthread exit_thread([predecessor = std::move(get_service(kPrimary))]() mutable { predecessor.reset(); });
  const auto try_start = [&] {
    try {
      if (!get_service(kPrimary)) {
        start_master(kPrimary);
      }
      return true;
    } catch (const InputError&) {
      return false;
    }
  };
  const bool has_started = run_until(try_start);
  lock_holder.execute_sql("ROLLBACK");
  ASSERT_TRUE(has_started);
  append_decisions(1);
  ASSERT_TRUE(run_until_synced());
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
}

TEST_F(ThreadedLog, TruncationOfTheLiveWalCountsAsALossAndIsRefilled) {
  start_master(kPrimary);
  start_master(kStandby);
  append_decisions(10);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).unsaved_decision_count == 0; }));
  fs::resize_file(get_directory(kPrimary) / "log.sqlite-wal", 0);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).get_loss_count() > 0; }));
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).is_history_complete; }));
  EXPECT_EQ(get_entry_set(read_log(get_directory(kPrimary)).entries), get_entry_set(entries));
}

}  // namespace
}  // namespace wabp
