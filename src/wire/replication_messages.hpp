#pragma once

#include <cstdint>
#include <variant>

#include "core/static_vector.hpp"

namespace wabp {

// Type codes 64 to 95.

struct LogChunk {
  static constexpr std::uint8_t kTypeCode = 64;
  StaticVector<std::uint8_t, 1100> bytes;
};

using ReplicationMessage = std::variant<LogChunk>;

}  // namespace wabp
