#include "platform/storage/log_directory.hpp"

#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "platform/storage/sqlite_database.hpp"
#include "platform/storage/stored_format.hpp"
#include "protocol/replication/log_fixtures.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

class LogDirectory : public testing::Test {
 protected:
  LogDirectory() { write_log(directory.get_path(), contents); }

  TemporaryDirectory directory;
  LogContents contents{.entries = {make_decision_entry(kPrimary, 1), make_command_entry(1), EpochEntry{}},
                       .saved_entry_count = 2};
};

TEST_F(LogDirectory, RoundTripsEntriesAndSavedMarks) {
  const LogContents actual = read_log(directory.get_path());
  EXPECT_TRUE(actual.entries == contents.entries);
  EXPECT_EQ(actual.saved_entry_count, 2);
  EXPECT_FALSE(actual.is_corrupt);
}

TEST_F(LogDirectory, AbsentOrEmptyFileIsAnEmptyLog) {
  directory.write_file("log.sqlite", "");
  for (const auto& path : {directory.get_path(), directory.get_path() / "absent"}) {
    EXPECT_TRUE(read_log(path).entries.empty());
    EXPECT_FALSE(read_log(path).is_corrupt);
  }
}

TEST_F(LogDirectory, FlippedBitLosesOnlyItsEntry) {
  const ByteVector entry = encode_entry(contents.entries[1]);
  std::string bytes = directory.read_file("log.sqlite");
  bytes.at(bytes.find(std::string(entry.begin(), entry.end())) + 5) ^= 1;
  directory.write_file("log.sqlite", bytes);
  contents.entries.erase(contents.entries.begin() + 1);
  EXPECT_TRUE(read_log(directory.get_path()).is_corrupt);
  EXPECT_EQ(get_entry_set(read_log(directory.get_path()).entries), get_entry_set(contents.entries));
}

TEST_F(LogDirectory, LaterFormatVersionIsRejected) {
  ByteVector state;
  append_encoded(state, static_cast<std::uint16_t>(kLogFormatVersion + 1));
  append_encoded(state, compute_log_hash(state));
  SqliteStatement(SqliteDatabase(directory.get_path() / "log.sqlite", AccessMode::read_write),
                  "UPDATE state SET value = ?")
      .execute_update(state);
  EXPECT_THAT([&] { read_log(directory.get_path()); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("format version 2")));
}

}  // namespace
}  // namespace wabp
