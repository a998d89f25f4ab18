#pragma once

#include <filesystem>
#include <functional>

#include "common/core/node.hpp"

namespace wabp {

struct UnreadableBlock {
  std::filesystem::path file;
  std::uint64_t offset = 0;

  bool has_recovered() const;
};

/// Calls `visitor` with each intact entry in the raw bytes of the log in `directory`. Entries may repeat.
/// No connection of this process may have that log open.
/// Returns the last unreadable block of each file that has one.
std::vector<UnreadableBlock> scan_entry_blobs(const std::filesystem::path& directory,
                                              const std::function<void(ByteSpan)>& visitor);

}  // namespace wabp
