#pragma once

#include <filesystem>
#include <optional>

#include "platform/runtime/file_descriptor.hpp"
#include "platform/runtime/socket_address.hpp"

// A running node keeps its HTTP address in a locked file in its data directory, where local clients find it.

namespace wabp {

/// The address counts until the returned descriptor is closed. Throws std::system_error.
FileDescriptor publish_address(const std::filesystem::path& data_directory, const SocketAddress& address);

/// As publish_address(), for a directory in which the file cannot be written.
FileDescriptor publish_address_as_marker(const std::filesystem::path& data_directory, const SocketAddress& address);

/// True if `descriptor` is from publish_address(), and its file has not been deleted.
bool is_address_file_linked(const FileDescriptor& descriptor);

/// Returns nullopt unless a running process has published its address.
std::optional<SocketAddress> read_published_address(const std::filesystem::path& data_directory);

}  // namespace wabp
