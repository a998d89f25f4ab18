#include <fmt/core.h>
#include <sys/stat.h>
#include <future>

#include "platform/storage/threaded_log_fixture.hpp"

namespace wabp {
namespace {

class LogBackup : public ThreadedLog {
 protected:
  /// Runs the shell block number `block_index` of docs/runbook.md on the primary's log, and returns its exit status.
  int run_documented_commands(int block_index) const {
    constexpr std::string_view kBlockStart = "```sh\n";
    std::string text = root.read_file(WABP_SOURCE_DIRECTORY "/docs/runbook.md");
    for (int index = 0; index <= block_index; ++index) {
      text = text.substr(text.find(kBlockStart)).substr(kBlockStart.size());
    }
    const fs::path script = root.write_file("commands.sh", text.substr(0, text.find("```")));
    return std::system(fmt::format("DATA='{}' BACKUP='{}' sh -e {}", get_directory(kPrimary).string(),
                                   (root.get_path() / "backup").string(), script.string())
                           .c_str());
  }
};

TEST_F(LogBackup, DocumentedBackupOfABusyLogRestoresAfterACrash) {
  start_master(kPrimary);
  start_master(kStandby);
  append_decisions(2000);
  ASSERT_TRUE(run_until_synced());
  auto backup = std::async(std::launch::async, [this] { return run_documented_commands(0); });
  ASSERT_TRUE(run_until([&] {
    append_decisions(1);
    return backup.wait_for(0s) == std::future_status::ready;
  }));
  ASSERT_EQ(backup.get(), 0);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).unsaved_decision_count == 0; }));
  const auto crash_image = read_files(get_directory(kPrimary));
  get_service(kPrimary).reset();
  for (const auto& [file, content] : crash_image) {
    root.write_file(file, content);
  }

  ASSERT_EQ(run_documented_commands(1), 0);
  const std::vector<LogEntry> restored = read_log(get_directory(kPrimary)).entries;
  ASSERT_THAT(restored.size(), testing::AllOf(testing::Ge(2000), testing::Lt(entries.size())));
  EXPECT_TRUE(std::equal(restored.begin(), restored.end(), entries.begin()));
  start_master(kPrimary);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).is_history_complete; }));
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
  EXPECT_EQ(get_status(kPrimary).corruption_count, 0);
}

TEST_F(LogBackup, NodeThatRestartsDuringABackupWritesItsWalAgainAndSaves) {
  start_master(kPrimary);
  append_decisions(50);
  ASSERT_TRUE(run_until_synced());
  const fs::path wal = get_directory(kPrimary) / "log.sqlite-wal";
  const SqliteDatabase backup(get_directory(kPrimary) / "log.sqlite", AccessMode::read_with_locks);
  append_decisions(5);
  ASSERT_TRUE(run_until_synced());
  get_service(kPrimary).reset();
  const std::string frames = root.read_file(wal);
  const fs::file_time_type old_time = fs::last_write_time(wal) - 1h;
  fs::last_write_time(wal, old_time);

  SqliteLogStore(get_directory(kPrimary), AccessMode::read_write).open_log();
  EXPECT_GT(fs::last_write_time(wal), old_time);
  EXPECT_TRUE(root.read_file(wal) == frames);
  start_master(kPrimary);
  append_decisions(5);
  ASSERT_TRUE(run_until_synced());
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
  EXPECT_EQ(get_status(kPrimary).get_loss_count(), 0);
}

TEST_F(LogBackup, RestoreOfALostDirectoryGivesItToTheOwnerOfItsParent) {
  start_master(kPrimary);
  append_decisions(3);
  ASSERT_TRUE(run_until_synced());
  ASSERT_EQ(run_documented_commands(0), 0);
  get_service(kPrimary).reset();
  fs::remove_all(get_directory(kPrimary));
  // Only root can give a directory to another user.
  constexpr uid_t kServiceUser = 65534;
  const uid_t owner = ::chown(root.get_path().c_str(), kServiceUser, ::getgid()) == 0 ? kServiceUser : ::getuid();
  ASSERT_EQ(run_documented_commands(1), 0);
  for (const fs::path& path : {get_directory(kPrimary), get_directory(kPrimary) / "log.sqlite"}) {
    struct stat status {};
    ASSERT_EQ(::stat(path.c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, owner) << path;
  }
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
}

TEST_F(LogBackup, LogsOfEarlierReleasesPassTheVerification) {
  for (const char* run_directory :
       {"apps/end_to_end/data/release-0.1.0/run", "operations/monitoring/data/outages-0.4.0",
        "planning/planner/data/release-0.4.0", "apps/end_to_end/data/release-0.5.0/run"}) {
    services = {};
    fs::remove_all(get_directory(kPrimary));
    fs::remove_all(get_directory(kStandby));
    fs::copy(fs::path(WABP_SOURCE_DIRECTORY) / "tests" / run_directory / "nodes/area0-primary/data",
             get_directory(kPrimary));
    entries = read_log(get_directory(kPrimary)).entries;
    ASSERT_FALSE(entries.empty());
    start_master(kPrimary);
    start_master(kStandby);
    ASSERT_TRUE(run_until([&] { return get_status(kPrimary).is_history_complete; }));
    EXPECT_EQ(get_status(kPrimary).corruption_count, 0) << run_directory;
    EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries) << run_directory;
  }
}

}  // namespace
}  // namespace wabp
