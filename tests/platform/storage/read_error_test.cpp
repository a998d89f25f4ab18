#include <sys/stat.h>
#include <sys/syscall.h>

#include "platform/storage/threaded_log_fixture.hpp"

namespace {
std::atomic<ino_t> unreadable_inode = 0;
}  // namespace

// These replace the C library's functions, which SQLite and the salvage call.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  struct stat status {};
  if (unreadable_inode != 0 && ::fstat(descriptor, &status) == 0 && status.st_ino == unreadable_inode) {
    errno = EIO;
    return -1;
  }
  return ::syscall(SYS_pread64, descriptor, buffer, size, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread64(int descriptor, void* buffer, size_t size, off_t offset) {
  return pread(descriptor, buffer, size, offset);
}

namespace wabp {
namespace {

using ReadErrors = ThreadedLog;

TEST_F(ReadErrors, EntriesReturnOnceTheFileIsReadableAgain) {
  start_master(kPrimary);
  append_decisions(50);
  ASSERT_TRUE(run_until_synced());
  get_service(kPrimary).reset();
  struct stat status {};
  ASSERT_EQ(::stat((get_directory(kPrimary) / "log.sqlite").c_str(), &status), 0);
  unreadable_inode = status.st_ino;
  start_master(kPrimary);
  append_decisions(1);
  EXPECT_TRUE(run_until_synced());
  EXPECT_EQ(get_status(kPrimary).decision_count, 1);

  unreadable_inode = 0;
  ASSERT_TRUE(run_until([&] { return exists(get_directory(kPrimary) / "corrupt-1"); }));
  EXPECT_TRUE(std::ranges::is_permutation(read_log(get_directory(kPrimary)).entries, entries));
}

}  // namespace
}  // namespace wabp
