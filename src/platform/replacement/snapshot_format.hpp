#pragma once

#include <optional>

#include "common/core/node.hpp"
#include "node/substation/substation_snapshot.hpp"

namespace wabp {

std::vector<std::uint8_t> encode_snapshot(const SubstationSnapshot& snapshot);

/// Returns nullopt for another format version and for malformed `bytes`.
std::optional<SubstationSnapshot> decode_snapshot(ByteSpan bytes);

}  // namespace wabp
