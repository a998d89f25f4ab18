#pragma once

#include <cstddef>
#include <cstdint>

namespace wabp {

/// 0 is the network of a node's first address, and 1 that of its optional second one.
using NetworkIndex = std::uint8_t;

inline constexpr NetworkIndex kMaxNetworkCount = 2;

}  // namespace wabp
