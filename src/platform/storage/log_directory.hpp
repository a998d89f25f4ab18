#pragma once

#include <filesystem>

#include "protocol/replication/log_contents.hpp"

namespace wabp {

/// Reads the log of a running or stopped node without changing any file. A directory without a log has no entries.
/// Throws InputError if the log is unreadable or has an unsupported version.
LogContents read_log(const std::filesystem::path& data_directory);

/// A whole log whose entries stay encoded, which takes about 1% of the memory of LogContents.
struct EncodedLog {
  /// Its `entries` is empty.
  LogContents metadata;
  std::vector<ByteVector> entries;
};

/// As read_log().
EncodedLog read_encoded_log(const std::filesystem::path& data_directory);

/// Creates `data_directory` if absent, and replaces its log with `contents`.
void write_log(const std::filesystem::path& data_directory, const LogContents& contents);

}  // namespace wabp
