#pragma once

#include <cstdint>
#include <filesystem>

#include "platform/files/directory_transaction.hpp"

namespace wabp {

/// Nodes with the files of consecutive rounds accept each other's keys; see docs/changes.md.
enum class RotationRound : std::uint8_t { add, swap, remove };

/// The keys with which nodes send. They are `unknown` in a rotation that release 0.7.0 or earlier began.
enum class KeysInUse : std::uint8_t { old_keys, new_keys, unknown };

struct RotationResult {
  std::size_t node_count = 0;
  KeysInUse keys_in_use = KeysInUse::unknown;
};

/// Stages a new key file for each node of the plan in `directory`. Throws InputError during a rollout, or if a file is
/// unreadable or not in the state that `round` requires; with `checks_deployment`, also unless the masters' reports
/// show that the nodes run with keys that are compatible with the new ones.
RotationResult rotate_keys(const std::filesystem::path& directory, RotationRound round, bool checks_deployment,
                           DirectoryTransaction& transaction);

}  // namespace wabp
