#pragma once

#include <cstdint>
#include <filesystem>

namespace wabp {

/// Nodes with the files of consecutive rounds accept each other's keys; see docs/rolling-changes.md.
enum class RotationRound : std::uint8_t { add, swap, remove };

/// Rewrites the key file of each node of the plan in `directory`, and returns their number. Throws InputError, and
/// changes no key file, if one is unreadable or not in the state that `round` requires.
std::size_t rotate_keys(const std::filesystem::path& directory, RotationRound round);

}  // namespace wabp
