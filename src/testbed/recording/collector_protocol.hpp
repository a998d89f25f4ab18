#pragma once

#include <cstdint>
#include <variant>
#include <vector>

namespace wabp {

struct ChunkDelivery {
  std::uint64_t run_id = 0;
  std::vector<std::uint8_t> encoded_chunk;
};

/// The collector has synced this many further chunks of the connection.
struct ChunkReceipt {
  std::uint64_t chunk_count = 0;
};

using CollectorRequest = std::variant<ChunkDelivery>;
using CollectorReply = std::variant<ChunkReceipt>;

}  // namespace wabp
