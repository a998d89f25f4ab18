#pragma once

#include <cstdint>
#include <variant>

#include "common/core/static_vector.hpp"

namespace wabp {

// Type codes 64 to 95. See docs/internals/log.md.

/// Identifies one period during which a log was open. Within an incarnation a log loses no durable entry.
enum class Incarnation : std::uint64_t {};

/// A prefix of a log. The digest identifies its content, so a position is invalid in a replaced or rolled-back log.
struct LogPosition {
  std::uint64_t entry_count = 0;
  /// Sum of the entries' hashes, modulo 2^64.
  std::uint64_t digest = 0;

  bool operator==(const LogPosition&) const = default;
};

inline constexpr std::size_t kLogFragmentSize = 1120;

/// From a master: asks for the batch of entries that follows `position` in the receiver's log.
struct LogRequest {
  static constexpr std::uint8_t kTypeCode = 64;
  Incarnation incarnation{};
  LogPosition position;
  /// If true, the receiver answers only once its log has entries after `position`.
  bool is_long_poll = false;
  /// The latest window start for which the requester awaits a complete answer. The receiver treats it as a nonce.
  Tick awaited_tick;
  /// The partly received batch to which `missing_fragments` refers.
  std::uint64_t batch_hash = 0;
  StaticVector<std::uint16_t, 500> missing_fragments;
};

/// One part of an encoded batch of durable entries.
struct LogFragment {
  static constexpr std::uint8_t kTypeCode = 65;
  /// Hash of the first four fields of the request that the batch answers.
  std::uint64_t request_hash = 0;
  std::uint64_t batch_hash = 0;
  std::uint16_t fragment_index = 0;
  std::uint16_t fragment_count = 0;
  /// No further fragment follows until the next request.
  bool ends_response = false;
  StaticVector<std::uint8_t, kLogFragmentSize> bytes;
};

/// To a master: the sender holds no request of that master, and asks for one.
struct LogSolicitation {
  static constexpr std::uint8_t kTypeCode = 66;
};

/// Between masters: the sender has synced every replicated entry up to `position` of the receiver's log.
struct LogConfirmation {
  static constexpr std::uint8_t kTypeCode = 67;
  Incarnation incarnation{};
  LogPosition position;
};

using ReplicationMessage = std::variant<LogRequest, LogFragment, LogSolicitation, LogConfirmation>;

}  // namespace wabp
