#include "platform/storage/log_directory.hpp"

#include <fmt/core.h>
#include <unordered_set>

#include "common/core/errors.hpp"
#include "platform/storage/entry_scanner.hpp"
#include "platform/storage/sqlite_log_store.hpp"
#include "protocol/replication/log_appender.hpp"

namespace wabp {
namespace {

EncodedLog read_intact_log(LogStore& store, const LogState& state) {
  EncodedLog log{{.saved_entry_count = state.saved_entry_count, .is_history_complete = state.is_history_complete}};
  read_verified_records(store, {}, state.end.entry_count, [&](const LogRecord& record) {
    log.entries.emplace_back(record.entry_bytes.begin(), record.entry_bytes.end());
    return true;
  });
  return log;
}

EncodedLog read_damaged_log(const std::filesystem::path& data_directory) {
  EncodedLog log{{.is_corrupt = true}};
  std::unordered_set<std::uint64_t> hashes;
  const std::shared_ptr<LogFileAccess> access = get_log_file_access(data_directory);
  const std::shared_lock lock(access->mutex);
  if (access->writer_versions) {
    throw InputError(fmt::format("{}: the log is damaged, and this process has it open", data_directory.string()));
  }
  scan_entry_blobs(data_directory, [&](ByteSpan entry_bytes) {
    if (hashes.insert(compute_log_hash(entry_bytes)).second) {
      log.entries.emplace_back(entry_bytes.begin(), entry_bytes.end());
    }
  });
  return log;
}

}  // namespace

EncodedLog read_encoded_log(const std::filesystem::path& data_directory) {
  try {
    return read_log_snapshot(data_directory, read_intact_log);
  } catch (const CorruptionError&) {
    return read_damaged_log(data_directory);
  } catch (const StoreError& error) {
    throw InputError(fmt::format("{}: {}", data_directory.string(), error.what()));
  }
}

LogContents read_log(const std::filesystem::path& data_directory) {
  const EncodedLog log = read_encoded_log(data_directory);
  LogContents contents = log.metadata;
  contents.entries.reserve(log.entries.size());
  for (const ByteVector& entry_bytes : log.entries) {
    if (!decode_entry(entry_bytes, contents.entries.emplace_back())) {
      throw InputError(
          fmt::format("{}: entry {} has an unknown format", data_directory.string(), contents.entries.size()));
    }
  }
  return contents;
}

void write_log(const std::filesystem::path& data_directory, const LogContents& contents) {
  std::filesystem::create_directories(data_directory);
  for (const char* name : kLogFileNames) {
    std::filesystem::remove(data_directory / name);
  }
  if (contents.entries.empty()) {
    return;
  }
  SqliteLogStore store(data_directory, AccessMode::read_write);
  LogState state = store.open_log();
  state.is_history_complete = contents.is_history_complete;
  store.begin_transaction();
  LogAppender appender(store, state);
  for (std::size_t index = 0; index < contents.entries.size(); ++index) {
    appender.append_entry(encode_entry(contents.entries[index]));
    if (index < contents.saved_entry_count) {
      state.saved_entry_count = state.end.entry_count;
      state.saved_decision_count = state.decision_count;
    }
  }
  store.start_commit(state, Timestamp{});
}

}  // namespace wabp
