#include <sys/wait.h>

#include "platform/storage/threaded_log_fixture.hpp"

namespace wabp {
namespace {

class TruncatedFile : public ThreadedLog {
 protected:
  /// Returns the wait status of a process that logs a decision before and after the truncation of `file_name`.
  int run_with_truncation(const char* file_name) {
    fs::remove_all(get_directory(kPrimary));
    const pid_t process_id = ::fork();
    if (process_id == 0) {
      start_master(kPrimary);
      append_decisions(1);
      run_until_synced();
      fs::resize_file(get_directory(kPrimary) / file_name, 0);
      append_decisions(1);
      ::_exit(run_until_synced() ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    int wait_status = -1;
    ::waitpid(process_id, &wait_status, 0);
    return wait_status;
  }
};

TEST_F(TruncatedFile, EndsNoRunningNode) {
  EXPECT_EQ(run_with_truncation("log.sqlite-wal"), 0);
  EXPECT_EQ(run_with_truncation("log.sqlite-shm"), 0);
  EXPECT_EQ(read_log(get_directory(kPrimary)).entries.size(), 2);
}

}  // namespace
}  // namespace wabp
