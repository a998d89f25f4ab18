#include "platform/storage/threaded_log_fixture.hpp"

namespace wabp {
namespace {

/// The primary's log.sqlite is a relative symbolic link.
class LinkedLog : public ThreadedLog {
 protected:
  void SetUp() override {
    start_master(kPrimary);
    append_decisions(3);
    ASSERT_TRUE(run_until_synced());
    get_service(kPrimary).reset();
    fs::create_directory(target_directory);
    fs::rename(get_directory(kPrimary) / "log.sqlite", target_directory / "primary.db");
    fs::create_symlink("../disk/primary.db", get_directory(kPrimary) / "log.sqlite");
    start_master(kPrimary);
    for (int commit_count = 0; commit_count < 5; ++commit_count) {
      append_decisions(1);
      ASSERT_TRUE(run_until_synced());
    }
  }

  const fs::path target_directory = root.get_path() / "disk";
};

TEST_F(LinkedLog, IsVerifiedAndSaved) {
  start_master(kStandby);
  ASSERT_TRUE(run_until([&] { return get_status(kPrimary).is_history_complete; }));
  EXPECT_TRUE(run_until([&] { return get_status(kPrimary).unsaved_decision_count == 0; }));
  EXPECT_EQ(get_status(kPrimary).corruption_count, 0);
  EXPECT_TRUE(read_log(get_directory(kPrimary)).entries == entries);
}

TEST_F(LinkedLog, IsSalvagedAfterDamageToItsWriteAheadLog) {
  auto crash_image = read_files(target_directory);
  get_service(kPrimary).reset();
  crash_image.at(target_directory / "primary.db-wal").at(100) ^= 1;
  for (const auto& [file, content] : crash_image) {
    root.write_file(file, content);
  }
  start_master(kPrimary);
  append_decisions(1);
  ASSERT_TRUE(run_until_synced());
  EXPECT_TRUE(run_until([&] { return get_status(kPrimary).corruption_count == 1; }));
  EXPECT_TRUE(std::ranges::is_permutation(read_log(get_directory(kPrimary)).entries, entries));
}

}  // namespace
}  // namespace wabp
