#pragma once

#include "core/log_entry.hpp"
#include "wire/authority_messages.hpp"

namespace wabp {

// Type codes 96 to 127.

/// Between a master and a substation whose order digests differ.
struct OrderUpdate {
  static constexpr std::uint8_t kTypeCode = 96;
  SignedOrder signed_order;
};

/// From a master to a substation, on the path of a command.
struct TripTest {
  static constexpr std::uint8_t kTypeCode = 97;
  SignedOrder signed_order;
  /// The sender's value of SubstationHeartbeat::zone_digests for the receiver.
  std::uint64_t zone_digest = 0;
  /// Epoch{} unless the sender is the holder.
  Epoch epoch{};
  EpochProof proof;
};

struct TripTestResult {
  static constexpr std::uint8_t kTypeCode = 98;
  Timestamp order_issued_at;
  /// Verdict::executed if the test passed.
  Verdict verdict = Verdict::executed;
  Duration latency{};
};

using ControlMessage = std::variant<OrderUpdate, TripTest, TripTestResult>;

}  // namespace wabp
