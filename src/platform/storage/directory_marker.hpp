#pragma once

#include <filesystem>
#include <optional>

#include "platform/runtime/file_descriptor.hpp"

// A marker is a lock on one byte offset of a directory. It passes that number to other processes on the machine without
// a write, so it also works on a read-only, full or stalled disk.

namespace wabp {

/// The process that has locked the data directory is exiting. Any other offset is the address of a node's HTTP server.
inline constexpr std::int64_t kExitMarkerOffset = 0;

/// The marker exists until the result is closed. There is none if `directory` cannot be opened.
FileDescriptor create_directory_marker(const std::filesystem::path& directory, std::int64_t offset);

/// Returns the offset of a marker from `first_offset` through `last_offset`, if there is one.
std::optional<std::int64_t> find_directory_marker(const std::filesystem::path& directory, std::int64_t first_offset,
                                                  std::int64_t last_offset);

}  // namespace wabp
