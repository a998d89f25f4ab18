#pragma once

#include <cstdint>
#include <vector>

namespace wabp {

/// An encoded snapshot. Each measurement's readings are a part of their own, so that neither process copies them.
using SnapshotParts = std::vector<std::vector<std::uint8_t>>;

}  // namespace wabp
