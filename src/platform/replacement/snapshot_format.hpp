#pragma once

#include <optional>

#include "node/substation/substation_snapshot.hpp"
#include "platform/replacement/snapshot_parts.hpp"

namespace wabp {

SnapshotParts encode_snapshot(SubstationSnapshot snapshot);

/// Returns nullopt for another format version and for malformed or missing parts.
std::optional<SubstationSnapshot> decode_snapshot(SnapshotParts parts);

}  // namespace wabp
