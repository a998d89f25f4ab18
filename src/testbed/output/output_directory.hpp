#pragma once

#include <filesystem>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

inline constexpr const char* kCommandTimingFileName = "command_timing.json";

/// Throws InputError if `directory` has a plan or a node that `wabp plan` wrote.
void check_no_deployment(const std::filesystem::path& directory);

/// Creates `directory`, or removes an earlier run's output from it, and returns a lock that excludes other runs. With
/// `is_shared`, the hosts of one run may use the directory together. Throws InputError if the directory is in use, or
/// if the run would overwrite files that no run wrote. With `keeps_files`, which requires `is_shared`, nothing is
/// removed.
FileDescriptor claim_output_directory(const std::filesystem::path& directory, bool is_shared, bool keeps_files = false);

}  // namespace wabp
