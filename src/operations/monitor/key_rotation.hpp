#pragma once

#include <cstdint>
#include <filesystem>

#include "platform/files/directory_transaction.hpp"

namespace wabp {

/// Nodes with the files of consecutive rounds accept each other's keys; see docs/changes.md.
enum class RotationRound : std::uint8_t { add, swap, remove };

/// Stages a new key file for each node of the plan in `directory`, and returns their number. Throws InputError
/// if one is unreadable or not in the state that `round` requires; with `checks_deployment`, also unless the masters
/// report that every node runs with keys that are compatible with the new ones.
std::size_t rotate_keys(const std::filesystem::path& directory, RotationRound round, bool checks_deployment,
                        DirectoryTransaction& transaction);

}  // namespace wabp
