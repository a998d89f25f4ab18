#pragma once

#include "common/core/keys.hpp"

namespace wabp {

/// Returns a nonzero hash that identifies a node's key file without revealing a key. The order of `keys` has no effect.
std::uint32_t compute_key_ring_digest(KeyRing keys);

}  // namespace wabp
