#pragma once

#include <sys/types.h>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <string_view>

// Every function throws std::system_error with the path in its message.

namespace wabp {

inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kPrivateFileMode = 0600;

/// Replaces `path` atomically and durably: after any failure it has its old content or all of `contents`.
void write_file_atomically(const std::filesystem::path& path, std::string_view contents, mode_t mode = kPublicFileMode);

/// The same for the content that `write_contents` writes. It returns false, with errno set, on a failure.
void write_file_atomically(const std::filesystem::path& path, const std::function<bool(std::FILE*)>& write_contents,
                           mode_t mode = kPublicFileMode);

/// Makes the creation, renaming or removal of `path` durable.
void sync_parent_directory(const std::filesystem::path& path);

/// Also throws if anything that was printed to standard output could not be written.
void flush_standard_output();

}  // namespace wabp
